#include <fmt/format.h>

#include <thread>

#include "base/network_namespace.hpp"
#include "tests/lab_system/lab_fixture.hpp"

namespace seawall::lab {
namespace {

constexpr std::string_view kFlood = R"(
[[attack]]
start_s = 1
ramp_s = 1
gbps = 80
mpps = 40
networks = 100
)";

constexpr std::string_view kFault = R"(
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
  // The application takes 2 ms of the difference. The rest is the round trip to the nearest origin.
  EXPECT_GT(report["established_connections"]["wait_ms"]["p50"].get<double>() -
                report["added_wait_ms"]["p50"].get<double>(),
            12);
  for (const auto& [name, promise] : report["promises"].items()) {
    EXPECT_GT(promise["cases"], 0) << name;
    EXPECT_EQ(promise["violations"], 0) << name;
  }
}

TEST_F(LabTest, RunsAScenarioAndJudgesIt) {
  const Finished finished =
      attempt({"run", scenario(std::string(kFlood).append(kFault)), "--out", file("out"), "--set",
               "attack.spoof_clean_share=1", "attack.vectors={ack=1}"});
  ASSERT_EQ(finished.exit_code, 0) << finished.output;
  expect_every_promise_kept(file("out"));
  EXPECT_GT(nlohmann::json::parse(read_file(file("out/report.json")))["flood"]["reached_gateway_packets"], 0);
  EXPECT_TRUE(std::filesystem::is_empty(home()));
}

//   machine 1 ── veth ── a bridge on machine 0 ── veth ── machine 2
// Each has an origin, a controller and a site. The clients are on machine 0, and the MTU is 1,500.
TEST_F(LabTest, SpansThreeMachinesOfWhichOneIsKilledAndRejoinsAndNoFloodCrosses) {
  const std::array machines{NetworkNamespace::create(), NetworkNamespace::create(),
                            NetworkNamespace::create()};
  machines[0].configure({"link add trunk type bridge"});
  for (const int machine : {1, 2}) {
    machines[0].configure(
        {fmt::format("link add port{} master trunk up type veth peer name trunk netns /proc/{}/fd/{}",
                     machine, ::getpid(), machines[machine].fd())});
  }
  const Path file_name = scenario(kFlood);
  const auto zero = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now() + 30s);
  const auto start = [&](int machine) {
    const std::string number = std::to_string(machine);
    Command part =
        command({"node", file_name, "--out", file(number), "--disks", file("disks-" + number), "--machine",
                 number, "--machines", "192.0.2.1:7000,192.0.2.2:7000,192.0.2.3:7000", "--witnesses", "1",
                 "--start", std::to_string(zero.time_since_epoch().count()), "--set", "duration_s=20"});
    part.output = file("output");
    std::optional<Process> process;
    machines[machine].visit([&] { process.emplace(part); });
    return std::move(*process);
  };
  for (const int machine : {0, 1, 2})
    machines[machine].configure(bring_up("trunk", fmt::format("192.0.2.{}/24", machine + 1)));

  Process first = start(0);
  Process last = start(2);
  {
    const Process killed = start(1);
    std::this_thread::sleep_until(zero + 4s);
  }
  std::this_thread::sleep_until(zero + 8s);
  ASSERT_EQ(start(1).wait(), 0) << read_file(file("output"));
  for (Process* part : {&first, &last}) ASSERT_EQ(part->wait(), 0) << read_file(file("output"));

  const Finished checked = attempt({"check", file("0"), file("1"), file("2")});
  ASSERT_EQ(checked.exit_code, 0) << checked.output;
  expect_every_promise_kept(file("0"));
  EXPECT_THAT(read_file(file("0/report.html")), testing::HasSubstr("machine 1 was silent"));
  machines[0].visit([&] {
    const auto trunk =
        nlohmann::json::parse(run_checked({.arguments = {"ip", "-j", "-s", "link", "show", "trunk"}}))[0];
    const double crossed = trunk["stats64"]["tx"]["packets"];
    EXPECT_GT(crossed, 1000);
    EXPECT_LT(crossed, 100'000) << "the flood had 740,000 packets";
  });
}

}  // namespace
}  // namespace seawall::lab
