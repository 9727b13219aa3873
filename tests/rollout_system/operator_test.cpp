// The operator's commands against a real controller and etcd. The site and the gateway are their rule ends
// alone, on threads of this process, with the reference matcher in place of the filter.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <future>
#include <mutex>
#include <thread>

#include "base/process.hpp"
#include "rollout/gateway_end.hpp"
#include "rollout/partners.hpp"
#include "rollout/site_end.hpp"
#include "rules/text.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::rollout {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class OperatorTest : public testing::Test {
 protected:
  void SetUp() override {
    succeeds({"found"});
    ASSERT_TRUE(
        eventually([&] { return output({"rules", "wait", "2", "--timeout", "1"}).starts_with("version"); }));
  }
  ~OperatorTest() override { stopping_ = true; }

  static bool eventually(const std::function<bool()>& holds) {
    for (const Instant deadline = Clock::now() + 60s; Clock::now() < deadline;
         std::this_thread::sleep_for(50ms)) {
      if (holds()) return true;
    }
    return false;
  }

  std::string output(const std::vector<std::string>& arguments, const std::string& user = "admin") {
    return run({mesh_.command(user, arguments)}).output;
  }
  std::string succeeds(const std::vector<std::string>& arguments) {
    return run_checked({mesh_.command("admin", arguments)});
  }
  std::string is_refused(const std::vector<std::string>& arguments) {
    const Finished finished = run({mesh_.command("admin", arguments)});
    EXPECT_EQ(finished.exit_code, 2) << finished.output;
    return finished.output;
  }
  std::string file(std::string_view content) {
    const Path path = folder_.path() / fmt::to_string(secret_number());
    write_file(path, content);
    return path;
  }

  bool site_drops(std::string_view address) {
    const std::scoped_lock lock(mutex_);
    const auto rule = enforced_.judge(rules::parse_packet(address, 80)).decided_by;
    return rule && rule->action == rules::Action::drop;
  }
  void report_abuser(std::string_view address, Duration lifetime) {
    post(gateway_.loop(),
         [=, this, source = *Prefix::parse(address)] { gateway_end_.block(source, lifetime); });
  }
  bool gateway_spares(std::string_view address) {
    std::promise<bool> answer;
    auto future = answer.get_future();
    post(gateway_.loop(),
         [&] { answer.set_value(gateway_end_.partners().contains(*IpAddress::parse(address))); });
    return future.get();
  }
  void restart_controller() {
    controller_.reset();
    controller_.emplace(controller_command());
  }

 private:
  Command controller_command() {
    return {mesh_.command("controller-0", {"controller"}), {}, folder_.path() / "log"};
  }
  SiteHooks hooks() {
    return {.reset = [this] { staged_ = {}; },
            .stage =
                [this](auto changes) {
                  for (const rules::Change& change : changes) staged_.apply(change);
                },
            .commit =
                [this](rules::Version) {
                  const std::scoped_lock lock(mutex_);
                  enforced_ = staged_;
                },
            .lease = [](Instant) {}};
  }
  static ClientSample twenty_clients() {
    ClientSample sample{.connections = 20};
    for (std::uint32_t i = 0; i < 20; ++i) sample.addresses.push_back(IpAddress::from_v4(0x64400000 + i));
    return sample;
  }

  test::LoopbackMesh mesh_{{.sites = 1}};
  TempDirectory folder_;
  std::optional<Process> controller_{controller_command()};
  std::mutex mutex_;
  rules::ReferenceMatcher staged_;
  rules::ReferenceMatcher enforced_;
  node::Node site_{config::Role::site, mesh_.directories("site-0")};
  node::Node gateway_{config::Role::gateway, mesh_.directories("gateway-0")};
  SiteEnd site_end_{site_, hooks()};
  GatewayEnd gateway_end_{gateway_, twenty_clients};
  std::atomic<bool> stopping_ = false;
  std::jthread nodes_{
      [this] { test::run_until({&site_, &gateway_}, [this] { return stopping_.load(); }, 10min); }};
};

TEST_F(OperatorTest, AddsExplainsUndoesAndRemoves) {
  EXPECT_EQ(succeeds({"rules", "add", "drop", "192.0.2.0/24", "--note", "scanner"}),
            "version 3 acknowledged: 1 added\n");
  EXPECT_TRUE(site_drops("192.0.2.9"));
  EXPECT_THAT(succeeds({"explain", "192.0.2.9"}),
              AllOf(HasSubstr("is dropped"), HasSubstr("3 was written by admin"), HasSubstr("scanner")));
  succeeds({"rules", "add", "allow", "192.0.2.0/24"});
  EXPECT_FALSE(site_drops("192.0.2.9"));
  EXPECT_EQ(succeeds({"rules", "undo"}), "version 5 acknowledged: 1 replaced\n");
  EXPECT_TRUE(site_drops("192.0.2.9"));
  EXPECT_THAT(succeeds({"rules", "list"}),
              AllOf(HasSubstr("manual  drop 192.0.2.0/24"), HasSubstr("1 of 1 rules")));

  EXPECT_THAT(is_refused({"rules", "remove", "192.0.2.0/24", "--list", "other"}),
              HasSubstr("but in: manual"));
  EXPECT_THAT(output({"rules", "remove", "192.0.2.0/24"}, "viewer"), HasSubstr("may only read"));
  succeeds({"rules", "remove", "192.0.2.0/24"});
  EXPECT_FALSE(site_drops("192.0.2.9"));
  EXPECT_THAT(succeeds({"rules", "history"}), AllOf(HasSubstr("undo 4"), HasSubstr("remove 192.0.2.0/24")));
}

