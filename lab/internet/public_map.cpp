#include "lab/internet/public_map.hpp"

#include <fmt/format.h>

#include "lab/internet/geography.hpp"
#include "lab/internet/twins.hpp"

namespace seawall::internet {
namespace {

/// A believable mistake: a backbone or transit in the network's own region.
NetworkIndex wrong_neighbour(const Topology& topology, NetworkIndex index,
                             const std::vector<NetworkIndex>& sellers, Random& random) {
  for (int draw = 0; draw < 200 && !sellers.empty(); ++draw) {
    const NetworkIndex seller = sellers[random.below(sellers.size())];
    if (is_present(topology.networks[seller], topology.networks[index].region())) return seller;
  }
  return 0;
}

}  // namespace

std::vector<asmap::AsLink> public_links(const Topology& topology, double error_share, std::uint64_t seed) {
  Random random(seed, "public map");
  std::vector<asmap::AsLink> links;
  std::vector<NetworkIndex> sellers;
  for (NetworkIndex index = 0; index < topology.networks.size(); ++index) {
    const Network& network = topology.networks[index];
    const auto publish = [&](NetworkIndex other, bool peers) {
      if (network.tier != Tier::backbone && random.chance(error_share)) {
        if (random.chance(0.5)) return;
        other = wrong_neighbour(topology, index, sellers, random);
      }
      links.push_back({topology.networks[other].asn, network.asn, peers});
    };
    const size_t before = links.size();
    for (const NetworkIndex provider : network.providers) publish(provider, false);
    if (links.size() == before && !network.providers.empty()) {
      links.push_back(
          {topology.networks[wrong_neighbour(topology, index, sellers, random)].asn, network.asn});
    }
    for (const NetworkIndex peer : network.peers) {
      if (peer < index) publish(peer, true);
    }
    if (network.tier != Tier::stub) sellers.push_back(index);
  }
  return links;
}

std::string public_prefixes(const Topology& topology) {
  std::string text;
  for (const Network& network : topology.networks) {
    for (const Prefix& prefix : {network.prefix, twin_of(network.prefix)})
      text += fmt::format("{}\t{}\t{}\n", prefix.address().to_string(), prefix.length(), network.asn);
  }
  return text;
}

}  // namespace seawall::internet
