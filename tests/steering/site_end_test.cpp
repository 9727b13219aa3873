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
  void order(node::Node& from, std::uint64_t generation, ExportAction action,
             const UpstreamFilter& filter = {}) {
    const config::NodeId to = site->node.self().id;
    wire::Orders orders;
    orders.set_generation(generation);
    (*orders.mutable_actions())["transit"] = static_cast<std::uint32_t>(action);
    (*orders.mutable_filters())["transit"] = pack_filter(filter);
    ASSERT_TRUE(run_until([&] { return from.mesh().find_peer(to) != nullptr; }));
    from.mesh().send_message(to, mesh::Topic::plan, as_bytes(orders.SerializeAsString()));
    ASSERT_TRUE(run_until([&] { return from.mesh().backlog_bytes(to, mesh::Topic::plan) == 0; }));
  }

  test::LoopbackMesh files{{.sites = 1}};
  node::Node controller{config::Role::controller, files.directories("controller-0")};
  node::Node gateway{config::Role::gateway, files.directories("gateway-0")};
  std::optional<StandInSite> site{std::in_place, files, "site-0"};
  std::vector<wire::Report> reports;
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
  order(controller, 5, ExportAction::announce, filter);
  order(controller, 4, ExportAction::announce);
  EXPECT_EQ(site->filter, filter);
  site.emplace(files, "site-0");
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  EXPECT_EQ(site->filter, UpstreamFilter{});
  order(controller, 5, ExportAction::announce, filter);
  EXPECT_EQ(site->filter, filter);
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

}  // namespace
}  // namespace seawall::steering
