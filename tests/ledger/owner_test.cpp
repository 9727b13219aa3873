// Races that chance rarely reaches, scripted against one Owner.
#include "ledger/claim/owner.hpp"

#include <gtest/gtest.h>

#include "ledger/claim/verdict.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

const History kThreeVoters{{2}, {term_of(2, {0, 1, 2})}};
const Attempt kClaim{.request = Request::claim};

size_t count_in(std::string_view batch, Request request) {
  std::string_view items = unwrap(batch)->body;
  take<BatchHead>(items);
  size_t count = 0;
  while (const auto item = take_item(items)) count += item->attempt.request == request ? 1 : 0;
  return count;
}

class OneClaim : public testing::Test {
 protected:
  static constexpr std::uint64_t kRun = 77;

  struct Says {
    Vote::Kind kind = Vote::Kind::yes;
    std::uint32_t term = 2;
    std::uint32_t complete = 2;
    bool has_restarted = false;
    std::uint64_t owner_run = kRun;
    std::optional<Attempt> rival;
  };

  OneClaim() {
    set_history(kThreeVoters);
    owner.claim(kClaim, "", [this](const Finding& found) { won = (finding = found).won.has_value(); }, now);
  }

  void set_history(const History& history) { owner.set_layout(Layout(roster_with(history))); }

  void vote(std::uint32_t voter, const Says& says) {
    std::string reply;
    put(reply, ReplyHead{{0, says.owner_run}, voter + (says.has_restarted ? 100 : 1)});
    put(reply, Vote{1, {says.term}, {says.complete}, says.kind, says.rival ? 1U : 0U});
    if (says.rival) put_item(reply, *says.rival);
    owner.handle_reply({voter}, reply, now);
  }
  void say_yes(std::uint32_t voter) { vote(voter, {}); }
  void say_no(std::uint32_t voter, const Attempt& rival) {
    vote(voter, {.kind = Vote::Kind::no, .rival = rival});
  }

  /// The third voter is dead, and the second has said yes to an attempt of that run.
  void split_vote_with(std::uint64_t rival_run) {
    third_is_up = false;
    say_yes(0);
    say_no(1, {.owner_run = rival_run});
  }

  Instant now{1h};
  bool third_is_up = true;
  Owner owner{kRun,
              {[this](NodeId id) { return id.value != 2 || third_is_up; },
               [this](NodeId, std::string_view batch) { updates += count_in(batch, Request::update); }}};
  size_t updates = 0;
  std::optional<bool> won;
  Finding finding;
};

TEST_F(OneClaim, WinsOnTheSecondYesWithoutWaitingForTheThird) {
  say_yes(0);
  say_yes(0);
  EXPECT_FALSE(won.has_value());
  say_yes(1);
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, AnOverdueAnswerWaitsForAMajorityAndYieldsToALaterUseOfItsKey) {
  owner.set_retention(300s);
  say_no(0, {.owner_run = 1, .time_s = 400, .state = State::answered});
  EXPECT_FALSE(won.has_value());
  say_no(1, {.owner_run = 2, .time_s = 20, .state = State::answered});
  ASSERT_EQ(won, false);
  EXPECT_EQ(leading_attempt(finding.rivals)->owner_run, 2);
}

TEST_F(OneClaim, AnOverdueAnswerDoesNotHideALaterLostOutcome) {
  owner.set_retention(300s);
  third_is_up = false;
  say_no(1, {.owner_run = 2, .time_s = 20, .state = State::lost});
  say_no(0, {.owner_run = 1, .time_s = 400, .state = State::answered});
  ASSERT_EQ(won, false);
  EXPECT_EQ(leading_attempt(finding.rivals)->state, State::lost);
}

