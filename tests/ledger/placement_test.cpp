#include "ledger/membership/placement.hpp"

#include <gmock/gmock.h>

#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

using testing::HasSubstr;

/// A controller, and voters that are complete a moment after each change.
class Placing {
 public:
  Placing(int origins, int gateways_each) : file(mesh_of(origins, gateways_each)) {
    for (const config::Member* member : file.members()) start(member->id.value);
    settle();
  }

  void start(std::uint32_t node) {
    Health& health = healths[{node}];
    health.set_run(++runs_);
    health.add_runs(runs_);
    health.set_willing(true);
    health.mutable_complete()->Resize(kRangeCount, 0);
  }

  void start_empty(std::uint32_t node) {
    healths.erase({node});
    start(node);
  }

  /// Stops the gateways, and deletes them from every file.
  void remove(const std::set<std::uint32_t>& deleted) {
    for (const std::uint32_t node : deleted) healths.erase({node});
    for (config::Origin& origin : file.origins)
      std::erase_if(origin.gateways, [&](const auto& gateway) { return deleted.contains(gateway.id.value); });
    std::erase_if(file.origins, [](const auto& origin) { return origin.gateways.empty(); });
  }

  Placement step(bool force = false) {
    for (auto& [node, health] : healths) health.set_wish(node == stale ? 0 : hash_of(roster_of(file)));
    Placement placement = place_ranges(roster, {.wish = roster_of(file),
                                                .healths = healths,
                                                .force = force,
                                                .expired = expired,
                                                .ledgers = ledgers,
                                                .absences = absences.absences(),
                                                .resumed_ms = resumed_ms,
                                                .sites = sites,
                                                .deleted_sites = deleted_sites});
    roster = placement.next.value_or(roster);
    return placement;
  }

  /// Returns what stopped it.
  std::string settle() {
    for (Placement placement = step();; placement = step()) {
      if (!placement.next) return placement.obstacle;
      const Layout layout(roster);
      for (auto& [node, health] : healths) {
        const RangeSet ranges = layout.ranges_of({node, health.run()});
        for (const Range range : ranges_in(ranges))
          health.set_complete(range, layout.open_term(range).number.value);
        health.set_ledger(roster.ledger());
        health.set_whole_ranges(encode_ranges(ranges));
      }
    }
  }

  [[nodiscard]] RangeSet ranges_of(std::uint32_t node) const {
    return Layout(roster).ranges_of({{node}, healths.at({node}).run()});
  }

  config::MeshConfig file;
  Roster roster;
  Healths healths;
  std::optional<NodeId> stale;
  RangeSet expired;
  std::set<std::uint64_t> ledgers;
  AbsenceClock absences;
  std::uint64_t resumed_ms = 1;
  std::map<std::string, std::optional<std::uint64_t>> sites{{"s1", 1}, {"s2", 1}};
  std::map<std::string, std::string> deleted_sites;

 private:
  std::uint64_t runs_ = 0;
};

TEST(Seats, AreThreeWheneverTheyCanBe) {
  for (const auto& [origins, gateways, seats, nodes] :
       {std::array{1, 1, 1, 1}, {1, 2, 3, 3}, {1, 5, 3, 5}, {2, 2, 3, 5}, {3, 2, 3, 6}, {5, 1, 5, 5}}) {
    const Layout layout(Placing(origins, gateways).roster);
    EXPECT_EQ(layout.voters(0).size(), seats) << origins << " x " << gateways;
    EXPECT_EQ(layout.all_voters().size(), nodes) << origins << " x " << gateways;
  }
}

TEST(Seats, GiveNoNodeATenthMoreThanItsShare) {
  for (const auto& [origins, gateways] : {std::pair{3, 2}, {3, 5}, {3, 10}, {1, 7}, {1, 20}}) {
    const Placing placing(origins, gateways);
    const double share = 3.0 * kRangeCount / (origins * gateways);
    for (int node = 0; node < origins * gateways; ++node)
      EXPECT_LE(placing.ranges_of(node).count(), 1.1 * share) << origins << " x " << gateways;
  }
}

TEST(Seats, PassOnOnlyTheRangesOfANodeThatFails) {
  Placing placing(3, 10);
  const Layout before(placing.roster);
  const RangeSet own = placing.ranges_of(4);
  placing.healths.erase({4});
  placing.settle();
  const Layout after(placing.roster);
  for (Range range = 0; range < kRangeCount; ++range)
    EXPECT_EQ(before.open_term(range).number != after.open_term(range).number, own[range]) << range;
}

TEST(Seats, IgnoreTheOrderOfTheFile) {
  Placing placing(3, 2);
  std::ranges::reverse(placing.file.origins);
  std::ranges::reverse(placing.file.origins[0].gateways);
  EXPECT_FALSE(placing.step().next);
}

