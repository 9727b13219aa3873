// Drives `seawall-lab` as a user would. Each test has a home of its own, which marks all of its processes.
#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/process.hpp"
#include "base/time.hpp"

namespace seawall::lab {

using Words = std::vector<std::string>;

class LabTest : public testing::Test {
 protected:
  void TearDown() override;

  [[nodiscard]] Command command(const Words& arguments) const;
  [[nodiscard]] Finished attempt(const Words& arguments) const { return run(command(arguments)); }
  /// Throws unless it succeeds.
  std::string lab(const Words& arguments) const;  // NOLINT(modernize-use-nodiscard)
  /// Runs a shell script on a node's host, or as a client if no node is named.
  [[nodiscard]] Command script(const std::string& text, const std::string& node = "") const;

  /// A small scenario whose routes settle fast, followed by `more`.
  [[nodiscard]] Path scenario(std::string_view more = "") const;
  void up(const std::string& name = "default");
  [[nodiscard]] nlohmann::json show() const { return nlohmann::json::parse(lab({"show", "--json"})); }
  /// The status of a GET from a client.
  [[nodiscard]] std::string get(const std::string& name = "default") const;

  /// Those that this test's labs started, wherever they are.
  [[nodiscard]] std::vector<pid_t> processes() const;
  [[nodiscard]] Path file(std::string_view name) const { return folder_.path() / name; }
  [[nodiscard]] Path home() const { return file("home"); }

 private:
  TempDirectory folder_;
  Words started_;
};

/// Whether it comes true within a minute.
bool eventually(const std::function<bool()>& holds);

}  // namespace seawall::lab