TEST_F(OperatorTest, ExplainsWhatTheFilterDropsBeforeAnyRule) {
  succeeds({"rules", "add", "allow", "192.0.2.0/24"});
  EXPECT_THAT(succeeds({"explain", "192.0.2.9"}), HasSubstr("is allowed"));
  EXPECT_THAT(succeeds({"explain", "192.0.2.9", "proto", "udp"}), HasSubstr("dropped as wrong_protocol"));
  EXPECT_THAT(succeeds({"explain", "198.51.100.9", "dport", "23"}), HasSubstr("dropped as closed_port"));
  EXPECT_THAT(succeeds({"explain", "224.0.0.1"}), HasSubstr("dropped as bad_source"));
  EXPECT_THAT(succeeds({"explain", "2001:db8::1"}), HasSubstr("dropped as not_for_us"));
}

TEST_F(OperatorTest, ARetriedWriteAppliesOnceAlsoAfterACrash) {
  const std::vector<std::string> add = {"rules", "add", "192.0.2.1", "--id", "ticket-7"};
  const std::string first = succeeds(add);
  succeeds({"rules", "remove", "192.0.2.1"});
  restart_controller();
  ASSERT_TRUE(eventually([&] { return output({"rules", "status"}).starts_with("version"); }));
  EXPECT_EQ(succeeds(add), first);
  EXPECT_FALSE(site_drops("192.0.2.1"));
  EXPECT_THAT(is_refused({"rules", "add", "192.0.2.2", "--id", "ticket-7"}), HasSubstr("different write"));
  succeeds({"rules", "undo", "4"});
  EXPECT_TRUE(site_drops("192.0.2.1"));
}

TEST_F(OperatorTest, SyncsListsAndRestoresABackup) {
  EXPECT_THAT(succeeds({"rules", "sync", "feed", file("192.0.2.1\n192.0.2.2\n198.18.0.1\n")}),
              HasSubstr("3 added, 1 suspended as protected"));
  const std::string backup = file("");
  succeeds({"rules", "backup", backup});
  const std::string newer = file("ip,why\n192.0.2.2,a\n192.0.2.3,b\n");
  EXPECT_THAT(succeeds({"rules", "diff", "feed", newer}),
              HasSubstr("remove 192.0.2.1/32\ndrop 192.0.2.3/32\n"));
  EXPECT_THAT(is_refused({"rules", "sync", "feed", file("<html>502</html>")}), HasSubstr("web page"));
  EXPECT_THAT(is_refused({"rules", "sync", "feed", file("")}), HasSubstr("no entries"));
  EXPECT_TRUE(site_drops("192.0.2.1"));
  succeeds({"rules", "sync", "feed", newer});
  succeeds({"rules", "add", "192.0.2.4"});
  EXPECT_FALSE(site_drops("192.0.2.1"));

  succeeds({"rules", "restore", backup});
  EXPECT_TRUE(site_drops("192.0.2.1"));
  EXPECT_FALSE(site_drops("192.0.2.3"));
  EXPECT_THAT(succeeds({"rules", "lists"}), Not(HasSubstr("manual")));
}

TEST_F(OperatorTest, GuardsPartnersAndLiveClients) {
  EXPECT_THAT(is_refused({"rules", "add", "198.18.0.1", "--force"}), HasSubstr("protected"));
  ASSERT_TRUE(eventually([&] {
    return output({"rules", "add", "100.64.0.0/24", "--dry-run"}).find("100.0%") != std::string::npos;
  }));
  EXPECT_THAT(is_refused({"rules", "add", "100.64.0.0/24"}), HasSubstr("cut off 100% of live clients"));
  succeeds({"rules", "add", "--list", "protected", "allow", "100.64.0.1"});
  succeeds({"rules", "add", "100.64.0.0/24", "--force"});
  EXPECT_TRUE(site_drops("100.64.0.2"));
  EXPECT_TRUE(eventually([&] { return gateway_spares("100.64.0.1"); }));
  EXPECT_FALSE(gateway_spares("100.64.0.2"));

  report_abuser("100.64.0.1", 1h);
  report_abuser("192.0.2.66", 3s);
  EXPECT_TRUE(eventually([&] { return site_drops("192.0.2.66"); }));
  EXPECT_FALSE(site_drops("100.64.0.1"));
  EXPECT_TRUE(eventually([&] { return !site_drops("192.0.2.66"); }));
}

}  // namespace
}  // namespace seawall::rollout
