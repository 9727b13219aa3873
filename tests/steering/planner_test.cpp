#include "steering/planner/planner.hpp"

#include <gtest/gtest.h>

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
