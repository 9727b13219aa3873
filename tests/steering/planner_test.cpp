#include "steering/planner/planner.hpp"

#include <gtest/gtest.h>

#include "steering/planner/trial.hpp"
#include "tests/steering/small_mesh.hpp"

namespace seawall::steering {
namespace {

constexpr Instant kNow{1000s};

/// Every site has a link to a transit of its own and one to a carrier that has an exit at each. All networks
/// prefer any of the transits to the carrier, as they do a transit that they peer with.
TEST(Search, WithdrawsAWholeChainOfTransitsThatEachTakeEverything) {
  constexpr size_t kSites = 40;
  std::vector<config::Site> sites = small_mesh(kSites);
  for (size_t site = 0; site < kSites; ++site) sites[site].neighbours[0].asn = 1000 + site;
  const auto layout = std::make_shared<Layout>(sites);
  const Levers plain(2 * kSites);
  Situation situation{.layout = layout, .now = kNow, .history = History(plain, kNow), .start = plain};
  situation.fixed.resize(plain.size());

  Worlds worlds{RouteGraph(plain.size())};
  for (NodeIndex site = 0; site < kSites; ++site) {
    Sender& sender =
        worlds.senders.emplace_back(Sender{.node = worlds.graph.add_node(), .client_share = 1.0F / kSites});
    sender.bits_per_s.fill(Floods{} + static_cast<float>(layout->sites[site].capacity_bps * 0.9));
    for (NodeIndex transit = 0; transit < 15; ++transit)
      worlds.graph.add_offer(sender.node, {.from = 2 * transit});
    worlds.graph.add_offer(sender.node, {every_lane(kKeyPerRank), 2 * site + 1});
  }
  const Proposal proposal = search({&worlds, 1}, situation);
  EXPECT_GT(proposal.without_changes.missed_share, 0.9);
  EXPECT_EQ(proposal.with_changes.missed_share, 0);
  EXPECT_EQ(proposal.changes.size(), 15);
}

/// Each site has a network of clients that prefers it. The first network also floods.
class OneFloodedSite : public testing::Test {
 protected:
  /// `elsewhere` is how many other sites the first network can reach.
  Proposal plan(double flood_bps, NodeIndex elsewhere) {
    const auto layout = std::make_shared<Layout>(sites);
    const Levers plain(2 * sites.size());
    Situation situation{.layout = layout, .now = kNow, .history = History(plain, kNow), .start = plain};
    situation.fixed.resize(plain.size());
    situation.history.penalties[0] = penalty;
    Worlds worlds{RouteGraph(plain.size())};
    for (NodeIndex site = 0; site < sites.size(); ++site) {
      const float share = site == 0 ? 0.02F : site == 1 ? 0.9F : 0.08F / static_cast<float>(sites.size() - 2);
      Sender& sender =
          worlds.senders.emplace_back(Sender{.node = worlds.graph.add_node(), .client_share = share});
      sender.bits_per_s.fill(Floods{} + static_cast<float>(site == 0 ? flood_bps : 0));
      // The second network, which is most of the clients, comes by the same link as the first.
      worlds.graph.add_offer(sender.node, {.from = site == 1 ? 0 : 2 * site});
      if (site == 1) worlds.graph.add_offer(sender.node, {every_lane(kKeyPerRank), 2});
      for (NodeIndex other = 2; site == 0 && other < 2 + elsewhere; ++other)
        worlds.graph.add_offer(sender.node, {every_lane(kKeyPerRank), 2 * other});
    }
    return search({&worlds, 1}, situation);
  }

  static bool withdraws_first_link(const Proposal& proposal) {
    return std::ranges::any_of(proposal.changes, [](const LeverChange& change) {
      return change.link == 0 && change.to == Lever::withdraw;
    });
  }

  std::vector<config::Site> sites = small_mesh(20);
  FlapPenalty penalty;  // of the flooded link
};

TEST_F(OneFloodedSite, IsWithdrawnGracefullyOnlyIfTheRouteWillNotBeDamped) {
  for (const bool is_graceful : {false, true}) {
    penalty = FlapPenalty(is_graceful);
    penalty.add({900, 900}, kNow);
    EXPECT_EQ(withdraws_first_link(plan(100e9, 1)), !is_graceful);
  }
  penalty = FlapPenalty(true);
  penalty.add({900, 900}, kNow - 15min);
  EXPECT_TRUE(withdraws_first_link(plan(100e9, 1)));
}

TEST_F(OneFloodedSite, MovesTheFloodButNeverLeavesItsNetworkWithoutARoute) {
  EXPECT_TRUE(withdraws_first_link(plan(100e9, 1)));
  EXPECT_FALSE(withdraws_first_link(plan(100e9, 0)));
}

TEST_F(OneFloodedSite, DoesNotDarkenASiteThatHasMuchOfTheMeshsCapacity) {
  sites[0].capacity_gbps = 100;
  const Layout layout(sites);
  const Levers plain(layout.links.size());
  Situation situation{
      .layout = std::make_shared<Layout>(layout), .history = History(plain, kNow), .start = plain};
  situation.fixed.resize(plain.size());
  const Worlds worlds{RouteGraph(plain.size())};
  Trial trial({&worlds, 1}, situation);
  EXPECT_EQ(trial.pull(std::array{Pull(0, Lever::withdraw), Pull(1, Lever::withdraw)}), INFINITY);
  trial.undo();
  EXPECT_LT(trial.pull(std::array{Pull(2, Lever::withdraw), Pull(3, Lever::withdraw)}), 1);
}

TEST(Clients, ANetworkThatAFloodSilencesKeepsMostOfItsWeightAndIsMissed) {
  const History history(Levers(2), kNow);
  Clients clients;
  for (int second = 0; second < 100; ++second)
    clients.record({{1, 0, 1}, {2, 1, 1}}, history, kNow, 30s, false);
  for (int second = 0; second < 100; ++second) clients.record({{1, 0, 1}}, history, kNow, 30s, true);
  EXPECT_GT(clients.networks[2].activity / clients.total_activity(), 0.45);
  EXPECT_GT(clients.networks[2].missing, 40);
  EXPECT_EQ(clients.networks[1].missing, 0);
}

}  // namespace
}  // namespace seawall::steering