TEST(Owner, ThatStopsDoesNotLeaveAnOutcomeToItsOwnVoter) {
  std::map<NodeId, BatchHead> sent;
  Owner owner(1, {.reachable = [](NodeId voter) { return voter.value == 0; },
                  .send =
                      [&](NodeId voter, std::string_view batch) {
                        batch.remove_prefix(1);
                        sent[voter] = take<BatchHead>(batch).value();
                      },
                  .is_own = [](NodeId voter) { return voter.value == 0; }});
  const auto confirm = [&](NodeId voter) {
    std::string reply;
    put(reply, ReplyHead{sent.at(voter), 1});
    owner.handle_reply(voter, reply, Instant(1h));
  };
  owner.set_layout(Layout(roster_with(kThreeVoters)));
  owner.settle({.attempt = {.owner_run = 1, .number = 1}, .asked = {{0}, {1}, {2}}}, State::answered,
               "receipt");
  owner.flush();
  confirm({0});
  EXPECT_FALSE(owner.has_unstored_updates());
  EXPECT_TRUE(owner.has_unstored_updates(true));
  confirm({1});
  EXPECT_FALSE(owner.has_unstored_updates(true));
}

TEST(Owner, FlushesEarlyOnlyWhenItsBatchesAreFull) {
  constexpr std::uint32_t kWidth = 8;
  ByRange<History> histories;
  for (Range range = 0; range < kRangeCount; ++range) {
    const std::uint32_t first = range % kWidth * 3;
    histories[range] = {{2}, {term_of(2, {first, first + 1, first + 2})}};
  }
  Roster roster;
  set_histories(roster, histories);
  size_t batches = 0;
  size_t asks = 0;
  Owner owner(1, {[](NodeId) { return true; },
                  [&](NodeId, std::string_view batch) {
                    ++batches;
                    asks += count_in(batch, Request::claim);
                  }});
  owner.set_layout(Layout(roster));
  for (std::uint64_t number = 0; number < 1000; ++number)
    owner.claim(
        {.key = key_number(number), .request = Request::claim}, "", [](const Finding&) {}, Instant(1h));
  ASSERT_GT(batches, 0);
  EXPECT_EQ(asks / batches, 32);
}

TEST_F(OneClaim, DoesNotCountAVoterThatHasRestarted) {
  say_yes(0);
  vote(1, {.has_restarted = true});
  EXPECT_FALSE(won.has_value());
  say_yes(2);
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, DoesNotCountAVoteMeantForItsPreviousRun) {
  vote(0, {.owner_run = kRun - 1});
  say_yes(1);
  EXPECT_FALSE(won.has_value());
}

TEST_F(OneClaim, CountsOnlyVotesOfTheOpenTerm) {
  say_yes(0);
  set_history({{2}, {term_of(2, {0, 1, 2}), term_of(4, {0, 1, 3})}});
  say_yes(0);
  vote(1, {.term = 4});
  EXPECT_FALSE(won.has_value());
  vote(0, {.term = 4});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, NeedsVotersThatKnowThePastBesideANewOne) {
  set_history({{2}, {term_of(2, {0, 1, 2}), term_of(4, {0, 1, 3})}});
  vote(3, {.term = 4, .complete = 0});
  vote(0, {.term = 4});
  EXPECT_FALSE(won.has_value());
  vote(2, {.term = 4});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, TakesOneCompleteVoterForThePast) {
  set_history({{2}, {term_of(2, {0, 1, 2}), term_of(4, {0, 1, 3})}});
  vote(3, {.term = 4, .complete = 0});
  vote(0, {.term = 4, .complete = 4});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, TakesRestartedVotersForThePastOnlyInRunsThatOverlapped) {
  Term open = term_of(4, {0, 1});
  open.bystanders = {{{2}, 3}};
  set_history({{2}, {{{2}, 2, {{{0}, 50}, {{1}, 51}, {{2}, 52}}}, open}});
  vote(0, {.term = 4});
  vote(2, {.term = 4, .has_restarted = true});
  vote(1, {.term = 4});
  EXPECT_FALSE(won.has_value());
  vote(2, {.term = 4});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, WaitsForAReleaseThatItHasOvertaken) {
  for (const std::uint32_t voter : {0, 1, 2}) say_no(voter, {});
  owner.tick(now += kOwnerTick);
  EXPECT_FALSE(won.has_value());
  say_yes(0);
  say_yes(1);
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, StopsExpectingAnAnswerThatNoVoterHas) {
  now += 1s;
  for (const std::uint32_t voter : {0, 1, 2}) say_no(voter, {.state = State::answered_elsewhere});
  EXPECT_EQ(finding.rivals.at(0).state, State::done);
}

