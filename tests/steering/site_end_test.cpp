#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "steering/gateway_end.hpp"
#include "tests/steering/stand_in_site.hpp"

namespace seawall::steering {
namespace {

class SiteEndTest : public testing::Test {
 protected:
  SiteEndTest() {
    controller.mesh().on_receive(mesh::Topic::load, [this](const mesh::Peer&, ByteView payload) {
      reports.push_back(*mesh::decode<wire::Report>(payload));
    });
  }

  bool run_until(const std::function<bool()>& done) {
    return test::run_until({&controller, &gateway, &site->node}, done);
  }

  /// Returns once the site has had the orders, and has reported since.
  void order(node::Node& from, std::uint64_t generation, ExportAction action, std::uint64_t term = 0,
             std::optional<std::uint64_t> pinned_in_term = {}) {
    const config::NodeId to = site->node.self().id;
    wire::Orders orders;
    orders.set_generation(generation);
    orders.set_term(term);
    orders.set_answers(answered);
    orders.set_founded_ms(founded_ms);
    orders.set_names_every_link(term != 0);
    if (pinned_in_term) (*orders.mutable_stamps())["transit"].set_term(*pinned_in_term);
    (*orders.mutable_actions())["transit"] = static_cast<std::uint32_t>(action);
    (*orders.mutable_filters())["transit"] = pack_filter(ordered_filter);
    ASSERT_TRUE(run_until([&] { return from.mesh().find_peer(to) != nullptr; }));
    from.mesh().send_message(to, mesh::Topic::plan, as_bytes(orders.SerializeAsString()));
    ASSERT_TRUE(run_until([&] { return from.mesh().backlog_bytes(to, mesh::Topic::plan) == 0; }));
  }

