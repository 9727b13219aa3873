#include "lab/internet/policy.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"
#include "lab/internet/geography.hpp"
#include "lab/internet/public_map.hpp"

namespace seawall::internet {
namespace {

/// Gao and Rexford's rules as a textbook has them, with no geography and no order: every network listens to
/// all its neighbours, again and again, until nothing changes. It keeps every link that ties for best.
class TextbookSolver {
 public:
  struct Best {
    int rank = 9;
    int length = 0;
    std::set<LinkIndex> links;

    bool operator==(const Best&) const = default;
  };

  static std::vector<Best> solve(const Topology& topology, const std::vector<Announcement>& announcements) {
    for (std::vector<Best> known(topology.networks.size());;) {
      std::vector<Best> next(known.size());
      for (LinkIndex link = 0; link < topology.links.size(); ++link) {
        if (announcements[link])
          hear(next[topology.links[link].neighbour], topology.links[link].transit ? 0 : 1,
               {0, *announcements[link], {link}});
      }
      for (size_t index = 0; index < known.size(); ++index) {
        const bool from_customer = known[index].rank == 0;
        for (const NetworkIndex provider : topology.networks[index].providers) {
          hear(next[index], 2, known[provider]);
          if (from_customer) hear(next[provider], 0, known[index]);
        }
        for (const NetworkIndex peer : topology.networks[index].peers) {
          if (from_customer) hear(next[peer], 1, known[index]);
        }
      }
      if (next == known) return known;
      known = next;
    }
  }

 private:
  static void hear(Best& best, int rank, const Best& offer) {
    const std::pair key(rank, offer.length + 1);
    if (offer.links.empty() || key > std::pair(best.rank, best.length)) return;
    if (key < std::pair(best.rank, best.length)) best = {rank, offer.length + 1};
    best.links.insert(offer.links.begin(), offer.links.end());
  }
};

void expect_agreement(const Topology& topology, std::uint64_t seed) {
  Random random(seed);
  const Policy policy(topology, seed);
  for (const double withdrawn_share : {0.0, 0.5, 0.97}) {
    std::vector<Announcement> announcements(topology.links.size());
    for (Announcement& announcement : announcements) {
      if (!random.chance(withdrawn_share)) announcement = static_cast<int>(random.below(4));
    }
    const std::vector<Route> routes = policy.settle(announcements);
    const auto expected = TextbookSolver::solve(topology, announcements);
    for (size_t network = 0; network < routes.size(); ++network) {
      const std::set<LinkIndex>& best = expected[network].links;
      ASSERT_TRUE(best.empty() ? routes[network].link == kNoLink : best.contains(routes[network].link))
          << "seed " << seed << ", network " << network;
    }
  }
}

TEST(Policy, AgreesWithATextbookSolver) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const scenario::Scenario scenario{.seed = seed, .internet = {.ignore_prepend_share = 0}};
    const Topology topology = generate_topology(scenario);
    expect_agreement(topology, seed);
    expect_agreement(topology_from(public_links(topology, 0.3, seed), scenario), seed);
  }
}

/// One carrier in America and Europe, with a site and a customer in each.
Topology two_continents() {
  const Presence west{Region::na, region_centre(Region::na)};
  const Presence east{Region::eu, region_centre(Region::eu)};
  return {.networks = {{.presences = {west, east}},
                       {.presences = {west}, .providers = {0}},
                       {.presences = {east}, .providers = {0}}},
          .sites = {{.location = west.location, .links = {0}}, {.location = east.location, .links = {1}}},
          .links = {{.site = 0}, {.site = 1}}};
}

TEST(Policy, TakesTheNearestExitUnlessItsPathIsLonger) {
  const Policy policy(two_continents(), 1);
  EXPECT_EQ(policy.settle({0, 0})[1], (Route{.link = 0, .alternate = 1}));
  EXPECT_EQ(policy.settle({0, 0})[2], (Route{.link = 1, .alternate = 0}));
  EXPECT_EQ(policy.settle({0, 1})[2].link, 0);
}

TEST(Policy, PrependingDoesNothingToANetworkThatIgnoresLength) {
  Topology topology = two_continents();
  topology.networks[0].ignores_length = true;
  const Policy policy(topology, 1);
  EXPECT_EQ(policy.settle({0, 3})[2].link, 1);
  EXPECT_EQ(policy.settle({0, std::nullopt})[2].link, 0);
}

}  // namespace
}  // namespace seawall::internet
