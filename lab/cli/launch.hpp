// What the commands that start a lab share: their options, and the way into the seal.
#pragma once

#include <CLI/CLI.hpp>

#include "lab/run/lab.hpp"

namespace seawall::lab::cli {

constexpr auto kDefaultLab = "default";

struct Launch {
  std::string lab;
  Path file;
  Path out;
  double scale = 1000;
  std::optional<double> flood_scale;
  std::optional<std::uint64_t> seed;
  std::string policy = "planner";
  scenario::Overrides overrides;
  Path program;
  Path settings;
  std::uint16_t dashboard_port = 0;

  /// All but the file, `--out` and `--lab`.
  void add_options(CLI::App& command);
  /// Checks everything that the user gave, and changes nothing.
  [[nodiscard]] run::LabOptions load() const;
  /// Calls `script` with a new lab, inside its seal, and returns the exit code.
  [[nodiscard]] int start(run::LabOptions options, const std::function<int(run::Lab&)>& script) const;
};

/// For a command that plays one scenario. Its lab is named after the process.
std::shared_ptr<Launch> add_launch(CLI::App& command);
void add_file_and_out(CLI::App& command, Launch& launch);

/// The option that says which lab a command means.
void add_lab_option(CLI::App& command, std::string& name);

}  // namespace seawall::lab::cli
