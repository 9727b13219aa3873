#include <gtest/gtest.h>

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
  void order(node::Node& from, std::uint64_t generation, Lever lever, std::uint64_t term = 0,
             std::optional<std::uint64_t> pinned_in_term = {}) {
    const config::NodeId to = site->node.self().id;
    wire::Orders orders;
    orders.set_format(kWireFormat);
    orders.set_generation(generation);
    orders.set_term(term);
    orders.set_founded_ms(founded_ms);
    orders.set_names_every_link(term != 0);
    if (pinned_in_term) (*orders.mutable_stamps())["transit"].set_term(*pinned_in_term);
    (*orders.mutable_levers())["transit"] = static_cast<std::uint32_t>(lever);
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
};

TEST_F(SiteEndTest, ObeysOnlyNewerOrdersFromAController) {
  order(controller, 5, Lever::prepend_2);
  EXPECT_EQ(site->announcement.prepends, 2);
  order(controller, 4, Lever::withdraw);
  order(controller, 5, Lever::withdraw);
  order(gateway, 6, Lever::withdraw);
  order(controller, 7, static_cast<Lever>(kLeverCount));
  EXPECT_EQ(site->announcement, (announce::Announcement{.prepends = 2}));
  order(controller, 6, Lever::withdraw);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, IgnoresTheLeaderOfAStoreThatWasReplaced) {
  order(controller, 5, Lever::withdraw, 200);
  order(controller, 6, Lever::announce, 100);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, KeepsAPinAgainstAReplacedStoreThatItAloneHears) {
  order(controller, 5, Lever::withdraw, 200, 200);
  site.emplace(files, "site-0");
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  order(controller, 6, Lever::announce, 100, 100);
  EXPECT_FALSE(site->announcement.announced);
  order(controller, 6, Lever::announce, 201, 201);
  EXPECT_TRUE(site->announcement.announced);
}

TEST_F(SiteEndTest, KeepsItsPlanAgainstAReplacedStoreThatItAloneHears) {
  order(controller, 5, Lever::withdraw, 200);
  site.emplace(files, "site-0");
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  order(controller, 6, Lever::announce, 100);
  EXPECT_FALSE(site->announcement.announced);
}

TEST_F(SiteEndTest, ObeysTheLaterFoundingWhateverTheTerms) {
  founded_ms = 10;
  order(controller, 5, Lever::announce, 200);
  founded_ms = 20;
  order(controller, 6, Lever::withdraw, 100);
  EXPECT_FALSE(site->announcement.announced);
  EXPECT_TRUE(site->node.status().at("lacks").empty());
  founded_ms = 10;
  order(controller, 7, Lever::announce, 300);
  EXPECT_FALSE(site->announcement.announced);
  EXPECT_EQ(site->node.status().at("lacks").size(), 1);
}

TEST_F(SiteEndTest, KeepsItsOrdersAndItsFenceThroughARestart) {
  order(controller, 5, Lever::withdraw);
  site.emplace(files, "site-0");
  EXPECT_FALSE(site->announcement.announced);
  reports.clear();
  ASSERT_TRUE(run_until([&] { return !reports.empty() && !reports.back().confirmed(); }));
  order(controller, 4, Lever::announce);
  EXPECT_FALSE(site->announcement.announced);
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

}  // namespace
}  // namespace seawall::steering
