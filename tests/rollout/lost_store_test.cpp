// The controllers' store starts again from a disk that lacks versions, whose numbers it then gives to others.
#include "tests/rollout/simulation.hpp"

namespace seawall::rollout {
namespace {

class LostStoreTest : public testing::Test {
 protected:
  LostStoreTest() {
    write();
    old_disk = mesh.quorum.entries;
    mesh.checks_content = false;
  }

  void write() {
    mesh.write(100, 2000);
    mesh.run_for(3s);
  }

  /// Unlike the simulation's writes, its number may be one that was used before.
  void block(std::string_view source) {
    const rules::Record record{{{{*Prefix::parse(source)}}}};
    mesh.leader()->submit(automatic_write("test", "", {.list = "test", .records = {record}}),
                          [](const Verdict&) {});
    mesh.run_for(500ms);
  }

  void lose_store() {
    mesh.kill("controller");
    mesh.run_for(1s);
    mesh.replace_store(old_disk);
  }

  void expect_same_rules_everywhere() {
    mesh.expect_convergence();
    for (const auto& [name, site] : mesh.sites) {
      EXPECT_EQ(site.staged, mesh.sites["site-3"].staged) << name;
      EXPECT_EQ(site.staged.size(), mesh.leader()->editor().rule_count()) << name;
    }
  }