TEST(Placement, APowerCutStopsKeysOnlyWhileAGatewayIsAway) {
  const std::string remedy = "; if they are gone, run `seawall ledger force-change --without g0`";
  for (const int origins : {2, 3}) {
    for (const bool lacks_gateway : {false, true}) {
      Placing placing(origins, 1);
      const Health away = placing.healths.at({0});
      if (lacks_gateway) placing.healths.erase({0});
      EXPECT_EQ(placing.settle(), "");
      for (const auto& [node, health] : placing.healths) placing.start(node.value);
      ++placing.resumed_ms;
      placing.sites["s1"].reset();
      EXPECT_EQ(
          placing.settle(),
          lacks_gateway ? "some keys may be known only to g0; and s1 may know of later voters" + remedy : "");
      placing.sites["s1"] = 1;
      EXPECT_EQ(placing.settle(), lacks_gateway ? "some keys may be known only to g0" + remedy : "");
      placing.healths.try_emplace({0}, away);
      EXPECT_EQ(placing.settle(), "");
    }
  }
}

TEST(Placement, AControllerThatKeepsItsRunOrHasNoSeatAwaitsNoGateway) {
  for (const int origins : {2, 3}) {
    Placing placing(origins, 1);
    placing.healths.erase({0});
    EXPECT_EQ(placing.settle(), "");
    if (origins == 3) placing.start(placing.file.controllers[0].id.value);
    ++placing.resumed_ms;
    EXPECT_EQ(placing.settle(), "");
  }
}

TEST(Placement, OnlyABlankGatewayCannotVouchForARebootedController) {
  for (const bool is_blank : {false, true}) {
    Placing placing(2, 1);
    Health returned = placing.healths.extract({0}).mapped();
    EXPECT_EQ(placing.settle(), "");
    placing.healths[{0}] = std::move(returned);
    if (is_blank) placing.start_empty(0);
    placing.healths[{0}].set_ledger(placing.roster.ledger());
    placing.start(placing.file.controllers[0].id.value);
    placing.start(1);
    ++placing.resumed_ms;
    placing.sites["s1"].reset();
    const std::string obstacle = placing.settle();
    EXPECT_EQ(obstacle.substr(0, obstacle.find(',')),
              is_blank ? "the controllers' store may be an old copy" : "");
    placing.sites.erase("s1");
    EXPECT_EQ(placing.settle(), obstacle);
    placing.step(true);
    EXPECT_EQ(placing.settle(), "");
    EXPECT_THAT(placing.roster.checked_sites(), testing::ElementsAre("s2"));
  }
}

TEST(Placement, ASiteThatCameAndWentUnseenIsAwaitedAfterARestart) {
  for (const bool was_seen : {false, true}) {
    Placing placing(2, 1);
    placing.healths.erase({0});
    EXPECT_EQ(placing.settle(), "");
    placing.deleted_sites["0A"] = "s3";
    if (was_seen) placing.settle();
    for (const auto& [node, health] : placing.healths) placing.start(node.value);
    ++placing.resumed_ms;
    EXPECT_THAT(placing.settle(),
                HasSubstr(was_seen ? "only to g0; if" : "only to g0; and s3 may know of later voters"));
  }
}

TEST(Placement, AGatewayThatLeavesMovesOnlyItsOwnRanges) {
  Placing placing(3, 3);
  const RangeSet first = placing.ranges_of(0);
  const RangeSet leaving = placing.ranges_of(1);
  placing.remove({1});
  EXPECT_EQ(placing.step().moving_ranges, leaving.count());
  EXPECT_EQ(placing.ranges_of(0) & ~leaving, first);
  EXPECT_NEAR(placing.ranges_of(0).count(), kRangeCount / 2.0, 24);
}

TEST(Placement, WordOfAnEarlierLedgerLosesEveryRangeOnce) {
  Placing placing(3, 2);
  placing.ledgers = {placing.roster.ledger()};
  EXPECT_FALSE(placing.step().next);
  placing.ledgers.insert(77);
  EXPECT_THAT(placing.settle(), HasSubstr("have lost keys"));
  EXPECT_TRUE(placing.step().lost.all());
  placing.expired.set();
  EXPECT_EQ(placing.settle(), "");
}

TEST(Placement, AVoterThatReturnsIsToldHowLongTheLedgerRanWithoutIt) {
  Placing placing(3, 1);
  placing.healths.erase({2});
  placing.settle();
  Instant now{1h};
  for (int second = 0; second <= 100; ++second)
    placing.absences.note(placing.roster, second <= 60, now += 1s);
  placing.absences.note(placing.roster, true, now + 1h);  // another controller has led
  placing.start(2);
  placing.settle();
  ASSERT_EQ(placing.roster.returns_size(), 1);
  EXPECT_EQ(placing.roster.returns(0).run(), placing.healths[{2}].run());
  EXPECT_EQ(placing.roster.returns(0).away_s(), 60);
}

TEST(Placement, AMajorityOfAKeysVotersCannotLeaveTogether) {
  Placing placing(3, 1);
  placing.remove({1, 2});
  EXPECT_THAT(placing.settle(), HasSubstr("known only to g1 and g2"));
  EXPECT_EQ(placing.step(true).waived_ranges, kRangeCount);
  EXPECT_EQ(placing.settle(), "");
}

