#include "admission/cap/lease_terms.hpp"

#include <fmt/ranges.h>

#include "base/random.hpp"

namespace seawall::admission {

LeaseTerms::LeaseTerms(NodeId gateway, const config::MeshConfig& config) {
  const config::Origin& origin = *config.find_origin(config.find_gateway(gateway)->origin);
  home = home_share(origin, gateway);
  std::vector<std::uint32_t> gateways;  // their order decides who has the cap's remainder
  for (const config::Gateway& each : origin.gateways) {
    gateways.push_back(each.id.value);
    if (each.id != gateway) siblings.insert(each.id);
  }
  std::set<std::uint32_t> nodes;
  for (const config::Member* member : config.members()) {
    nodes.insert(member->id.value);
    if (member->id != gateway) witnesses.insert(member->id);
  }
  hash = stable_hash(fmt::format("{} {} {}", origin.cap_rps, gateways, nodes));
}

}  // namespace seawall::admission
