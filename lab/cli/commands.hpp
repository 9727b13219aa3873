// The commands of `seawall-lab`. Each file of this folder adds its own to the parser.
#pragma once

#include <CLI/CLI.hpp>

namespace seawall::lab::cli {

// Scripts rely on these. An InputError exits with kBadInput, and any other exception with kInvalidRun.
constexpr int kPromisesKept = 0;
constexpr int kPromiseBroken = 1;
constexpr int kBadInput = 2;
constexpr int kInvalidRun = 3;

/// Makes `action`, which returns the exit code, what the command does.
void on_command(CLI::App& command, std::function<int()> action);

}  // namespace seawall::lab::cli
