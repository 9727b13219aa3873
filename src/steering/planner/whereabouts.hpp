// An AS map has no geography, but nearest-exit routing depends on it. Networks mostly buy and peer near home,
// and clients mostly arrive near home, so places spread through the map from our own sites.
#pragma once

#include <vector>

#include "asmap/graph.hpp"
#include "steering/layout.hpp"

namespace seawall::steering {

struct Whereabouts {
  ZoneIndex home = 0;
  std::vector<ZoneIndex> zones;  ///< Where it has routers. Includes `home`.
};

/// A network of the graph, and a link where its clients arrived.
using ArrivalHint = std::pair<std::uint32_t, LinkIndex>;

/// By network. The graph must hold all our neighbours.
std::vector<Whereabouts> locate_networks(const asmap::Graph& graph, const Layout& layout,
                                         const std::vector<ArrivalHint>& hints, Random& random);

}  // namespace seawall::steering
