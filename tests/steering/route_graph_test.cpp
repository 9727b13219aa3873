#include "steering/planner/route_graph.hpp"

#include <gtest/gtest.h>

#include "tests/steering/random_graph.hpp"

namespace seawall::steering {
namespace {

TEST(Routes, AnySeriesOfChangesAndUndosEqualsAFreshEvaluationOfEachWorld) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const RouteGraph graph = random_graph(random);
    Levers levers(kRandomLinks);
    Routes routes(graph, levers);
    for (int step = 0; step < 50; ++step) {
      const auto link = static_cast<LinkIndex>(random.below(kRandomLinks));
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
