#pragma once

#include "base/random.hpp"
#include "steering/planner/route_graph.hpp"

namespace seawall::steering {

constexpr size_t kRandomLinks = 12;

inline RouteGraph random_graph(Random& random) {
  RouteGraph graph(kRandomLinks);
  while (graph.nodes.size() < 200) {
    const NodeIndex node = graph.add_node();
    for (int offers = 1 + static_cast<int>(random.below(random.chance(0.2) ? 12 : 4)); offers > 0; --offers) {
      RouteGraph::Offer offer{.from = static_cast<NodeIndex>(random.below(node))};
      for (size_t world = 0; world < kLanes; ++world) {
        offer.bias[world] = static_cast<std::int16_t>(
            random.chance(0.1) ? kAbsentBias : random.below(2) * kKeyPerRank + random.below(200));
        if (random.chance(0.05)) graph.nodes[node].key_per_hop[world] = 0;
      }
      graph.add_offer(node, offer);
    }
  }
  return graph;
}

}  // namespace seawall::steering
