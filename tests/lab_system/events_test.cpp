// Each event, as seen from the hosts that it befalls.
#include <fmt/format.h>

#include <future>

#include "tests/lab_system/lab_fixture.hpp"

namespace seawall::lab {
namespace {

using testing::HasSubstr;

struct Events : LabTest {
  void SetUp() override { up(); }

  [[nodiscard]] nlohmann::json site(int index) const { return show()["nodes"][index]; }
  [[nodiscard]] std::string name(int index) const { return site(index)["name"]; }
  [[nodiscard]] bool announces(int index) const { return !site(index)["prepends"][0].is_null(); }
  [[nodiscard]] bool holds(const std::string& node, const std::string& test) const {
    return run(script(test, node)).exit_code == 0;
  }

  /// Whether datagrams from one node's host reach a closed port of another's.
  [[nodiscard]] bool reaches(const std::string& from, const std::string& to,
                             const std::string& address) const {
    const auto unwanted = [&] {
      return std::stoi(run_checked(script("grep ^Udp: /proc/net/snmp | tail -1 | cut -d' ' -f3", to)));
    };
    const int before = unwanted();
    run_checked(
        script(fmt::format("for _ in {{1..500}}; do echo >/dev/udp/{}/9; done; sleep 1", address), from));
    return unwanted() - before >= 500;
  }

  /// From a client, in seconds.
  [[nodiscard]] double wait_for_answer(const std::string& options = "") const {
    return std::stod(run_checked(
        script("curl -sS -o /dev/null -w '%{time_total}' --cacert $SEAWALL_CA $SEAWALL_URL " + options)));
  }

