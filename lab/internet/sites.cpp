#include "lab/internet/sites.hpp"

#include <fmt/format.h>

#include "lab/internet/geography.hpp"
#include "lab/internet/weighted.hpp"

namespace seawall::internet {
namespace {

constexpr size_t kCarriers = 6;  // The operator buys from the largest backbones only.
constexpr double kSiteSizeSigma = 0.6;

/// The networks that a site in one region might connect to.
struct Market {
  Weighted carriers;
  Weighted transits;
  Weighted eyeballs;
};

Market market_of(const Topology& topology, Region region) {
  Market market;
  for (NetworkIndex index = 0; index < topology.networks.size(); ++index) {
    const Network& network = topology.networks[index];
    if (!is_present(network, region)) continue;
    if (network.tier == Tier::transit) market.transits.add(index, network.popularity);
    if (network.tier == Tier::stub) market.eyeballs.add(index, network.client_share);
    if (network.tier == Tier::backbone && index < kCarriers) market.carriers.add(index, network.popularity);
  }
  return market;
}

/// The region that is furthest below its share of the sites.
size_t neediest_region(const std::array<int, kRegions.size()>& counts) {
  const auto need = [&](size_t region) { return kRegions[region].sites_in_60 / (counts[region] + 0.5); };
  size_t neediest = 0;
  for (size_t region = 1; region < kRegions.size(); ++region) {
    if (need(region) > need(neediest)) neediest = region;
  }
  return neediest;
}

/// Larger sites have more neighbours, and more often a backbone. `size` is in standard deviations.
void connect_site(Topology& topology, SiteIndex index, double size, const Market& market, Random& random) {
  constexpr double kQuartile = 0.67;
  constexpr int kMaxDraws = 100;  // A tiny internet may not have enough networks in the region.
  const size_t wanted = 3 + (size >= -kQuartile) + (size >= 0) + (size >= kQuartile);
  const size_t transits = wanted < 5 ? 2 : 3;
  std::vector<LinkIndex>& links = topology.sites[index].links;
  for (int draw = 0; draw < kMaxDraws && links.size() < wanted; ++draw) {
    const bool transit = links.size() < transits;
    const Weighted& preferred = transit ? market.carriers : market.eyeballs;
    const Weighted& pool = random.chance(transit ? 0.2 * wanted : 0.3) ? preferred : market.transits;
    if (pool.empty()) continue;
    const NetworkIndex neighbour = pool.draw(random);
    if (std::ranges::any_of(links,
                            [&](LinkIndex link) { return topology.links[link].neighbour == neighbour; })) {
      continue;
    }
    links.push_back(topology.links.size());
    topology.links.push_back(
        {fmt::format("as{}", topology.networks[neighbour].asn), index, neighbour, transit});
  }
}

}  // namespace

void add_sites(Topology& topology, const scenario::Scenario& scenario) {
  Random random(scenario.seed, "sites");
  std::vector<Market> markets;
  markets.reserve(kRegions.size());
  for (size_t region = 0; region < kRegions.size(); ++region) {
    markets.push_back(market_of(topology, static_cast<Region>(region)));
  }

  std::array<int, kRegions.size()> counts{};
  std::vector<double> weights;
  double total_weight = 0;
  for (SiteIndex index = 0; index < static_cast<SiteIndex>(scenario.sites.count); ++index) {
    const size_t region = neediest_region(counts);
    const Presence at = random_presence(static_cast<Region>(region), random);
    topology.sites.push_back(
        {fmt::format("{}-{}", to_string(at.region), ++counts[region]), at.region, at.location});
    const double size = std::clamp(random.normal(), -2.0, 2.2);
    connect_site(topology, index, size, markets[region], random);
    total_weight += weights.emplace_back(std::exp(kSiteSizeSigma * size));
  }

  for (SiteIndex index = 0; index < topology.sites.size(); ++index) {
    Site& site = topology.sites[index];
    site.capacity_gbps = scenario.sites.capacity_gbps * weights[index] / total_weight;
    site.capacity_mpps = scenario.sites.capacity_mpps * weights[index] / total_weight;
    for (const LinkIndex link : site.links) {
      topology.links[link].capacity_gbps = site.capacity_gbps * scenario.sites.link_share;
    }
  }
}

}  // namespace seawall::internet