TEST(Placement, RangesWhoseDisksAreLostRefuseUntilAnOperatorForces) {
  for (const auto& [origins, emptied] : {std::pair{1, 1U}, {3, 2U}, {3, 3U}}) {
    Placing placing(origins, 1);
    for (std::uint32_t node = 0; node < emptied; ++node) placing.start_empty(node);
    EXPECT_THAT(placing.settle(), HasSubstr("too many disks have lost keys"));
    EXPECT_EQ(placing.step().stuck_ranges, kRangeCount);
    EXPECT_EQ(placing.step(true).waived_ranges, kRangeCount);
    EXPECT_EQ(placing.settle(), "");
  }
}

TEST(Placement, CopyingEarlierTermsDoesNotHideALostDisk) {
  Placing placing(3, 1);
  placing.start_empty(0);
  placing.step();
  *placing.healths[{0}].mutable_complete() = placing.healths[{2}].complete();
  placing.healths[{0}].set_ledger(placing.roster.ledger());
  placing.start_empty(1);
  EXPECT_THAT(placing.step().obstacle, HasSubstr("too many disks have lost keys"));
}

TEST(Placement, LostRangesResumeWhenTheirKeysWouldHaveExpired) {
  Placing placing(1, 1);
  placing.start_empty(0);
  LossClock clock;
  const Instant start{1h};
  for (const Duration later : {0min, 59min}) clock.note(placing.roster, placing.step().lost, start + later);
  EXPECT_TRUE(clock.expired(placing.roster, 1h, start + 1h).none());
  placing.expired = clock.expired(placing.roster, 1h, start + 61min);
  EXPECT_EQ(placing.settle(), "");
  EXPECT_TRUE(placing.ranges_of(0).all());
  EXPECT_TRUE(clock.expired(placing.roster, 1h, start + 62min).none());
}

TEST(Placement, AnUncheckedDiskCountsAsLostOnlyWhereItIsAQuorum) {
  for (const int origins : {1, 3}) {
    Placing placing(origins, 1);
    placing.start(0);
    placing.healths[{0}].add_awaited_keepers("ams");
    EXPECT_EQ(placing.settle().starts_with("the disk of g0 may be an old copy until it has heard from ams"),
              origins == 1);
    EXPECT_EQ(placing.ranges_of(0).none(), origins == 1);
    placing.expired.set();
    placing.step();
    EXPECT_TRUE(placing.ranges_of(0).all());
  }
}

TEST(Placement, ADrainingGatewayVotesAgainIfAnotherOriginIsLost) {
  Placing placing(3, 1);
  placing.healths[{0}].set_willing(false);
  placing.healths[{0}].set_is_stopping(true);
  placing.settle();
  EXPECT_TRUE(placing.ranges_of(0).none());
  placing.healths.erase({1});
  EXPECT_EQ(placing.settle(), "");
  EXPECT_TRUE(placing.ranges_of(0).all());
}

TEST(Placement, TheyCanLeaveInTurn) {
  Placing placing(3, 1);
  for (const std::uint32_t gateway : {2, 1}) {
    placing.remove({gateway});
    EXPECT_EQ(placing.settle(), "");
  }
  EXPECT_EQ(Layout(placing.roster).all_voters(), (std::set<NodeId>{{0}}));
}

TEST(Placement, ARestartedVoterRejoinsOnlyIfTheOriginThatIsAwayWasDroppedFirst) {
  for (const bool was_dropped : {true, false}) {
    Placing placing(3, 1);
    placing.healths.erase({2});
    if (was_dropped) placing.settle();
    placing.start(1);
    EXPECT_EQ(placing.settle(), was_dropped ? ""
                                            : "some keys may be known only to g2; if they are gone, run "
                                              "`seawall ledger force-change --without g2`");
    EXPECT_EQ(placing.ranges_of(1).count(), was_dropped ? kRangeCount : 0);
  }
}

TEST(Placement, ANewGatewayWaitsUntilEveryFileHasIt) {
  Placing placing(3, 2);
  placing.remove({1});
  placing.settle();
  placing.file = mesh_of(3, 2);
  EXPECT_EQ(placing.settle(), "g1 is not up");
  placing.start(1);
  placing.stale = NodeId{4};
  EXPECT_EQ(placing.settle(), "g4 has another mesh.toml");
  placing.stale.reset();
  EXPECT_EQ(placing.settle(), "");
  EXPECT_TRUE(placing.ranges_of(1).any());
}

TEST(Placement, ARosterFromBeforeTermsHasEveryVoterRead) {
  Placing placing(3, 2);
  placing.roster = roster_of(placing.file);
  placing.roster.set_version(7);
  placing.healths.erase({3});
  EXPECT_EQ(placing.step().obstacle, "g3 is not up");
  placing.start(3);
  EXPECT_GT(placing.step().next.value().version(), 7);
  const Term past = Layout(placing.roster).history(0).terms.at(0);
  EXPECT_EQ(past.members.size(), 6);
  EXPECT_EQ(past.quorum, 1);
}

}  // namespace
}  // namespace seawall::ledger