  void expect_level_memory() {
    for (int i = 0; i < 150; ++i) {
      mesh.write(2000, 2000);
      mesh.run_for(100ms);
    }
    EXPECT_LT(mesh.leader()->log_bytes(), 300'000);
  }

  Simulation mesh;
  std::map<std::string, std::string> old_disk;
};

TEST_F(LostStoreTest, ALossIsNoticedAlthoughTheNumbersHaveCaughtUp) {
  write();
  lose_store();
  mesh.partition("controller", "gateway");
  mesh.partition("controller", "site");
  mesh.start("controller");
  mesh.run_for(3s);
  block("192.0.2.1");
  block("192.0.2.2");
  mesh.heal();
  mesh.run_for(6s);
  ASSERT_TRUE(mesh.leader()->is_on_hold());
  mesh.leader()->resume();
  expect_same_rules_everywhere();
}

TEST_F(LostStoreTest, AnOldDiskWaitsForTheGatewaysWordAlthoughTheClockHasGoneBack) {
  const store::Term first = mesh.quorum.first_term;
  mesh.quorum.term = {1000};
  lose_store();
  mesh.quorum.first_term = first.next();
  mesh.start("controller");
  mesh.run_for(6s);
  ASSERT_TRUE(mesh.leader()->is_checked());
  old_disk = mesh.quorum.entries;
  write();

  mesh.kill("");
  lose_store();
  mesh.quorum.first_term = first.next().next();
  mesh.start("controller");
  mesh.start("site");
  mesh.run_for(6s);
  EXPECT_EQ(mesh.announcing(), 0);
}

TEST_F(LostStoreTest, RestartedSitesWaitForTheGatewaysWord) {
  write();
  mesh.kill("");
  lose_store();
  mesh.start("controller");
  mesh.start("site");
  mesh.run_for(6s);
  EXPECT_EQ(mesh.announcing(), 0);
  EXPECT_EQ(mesh.sites["site-0"].enforced, Version{});
  mesh.start("gateway");
  mesh.run_for(4s);
  EXPECT_TRUE(mesh.leader()->is_on_hold());
}

TEST_F(LostStoreTest, RunningSitesClearAWholeStoreWithoutTheGateways) {
  lose_store();
  mesh.kill("gateway");
  mesh.start("controller");
  mesh.run_for(6s);
  EXPECT_EQ(mesh.announcing(), 4);
}

TEST_F(LostStoreTest, OneSitesWordHoldsAStoreThatWentBackWithTheGateways) {
  mesh.kill("gateway");
  write();
  for (const char* site : {"site-1", "site-2", "site-3"}) mesh.kill(site);
  lose_store();
  mesh.start("controller");
  mesh.start("gateway");
  mesh.run_for(6s);
  EXPECT_TRUE(mesh.leader()->is_on_hold());
}

TEST_F(LostStoreTest, AfterTheGatewaysHaveRestartedABackupAwaitsEveryNode) {
  for (const char* last : {"gateway-2", "site-3"}) {
    for (const char* nodes : {"controller", "gateway", last}) mesh.kill(nodes);
    mesh.run_for(3s);
    mesh.revive();
    mesh.kill(last);
    // What they have from the first of these stores proves nothing to the second.
    for (int start = 0; start < 2; ++start) {
      mesh.replace_store(mesh.quorum.entries);
      mesh.start("controller");
      mesh.run_for(6s);
      EXPECT_GE(mesh.announcing(), 3) << last;
      EXPECT_FALSE(mesh.leader()->is_proven()) << last;
    }
    mesh.start(last);
    mesh.run_for(3s);
    EXPECT_TRUE(mesh.leader()->is_proven()) << last;
  }
}

TEST_F(LostStoreTest, NodesThatNeverStoppedSpeakForTheAbsent) {
  mesh.kill("gateway-2");
  mesh.kill("site-3");
  lose_store();
  mesh.start("controller");
  mesh.run_for(6s);
  EXPECT_TRUE(mesh.leader()->is_proven());
}

TEST_F(LostStoreTest, ALogOnHoldIsCompacted) {
  write();
  lose_store();
  mesh.start("controller");
  mesh.run_for(4s);
  ASSERT_TRUE(mesh.leader()->is_on_hold());
  expect_level_memory();
}

TEST_F(LostStoreTest, ALogThatWaitsForTheGatewaysWordIsCompacted) {
  mesh.kill("");
  lose_store();
  mesh.start("controller");
  mesh.run_for(4s);
  ASSERT_FALSE(mesh.leader()->is_checked());
  expect_level_memory();
}

TEST_F(LostStoreTest, ANewLeaderSendsNoVersionThatMayYetBeLost) {
  const Version safe = mesh.leader()->head();
  mesh.quorum.confirms = false;
  block("192.0.2.1");
  mesh.start("controller");
  mesh.run_for(6s);
  ASSERT_GT(mesh.leader()->head(), safe);
  EXPECT_EQ(mesh.sites["site-0"].enforced, safe);
  EXPECT_EQ(mesh.announcing(), 4);
}

TEST_F(LostStoreTest, TheEndOfAHoldIsOneSnapshot) {
  write();
  lose_store();
  mesh.start("controller");
  mesh.run_for(4s);
  ASSERT_TRUE(mesh.leader()->is_on_hold());
  block("192.0.2.1");
  block("192.0.2.2");
  const Version restored = mesh.leader()->head();
  mesh.leader()->resume();
  expect_same_rules_everywhere();
  EXPECT_EQ(mesh.gateway("gateway-0").archive().after({})->version, restored);
}

TEST_F(LostStoreTest, ASiteThatAloneFollowedTheAbandonedStoreWithdrawsUntilItHasTheNewOne) {
  for (const char* name : {"gateway", "site-1", "site-2", "site-3"}) {
    for (const char* other : {"controller", "site-0"}) mesh.partition(name, other);
  }
  mesh.run_for(2s);
  block("192.0.2.1");
  block("192.0.2.2");
  ASSERT_GT(mesh.sites["site-0"].enforced, mesh.sites["site-1"].enforced);
  lose_store();
  mesh.heal();
  mesh.partition("site-0", "");
  mesh.start("controller");
  mesh.run_for(4s);
  block("192.0.2.3");
  mesh.run_for(2s);
  ASSERT_EQ(mesh.acknowledged(), mesh.leader()->head());

  mesh.heal();
  mesh.run_for(2500ms);
  EXPECT_FALSE(mesh.sites["site-0"].announces);
  expect_same_rules_everywhere();
}

wire::Page page_of(std::uint64_t version, std::uint64_t previous_term, std::uint64_t term) {
  wire::Page page;
  page.set_version(version);
  page.set_previous_term(previous_term);
  page.set_term(term);
  return page;
}

TEST(Subscriber, TakesNothingThatContinuesAnotherLogOrComesFromAReplacedLeader) {
  Subscriber subscriber;
  ASSERT_TRUE(subscriber.handle_page({1}, page_of(1, 0, 5)));
  EXPECT_FALSE(subscriber.handle_page({1}, page_of(2, 4, 5)));
  wire::Page page = page_of(2, 5, 5);
  page.set_leader_term(5);
  ASSERT_TRUE(subscriber.heeds({9}));
  EXPECT_FALSE(subscriber.handle_page({1}, page));
  page.set_leader_term(9);
  EXPECT_TRUE(subscriber.handle_page({2}, page));
}

}  // namespace
}  // namespace seawall::rollout
