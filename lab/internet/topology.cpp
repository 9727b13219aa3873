#include "lab/internet/topology.hpp"

#include <algorithm>
#include <bit>

#include "lab/internet/geography.hpp"
#include "lab/internet/networks.hpp"
#include "lab/internet/sites.hpp"
#include "lab/internet/weighted.hpp"

namespace seawall::internet {
namespace {

constexpr std::uint32_t kFirstAddress = 240U << 24;
constexpr int kAddressBlockLength = 5;

int prefix_length(size_t network_count) {
  return std::max(16, kAddressBlockLength + static_cast<int>(std::bit_width(network_count - 1)));
}

/// Each habit takes its draws whatever its share, so that changing one leaves the others as they were.
void add_habits(Topology& topology, const scenario::Scenario& scenario) {
  const scenario::Internet& habits = scenario.internet;
  Random random(scenario.seed, "habits");
  Random places(scenario.seed, "more exits");
  topology.hidden_metric_km = habits.hidden_metric_km;
  for (Network& network : topology.networks) {
    network.damps_afar = random.chance(habits.distant_damping_share) && network.tier != Tier::stub;
    network.strips_prepends = random.chance(habits.strip_prepend_share);
    network.hunts = random.chance(habits.path_hunting_share);
    const size_t provider = random.below(network.providers.size());
    if (random.chance(habits.main_provider_share) && !network.providers.empty())
      network.main_provider = network.providers[provider];
    const double delay_s = random.uniform(2, 10);
    if (random.chance(habits.flowspec_share)) network.flowspec_delay_s = delay_s;

    const size_t regions = network.presences.size();
    for (size_t exit = regions; regions > 1 && exit < regions * habits.exits_per_region; ++exit)
      network.presences.push_back(random_presence(network.presences[exit % regions].region, places));
  }
}

Topology populate(std::vector<Network> networks, const scenario::Scenario& scenario) {
  Random random(scenario.seed, "population");
  std::vector<double> shares = zipf_shares(networks.size(), scenario.clients.network_skew);
  shuffle(shares, random);
  const int length = prefix_length(networks.size());
  const auto [soonest_s, latest_s] = scenario.internet.settle_s;
  for (NetworkIndex index = 0; index < networks.size(); ++index) {
    Network& network = networks[index];
    network.prefix = Prefix(IpAddress::from_v4(kFirstAddress + (index << (32 - length))), length);
    network.client_share = shares[index];
    network.settle_s = random.uniform(soonest_s, latest_s);
    network.ignores_length = random.chance(scenario.internet.ignore_prepend_share);
    network.damps = random.chance(scenario.internet.damping_share) && network.tier != Tier::stub;
  }
  Topology topology{std::move(networks)};
  add_sites(topology, scenario);
  add_habits(topology, scenario);
  return topology;
}

}  // namespace

std::optional<NetworkIndex> Topology::network_of(const IpAddress& address) const {
  if (!address.is_v4() || address.v4() < kFirstAddress) return std::nullopt;
  const NetworkIndex index = (address.v4() - kFirstAddress) >> (32 - networks.front().prefix.length());
  return index < networks.size() ? std::optional(index) : std::nullopt;
}

Topology generate_topology(const scenario::Scenario& scenario) {
  return populate(generate_networks(scenario.internet.networks, scenario.seed), scenario);
}

Topology topology_from(const std::vector<asmap::AsLink>& links, const scenario::Scenario& scenario) {
  return populate(networks_from(links, scenario.seed), scenario);
}

}  // namespace seawall::internet
