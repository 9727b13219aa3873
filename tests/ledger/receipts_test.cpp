#include "ledger/voter/receipts.hpp"

#include <gtest/gtest.h>

#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

constexpr NodeId kSelf{0};
constexpr std::uint64_t kSeatedRun = 1;

/// A voter, and keepers that store what they are told while they are up.
class Keepers {
 public:
  Keepers(Receipts::Nodes nodes, const Term& term)
      : nodes_(std::move(nodes)), layout_(roster_with({{}, {term}})) {
    up = nodes_.controllers;
    up.insert(nodes_.sites.begin(), nodes_.sites.end());
    receipts.configure(nodes_, layout_);
    tick();
  }

  void claim() {
    Reach reach;
    reach.add_runs(kSeatedRun);
    reach.set_end(++claims);
    reach.set_wants_receipt(true);
    std::string reply = header_for(Kind::reply);
    put(reply, ReplyHead{{claims}, kSeatedRun});
    receipts.send({{kSelf, wrap(Kind::reach, reach)}, {kSelf, reply}}, now_);
  }

  void tick() { receipts.tick({.run = kSeatedRun}, now_ += 100ms); }

  void deliver_receipts() {
    for (const auto& [keeper, receipt] : std::exchange(on_their_way_, {}))
      receipts.handle_receipt(keeper, receipt);
  }

  /// The furthest that a restarted voter would hear its log to have got, or nothing if it would wait.
  std::optional<std::uint64_t> end_by(const std::set<NodeId>& heard) {
    Receipts restarted(kSelf, 0, {});
    restarted.configure(nodes_, layout_);
    Voter::Status voter{.run = kSeatedRun + 100};
    std::uint64_t end = 0;
    for (const NodeId keeper : heard) end = std::max(end, (voter.kept[keeper] = stored_[keeper]).end());
    return restarted.awaited(voter).empty() ? std::optional(end) : std::nullopt;
  }

  /// Whom a restarted voter would still wait for, once it has heard those that are up.
  std::set<NodeId> awaited(const std::set<NodeId>& deleted = {}) {
    Receipts::Nodes nodes = nodes_;
    for (const NodeId site : deleted) nodes.sites.erase(site);
    Receipts restarted(kSelf, 0, {});
    restarted.configure(nodes, layout_);
    restarted.expect_reach();
    Voter::Status voter{.run = kSeatedRun + 100};
    for (const NodeId keeper : up) voter.kept[keeper] = stored_[keeper];
    return restarted.awaited(voter);
  }

  Reach& kept_at(NodeId keeper) { return stored_[keeper]; }

  std::set<NodeId> up;
  size_t reaches = 0;
  std::uint64_t claims = 0;
  std::uint64_t last_counted = 0;
  Receipts receipts{
      kSelf,
      0,
      {.round_trip =
           [this](NodeId id) { return up.contains(id) ? std::optional<Duration>(1ms) : std::nullopt; },
       .send = std::bind_front(&Keepers::receive, this)}};

 private:
  void receive(NodeId to, std::string_view bytes) {
    std::string_view body = unwrap(bytes)->body;
    if (to == kSelf) {
      if (const auto head = take<ReplyHead>(body); head->voter_run != 0) last_counted = head->batch.id;
    } else if (up.contains(to)) {
      ++reaches;
      stored_[to] = *parse<Reach>(body);
      if (stored_[to].wants_receipt())
        put(on_their_way_.emplace_back(Letter{to}).bytes, stored_[to].serial());
    }
  }

  Receipts::Nodes nodes_;
  Layout layout_;
  Instant now_;
  std::map<NodeId, Reach> stored_;
  Letters on_their_way_;
};

TEST(Receipts, AreNeededOnlyWhereOneHostIsAQuorum) {
  const auto are_needed = [](const Term& term, std::set<NodeId> local) {
    return Keepers({{{1}}, {{5}}, std::move(local)}, term).receipts.are_needed();
  };
  EXPECT_TRUE(are_needed(term_of(2, {0}, 1), {}));
  EXPECT_FALSE(are_needed(term_of(2, {0, 1, 2}), {}));
  EXPECT_TRUE(are_needed(term_of(2, {0, 1, 2}), {{1}}));
  EXPECT_FALSE(are_needed(term_of(2, {0, 2, 3}), {{1}}));
}

