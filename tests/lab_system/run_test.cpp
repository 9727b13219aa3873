#include <fmt/format.h>

#include "base/network_namespace.hpp"
#include "tests/lab_system/lab_fixture.hpp"

namespace seawall::lab {
namespace {

constexpr std::string_view kFloodAndFault = R"(
[[attack]]
start_s = 1
ramp_s = 1
gbps = 40
mpps = 20
networks = 100

[[event]]
at_s = 3
do = "kill"
target = "site:busiest"
for_s = 3
)";

void expect_every_promise_kept(const Path& out) {
  const auto report = nlohmann::json::parse(read_file(out / "report.json"));
  EXPECT_EQ(report["valid"], true);
  EXPECT_GT(report["answered"], 0.99);
  EXPECT_GT(report["flood"]["filtered_pps"], 15'000);
  for (const auto& [name, promise] : report["promises"].items()) {
    EXPECT_GT(promise["cases"], 0) << name;
    EXPECT_EQ(promise["violations"], 0) << name;
  }
}

TEST_F(LabTest, RunsAScenarioAndJudgesIt) {
  const Finished finished = attempt({"run", scenario(kFloodAndFault), "--out", file("out")});
  ASSERT_EQ(finished.exit_code, 0) << finished.output;
  expect_every_promise_kept(file("out"));
  EXPECT_TRUE(std::filesystem::is_empty(home()));
}

//   machine 0, 192.0.2.1 ── veth, MTU 1500 ── 192.0.2.2, machine 1
TEST_F(LabTest, SpansTwoMachinesAndNoFloodCrosses) {
  const std::array machines{NetworkNamespace::create(), NetworkNamespace::create()};
  machines[0].configure({fmt::format("link add trunk type veth peer name trunk netns /proc/{}/fd/{}",
                                     ::getpid(), machines[1].fd())});
  const Path file_name = scenario(kFloodAndFault);
  const std::string start = std::to_string(std::time(nullptr) + 25);
  std::vector<Process> parts;
  for (const int machine : {0, 1}) {
    machines[machine].configure(bring_up("trunk", fmt::format("192.0.2.{}/24", machine + 1)));
    Command part = command({"node", file_name, "--out", file(std::to_string(machine)), "--machine",
                            std::to_string(machine), "--machines", "192.0.2.1:7000,192.0.2.2:7000", "--start",
                            start, "--set", "attack.mpps=40"});
    part.output = file("output");
    machines[machine].visit([&] { parts.emplace_back(part); });
  }
  for (Process& part : parts) ASSERT_EQ(part.wait(), 0) << read_file(file("output"));

  const Finished checked = attempt({"check", file("0"), file("1")});
  ASSERT_EQ(checked.exit_code, 0) << checked.output;
  expect_every_promise_kept(file("0"));
  machines[0].visit([&] {
    const auto trunk =
        nlohmann::json::parse(run_checked({.arguments = {"ip", "-j", "-s", "link", "show", "trunk"}}))[0];
    const double crossed = trunk["stats64"]["tx"]["packets"];
    EXPECT_GT(crossed, 1000);
    EXPECT_LT(crossed, 100'000) << "the flood had 340,000 packets";
  });
}

}  // namespace
}  // namespace seawall::lab
