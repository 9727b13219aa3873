// The operator's commands, against real controllers and their store.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "base/process.hpp"
#include "rollout/gateway_end.hpp"
#include "store/gateway_end.hpp"
#include "tests/steering/stand_in_site.hpp"

namespace seawall::steering {
namespace {

using testing::HasSubstr;

/// The controllers export nothing until a gateway has told them that their store has lost nothing.
struct Witness {
  explicit Witness(const test::LoopbackMesh& files)
      : node(config::Role::gateway, files.directories("gateway-0")) {}

  node::Node node;
  rollout::GatewayEnd of_rules{node, [] { return rollout::ClientSample{}; }};
  store::GatewayEnd of_store{node};
};

class OperatorTest : public testing::Test {
 protected:
  OperatorTest() {
    for (const char* name : {"controller-0", "controller-1", "controller-2"}) {
      controllers.emplace(name, Command{files.command(name, {"controller"})});
    }
    for (int index = 0; index < 3; ++index) sites[index].emplace(files, fmt::format("site-{}", index));
  }

  void SetUp() override { ASSERT_EQ(seawall({"found"}).exit_code, 0); }

  bool run_until(const std::function<bool()>& done) {
    return test::run_until({&sites[0]->node, &sites[1]->node, &sites[2]->node, &gateway.node}, done);
  }

  Finished seawall(std::vector<std::string> arguments, const std::string& user = "admin") {
    auto finished =
        std::async(std::launch::async, [&] { return run({files.command(user, std::move(arguments))}); });
    run_until([&] { return finished.wait_for(0s) == std::future_status::ready; });
    return finished.get();
  }

  http::Json show(const std::string& what) {
    return http::Json::parse(seawall({"--json", what}).output, nullptr, false);
  }

  void fill_sites(double utilisation) {
    for (auto& site : sites)
      site->gbps = utilisation * site->node.config().find_site(site->node.self().name)->capacity_gbps;
    for (int tries = 0; tries < 500; ++tries) {
      const http::Json shown = show("steering");
      const auto is_there = [&](const http::Json& site) {
        return site["links"][0]["up"] && std::abs(site["utilisation"].get<double>() - utilisation) < 0.05;
      };
      if (shown.contains("sites") && std::ranges::all_of(shown["sites"], is_there)) return;
    }
    FAIL() << "the leader never saw that load";
  }