TEST_F(OneClaim, DoesNotWaitForAnAnswerThatExpiredLongAgo) {
  for (const std::uint32_t voter : {0, 1, 2})
    say_no(voter, {.time_s = 4000, .state = State::answered_elsewhere});
  EXPECT_EQ(won, false);
  EXPECT_EQ(finding.rivals.at(0).state, State::done);
}

TEST_F(OneClaim, TellsVotersOfAnOldOutcomeThatItsOwnerDiedBeforeTelling) {
  for (const std::uint32_t voter : {0, 1}) say_no(voter, {.time_s = 15});
  say_no(2, {.time_s = 15, .state = State::answered_elsewhere});
  EXPECT_EQ(finding.rivals.at(0).state, State::done);
  owner.flush();
  EXPECT_EQ(updates, 3 + 3) << "its own release, and that outcome";
}

TEST_F(OneClaim, ExpectsAnAnswerThatASilentVoterMayHave) {
  now += 1s;
  third_is_up = false;
  for (const std::uint32_t voter : {0, 1}) say_no(voter, {.state = State::answered_elsewhere});
  EXPECT_EQ(finding.rivals.at(0).state, State::answered_elsewhere);
}

TEST_F(OneClaim, YieldsASplitVoteAtOnceToAHigherAttempt) {
  split_vote_with(kRun + 1);
  EXPECT_EQ(won, false);
}

TEST_F(OneClaim, OutlastsALowerAttemptInASplitVote) {
  split_vote_with(kRun - 1);
  owner.tick(now += 2s);
  EXPECT_FALSE(won.has_value());
  say_yes(1);
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, YieldsAThreeWaySplitAtOnceUnlessItIsTheHighest) {
  say_yes(0);
  say_no(1, {.owner_run = kRun + 1});
  say_no(2, {.owner_run = kRun + 2});
  ASSERT_EQ(won, false);
  EXPECT_EQ(leading_attempt(finding.rivals)->owner_run, kRun + 2);
}

TEST_F(OneClaim, OutlastsTwoLowerAttemptsInAThreeWaySplit) {
  say_yes(0);
  say_no(1, {.owner_run = kRun - 1});
  say_no(2, {.owner_run = kRun - 2});
  owner.tick(now += 2s);
  EXPECT_FALSE(won.has_value());
  say_yes(1);
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, GivesUpASplitVoteIfTheOtherNeverYields) {
  split_vote_with(kRun - 1);
  owner.tick(now += 3s);
  EXPECT_EQ(won, false);
}

TEST_F(OneClaim, DoesNotWinAfterItsWindow) {
  say_yes(0);
  now += kClaimWindow;
  say_yes(1);
  EXPECT_EQ(won, false);
}

TEST_F(OneClaim, WaitsForVotersThatAreFarAway) {
  say_yes(0);
  owner.tick(now += 4s);
  say_yes(1);
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, IsOpenUntilItIsSettled) {
  say_yes(0);
  say_yes(1);
  EXPECT_TRUE(owner.is_open(1));
  owner.settle(*finding.won, State::released);
  EXPECT_FALSE(owner.is_open(1));
}

TEST(Owner, LongAnswersHoldUpNoClaimAndWaitWithinABound) {
  size_t asks = 0;
  Owner owner(1,
              {[](NodeId) { return true; },
               [&](NodeId, std::string_view batch) { asks += count_in(batch, Request::claim); }},
              16);
  owner.set_layout(Layout(roster_with(kThreeVoters)));
  const std::string answer(1'000'000, 'x');
  for (std::uint64_t number = 1; number <= 100; ++number) {
    owner.settle({{.owner_run = 1, .number = number}}, State::answered, answer);
    owner.flush();
    if (number == 30) EXPECT_EQ(owner.take_dropped_answers(), 0);
  }
  EXPECT_GT(owner.take_dropped_answers(), 3 * 60);
  owner.claim(kClaim, "", [](const Finding&) {}, Instant(1h));
  owner.flush();
  EXPECT_EQ(asks, 3);
}

class UnstoredRelease : public testing::Test {
 protected:
  UnstoredRelease() {
    owner.set_layout(Layout(roster_with(kThreeVoters)));
    owner.claim(kClaim, "", [](const Finding&) {}, Instant(1h));
    owner.tick(Instant(1h) + kClaimWindow);
    owner.flush();
    releases.clear();
  }

