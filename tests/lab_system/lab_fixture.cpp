#include "tests/lab_system/lab_fixture.hpp"

#include <absl/strings/numbers.h>

#include <fstream>
#include <thread>

#include "tests/support/paths.hpp"

namespace seawall::lab {

void LabTest::TearDown() {
  for (const std::string& name : started_) EXPECT_EQ(attempt({"down", "--lab", name}).exit_code, 0);
}

Command LabTest::command(const Words& arguments) const {
  Command command{.arguments = {test::program_path("seawall-lab")},
                  .environment = {"SEAWALL_LAB_HOME=" + home().string(), "SEAWALL_LAB=default"}};
  command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
  return command;
}

std::string LabTest::lab(const Words& arguments) const {
  return run_checked(command(arguments));
}

Command LabTest::script(const std::string& text, const std::string& node) const {
  return command(node.empty() ? Words{"exec", "--", "bash", "-c", text}
                              : Words{"exec", "--node", node, "--", "bash", "-c", text});
}

Path LabTest::scenario(std::string_view more) const {
  write_file(file("scenario.toml"), std::string(R"(
duration_s = 10
peacetime_s = 0
internet = { networks = 300, settle_s = [1, 2] }
sites = { count = 3 }
origins = { gateways = 1 }
clients = { connections = 200000, rps = 50000 }
rules = { initial = 1000, changes_per_s = 200 }
)") + std::string(more));
  return file("scenario.toml");
}

void LabTest::up(const std::string& name) {
  started_.push_back(name);
  lab({"up", scenario(), "--lab", name, "--hours", "0.2"});
}

std::string LabTest::get(const std::string& name) const {
  return attempt({"exec", "--lab", name, "--", "sh", "-c",
                  "curl -sS -m 20 -o /dev/null -w '%{http_code}' --cacert $SEAWALL_CA $SEAWALL_URL"})
      .output;
}

std::vector<pid_t> LabTest::processes() const {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) continue;
    std::ifstream environment(entry.path() / "environ");
    for (std::string variable; std::getline(environment, variable, '\0');) {
      if (variable == "SEAWALL_LAB_HOME=" + home().string()) found.push_back(pid);
    }
  }
  return found;
}

bool eventually(const std::function<bool()>& holds) {
  for (const Instant deadline = Clock::now() + 60s; Clock::now() < deadline;
       std::this_thread::sleep_for(100ms)) {
    if (holds()) return true;
  }
  return false;
}

}  // namespace seawall::lab
