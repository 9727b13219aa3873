// One test for each row of the failure table in docs/internals/rules.md, and then all of them mixed at
// random.
#include "tests/rollout/simulation.hpp"

namespace seawall::rollout {
namespace {

class RolloutTest : public testing::Test {
 protected:
  RolloutTest() {
    mesh.churn = 50;
    mesh.run_for(1s);
    EXPECT_EQ(mesh.announcing(), 4);
  }

  /// How many versions are acknowledged in the next `span`. The churn offers 20 a second.
  std::uint64_t acknowledged_in(Duration span) {
    const Version before = mesh.acknowledged();
    mesh.run_for(span);
    return mesh.acknowledged().value - before.value;
  }

  Simulation mesh;
};

TEST_F(RolloutTest, SitesKeepAnnouncingWhileAllControllersAreDown) {
  mesh.kill("controller");
  EXPECT_EQ(acknowledged_in(15s), 0);
  EXPECT_EQ(mesh.withdrawals(), 0);
  mesh.start("controller");
  mesh.expect_convergence();
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, ARestartedSiteWaitsForTheControllers) {
  mesh.kill("controller");
  mesh.start("site-0");
  mesh.run_for(5s);
  EXPECT_FALSE(mesh.sites["site-0"].lease);
  mesh.start("controller");
  mesh.expect_convergence();
}

TEST_F(RolloutTest, RestartedGatewaysDoNotVouchWithoutTheControllers) {
  mesh.kill("controller");
  mesh.start("gateway-0");
  mesh.run_for(3s);
  EXPECT_EQ(mesh.announcing(), 4);
  mesh.start("gateway-1");
  mesh.run_for(2s);
  EXPECT_EQ(mesh.announcing(), 0);
}

TEST_F(RolloutTest, ASiteCutOffFromTheControllersIsServedThroughGateways) {
  mesh.partition("site-0", "controller");
  EXPECT_GE(acknowledged_in(15s), 280);
  mesh.expect_convergence();
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, ASiteThatMissedVersionsGetsThemFromAGatewayWhileTheControllersAreDown) {
  mesh.partition("site-0", "");
  mesh.run_for(12s);
  mesh.kill("controller");
  mesh.heal();
  mesh.run_for(4s);
  EXPECT_EQ(mesh.announcing(), 4);
  mesh.start("controller");
  mesh.expect_convergence();
}

TEST_F(RolloutTest, ASiteCutOffFromEverythingWithdrawsAndAcknowledgementsGoOn) {
  mesh.partition("site-0", "");
  mesh.run_for(kLease);
  EXPECT_FALSE(mesh.sites["site-0"].announces);
  EXPECT_GE(acknowledged_in(5s), 95);
  mesh.heal();
  mesh.expect_convergence();
  EXPECT_EQ(mesh.withdrawals(), 1);
}

TEST_F(RolloutTest, AcknowledgementsGoOnWithAnOriginAndMostSitesDown) {
  for (const char* node : {"gateway-0", "site-0", "site-1", "site-2"}) mesh.kill(node);
  EXPECT_GE(acknowledged_in(5s), 90);
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, WithoutAGatewayMajorityAnAcknowledgementNeedsEverySite) {
  mesh.kill("gateway-0");
  mesh.kill("gateway-1");
  EXPECT_GE(acknowledged_in(5s), 90);
  mesh.kill("site-0");
  mesh.run_for(2s);
  EXPECT_EQ(acknowledged_in(3s), 0);
  EXPECT_EQ(mesh.withdrawals(), 0);
  mesh.start("site-0");
  mesh.expect_convergence();
}

TEST_F(RolloutTest, WithoutEitherQuorumSitesWithdrawUnlessOverridden) {
  for (const char* nodes : {"controller", "gateway-0", "gateway-1"}) mesh.kill(nodes);
  mesh.run_for(2s);
  EXPECT_EQ(mesh.announcing(), 0);
  mesh.sites["site-0"].logic->override_until(mesh.now() + 3s);
  mesh.run_for(2s);
  EXPECT_EQ(mesh.announcing(), 1);
  mesh.run_for(2s);
  EXPECT_EQ(mesh.announcing(), 0);
}

TEST_F(RolloutTest, EverythingRestartsAtOnceAndNothingIsLost) {
  mesh.run_for(10s);
  mesh.start("");
  mesh.expect_convergence();
}

TEST_F(RolloutTest, LeasesHoldAndVersionsFlowThroughHalfOfAllPacketsLost) {
  mesh.network.delay = 120ms;
  mesh.run_for(2s);
  mesh.network.loss = 0.5;
  mesh.churn = 1000;
  EXPECT_GE(acknowledged_in(40s), 100);
  EXPECT_EQ(mesh.withdrawals(), 0);
  mesh.network.loss = 0;
  mesh.expect_convergence();
}

TEST_F(RolloutTest, AnImportThatSpansManyWritesIsOneVersionEvenIfItsLeaderDies) {
  mesh.churn = 0;
  mesh.run_for(1s);
  const size_t before = mesh.quorum.bytes();
  const Version head = mesh.leader()->head();
  mesh.write(650'000, 50'000'000);
  while (mesh.quorum.bytes() < before + 1'000'000) mesh.run_for(1ms);
  ASSERT_EQ(mesh.leader()->head(), head);
  mesh.start("controller");
  mesh.expect_convergence();
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, NothingIsLostWhenLeadersDieWithSeveralWritesInFlight) {
  mesh.quorum.round_trip = 400ms;
  mesh.churned_addresses = 20'000;
  for (int round = 0; round < 8; ++round) {
    mesh.churn = 3000;
    mesh.run_for(2s + round * 35ms);
    mesh.churn = 0;
    mesh.quorum.term = mesh.quorum.term.next();
    mesh.start("controller");
    mesh.start("site-0");
    mesh.run_for(5s);
  }
  mesh.expect_convergence();
}

TEST_F(RolloutTest, WritersWaitForAStuckSiteAndThenLeaveItBehind) {
  mesh.sites["site-0"].filter_is_stuck = true;
  const Version head = mesh.leader()->head();
  mesh.run_for(9s);
  EXPECT_LE(mesh.leader()->head().value, head.value + 45);
  EXPECT_EQ(mesh.announcing(), 4);
  EXPECT_GE(acknowledged_in(6s), 100);
  EXPECT_EQ(mesh.announcing(), 3);
}

TEST_F(RolloutTest, ARuleExpiresOnTimeWhileWritersWait) {
  const rules::Match match{*Prefix::parse("198.51.100.7")};
  rules::Record record{{{match, rules::Action::drop}}};
  record.expires = 5;
  mesh.leader()->submit(automatic_write("test", "", {.list = "test", .records = {record}}),
                        [](const Verdict&) {});
  mesh.run_for(500ms);
  mesh.sites["site-0"].filter_is_stuck = true;
  mesh.run_for(4s);
  ASSERT_GT(mesh.leader()->editor().waiting(), 0);
  EXPECT_TRUE(mesh.sites["site-1"].staged.contains(match));
  mesh.run_for(2s);
  EXPECT_FALSE(mesh.sites["site-1"].staged.contains(match));
  EXPECT_GT(mesh.leader()->editor().waiting(), 0);
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, ASiteThatKeepsStartingAnewHoldsWritersOnlyForAWhile) {
  mesh.sites["site-0"].filter_is_stuck = true;
  wire::Ask lie;
  lie.set_in_service(true);
  for (int run = 1; run <= 32; ++run) {
    lie.set_run(run);
    mesh.leader()->handle_ask(config::node_id("site-0"), lie, mesh.now());
    mesh.run_for(1s);
  }
  EXPECT_GE(acknowledged_in(1s), 15);
}

TEST_F(RolloutTest, SitesThatClaimNoRoomStopNoWrite) {
  mesh.site_capacity = {0, 0};
  mesh.start("site-0");
  EXPECT_GE(acknowledged_in(3s), 50);
  mesh.start("controller");
  mesh.run_for(3s);
  EXPECT_EQ(mesh.leader()->capacity().rules, rules::Capacity{}.rules);
  mesh.expect_convergence();
}

TEST_F(RolloutTest, AHigherCapacityCountsOnceEverySiteHasIt) {
  mesh.site_capacity.rules = 2'000'000;
  mesh.set_capacity(mesh.site_capacity);
  for (const char* node : {"site-0", "controller", "site-1", "site-2"}) {
    mesh.start(node);
    mesh.run_for(3s);
    EXPECT_EQ(mesh.leader()->capacity().rules, rules::Capacity{}.rules) << "after " << node;
  }
  mesh.start("site-3");
  mesh.run_for(1s);
  EXPECT_EQ(mesh.leader()->capacity().rules, 2'000'000);
  mesh.set_capacity({.rules = 9000});
  EXPECT_EQ(mesh.leader()->capacity().rules, 9000);
}

TEST_F(RolloutTest, ARetryIsRecognisedAlthoughTooManyWritesWait) {
  mesh.expect_convergence();
  Submission write = automatic_write("test", "", {.list = "test"});
  write.skip_if_idle = false;
  write.receipt.set_id("once");
  std::vector<Verdict::Kind> verdicts;
  for (const size_t bytes : {size_t{1}, size_t{1} << 30}) {
    write.bytes = bytes;
    mesh.leader()->submit(write, [&](const Verdict& verdict) { verdicts.push_back(verdict.kind); });
    mesh.run_for(1s);
  }
  EXPECT_EQ(verdicts, std::vector(2, Verdict::Kind::accepted));
}

TEST_F(RolloutTest, GatewaysLearnWhoIsProtected) {
  const auto protect = [&](std::string_view prefix, bool remove) {
    const rules::Record record{{{{*Prefix::parse(prefix)}, rules::Action::allow}, remove}};
    mesh.leader()->submit(automatic_write("test", "", {.list = "protected", .records = {record}}),
                          [](const Verdict&) {});
    mesh.run_for(1s);
  };
  const auto spares = [&](std::string_view address) {
    return mesh.gateway("gateway-1").partners().contains(*IpAddress::parse(address));
  };
  protect("198.51.100.0/24", false);
  protect("198.51.100.7", false);
  EXPECT_TRUE(spares("198.51.100.200"));
  EXPECT_FALSE(spares("198.51.101.0"));
  mesh.start("controller");
  mesh.start("gateway-1");
  mesh.run_for(4s);
  EXPECT_TRUE(spares("198.51.100.200"));
  protect("198.51.100.0/24", true);
  EXPECT_FALSE(spares("198.51.100.200"));
  EXPECT_TRUE(spares("198.51.100.7"));
}

TEST_F(RolloutTest, ASiteWhoseFilterRefusedAVersionBuildsNoOtherOnTopOfIt) {
  Simulation::Site& site = mesh.sites["site-0"];
  site.filter_is_stuck = true;
  mesh.run_for(200ms);
  site.filter_is_stuck = false;
  const int snapshots = site.snapshots;
  mesh.expect_convergence();
  EXPECT_GT(site.snapshots, snapshots);
}

TEST_F(RolloutTest, ASiteRecoversFromARefusedVersionThoughNoOtherFollows) {
  mesh.expect_convergence();
  Simulation::Site& site = mesh.sites["site-0"];
  site.filter_is_stuck = true;
  mesh.write(10, 2000);
  mesh.run_for(5s);
  site.filter_is_stuck = false;
  mesh.run_for(9s);
  mesh.expect_convergence();
}

TEST_F(RolloutTest, ASiteRecoversFromARefusedVersionThroughAGateway) {
  mesh.partition("site-0", "controller");
  mesh.run_for(3s);
  Simulation::Site& site = mesh.sites["site-0"];
  site.filter_is_stuck = true;
  mesh.run_for(200ms);
  site.filter_is_stuck = false;
  const Version head = mesh.leader()->head();
  mesh.run_for(3s);
  EXPECT_GT(site.enforced, head);
  mesh.heal();
  mesh.expect_convergence();
}

TEST_F(RolloutTest, ANewRosterNeedsTheOldMajorityToo) {
  // The site listens to the old majority, which hears nothing of the change.
  for (const char* side : {"site-0", "gateway-0", "gateway-1"}) {
    for (const char* other : {"controller", "gateway-2", "site-1", "site-2", "site-3"})
      mesh.partition(side, other);
  }
  mesh.set_roster({"gateway-2"});
  mesh.run_for(1s);
  EXPECT_EQ(acknowledged_in(6s), 0);
  EXPECT_EQ(mesh.announcing(), 4);
  mesh.heal();
  mesh.expect_convergence();
  mesh.kill("controller");
  mesh.kill("gateway-0");
  mesh.kill("gateway-1");
  mesh.run_for(4s);
  EXPECT_EQ(mesh.announcing(), 4);
}

TEST_F(RolloutTest, OneOfTwoGatewaysCarriesTheLeasesThroughAnElection) {
  mesh.set_roster({"gateway-0", "gateway-1"});
  mesh.run_for(1s);
  mesh.kill("gateway-1");
  mesh.run_for(15s);
  mesh.kill("controller");
  mesh.run_for(4s);
  mesh.start("controller");
  mesh.run_for(3s);
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, OneOfTwoGatewaysIsRetiredWhileASiteHearsOnlyThatOne) {
  mesh.set_roster({"gateway-0", "gateway-1"});
  mesh.run_for(1s);
  for (const char* side : {"site-0", "gateway-1"}) {
    for (const char* other : {"controller", "gateway-0", "gateway-2"}) mesh.partition(side, other);
  }
  mesh.partition("gateway-1", "site-1");
  mesh.partition("gateway-1", "site-2");
  mesh.partition("gateway-1", "site-3");
  mesh.set_roster({"gateway-0"});
  mesh.run_for(14s);
  EXPECT_GT(acknowledged_in(2s), 0);
  EXPECT_EQ(mesh.announcing(), 3);
}

TEST_F(RolloutTest, MemoryAndTheStoreStayLevelUnderChurn) {
  mesh.churn = 500;
  const auto log_bytes = [&] {
    size_t bytes = 0;
    for (const auto& [key, value] : mesh.quorum.entries) {
      if (key.starts_with("rules/log/") || key.starts_with("rules/snapshot/")) bytes += value.size();
    }
    return bytes;
  };
  // 20 s of this churn encode to about 500 KB.
  for (int second = 0; second < 20; ++second) {
    mesh.run_for(1s);
    EXPECT_LT(log_bytes(), 100'000);
    EXPECT_LT(mesh.leader()->log_bytes(), 300'000);
  }
  mesh.expect_convergence();
  for (const auto& [name, site] : mesh.sites) EXPECT_EQ(site.snapshots, 0);
}

TEST_F(RolloutTest, AfterALossOfTheStoreSitesKeepTheirRulesUntilTheOperatorResumes) {
  mesh.churn = 0;
  const auto old_disk = mesh.quorum.entries;
  mesh.write(100, 2000);
  mesh.run_for(2s);
  mesh.kill("controller");
  mesh.run_for(1s);
  mesh.quorum.entries = old_disk;
  const Version before = mesh.sites["site-0"].enforced;
  mesh.start("controller");
  mesh.start("site-1");
  mesh.write(10, 2000);
  mesh.run_for(6s);
  ASSERT_TRUE(mesh.leader()->is_on_hold());
  EXPECT_GT(mesh.leader()->head(), before);
  EXPECT_EQ(mesh.sites["site-0"].enforced, before);
  EXPECT_EQ(mesh.announcing(), 3);

  mesh.leader()->resume();
  mesh.checks_content = false;
  mesh.expect_convergence();
  EXPECT_EQ(mesh.sites["site-0"].staged, mesh.sites["site-1"].staged);
  EXPECT_EQ(mesh.sites["site-0"].staged.size(), mesh.leader()->editor().rule_count());
  EXPECT_EQ(mesh.withdrawals(), 0);
}

TEST_F(RolloutTest, ALossOfTheStoreIsNoticedEvenIfEverythingRestarts) {
  mesh.churn = 0;
  const auto old_disk = mesh.quorum.entries;
  mesh.write(100, 2000);
  mesh.run_for(2s);
  mesh.kill("");
  mesh.run_for(1s);
  mesh.quorum.entries = old_disk;
  mesh.start("");
  mesh.run_for(6s);
  ASSERT_TRUE(mesh.leader()->is_on_hold());
  EXPECT_EQ(mesh.announcing(), 0);

  mesh.leader()->resume();
  mesh.checks_content = false;
  mesh.expect_convergence();
}

void inject_fault(Simulation& mesh, Random& random) {
  const auto any = [&](const char* role, int count) {
    return fmt::format("{}-{}", role, random.below(count));
  };
  const auto node = [&] {
    const std::array names = {any("site", 4), any("gateway", 3), any("controller", 3)};
    const std::string& name = names[random.below(3)];
    return random.chance(0.15) ? name.substr(0, name.find('-')) : name;
  };
  const std::string target = node();
  switch (random.below(10)) {
    case 0:
      return mesh.kill(target);
    case 1:
    case 2:
    case 3:
      return mesh.start(target);
    case 4:
      return mesh.partition(target, random.chance(0.5) ? "" : node(), random.chance(0.3));
    case 5:
    case 6:
      return mesh.heal();
    case 7:
      mesh.network.loss = random.chance(0.5) ? 0 : random.uniform(0, 0.6);
      mesh.network.jitter = random.chance(0.7) ? 0ms : 400ms;
      return;
    case 8: {
      const std::set<std::string> roster = {any("gateway", 3), any("gateway", 3), any("gateway", 3)};
      return mesh.set_roster({roster.begin(), roster.end()});
    }
    default:
      mesh.quorum.term = mesh.quorum.term.next();
  }
}

class RandomFaults : public testing::TestWithParam<int> {};

// --gtest_random_seed=N tries other schedules.
TEST_P(RandomFaults, NeverBreakThePromise) {
  const std::uint64_t seed = GTEST_FLAG_GET(random_seed) * 100 + GetParam();
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Simulation mesh(seed);
  Random random(seed, "faults");
  mesh.churn = 20;
  for (int fault = 0; fault < 40; ++fault) {
    inject_fault(mesh, random);
    mesh.run_for(from_seconds(random.exponential(1.2)));
  }
  mesh.heal();
  mesh.network.loss = 0;
  mesh.network.jitter = 0ms;
  mesh.revive();
  mesh.run_for(8s);
  mesh.expect_convergence();
}

INSTANTIATE_TEST_SUITE_P(Rollout, RandomFaults, testing::Range(0, 8));

}  // namespace
}  // namespace seawall::rollout