  std::map<std::uint32_t, size_t> releases;
  Owner owner{1,
              {[](NodeId id) { return id.value != 2; },
               [this](NodeId to, std::string_view batch) {
                 releases[to.value] += count_in(batch, Request::update);
               }}};
};

TEST_F(UnstoredRelease, IsRepeatedToAVoterThatWasAwayWhenItAsked) {
  owner.handle_session({2});
  owner.flush();
  EXPECT_EQ(releases[2], 1);
}

TEST_F(UnstoredRelease, FollowsItsRangeToNewVoters) {
  owner.set_layout(Layout(roster_with({{8}, {term_of(8, {3, 4})}})));
  owner.flush();
  EXPECT_GT(releases[3], 0);
}

TEST(Outbox, SendsABacklogOnlyAsFastAsItIsStored) {
  Outbox outbox;
  const std::string answer(1 << 20, 'a');
  for (int i = 0; i < 100; ++i) outbox.add_update({.state = State::answered}, answer);
  size_t updates = 0;
  for (std::uint64_t batches = 0, stored = 0; updates < 100;) {
    size_t bytes = 0;
    outbox.flush(1, 32 << 20, [&](std::string_view batch) {
      ++batches;
      bytes += batch.size();
      updates += count_in(batch, Request::update);
    });
    ASSERT_GT(bytes, 0);
    ASSERT_LT(bytes, 40 << 20);
    while (stored < batches) outbox.handle_reply({{++stored, 1}, 1}, {}, [](std::string_view) {});
  }
}

TEST(Verdict, ABareClaimIsNoConflictWithoutAMajority) {
  const Keyring keyring({});
  const auto alive = [](std::uint64_t) { return true; };
  Finding finding{.rivals = {Attempt()}};
  EXPECT_EQ(judge(finding, {}, "", keyring, alive), Verdict::unavailable);
  finding.majority_heard = true;
  EXPECT_EQ(judge(finding, {}, "", keyring, alive), Verdict::running);
}

TEST(Owner, HoldsClaimsBackFromSilentVotersAndStillEndsThemAll) {
  constexpr int kClaims = 10'000;
  size_t asked = 0;
  int ended = 0;
  Owner owner(1, {[](NodeId) { return true; },
                  [&](NodeId, std::string_view batch) { asked += count_in(batch, Request::claim); }});
  owner.set_layout(Layout(roster_with({{2}, {term_of(2, {0}, 1)}})));
  const Instant now{1h};
  for (int i = 0; i < kClaims; ++i) owner.claim(kClaim, "", [&](const Finding&) { ++ended; }, now);
  owner.tick(now + kClaimWindow);
  owner.flush();
  EXPECT_LT(asked, kClaims / 4);
  EXPECT_EQ(ended, kClaims);
}

TEST(Owner, SendsAFullBatchAtOnceAndGathersASmallerOne) {
  std::vector<size_t> batches;
  Owner owner(1,
              {[](NodeId) { return true; },
               [&](NodeId, std::string_view batch) { batches.push_back(count_in(batch, Request::claim)); }});
  owner.set_layout(Layout(roster_with({{2}, {term_of(2, {0}, 1)}})));
  for (int i = 0; i < 70; ++i) owner.claim(kClaim, "", [](const Finding&) {}, Instant{1h});
  EXPECT_EQ(batches, (std::vector<size_t>{32, 32}));
  owner.flush();
  EXPECT_EQ(batches.back(), 6);
}

// Each would otherwise keep 2,048 before the voters: a million in all, or over 3 s of a voter's work.
TEST(Throttle, LetsManyOwnersBackOffFromWhatEachHasInUse) {
  Throttle throttle(80);
  EXPECT_TRUE(throttle.allows_another(600));
  throttle.on_slow(600, 1, 600);
  EXPECT_FALSE(throttle.allows_another(300));
  throttle.on_slow(300, 2, 700);
  EXPECT_TRUE(throttle.allows_another(299)) << "that one was made before the cut";
  for (std::uint64_t round = 1; round < 10; ++round) throttle.on_slow(300, 1000 * round, 1000 * round);
  EXPECT_TRUE(throttle.allows_another(24));
  EXPECT_FALSE(throttle.allows_another(25));
}

}  // namespace
}  // namespace seawall::ledger
