#include "lab/internet/topology.hpp"

#include <gtest/gtest.h>

#include <set>

#include "lab/internet/attack.hpp"
#include "lab/internet/geography.hpp"
#include "lab/internet/policy.hpp"
#include "lab/internet/public_map.hpp"

namespace seawall::internet {
namespace {

TEST(Topology, EveryNetworkHasARouteAndAddressesAtAnySize) {
  for (const int networks : {4, 20, 100, 5000}) {
    for (const int sites : {1, 2, 7, 300}) {
      const Topology topology =
          generate_topology({.internet = {.networks = networks}, .sites = {.count = sites}});
      ASSERT_EQ(topology.networks.size(), networks);
      ASSERT_EQ(topology.sites.size(), sites);
      for (const Site& site : topology.sites) ASSERT_TRUE(topology.links.at(site.links.at(0)).transit);
      const std::vector<Route> routes =
          Policy(topology, 1).settle(std::vector<Announcement>(topology.links.size(), 0));
      for (NetworkIndex network = 0; network < routes.size(); ++network) {
        ASSERT_NE(routes[network].link, kNoLink) << networks << " networks, " << sites << " sites";
        ASSERT_EQ(topology.network_of(topology.networks[network].prefix.address()), network);
      }
      EXPECT_FALSE(topology.network_of(*IpAddress::parse("192.0.2.1")));
    }
  }
}

TEST(Topology, TheSeedFixesIt) {
  const auto links_of = [](std::uint64_t seed) {
    return public_links(generate_topology({.seed = seed}), 0, 0);
  };
  EXPECT_EQ(links_of(7), links_of(7));
  EXPECT_NE(links_of(7), links_of(8));
}

TEST(Topology, CapacityIsSplitOverSitesAndLinks) {
  const Topology topology =
      generate_topology({.sites = {.capacity_gbps = 600, .capacity_mpps = 60, .link_share = 0.4}});
  double gbps = 0;
  for (const Site& site : topology.sites) {
    gbps += site.capacity_gbps;
    EXPECT_NEAR(site.capacity_mpps, site.capacity_gbps / 10, 1e-9);
    EXPECT_NEAR(topology.links[site.links.back()].capacity_gbps, 0.4 * site.capacity_gbps, 1e-9);
  }
  EXPECT_NEAR(gbps, 600, 1e-6);
}

TEST(Topology, ClientsFollowTheSkew) {
  const auto largest_share = [](double skew) {
    return std::ranges::max(generate_topology({.clients = {.network_skew = skew}}).networks, {},
                            &Network::client_share)
        .client_share;
  };
  EXPECT_NEAR(largest_share(0), 1.0 / 5000, 1e-9);
  EXPECT_NEAR(largest_share(1), 0.11, 0.001);
}

TEST(Topology, DelayFollowsDistance) {
  EXPECT_NEAR(to_milliseconds(one_way_delay({51.5, 0}, {40.7, -74})), 36, 1);
}

TEST(PublicMap, LacksAboutItsShareOfTheTrueLinks) {
  const Topology topology = generate_topology({});
  const std::vector<asmap::AsLink> truth = public_links(topology, 0, 1);
  for (const double error : {0.15, 0.5}) {
    const auto published =
        asmap::parse_relationships(format_relationships(public_links(topology, error, 1)), "map");
    const std::set<asmap::AsLink> known(published.begin(), published.end());
    const auto lacking =
        std::ranges::count_if(truth, [&](const asmap::AsLink& link) { return !known.contains(link); });
    EXPECT_NEAR(static_cast<double>(lacking) / static_cast<double>(truth.size()), error, 0.02);
  }
  const Network& last = topology.networks.back();
  EXPECT_EQ(asmap::parse_prefix_table(public_prefixes(topology), "prefixes").find(last.prefix.address()),
            last.asn);
}

TEST(Attack, ComesFromItsRegionsWithCappedSharesAndForgers) {
  const Topology topology = generate_topology({});
  const scenario::Attack attack{
      .networks = 300, .max_network_share = 0.04, .regions = {Region::as}, .spoofed_share = 0.6};
  const std::vector<AttackSource> sources = attack_sources(topology, attack, 1, 0, 0);
  ASSERT_EQ(sources.size(), 300);
  double total = 0;
  double forged = 0;
  for (const AttackSource& source : sources) {
    EXPECT_EQ(topology.networks[source.network].region(), Region::as);
    total += source.share;
    forged += source.forges ? source.share : 0;
  }
  EXPECT_NEAR(total, 1, 1e-9);
  EXPECT_NEAR(forged, 0.6, 0.005);
  EXPECT_DOUBLE_EQ(sources.front().share, 0.04);
  EXPECT_NEAR(sources[99].share / sources[199].share, 2, 1e-6);
}

TEST(Attack, AimsAtFewSitesAndAgainOnlyWhenItIsTime) {
  const Topology topology = generate_topology({});
  const Policy policy(topology, 1);
  std::vector<Announcement> announcements(topology.links.size(), 0);
  const std::vector<Route> routes = policy.settle(announcements);
  const scenario::Attack attack{.aim_every_s = 30};
  AttackWaves waves(topology, attack, 1, 0);
  const auto loads_at = [&](double at_s, const std::vector<Route>& now) {
    std::vector<double> loads(topology.sites.size());
    for (const AttackSource& source : waves.sources_at(at_s, now)) {
      const SiteIndex site = topology.links[now[source.network].link].site;
      loads[site] += source.share * attack.gbps / topology.sites[site].capacity_gbps;
    }
    return loads;
  };
  const std::vector<double> first = loads_at(20, routes);
  EXPECT_NEAR(std::ranges::max(first), 2.5, 1e-9);
  EXPECT_GT(std::ranges::count(first, 0), 10);

  for (LinkIndex link = 0; link < announcements.size(); link += 2) announcements[link] = 3;
  const std::vector<Route> moved = policy.settle(announcements);
  EXPECT_GT(std::ranges::max(loads_at(49, moved)), 2.6);
  EXPECT_NEAR(std::ranges::max(loads_at(50, moved)), 2.5, 1e-9);
}

TEST(Attack, JunkIsWhatIsNotTcp) {
  const Rate junk = junk_rate({});
  EXPECT_NEAR(junk.packets_per_s, 0.35 * 900e6, 1);
  // On the wire the mean frame takes 278 bytes. Two in five are bare and take 90, so the rest take 403.
  EXPECT_NEAR(junk.bits_per_s / 2000e9, 0.508, 0.001);
  EXPECT_EQ(junk_rate({.vectors = {1}}).bits_per_s, 0);
}

TEST(Attack, MovesToOtherNetworks) {
  const Topology topology = generate_topology({});
  const scenario::Attack attack{.start_s = 20, .move_every_s = 60};
  const auto largest_at = [&](double at_s) {
    return attack_sources(topology, attack, 1, 0, attack_wave(attack, at_s)).front().network;
  };
  EXPECT_EQ(largest_at(20), largest_at(79));
  EXPECT_NE(largest_at(79), largest_at(80));
}

}  // namespace
}  // namespace seawall::internet