TEST(Receipts, ARestartHearsOfEveryVoteThatCountedOrWaits) {
  size_t restarts_without_some_keeper = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const std::array<std::set<NodeId>, 3> local{{{}, {NodeId{1}}, {NodeId{1}, NodeId{2}}}};
    Keepers keepers({{{1}, {2}, {3}}, {{4}, {5}, {6}}, local[seed % 3]}, term_of(2, {0}, 1));
    for (int step = 0; step < 300; ++step) {
      const NodeId keeper{static_cast<std::uint32_t>(1 + random() % 6)};
      if (random() % 2 == 0 && keepers.up.erase(keeper) == 0) keepers.up.insert(keeper);
      if (random() % 2 == 0) keepers.claim();
      if (random() % 2 == 0) keepers.tick();
      if (random() % 2 == 0) keepers.deliver_receipts();
      std::set<NodeId> heard;
      for (std::uint32_t one = 1; one <= 6; ++one) {
        if (random() % 4 != 0) heard.insert({one});
      }
      const auto end = keepers.end_by(heard);
      ASSERT_GE(end.value_or(keepers.claims), keepers.last_counted) << "seed " << seed;
      restarts_without_some_keeper += end && heard.size() < 6 ? 1 : 0;
    }
    EXPECT_GT(keepers.last_counted, keepers.claims / 2) << "seed " << seed;
  }
  EXPECT_GT(restarts_without_some_keeper, 10'000);
}

TEST(Receipts, ASiteThatMayHaveGivenTheLastIsAwaitedThoughDeletedOrBlank) {
  Keepers keepers({{{1}}, {{4}, {5}}}, term_of(2, {0}, 1));
  keepers.claim();
  keepers.tick();
  EXPECT_EQ(keepers.awaited(), std::set<NodeId>());
  const std::set<NodeId> site{{4}};
  keepers.kept_at({4}).set_is_restored(true);
  EXPECT_EQ(keepers.awaited(), site);
  keepers.kept_at({4}).Clear();
  EXPECT_EQ(keepers.awaited(), site);
  keepers.up.erase({4});
  EXPECT_EQ(keepers.awaited(site), site);
}

TEST(Receipts, ASiteThatHadGoneIsAwaitedOnlyIfAnotherKeeperHasRestarted) {
  for (const Term& term : {term_of(2, {0}, 1), term_of(2, {0, 2, 3})}) {
    for (const NodeId restarted : {NodeId{1}, NodeId{5}}) {
      Keepers keepers({{{1}}, {{4}, {5}}}, term);
      keepers.up.erase({4});
      keepers.tick();
      keepers.claim();
      keepers.tick();
      EXPECT_EQ(keepers.awaited(), std::set<NodeId>());
      keepers.kept_at(restarted).set_is_from_disk(true);
      EXPECT_EQ(keepers.awaited(), (std::set<NodeId>{{4}}));
    }
  }
}

TEST(Receipts, OneOfManyVotersTellsTheControllersAndOneSiteAtOnce) {
  Receipts::Nodes nodes{{{1}}};
  for (std::uint32_t site = 10; site < 70; ++site) nodes.sites.insert({site});
  Keepers keepers(nodes, term_of(2, {0, 2, 3}));
  keepers.claim();
  keepers.tick();
  for (int claim = 0; claim < 100; ++claim) {
    keepers.reaches = 0;
    keepers.claim();
    EXPECT_EQ(keepers.reaches, 2);
    EXPECT_EQ(keepers.kept_at({1}).end(), keepers.claims);
    EXPECT_EQ(keepers.end_by(nodes.sites), std::nullopt);
  }
  for (const NodeId site : nodes.sites) EXPECT_GT(keepers.kept_at(site).end(), keepers.claims - 60);
  for (int tick = 0; tick < 60; ++tick) keepers.tick();
  for (const NodeId site : nodes.sites) EXPECT_EQ(keepers.kept_at(site).end(), keepers.claims);
}

}  // namespace
}  // namespace seawall::ledger