  test::LoopbackMesh files{{.sites = 3,
                            .capacity_gbps = {{2, 40}},
                            .controllers = 3,
                            .extra_toml = "[steering]\nmode = 'frozen'"}};
  Witness gateway{files};
  std::map<std::string, Process> controllers;
  std::array<std::optional<StandInSite>, 3> sites;
};

TEST_F(OperatorTest, ADrainMustFitAndOutlivesTheLeaderAndTheSitesDisk) {
  fill_sites(0.8);
  EXPECT_THAT(seawall({"drain", "site-2"}).output, HasSubstr("would not fit"));
  EXPECT_THAT(seawall({"drain", "site-9"}).output, HasSubstr("no site called"));
  EXPECT_NE(seawall({"drain", "--force", "site-0"}, "viewer").exit_code, 0);
  EXPECT_TRUE(sites[0]->announcement.announced && sites[2]->announcement.announced);

  fill_sites(0.1);
  run_until([until = Clock::now() + 9s] { return Clock::now() > until; });  // A lull is not trusted at once.
  EXPECT_EQ(seawall({"drain", "site-0"}).exit_code, 0);
  EXPECT_EQ(seawall({"steering", "pin", "prepend-2", "site-1/transit"}).exit_code, 0);
  EXPECT_TRUE(
      run_until([&] { return !sites[0]->announcement.announced && sites[1]->announcement.prepends == 2; }));
  EXPECT_THAT(seawall({"steering", "pin", "withdraw", "site-1", "site-2"}).output, HasSubstr("no route"));

  controllers.erase(show("status").at("leader"));
  sites[0].reset();
  std::filesystem::remove(files.directories("site-0").state / "steering-orders");
  sites[0].emplace(files, "site-0");
  EXPECT_TRUE(run_until([&] { return !sites[0]->announcement.announced; }));
  EXPECT_THAT(seawall({"steering"}).output,
              testing::AllOf(HasSubstr("drained"), HasSubstr("transit prepend-2 (pinned)")));
  EXPECT_EQ(seawall({"undrain", "site-0"}).exit_code, 0);
  EXPECT_TRUE(run_until([&] { return sites[0]->announcement.announced; }));
}

TEST_F(OperatorTest, AdviceBecomesAPlanThatCanBeExportedAndImported) {
  const TempDirectory folder;
  const Path plain = folder.path() / "plain.json";
  const auto is_plain = [&] {
    return std::ranges::all_of(
        sites, [](const auto& site) { return site->announcement == announce::Announcement{}; });
  };
  fill_sites(0);
  EXPECT_EQ(seawall({"steering", "export", plain}).exit_code, 0);
  EXPECT_EQ(seawall({"steering", "mode", "advise"}).exit_code, 0);
  sites[0]->gbps = 18;
  for (int tries = 0; tries < 500 && show("steering")["decisions"].empty();) ++tries;
  EXPECT_THAT(seawall({"steering"}).output, HasSubstr("advice to relieve"));
  EXPECT_TRUE(is_plain());

  EXPECT_EQ(seawall({"steering", "mode", "auto"}).exit_code, 0);
  EXPECT_TRUE(run_until([&] { return !is_plain(); }));
  EXPECT_EQ(seawall({"steering", "freeze"}).exit_code, 0);
  EXPECT_EQ(seawall({"steering", "import", files.description()}).exit_code, 2);
  EXPECT_EQ(seawall({"steering", "import", plain}).exit_code, 0);
  EXPECT_TRUE(run_until(is_plain));
}

TEST(OperatorOfMachines, ADrainedMachineOutlivesTheLeaderAndIsPartOfThePlan) {
  const test::LoopbackMesh files{{.sites = 1, .machines = 2}};
  std::optional<Process> controller(std::in_place, Command{files.command("controller-0", {"controller"})});
  StandInSite first(files, "site-0");
  StandInSite second(files, "site-0-1");
  Witness gateway(files);
  const auto run_until = [&](const std::function<bool()>& done) {
    return test::run_until({&first.node, &second.node, &gateway.node}, done);
  };
  const auto seawall = [&](std::vector<std::string> arguments) {
    auto finished = std::async(std::launch::async, [&] { return run({files.command("admin", arguments)}); });
    run_until([&] { return finished.wait_for(0s) == std::future_status::ready; });
    return finished.get().output;
  };
  const auto await_steering = [&](const std::string& text) {
    for (int tries = 0; tries < 500; ++tries) {
      if (seawall({"steering"}).find(text) != std::string::npos) return true;
    }
    return false;
  };
  const Path plan = files.profiles() / "plan.json";

  seawall({"found"});
  ASSERT_TRUE(await_steering("plain"));
  seawall({"drain", "site-0/site-0"});
  EXPECT_TRUE(run_until([&] { return !first.announcement.announced; }));
  controller.reset();
  controller.emplace(Command{files.command("controller-0", {"controller"})});
  ASSERT_TRUE(await_steering("  site-0 drained\n"));
  EXPECT_THAT(seawall({"drain", "site-0-1"}), HasSubstr("no machine of site-0 would be left"));

  seawall({"steering", "export", plan});
  seawall({"undrain", "site-0/site-0"});
  EXPECT_TRUE(run_until([&] { return first.announcement.announced; }));
  seawall({"steering", "import", plan});
  EXPECT_TRUE(run_until([&] { return !first.announcement.announced; }));
  EXPECT_TRUE(second.announcement.announced);
}

}  // namespace
}  // namespace seawall::steering