  /// How long a host takes to reach the first controller's API, or nothing if it cannot.
  [[nodiscard]] std::optional<double> connect_s(const std::string& node) const {
    const Finished timed =
        run(script("TIMEFORMAT=%R; time timeout 2 bash -c ': </dev/tcp/10.3.0.1/7443'", node));
    return timed.exit_code == 0 ? std::optional(std::stod(timed.output)) : std::nullopt;
  }
};

TEST_F(Events, ADiskIsKeptEmptiedOrPutBackTwentySeconds) {
  const auto mark = [&](int index, const char* marker) {
    return fmt::format("/run/lab/disks/{}/{}", name(index), marker);
  };
  for (const int index : {0, 1, 2})
    ASSERT_TRUE(holds(name(index), "touch /run/seawall/alive " + mark(index, "early")));
  auto old = std::async([&] { lab({"do", "power_off", "site:2", "disk=old", "for_s=0.5"}); });

  lab({"do", "kill", "site:0", "for_s=1"});
  lab({"do", "kill", "site:0", "for_s=5"});
  lab({"do", "kill", "site:1", "disk=empty", "for_s=1"});
  ASSERT_TRUE(eventually([&] { return site(1)["running"] == true; }));
  EXPECT_EQ(site(0)["running"], false) << "the longer of two overlapping faults still holds";
  EXPECT_FALSE(holds(name(1), "test -e " + mark(1, "early")));
  ASSERT_TRUE(eventually([&] { return site(0)["running"] == true; }));
  EXPECT_TRUE(holds(name(0), "test -e /run/seawall/alive -a -e " + mark(0, "early")));

  ASSERT_TRUE(holds(name(2), "touch " + mark(2, "late")));
  old.get();
  ASSERT_TRUE(eventually([&] { return site(2)["running"] == true; }));
  EXPECT_TRUE(holds(name(2), fmt::format("test ! -e /run/seawall/alive -a -e {} -a ! -e {}", mark(2, "early"),
                                         mark(2, "late"))));
  EXPECT_TRUE(eventually([&] { return get() == "200"; }));
}

TEST_F(Events, BefallProcessesClocksAndTheBackhaul) {
  const std::string is_stopped = "grep -q 'State:.T' /proc/[0-9]*/status";
  lab({"do", "pause", "site:0", "for_s=3"});
  EXPECT_TRUE(holds(name(0), is_stopped));
  EXPECT_TRUE(eventually([&] { return !holds(name(0), is_stopped); }));

  lab({"do", "clock", "controller:1", "offset_s=-1e9"});
  lab({"do", "kill", "controller:1", "for_s=0.1"});
  const std::string year =
      run_checked({.arguments = {"date", "-d", "1000000000 seconds ago", "+%Y-"}}).substr(0, 5);
  EXPECT_TRUE(eventually([&] {
    return read_file(home() / "default/logs/controller-1.log").find("\n" + year) != std::string::npos;
  }));

  lab({"do", "clock", "gateway:all", "offset_s=4000"});
  lab({"do", "kill", "gateway:all", "for_s=0.1"});
  EXPECT_TRUE(eventually([&] { return get() == "200"; })) << "timers still run";

  lab({"do", "degrade", "site:1", "delay_ms=300"});
  EXPECT_GT(connect_s(name(1)), 0.6);
  lab({"do", "partition", "site:1", "from=controller:0", "for_s=4"});
  EXPECT_EQ(connect_s(name(1)), std::nullopt);
  EXPECT_NE(connect_s(name(2)), std::nullopt);
  EXPECT_TRUE(eventually([&] { return connect_s(name(1)).has_value(); }));

  lab({"do", "partition", "site:0", "from=controller:0", "one_way=true"});
  EXPECT_FALSE(reaches(name(0), "controller-0", "10.3.0.1"));
  EXPECT_TRUE(reaches("controller-0", name(0), site(0)["address"]));

  lab({"do", "power_off", "site:2"});
  EXPECT_TRUE(announces(2)) << "its neighbours notice only when the hold time runs out";
  EXPECT_TRUE(eventually([&] { return !announces(2); }));
}

TEST_F(Events, SlowDisksHoldUpAPayment) {
  lab({"do", "slow_disk", "gateway:all", "delay_ms=1500", "for_s=5"});
  EXPECT_GT(wait_for_answer("-d x -H Idempotency-Key:$SRANDOM"), 1.5);
  EXPECT_TRUE(eventually([&] { return wait_for_answer("-d x -H Idempotency-Key:$SRANDOM") < 1.5; }));
}

TEST_F(Events, AGatewayIsDeletedFromTheMeshAndAddedBackEmpty) {
  const auto status = [&] { return attempt({"ctl", "--", "status"}).output; };
  ASSERT_TRUE(holds("gateway-1", "touch /run/lab/disks/gateway-1/early"));
  lab({"do", "remove", "gateway:1", "for_s=8"});
  EXPECT_TRUE(eventually([&] {
    const std::string text = status();
    return text.find("gateway-0") != std::string::npos && text.find("gateway-1") == std::string::npos;
  }));
  EXPECT_TRUE(eventually([&] { return status().find("gateway-1") != std::string::npos; }));
  lab({"ctl", "--", "status", "--wait", "60"});
  EXPECT_FALSE(holds("gateway-1", "test -e /run/lab/disks/gateway-1/early"));
}

TEST_F(Events, BefallTheApplicationTheDemandAndTheInternet) {
  lab({"do", "slow", "origin:all", "service_ms=[1500,1500]", "for_s=3"});
  EXPECT_GT(wait_for_answer(), 1.5);

  const auto clients = [&] {
    int count = 0;
    for (const int index : {0, 1, 2}) count += site(index)["connections"].get<int>();
    return count;
  };
  lab({"do", "demand", "connections=300000"});
  EXPECT_TRUE(eventually([&] { return std::abs(clients() - 300) < 10; }));
  const auto before = show();
  std::vector<Process> askers;  // so many that one is always waiting, which must not stop the world
  askers.reserve(8);
  for (int count = 0; count < 8; ++count) {
    Command asker = command({"show"});
    asker.arguments.insert(asker.arguments.begin(),
                           {"sh", "-c", R"(while "$@" >/dev/null; do :; done)", "sh"});
    askers.emplace_back(asker);
  }
  lab({"do", "shift", "share=1"});
  askers.clear();
  EXPECT_TRUE(eventually([&] { return show()["network"]["site"] != before["network"]["site"]; }));

  lab({"do", "attack", "mpps=20", "gbps=40", "ramp_s=0", "end_s=10"});
  EXPECT_TRUE(eventually([&] { return std::abs(show()["flood_pps"].get<double>() - 20'000) < 1000; }));
  EXPECT_THAT(attempt({"do", "attack", "target=192.0.2.9"}).output, HasSubstr("target"));
}

}  // namespace
}  // namespace seawall::lab
