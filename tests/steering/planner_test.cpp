#include "steering/planner/planner.hpp"

#include <gtest/gtest.h>

#include "steering/evidence/prepends.hpp"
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
  const ExportActions plain(2 * kSites);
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
  Proposal plan(double flood_bps, NodeIndex elsewhere, Relief relief = {}) {
    const auto layout = std::make_shared<Layout>(sites);
    const ExportActions plain(2 * sites.size());
    Situation situation{.layout = layout, .now = kNow, .history = History(plain, kNow), .start = plain};
    situation.fixed.resize(plain.size());
    situation.history.penalties[0] = penalty;
    situation.reliefs = {relief};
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
    return std::ranges::any_of(proposal.changes, [](const ActionChange& change) {
      return change.link == 0 && change.to == ExportAction::withdraw;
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

TEST_F(OneFloodedSite, LeavesAFloodWhereTheNeighbourDropsEnoughOfIt) {
  EXPECT_TRUE(withdraws_first_link(plan(30e9, 1, {.bits_kept = 0.6F})));
  EXPECT_FALSE(withdraws_first_link(plan(30e9, 1, {.bits_kept = 0.3F})));
}

TEST_F(OneFloodedSite, DoesNotDarkenASiteThatHasMuchOfTheMeshsCapacity) {
  sites[0].capacity_gbps = 100;
  const Layout layout(sites);
  const ExportActions plain(layout.links.size());
  Situation situation{
      .layout = std::make_shared<Layout>(layout), .history = History(plain, kNow), .start = plain};
  situation.fixed.resize(plain.size());
  const Worlds worlds{RouteGraph(plain.size())};
  Trial trial({&worlds, 1}, situation);
  EXPECT_EQ(
      trial.apply(std::array{LinkAction(0, ExportAction::withdraw), LinkAction(1, ExportAction::withdraw)}),
      INFINITY);
  trial.undo();
  EXPECT_LT(
      trial.apply(std::array{LinkAction(2, ExportAction::withdraw), LinkAction(3, ExportAction::withdraw)}),
      1);
}

/// A transit buys from our neighbour a, and perhaps from b. Each neighbour has three links to us.
class DistantTransit : public testing::Test {
 protected:
  /// Each time another of a's links is its shortest, so no link changes more than once.
  void change_path_through_a(int times) {
    ExportActions actions(6);
    actions[2] = ExportAction::prepend_1;
    actions[4] = ExportAction::prepend_2;
    situation.history.record(actions, kNow - 5min);
    for (int time = 0; time < times; ++time) {
      actions[2 * time] = ExportAction::prepend_3;
      situation.history.record(actions, kNow - 4min + time * 1min);
    }
    situation.start = actions;
  }

  double price_of(std::vector<LinkAction> changes, NodeIndex providers) {
    Worlds worlds{RouteGraph(6)};
    for (NodeIndex neighbour = 0; neighbour < 2; ++neighbour) {
      const NodeIndex node = worlds.transits.emplace_back(worlds.graph.add_node());
      for (NodeIndex link = neighbour; link < 6; link += 2) worlds.graph.add_offer(node, {.from = link});
    }
    const NodeIndex transit = worlds.transits.emplace_back(worlds.graph.add_node());
    for (NodeIndex provider = 0; provider < providers; ++provider)
      worlds.graph.add_offer(transit, {.from = 6 + provider});
    worlds.senders.push_back({transit});
    price_path_changes(worlds, situation);
    return Trial({&worlds, 1}, situation).apply(changes);
  }

  Situation situation{.layout = std::make_shared<Layout>(small_mesh(3)),
                      .now = kNow,
                      .history = History(ExportActions(6, ExportAction::withdraw), kNow - 5min),
                      .fixed = std::vector<bool>(6)};
};

TEST_F(DistantTransit, MakesAThirdChangeOfItsOnlyPathDearButNotAChangeOfExit) {
  change_path_through_a(2);
  const LinkAction lengthen(4, ExportAction::prepend_3);
  const double third = price_of({lengthen}, 1);
  EXPECT_GT(third, 5 * price_of({lengthen}, 2));
  EXPECT_LT(price_of({lengthen, {0, ExportAction::prepend_2}}, 1), third / 10);
  situation.now += 1h;
  EXPECT_LT(price_of({lengthen}, 1), third / 5);
}

TEST(Prepends, AreHeededIfClientsLeaveForAShorterLinkAndNotIfTheyStay) {
  const Layout layout(small_mesh(3));
  History history(ExportActions(6), kNow);
  ExportActions actions(6);
  actions[0] = actions[1] = ExportAction::prepend_1;
  history.record(actions, kNow);
  const auto verdicts = [&](const std::vector<Sighting>& through_a, const std::vector<Sighting>& through_b) {
    Clients clients;
    for (SourceId source = 0; source < 10; ++source)
      clients.networks[source].sightings = source < 5 ? through_a : through_b;
    return who_heeds_prepends(layout, history, clients);
  };
  using Verdicts = std::vector<std::optional<bool>>;
  EXPECT_EQ(verdicts({{0, 0, 0}, {1, 1, 2}}, {{0, 0, 1}, {1, 1, 1}}), (Verdicts{true, false}));
  // The first were on a short link all along, and the others may have been seen before the change reached
  // them.
  EXPECT_EQ(verdicts({{0, 0, 2}, {1, 1, 2}}, {{0, 1, 1}}), Verdicts(2));
}

TEST(Worlds, RouteANetworksTwoFamiliesWhereEachArrives) {
  const auto layout = std::make_shared<Layout>(small_mesh(2));
  const ExportActions plain(4);
  // AS 10 is a stub of both our transits, and AS 1 is one of those.
  const auto atlas = std::make_shared<Atlas>(Atlas{asmap::Graph({{1, 10}, {2, 10}})});
  const std::map<std::string, std::pair<asmap::Asn, LinkIndex>> arriving = {{"240.0.0.0/16", {10, 0}},
                                                                            {"3fff:10::/32", {10, 3}},
                                                                            {"241.0.0.0/16", {1, 0}},
                                                                            {"3fff:1::/32", {1, 0}}};
  Situation situation{
      .layout = layout, .atlas = atlas, .now = kNow, .history = History(plain, kNow - 1h), .start = plain};
  std::vector<Arrivals> arrivals;
  for (const auto& [text, where] : arriving) {
    atlas->prefixes.add(*Prefix::parse(text), where.first);
    arrivals.push_back({atlas->source_of(Prefix::parse(text)->address()), where.second, 10});
  }
  situation.clients.record(arrivals, situation.history, kNow, 30s, false);

  Worlds worlds = sketch_worlds(situation);
  fit_routes(worlds, situation);
  const Routes routes(worlds.graph, plain);
  size_t seen = 0;
  for (const Sender& sender : worlds.senders) {
    if (sender.seen == nullptr) continue;
    ++seen;
    EXPECT_FALSE(any_lane(routes[sender.node].link != every_lane(sender.seen->sightings.back().link)));
  }
  EXPECT_EQ(seen, arriving.size());
}

TEST(Worlds, GiveCleanLoadToClientsAndAnUnusualOneToItsLink) {
  const auto layout = std::make_shared<Layout>(small_mesh(2));
  const ExportActions plain(4);
  Situation situation{.layout = layout,
                      .atlas = std::make_shared<Atlas>(),
                      .now = kNow,
                      .history = History(plain, kNow - 1h),
                      .start = plain};
  situation.clients.record({{{100}, 0, 70}, {{101}, 0, 10}, {{102}, 2, 20}}, situation.history, kNow, 30s,
                           false);
  LoadSample sample{kNow, std::vector<LinkLoad>(4)};
  sample.links[0] = {.bits_per_s = 4e9, .packets_per_s = 1e6, .clean_bits_per_s = 4e9};
  sample.links[2] = {.bits_per_s = 9e9, .packets_per_s = 1e6, .clean_bits_per_s = 9e9};
  situation.loads.record(sample);

  Worlds worlds = sketch_worlds(situation);
  fit_routes(worlds, situation);
  attribute_load(worlds, situation);
  const Sender& busiest = *std::ranges::max_element(worlds.senders, {}, &Sender::client_share);
  const Routes routes(worlds.graph, plain);
  for (size_t world = 0; world < kLanes; ++world) {
    EXPECT_GT(__builtin_reduce_min(busiest.bits_per_s[world]), 3e9);
    float uploads_bps = 0;
    for (const Sender& sender : worlds.senders) {
      if (routes[sender.node].link[world] == 2) uploads_bps += sender.bits_per_s[world][0];
    }
    EXPECT_NEAR(uploads_bps, 9e9, 1e8);
  }
}

TEST(LoadLog, TellsAFloodThatMovesFromOneThatPulsesOrFollowsRoutes) {
  const auto is_moving = [](auto loads_at) {
    LoadLog log;
    for (int second = 0; second < 40; ++second) {
      const auto [first, other] = loads_at(second);
      log.record({kNow + second * 1s, {{first}, {other}, {10}}});
    }
    return log.is_moving();
  };
  EXPECT_TRUE(
      is_moving([](int second) { return std::pair(second < 10 ? 10.0 : 0, second < 12 ? 0 : 10.0); }));
  EXPECT_FALSE(is_moving([](int second) { return std::pair(second % 6 < 3 ? 10.0 : 0, 0.0); }));
  EXPECT_FALSE(is_moving([](int second) { return std::pair(second < 10 ? 10.0 : 0, 0.0); }));
  EXPECT_FALSE(is_moving([](int second) { return std::pair(10 - second / 4.0, second / 4.0); }));
}

TEST(Clients, ANetworkThatAFloodSilencesKeepsMostOfItsWeight) {
  const History history(ExportActions(2), kNow);
  Clients clients;
  for (int second = 0; second < 100; ++second)
    clients.record({{{1}, 0, 1}, {{2}, 1, 1}}, history, kNow, 30s, false);
  for (int second = 0; second < 100; ++second) clients.record({{{1}, 0, 1}}, history, kNow, 30s, true);
  EXPECT_GT(clients.networks[2].activity / clients.total_activity(), 0.45);
}

}  // namespace
}  // namespace seawall::steering
