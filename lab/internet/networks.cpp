#include "lab/internet/networks.hpp"

#include <algorithm>

#include "asmap/graph.hpp"
#include "base/error.hpp"
#include "lab/internet/geography.hpp"
#include "lab/internet/weighted.hpp"

namespace seawall::internet {
namespace {

constexpr asmap::Asn kFirstPrivateAsn = 4'200'000'000;
constexpr size_t kBackbones = 12;
constexpr size_t kWorldwideBackbones = 4;

bool contains(const std::vector<NetworkIndex>& list, NetworkIndex index) {
  return std::ranges::find(list, index) != list.end();
}

void make_peers(std::vector<Network>& networks, NetworkIndex a, NetworkIndex b) {
  if (a == b || contains(networks[a].peers, b) || contains(networks[a].providers, b) ||
      contains(networks[b].providers, a)) {
    return;
  }
  networks[a].peers.push_back(b);
  networks[b].peers.push_back(a);
}

void add_presence(Network& network, Region region, Random& random) {
  if (!is_present(network, region)) network.presences.push_back(random_presence(region, random));
}

/// Every backbone peers with the others and is in the three large regions. The largest are everywhere.
void place_backbone(std::vector<Network>& networks, NetworkIndex index, Random& random) {
  Network& network = networks[index];
  network.tier = Tier::backbone;
  add_presence(network, random_region(random), random);
  for (size_t region = 0; region < kRegions.size(); ++region) {
    if (index < kWorldwideBackbones || kRegions[region].network_share > 0.2 || random.chance(0.5)) {
      add_presence(network, static_cast<Region>(region), random);
    }
  }
  for (NetworkIndex other = 0; other < index; ++other) make_peers(networks, index, other);
}

/// Grows an internet from the top: backbones, then 6% transits, then stubs. Each buys in its home region.
class Generator {
 public:
  Generator(size_t count, std::uint64_t seed)
      : random_(seed, "networks"),
        networks_(count),
        backbones_(std::clamp<size_t>(count / 4, 1, kBackbones)),
        transits_(std::max(count * 6 / 100, std::min(count / 3, 2 * kRegions.size()))) {}

  std::vector<Network> grow() {
    for (NetworkIndex index = 0; index < networks_.size(); ++index) {
      networks_[index].asn = kFirstPrivateAsn + index;
      if (index < backbones_) {
        add_backbone(index);
      } else if (index < backbones_ + transits_) {
        add_transit(index);
      } else {
        add_stub(index);
      }
    }
    for (NetworkIndex index = backbones_; index < backbones_ + transits_; ++index) {
      for (const Presence& at : networks_[index].presences) {
        for (int draw = 0; draw < 3; ++draw)
          make_peers(networks_, index, transits_in(at.region).draw(random_));
      }
    }
    return std::move(networks_);
  }

 private:
  Weighted& backbones_in(Region region) { return backbones_by_region_[static_cast<size_t>(region)]; }
  Weighted& transits_in(Region region) { return transits_by_region_[static_cast<size_t>(region)]; }

  void add_backbone(NetworkIndex index) {
    place_backbone(networks_, index, random_);
    Network& network = networks_[index];
    network.popularity = std::pow(index + 2, -0.5);
    for (const Presence& at : network.presences) backbones_in(at.region).add(index, network.popularity);
  }

  void add_transit(NetworkIndex index) {
    Network& network = networks_[index];
    const size_t rank = index - backbones_;
    const bool large = rank < transits_ / 5;
    network.tier = Tier::transit;
    network.popularity = std::pow(rank + 10, -0.7);
    const bool covers_regions = rank < 2 * kRegions.size();
    add_presence(network,
                 covers_regions ? static_cast<Region>(rank % kRegions.size()) : random_region(random_),
                 random_);
    for (auto extra = large ? random_.below(4) : 0; extra > 0; --extra) {
      add_presence(network, random_region(random_), random_);
    }
    buy_transit(network, 2 + random_.below(2), large ? 1 : 0.6);
    for (const Presence& at : network.presences) transits_in(at.region).add(index, network.popularity);
  }

  void add_stub(NetworkIndex index) {
    add_presence(networks_[index], random_region(random_), random_);
    const double pick = random_.uniform();
    buy_transit(networks_[index], 1 + (pick >= 0.4) + (pick >= 0.8), 0.15);
  }

  void buy_transit(Network& network, size_t contracts, double backbone_chance) {
    const Region home = network.region();
    for (; contracts > 0; --contracts) {
      const bool backbone = random_.chance(backbone_chance) || transits_in(home).empty();
      const NetworkIndex provider = (backbone ? backbones_in(home) : transits_in(home)).draw(random_);
      if (!contains(network.providers, provider)) network.providers.push_back(provider);
    }
  }

  Random random_;
  std::vector<Network> networks_;
  size_t backbones_;
  size_t transits_;
  std::array<Weighted, kRegions.size()> backbones_by_region_;
  std::array<Weighted, kRegions.size()> transits_by_region_;
};

/// The networks of a real graph, with the backbones first. A link that closes a provider cycle is dropped.
std::vector<Network> arrange(const std::vector<asmap::AsLink>& links) {
  const asmap::Graph graph(links);
  std::vector<std::uint32_t> order;
  const auto is_top = [&](std::uint32_t node) { return graph[node].providers.empty(); };
  std::ranges::copy_if(graph.providers_first(), std::back_inserter(order), is_top);
  std::ranges::sort(order, std::greater<>(),
                    [&](std::uint32_t node) { return std::pair(graph[node].customers.size(), node); });
  std::ranges::remove_copy_if(graph.providers_first(), std::back_inserter(order), is_top);
  std::vector<NetworkIndex> position(order.size());
  for (NetworkIndex index = 0; index < order.size(); ++index) position[order[index]] = index;

  std::vector<Network> networks(order.size());
  for (NetworkIndex index = 0; index < order.size(); ++index) {
    const asmap::Graph::Node& node = graph[order[index]];
    Network& network = networks[index];
    network.asn = node.asn;
    network.popularity = static_cast<double>(node.customers.size());
    network.tier = node.customers.empty() ? Tier::stub : Tier::transit;
    for (const std::uint32_t provider : node.providers) network.providers.push_back(position[provider]);
    for (const std::uint32_t peer : node.peers) network.peers.push_back(position[peer]);
  }
  return networks;
}

/// A network lives where one of its providers is, and the more customers it has the further it spreads.
void place_real(std::vector<Network>& networks, Random& random) {
  for (NetworkIndex index = 0; index < networks.size(); ++index) {
    Network& network = networks[index];
    if (index < kBackbones && network.providers.empty()) {
      place_backbone(networks, index, random);
      network.popularity += 1;
      continue;
    }
    if (network.providers.empty()) network.providers.push_back(random.below(kBackbones));  // A default route.
    const Network& provider = networks[network.providers[random.below(network.providers.size())]];
    Region home = random_region(random);
    while (!is_present(provider, home)) home = random_region(random);
    add_presence(network, home, random);
    for (double customers = network.popularity; customers >= 50; customers /= 2) {
      add_presence(network, random_region(random), random);
    }
  }
}

}  // namespace

std::vector<Network> generate_networks(size_t count, std::uint64_t seed) {
  return Generator(count, seed).grow();
}

std::vector<Network> networks_from(const std::vector<asmap::AsLink>& links, std::uint64_t seed) {
  std::vector<Network> networks = arrange(links);
  if (networks.empty()) throw InputError("the AS graph has no links");
  Random random(seed, "places");
  place_real(networks, random);
  return networks;
}

}  // namespace seawall::internet
