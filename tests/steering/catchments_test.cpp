#include "steering/planner/catchments.hpp"

#include <gtest/gtest.h>

#include "tests/steering/random_graph.hpp"

namespace seawall::steering {
namespace {

/// Loads are small whole numbers, so sums of them are exact.
Worlds random_worlds(Random& random) {
  Worlds worlds{random_graph(random)};
  for (NodeIndex node = kRandomLinks; node < worlds.graph.nodes.size(); ++node) {
    if (random.chance(0.3)) continue;
    Sender& sender = worlds.senders.emplace_back(Sender{.node = node, .client_share = 1});
    for (Floods& floods : sender.bits_per_s) floods[1] = static_cast<float>(random.below(1000));
  }
  return worlds;
}

void expect_sums_of_senders(const Catchments& catchments, const Worlds& worlds,
                            const ExportActions& actions) {
  const Routes routes(worlds.graph, actions);
  for (size_t world = 0; world < kLanes; ++world) {
    std::vector<std::pair<float, float>> expected(kRandomLinks + 1);
    for (const Sender& sender : worlds.senders) {
      const std::int16_t link = routes[sender.node].link[world];
      auto& [bits_per_s, clients] = expected[link == kNoRoute ? catchments.nowhere() : link];
      bits_per_s += sender.bits_per_s[world][1];
      clients += sender.client_share;
    }
    for (NodeIndex link = 0; link < expected.size(); ++link) {
      const Traffic traffic = catchments.at(link, world);
      ASSERT_EQ(std::pair(+traffic.bits_per_s[1], traffic.clients.sum()), expected[link]) << "link " << link;
    }
  }
}

TEST(Catchments, AnySeriesOfPullsAndUndosEqualsRoutingEachSenderAfresh) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const Worlds worlds = random_worlds(random);
    ExportActions actions(kRandomLinks);
    Catchments catchments(worlds, actions);
    for (int step = 0; step < 50; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      ExportActions tried = actions;
      std::vector<LinkAction> changes;
      for (size_t link = random.below(kRandomLinks); link < kRandomLinks; link += 1 + random.below(8)) {
        tried[link] = static_cast<ExportAction>(random.below(kActionCount));
        changes.emplace_back(link, tried[link]);
      }
      catchments.apply(changes);
      ASSERT_NO_FATAL_FAILURE(expect_sums_of_senders(catchments, worlds, tried));
      if (random.chance(0.5)) {
        catchments.undo();
      } else {
        catchments.keep();
        actions = tried;
      }
    }
  }
}

}  // namespace
}  // namespace seawall::steering