  test::LoopbackMesh files{{.sites = 1}};
  node::Node controller{config::Role::controller, files.directories("controller-0")};
  node::Node gateway{config::Role::gateway, files.directories("gateway-0")};
  std::optional<StandInSite> site{std::in_place, files, "site-0"};
  std::vector<wire::Report> reports;
  std::uint64_t founded_ms = 0;
  std::uint64_t answered = 0;
  UpstreamFilter ordered_filter;
};

TEST_F(SiteEndTest, ObeysOnlyNewerOrdersFromAController) {
  order(controller, 5, ExportAction::prepend_2);
  EXPECT_EQ(site->announcement.prepends, 2);
  order(controller, 4, ExportAction::withdraw);
  order(controller, 5, ExportAction::withdraw);
  order(gateway, 6, ExportAction::withdraw);
  order(controller, 7, static_cast<ExportAction>(kActionCount));
  EXPECT_EQ(site->announcement, (announce::Announcement{.prepends = 2}));
  order(controller, 6, ExportAction::withdraw);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, AsksForOrdersBeforeItAnnouncesAfterALongAbsence) {
  order(controller, 5, ExportAction::announce);
  ASSERT_TRUE(run_until([&] { return !reports.empty() && reports.back().confirmed(); }));
  const Instant left = Clock::now();
  EXPECT_TRUE(site->end.may_announce(true, left));
  EXPECT_TRUE(site->end.may_announce(false, left + 2s));

  EXPECT_FALSE(site->end.may_announce(false, left + 1h));
  EXPECT_TRUE(run_until([&] { return !reports.back().confirmed(); }));
  EXPECT_FALSE(site->end.may_announce(false, left + 1h + 900ms));
  EXPECT_TRUE(site->end.may_announce(false, left + 1h + 1s));  // No leader has answered.
  EXPECT_TRUE(site->end.may_announce(true, left + 2h));

  const Instant back = Clock::now();
  EXPECT_TRUE(site->end.may_announce(true, back - 1h));
  order(controller, 6, ExportAction::withdraw);
  EXPECT_TRUE(site->end.may_announce(false, back));
}

TEST_F(SiteEndTest, BeginsToAnnounceOnlyOnOrdersThatAnswerItsReport) {
  const Instant now = Clock::now();
  order(controller, 5, ExportAction::announce);
  EXPECT_FALSE(site->end.may_announce(false, now));
  ASSERT_TRUE(run_until([&] { return !reports.empty() && reports.back().question() != 0; }));
  order(controller, 6, ExportAction::announce);
  EXPECT_FALSE(site->end.may_announce(false, now));
  answered = reports.back().question();
  order(controller, 6, ExportAction::announce);
  EXPECT_TRUE(site->end.may_announce(false, now));
}

TEST_F(SiteEndTest, BeginsToAnnounceIfNoLeaderAnswers) {
  const Instant start = Clock::now();
  for (Duration passed{}; passed < 2s; passed += 50ms)
    EXPECT_FALSE(site->end.may_announce(false, start + passed));
  EXPECT_TRUE(site->end.may_announce(false, start + 2s));
}

TEST_F(SiteEndTest, IgnoresTheLeaderOfAStoreThatWasReplaced) {
  order(controller, 5, ExportAction::withdraw, 200);
  order(controller, 6, ExportAction::announce, 100);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, KeepsAPinAgainstAReplacedStoreThatItAloneHears) {
  order(controller, 5, ExportAction::withdraw, 200, 200);
  site.emplace(files, "site-0");
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  order(controller, 6, ExportAction::announce, 100, 100);
  EXPECT_FALSE(site->announcement.announced);
  order(controller, 6, ExportAction::announce, 201, 201);
  EXPECT_TRUE(site->announcement.announced);
}

TEST_F(SiteEndTest, KeepsItsPlanAgainstAReplacedStoreThatItAloneHears) {
  order(controller, 5, ExportAction::withdraw, 200);
  site.emplace(files, "site-0");
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  order(controller, 6, ExportAction::announce, 100);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, ObeysTheLaterFoundingWhateverTheTerms) {
  founded_ms = 10;
  order(controller, 5, ExportAction::announce, 200);
  founded_ms = 20;
  order(controller, 6, ExportAction::withdraw, 100);
  EXPECT_FALSE(site->announcement.announced);
  EXPECT_TRUE(site->node.status().at("lacks").empty());
  founded_ms = 10;
  order(controller, 7, ExportAction::announce, 300);
  EXPECT_FALSE(site->announcement.announced);
  EXPECT_EQ(site->node.status().at("lacks").size(), 1);
}

TEST_F(SiteEndTest, KeepsItsOrdersAndItsFenceThroughARestart) {
  order(controller, 5, ExportAction::withdraw);
  site.emplace(files, "site-0");
  EXPECT_FALSE(site->announcement.announced);
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  order(controller, 4, ExportAction::announce);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, TakesFiltersOnlyWithNewerOrdersAndForgetsThemInARestart) {
  const UpstreamFilter filter{true, {*Prefix::parse("240.1.0.0/16")}, 2e9};
  ordered_filter = filter;
  order(controller, 5, ExportAction::announce);
  ordered_filter = {};
  order(controller, 4, ExportAction::announce);
  EXPECT_EQ(site->filter, filter);
  site.emplace(files, "site-0");
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  EXPECT_EQ(site->filter, UpstreamFilter{});
  ordered_filter = filter;
  order(controller, 5, ExportAction::announce);
  EXPECT_EQ(site->filter, filter);
}

TEST_F(SiteEndTest, TakesNoFiltersWithOrdersThatItRefuses) {
  founded_ms = 20;
  order(controller, 5, ExportAction::announce, 200, 200);
  ordered_filter = {true, {}, 1e6};
  order(controller, 6, ExportAction::announce, 100, 200);
  order(controller, 6, ExportAction::announce, 201, 100);
  founded_ms = 10;
  order(controller, 6, ExportAction::announce, 300, 200);
  EXPECT_EQ(site->filter, UpstreamFilter{});
  founded_ms = 20;
  order(controller, 6, ExportAction::announce, 201, 200);
  EXPECT_EQ(site->filter, ordered_filter);
}

TEST(StoredOrders, ThoseOfRelease030KeepTheirMeaning) {
  // Those of s1 and s2 in tests/faults/released/0.3.0.tar.xz.
  const std::string plain =
      "080110031a060a02743110002001420c4db5070345b507134bb5077f58ddf0eda1af34696cd0a53aba9c5790";
  const std::string drained =
      "080110031a060a027432100420012801420c4db5070345b507134bb5077f58ddf0eda1af34696cd0a539ba9c5790"
      "720d0a00120908ddf0eda1af341001";
  const std::string pin = "52060a0274321002";  // t2 at prepend-2
  for (const bool is_drained : {false, true}) {
    wire::Orders orders;
    ASSERT_TRUE(orders.ParseFromString(absl::HexStringToBytes(is_drained ? drained + pin : plain)));
    EXPECT_TRUE(orders.names_every_link());
    EXPECT_EQ(orders.drained(), is_drained);
    EXPECT_EQ(orders.common_gateways_size(), 3);
    EXPECT_EQ(rank_of(orders), LeaderRank(0, 1799393867869));
    EXPECT_TRUE(orders.drained_machines().empty() && orders.filters().empty());
    if (!is_drained) continue;
    EXPECT_EQ(static_cast<ExportAction>(orders.actions().at("t2")), ExportAction::withdraw);
    EXPECT_EQ(static_cast<ExportAction>(orders.pins().at("t2")), ExportAction::prepend_2);
    EXPECT_EQ(stamps_of(orders), (Stamps{{kDrain, {1799393867869, 1}}}));
  }
}

TEST_F(SiteEndTest, ObeysADrainAndReportsAPinThatRelease030Stored) {
  site.reset();
  // As s2's above, but for no owner. The drain also holds for this site's neighbour, which they do not name.
  write_file(files.directories("site-0").state / "steering-orders",
             absl::HexStringToBytes("080110031a060a02743210042001280152060a027432100258ddf0eda1af34"));
  site.emplace(files, "site-0");
  EXPECT_FALSE(site->announcement.announced);
  ASSERT_TRUE(run_until([&] { return !reports.empty(); }));
  EXPECT_EQ(reports.back().orders().pins().at("t2"), 2);
}

TEST_F(SiteEndTest, ReportsLoadAndTheNetworksOfClients) {
  site->gbps = 4;
  ASSERT_TRUE(run_until([&] {
    return !reports.empty() && reports.back().links(0).bits_per_s() > 0 &&
           reports.back().links(0).clients_size() > 0;
  }));
  EXPECT_NEAR(reports.back().links(0).bits_per_s(), 4e9, 1e9);
  EXPECT_EQ(unpack_client(reports.back().links(0).clients(1)).to_string(), "240.1.0.0");
}

TEST(HeldFilters, AsksTheLeaderAgainAndWithoutOneStopsPolicing) {
  const Instant start{1h};
  const UpstreamFilter filter{true, {*Prefix::parse("240.1.0.0/16")}, 2e9};
  HeldFilters held;
  held.take({{"transit", filter}}, 5, start);
  EXPECT_FALSE(held.need_repeating(5, start + 59s));
  EXPECT_TRUE(held.need_repeating(6, start));
  EXPECT_TRUE(held.need_repeating(5, start + 61s));
  EXPECT_EQ(held.at(start + 179s).at("transit"), filter);
  EXPECT_EQ(held.at(start + 3min).at("transit"), UpstreamFilter{.drop_junk = true});
  held.take({{"transit", {.drop_junk = true}}}, 6, start);
  EXPECT_FALSE(held.need_repeating(6, start + 1h));
}

TEST(SiteEndOfSeveral, AMachineThatMissedAnOrderTakesItFromItsSibling) {
  const test::LoopbackMesh files{{.sites = 1, .machines = 2}};
  wire::Orders orders;
  orders.set_format(1);
  orders.set_generation(5);
  (*orders.mutable_actions())["transit"] = static_cast<std::uint32_t>(ExportAction::prepend_2);
  orders.add_drained_machines("site-0");
  std::filesystem::create_directories(files.directories("site-0").state);
  write_file(files.directories("site-0").state / "steering-orders", orders.SerializeAsString());

  node::Node gateway{config::Role::gateway, files.directories("gateway-0")};
  add_sibling_board(gateway);
  StandInSite informed(files, "site-0");
  StandInSite behind(files, "site-0-1");
  EXPECT_FALSE(behind.end.has_orders(Clock::now() + 1min));
  EXPECT_TRUE(test::run_until({&gateway, &informed.node, &behind.node},
                              [&] { return behind.announcement == announce::Announcement{.prepends = 2}; }));
  EXPECT_TRUE(behind.end.has_orders(Clock::now() + 2s));
  EXPECT_FALSE(informed.announcement.announced);
}

TEST(SiteEndOfSeveral, OrdersOfAReplacedStoreDoNotSpreadButAreReplaced) {
  const test::LoopbackMesh files{{.sites = 1, .machines = 2}};
  const auto store = [&](const std::string& machine, std::uint64_t founded_ms, std::uint64_t generation,
                         ExportAction action) {
    wire::Orders orders;
    orders.set_format(1);
    orders.set_founded_ms(founded_ms);
    orders.set_heard_founded_ms(20);
    orders.set_generation(generation);
    (*orders.mutable_actions())["transit"] = static_cast<std::uint32_t>(action);
    std::filesystem::create_directories(files.directories(machine).state);
    write_file(files.directories(machine).state / "steering-orders", orders.SerializeAsString());
  };
  store("site-0", 20, 5, ExportAction::prepend_2);
  store("site-0-1", 10, 9, ExportAction::prepend_1);

  node::Node gateway{config::Role::gateway, files.directories("gateway-0")};
  add_sibling_board(gateway);
  StandInSite informed(files, "site-0");
  StandInSite misled(files, "site-0-1");
  EXPECT_TRUE(test::run_until({&gateway, &informed.node, &misled.node},
                              [&] { return misled.announcement.prepends == 2; }));
  EXPECT_EQ(informed.announcement.prepends, 2);
}

}  // namespace
}  // namespace seawall::steering
