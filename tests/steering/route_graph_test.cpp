#include "steering/planner/route_graph.hpp"

#include <gtest/gtest.h>

#include "tests/steering/random_graph.hpp"

namespace seawall::steering {
namespace {

TEST(Routes, AnySeriesOfChangesAndUndosEqualsAFreshEvaluationOfEachWorld) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const RouteGraph graph = random_graph(random);
    ExportActions actions(kRandomLinks);
    Routes routes(graph, actions);
    for (int step = 0; step < 50; ++step) {
      const auto link = static_cast<LinkIndex>(random.below(kRandomLinks));
      const auto action = static_cast<ExportAction>(random.below(kActionCount));
      routes.set(link, action);
      routes.propagate();
      if (random.chance(0.5)) {
        routes.undo();
      } else {
        routes.keep();
        actions[link] = action;
      }
      const size_t world = random.below(kLanes);
      const Routes fresh(graph, world, {&actions});
      for (NodeIndex node = 0; node < graph.nodes.size(); ++node) {
        ASSERT_EQ(+routes[node].link[world], +fresh[node].link[0]) << "seed " << seed << ", step " << step;
      }
    }
  }
}

}  // namespace
}  // namespace seawall::steering
