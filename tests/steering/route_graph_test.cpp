#include "steering/planner/route_graph.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::steering {
namespace {

constexpr size_t kLinks = 12;

RouteGraph random_graph(Random& random) {
  RouteGraph graph(kLinks);
  while (graph.nodes.size() < 200) {
    const NodeIndex node = graph.add_node();
    for (int offers = 1 + static_cast<int>(random.below(4)); offers > 0; --offers) {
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

TEST(Routes, AnySeriesOfChangesAndUndosEqualsAFreshEvaluationOfEachWorld) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const RouteGraph graph = random_graph(random);
    Levers levers(kLinks);
    Routes routes(graph, levers);
    for (int step = 0; step < 50; ++step) {
      const auto link = static_cast<LinkIndex>(random.below(kLinks));
      const auto lever = static_cast<Lever>(random.below(kLeverCount));
      routes.set(link, lever);
      routes.propagate();
      if (random.chance(0.5)) {
        routes.undo();
      } else {
        routes.keep();
        levers[link] = lever;
      }
      const size_t world = random.below(kLanes);
      const Routes fresh(graph, world, {&levers});
      for (NodeIndex node = 0; node < graph.nodes.size(); ++node) {
        ASSERT_EQ(+routes[node].link[world], +fresh[node].link[0]) << "seed " << seed << ", step " << step;
      }
    }
  }
}

}  // namespace
}  // namespace seawall::steering
