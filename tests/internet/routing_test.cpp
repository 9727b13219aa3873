#include "lab/internet/routing.hpp"

#include <gtest/gtest.h>

namespace seawall::internet {
namespace {

struct Settled {
  explicit Settled(scenario::Internet internet)
      : topology(generate_topology({.internet = internet})), routing(topology, 1) {
    for (LinkIndex link = 0; link < topology.links.size(); ++link) routing.announce(link, 0, 0);
    routing.settle_now();
  }

  [[nodiscard]] int networks_on(LinkIndex link) const {
    int count = 0;
    for (NetworkIndex network = 0; network < topology.networks.size(); ++network)
      count += routing.route(network).link == link;
    return count;
  }

  [[nodiscard]] LinkIndex busiest_link() const {
    LinkIndex busiest = 0;
    for (LinkIndex link = 1; link < topology.links.size(); ++link) {
      if (networks_on(link) > networks_on(busiest)) busiest = link;
    }
    return busiest;
  }

  Topology topology;
  Routing routing;
};

TEST(Routing, EachNetworkFollowsAChangeAfterItsOwnDelay) {
  Settled world({.settle_s = {10, 50}});
  const LinkIndex link = world.busiest_link();
  const int before = world.networks_on(link);
  world.routing.announce(link, std::nullopt, 100);
  world.routing.advance(100);
  EXPECT_TRUE(world.routing.advance(109.9).empty());
  world.routing.advance(130);
  EXPECT_NEAR(world.networks_on(link), before * 0.5, before * 0.15);
  world.routing.advance(150);
  EXPECT_EQ(world.networks_on(link), 0);
}

TEST(Routing, ANeighbourThatDampsIgnoresTheThirdWithdrawalsLinkForHalfAnHour) {
  for (const double damping_share : {0, 1}) {
    Settled world({.damping_share = damping_share});
    const LinkIndex link = world.busiest_link();
    for (int flap = 0; flap < 3; ++flap) {
      EXPECT_EQ(world.routing.damped_networks(), 0);
      world.routing.announce(link, std::nullopt, 60 * flap);
      world.routing.advance(60 * flap);
      world.routing.announce(link, 0, 60 * flap + 30);
      world.routing.advance(60 * flap + 30);
    }
    world.routing.advance(1500);
    EXPECT_EQ(world.networks_on(link) == 0, damping_share == 1);
    EXPECT_EQ(world.routing.damped_networks() > 0, damping_share == 1);
    world.routing.advance(2000);
    world.routing.advance(2030);
    EXPECT_GT(world.networks_on(link), 0);
  }
}

TEST(Routing, DistantTransitsAddUpTheChangesOfAllLinksButNotAChangeOfExit) {
  // No link changes more than once, so no neighbour would damp.
  const auto damped_after_three = [](auto change) {
    Settled world({.damping_share = 1, .distant_damping_share = 1});
    std::vector<LinkIndex> carrier;  // Links to the first backbone.
    for (LinkIndex link = 0; link < world.topology.links.size(); ++link) {
      world.routing.announce(link, 3, 0);
      if (world.topology.links[link].neighbour == 0) carrier.push_back(link);
    }
    // Its best path has no prepends, its next best one, and so on.
    for (size_t rank = 0; rank < carrier.size(); ++rank)
      world.routing.announce(carrier[rank], std::min<int>(3, rank), 0);
    world.routing.settle_now();
    for (int second = 0; second < 30; ++second) {
      if (second % 10 == 0) world.routing.announce(change(carrier, second / 10), std::nullopt, second);
      world.routing.advance(second);
    }
    return world.routing.damped_networks();
  };
  EXPECT_GT(damped_after_three([](const auto& links, int turn) { return links[turn]; }), 0);
  EXPECT_EQ(damped_after_three([](const auto& links, int turn) { return links[turn + 1]; }), 0);
}

TEST(Routing, NetworksThatHuntHaveNoRouteForFiveSecondsAfterAWithdrawal) {
  Settled world({.settle_s = {10, 10}, .path_hunting_share = 0.3});
  const LinkIndex link = world.busiest_link();
  const int before = world.networks_on(link);
  world.routing.announce(link, std::nullopt, 0);
  world.routing.advance(0);
  world.routing.advance(14.9);
  EXPECT_NEAR(world.networks_on(kNoLink), 0.3 * before, 0.1 * before);
  world.routing.advance(15);
  EXPECT_EQ(world.networks_on(kNoLink), 0);
}

TEST(Routing, EachHabitMovesSomeNetworksAndLeavesAllARoute) {
  const auto routes_under = [](scenario::Internet internet) {
    Settled world(internet);
    for (LinkIndex link = 0; link < world.topology.links.size(); ++link)
      world.routing.announce(link, link % 3, 0);
    world.routing.settle_now();
    EXPECT_EQ(world.networks_on(kNoLink), 0);
    return world.routing.routes();
  };
  const std::vector<Route> usual = routes_under({});
  EXPECT_NE(routes_under({.exits_per_region = 4}), usual);
  EXPECT_NE(routes_under({.main_provider_share = 0.3}), usual);
  EXPECT_NE(routes_under({.strip_prepend_share = 0.1}), usual);
  EXPECT_NE(routes_under({.hidden_metric_km = 3000}), usual);
  EXPECT_EQ(routes_under({.distant_damping_share = 1, .flowspec_share = 1}), usual);
}

TEST(Routing, AShiftMovesItsShareToOtherSitesAtOnceAndCanBeUndone) {
  Settled world({});
  std::vector<double> weights;
  std::vector<Route> before;
  for (const Network& network : world.topology.networks) {
    before.push_back(world.routing.route(weights.size()));
    weights.push_back(network.client_share);
  }
  const std::vector<NetworkIndex> shifted = world.routing.shift(0.15, weights);
  double moved = 0;
  for (const Move& move : world.routing.advance(1)) {
    if (world.topology.links[move.from.link].site != world.topology.links[move.to.link].site)
      moved += weights[move.network];
  }
  EXPECT_NEAR(moved, 0.15, 0.001);

  world.routing.unshift(shifted);
  world.routing.advance(2);
  world.routing.advance(100);
  for (NetworkIndex network = 0; network < before.size(); ++network)
    ASSERT_EQ(world.routing.route(network), before[network]);
}

}  // namespace
}  // namespace seawall::internet
