#include "lab/world/wire/congestion.hpp"

#include <gtest/gtest.h>

#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

struct Flooded {
  explicit Flooded(std::string_view text, scenario::Overrides overrides = {})
      : world(text, std::move(overrides)) {
    for (const auto& attack : world.scenario.attacks) congestion.add_attack(attack, 0);
  }

  std::vector<LinkCondition> at(double now_s) { return congestion.update(now_s, world.routes, clean); }

  double offered_pps(double now_s) {
    at(now_s);
    double pps = 0;
    for (SiteIndex site = 0; site < world.layout.topology.sites.size(); ++site)
      pps += congestion.flood_pps(site);
    return pps;
  }

  std::set<NetworkIndex> senders(double now_s) {
    std::set<NetworkIndex> networks;
    for (const LinkCondition& link : at(now_s)) {
      for (const FloodStream& stream : link.flood) {
        for (const auto& source : stream.sources) networks.insert(source.network);
      }
    }
    return networks;
  }

  SmallWorld world;
  Congestion congestion{world.layout, world.population};
  std::vector<Volume> clean{world.layout.topology.links.size()};
};

TEST(Congestion, AFloodsShareOnIpv6FollowsThatFamilysRoutes) {
  const double whole = Flooded("[[attack]]").offered_pps(60);
  Flooded both("[[attack]]\nipv6_share = 0.4");
  EXPECT_NEAR(both.offered_pps(60) / whole, 1, 1e-6);
  std::ranges::fill(both.world.routes[internet::kIpv6], internet::Route());
  EXPECT_NEAR(both.offered_pps(60) / whole, 0.6, 1e-6);
}

double made_pps(const LinkCondition& link) {
  double pps = 0;
  for (const FloodStream& stream : link.flood) pps += stream.pps;
  return pps;
}

TEST(Congestion, AnAttackStartsRampsPulsesAndEnds) {
  Flooded flooded("[[attack]]\nstart_s = 10\nend_s = 100\nramp_s = 4\npulse_s = [20, 10]");
  for (const auto& [at_s, pps] :
       {std::pair{9, 0}, {12, 450'000}, {20, 900'000}, {35, 0}, {50, 900'000}, {101, 0}}) {
    EXPECT_NEAR(flooded.offered_pps(at_s), pps, 1) << "at " << at_s;
  }
}

TEST(Congestion, AttacksAddUp) {
  EXPECT_NEAR(Flooded("[[attack]]\n[[attack]]\nmpps = 100\ngbps = 100").offered_pps(50), 1'000'000, 1);
}

TEST(Congestion, AnAttackComesFromItsNetworksAndRegionsAndMoves) {
  Flooded flooded("[[attack]]\nnetworks = 40\nregions = [\"as\"]\nmove_every_s = 30");
  const auto first = flooded.senders(30);
  EXPECT_EQ(first.size(), 40);
  for (const auto network : first)
    EXPECT_EQ(flooded.world.layout.topology.networks[network].region(), scenario::Region::as);
  EXPECT_EQ(flooded.senders(45), first);
  EXPECT_NE(flooded.senders(55), first);
}

TEST(Congestion, ASitePassesNoMoreThanItsBitsOrItsPackets) {
  for (const char* scarce : {"sites.capacity_gbps=300", "sites.capacity_mpps=135"}) {
    Flooded flooded("[[attack]]", {scarce});
    const auto links = flooded.at(50);
    for (SiteIndex index = 0; const internet::Site& site : flooded.world.layout.topology.sites) {
      double made = 0;
      for (const LinkIndex link : site.links) made += made_pps(links[link]);
      const double most = std::min(site.capacity_mpps, site.capacity_gbps * 900 / 2000) * 1000;
      EXPECT_NEAR(made, std::min(most, flooded.congestion.flood_pps(index++)), 1) << scarce;
    }
  }
}

TEST(Congestion, ALinkCanBeFullWhileItsSiteIsNot) {
  const auto losing_links_at_calm_sites = [](const char* link_share) {
    Flooded flooded("[[attack]]", {link_share});
    int count = 0;
    for (LinkIndex link = 0; const LinkCondition& condition : flooded.at(50)) {
      const SiteIndex site = flooded.world.layout.topology.links[link++].site;
      count += condition.pass < 1 && flooded.congestion.utilisation(site) < 1 ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(losing_links_at_calm_sites("sites.link_share=1"), 0);
  EXPECT_GT(losing_links_at_calm_sites("sites.link_share=0.2"), 0);
}

TEST(Congestion, CleanTrafficAloneCanFillALink) {
  Flooded flooded("");
  const double capacity_bytes = flooded.world.layout.topology.links[0].capacity_gbps * 1e6 / 8;
  for (int second = 0; second < 10; ++second) {
    flooded.clean[0] += Volume{1, 2 * capacity_bytes};
    flooded.at(second);
  }
  EXPECT_NEAR(flooded.at(9)[0].pass, 0.5, 0.01);
}

TEST(Congestion, CountsWhatWasOfferedApartFromWhatGotThrough) {
  Flooded flooded("[[attack]]");
  double made = 0;
  for (const LinkCondition& link : flooded.at(50)) made += made_pps(link);
  flooded.at(52);
  double offered = 0;
  double passed = 0;
  for (const LinkTotals& totals : flooded.congestion.totals()) {
    offered += totals.flood_offered;
    passed += totals.flood_passed;
  }
  EXPECT_NEAR(offered, 1'800'000, 1);
  EXPECT_NEAR(passed, 2 * made, 1);
  EXPECT_LT(passed, offered);
}

}  // namespace
}  // namespace seawall::lab::world
