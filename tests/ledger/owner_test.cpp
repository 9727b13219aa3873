// Races that chance rarely reaches, scripted against one Owner.
#include "ledger/owner.hpp"

#include <gtest/gtest.h>

#include "ledger/recovery.hpp"
#include "ledger/verdict.hpp"
#include "mesh/mesh.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

class OneClaim : public testing::Test {
 protected:
  static constexpr std::uint64_t kRun = 77;

  OneClaim() {
    owner.claim({}, "", [this](const Finding& finding) { won = finding.won.has_value(); }, now);
  }

  /// `view` is the run that the voter knows of each of the three.
  void say_yes(std::uint32_t voter, std::array<std::uint64_t, 3> view, std::uint64_t owner_run = kRun) {
    Reply reply;
    reply.set_owner_run(owner_run);
    reply.add_votes()->set_number(1);
    reply.mutable_votes(0)->set_kind(Vote::YES);
    for (std::uint32_t node = 0; node < view.size(); ++node) {
      VoterRun& known = *reply.add_view();
      known.set_node(node);
      known.set_run(view[node]);
    }
    owner.handle_reply({voter}, reply, now);
  }

  /// The third voter is dead, and the second has said yes to an attempt of that run.
  void split_vote_with(std::uint64_t rival_run) {
    third_is_up = false;
    say_yes(0, {1, 1, 1});
    Reply no;
    no.set_owner_run(kRun);
    Vote& vote = *no.add_votes();
    vote.set_number(1);
    vote.set_kind(Vote::NO);
    vote.mutable_record()->add_attempts()->set_owner_run(rival_run);
    owner.handle_reply({1}, no, now);
  }

  Instant now{1h};
  bool third_is_up = true;
  Owner owner{kRun,
              layout_of(mesh_of(3, 1)),
              {[this](NodeId id) { return id.value != 2 || third_is_up; }, [](NodeId, std::string_view) {}}};
  std::optional<bool> won;
};

TEST_F(OneClaim, WinsOnTheSecondYesWithoutWaitingForTheThird) {
  say_yes(0, {1, 1, 1});
  say_yes(0, {1, 1, 1});
  EXPECT_FALSE(won.has_value());
  say_yes(1, {1, 1, 1});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, DoesNotCountAVoterThatHasRestartedSince) {
  say_yes(0, {1, 1, 1});
  say_yes(1, {2, 1, 1});
  EXPECT_FALSE(won.has_value());
  say_yes(0, {2, 1, 1});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, DoesNotCountAVoteMeantForItsPreviousRun) {
  say_yes(0, {1, 1, 1}, kRun - 1);
  say_yes(1, {1, 1, 1});
  EXPECT_FALSE(won.has_value());
}

TEST_F(OneClaim, WaitsForAReleaseThatItHasOvertaken) {
  Reply no;
  no.set_owner_run(kRun);
  Vote& vote = *no.add_votes();
  vote.set_number(1);
  vote.set_kind(Vote::NO);
  vote.mutable_record()->add_attempts()->set_state(CLAIMED);
  for (const std::uint32_t voter : {0, 1, 2}) owner.handle_reply({voter}, no, now);
  owner.tick(now += kOwnerTick);
  EXPECT_FALSE(won.has_value());
  say_yes(0, {1, 1, 1});
  say_yes(1, {1, 1, 1});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, YieldsASplitVoteAtOnceToAHigherAttempt) {
  split_vote_with(kRun + 1);
  EXPECT_EQ(won, false);
}

TEST_F(OneClaim, OutlastsALowerAttemptInASplitVote) {
  split_vote_with(kRun - 1);
  owner.tick(now += 2s);
  EXPECT_FALSE(won.has_value());
  say_yes(1, {1, 1, 1});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, GivesUpASplitVoteIfTheOtherNeverYields) {
  split_vote_with(kRun - 1);
  owner.tick(now += 3s);
  EXPECT_EQ(won, false);
}

TEST_F(OneClaim, DoesNotWinAfterItsWindow) {
  say_yes(0, {1, 1, 1});
  now += kClaimWindow;
  say_yes(1, {1, 1, 1});
  EXPECT_EQ(won, false);
}

TEST_F(OneClaim, WaitsForVotersThatAreFarAway) {
  say_yes(0, {1, 1, 1});
  owner.tick(now += 4s);
  say_yes(1, {1, 1, 1});
  EXPECT_EQ(won, true);
}

TEST_F(OneClaim, IsOpenUntilItIsSettled) {
  say_yes(0, {1, 1, 1});
  say_yes(1, {1, 1, 1});
  EXPECT_TRUE(owner.is_open(1));
  Ticket ticket;
  ticket.attempt.set_owner_run(kRun);
  ticket.attempt.set_number(1);
  owner.settle(ticket, RELEASED);
  EXPECT_FALSE(owner.is_open(1));
}

TEST(Owner, SaysSoIfAPartitionStopsItsRelease) {
  bool cut_off = false;
  Owner owner(1, layout_of(mesh_of(3, 1)),
              {[&](NodeId id) { return id.value == 0 || !cut_off; }, [](NodeId, std::string_view) {}});
  std::vector<bool> lingering;
  const auto note = [&](const Finding& finding) { lingering.push_back(finding.lingers); };
  const Instant now{1h};
  owner.claim({}, "", note, now);
  cut_off = true;
  owner.claim({}, "", note, now);
  owner.tick(now + kClaimWindow);
  EXPECT_EQ(lingering, (std::vector{true, false}));
}

TEST(Owner, RepeatsAReleaseToAVoterThatWasAwayWhenItAsked) {
  int releases = 0;
  const auto count = [&](NodeId to, std::string_view bytes) {
    if (to.value == 2) releases += mesh::decode<ToVoter>(as_bytes(bytes))->batch().updates_size();
  };
  Owner owner(1, layout_of(mesh_of(3, 1)), {[](NodeId id) { return id.value != 2; }, count});
  const Instant now{1h};
  owner.claim({}, "", [](const Finding&) {}, now);
  owner.tick(now + kClaimWindow);
  owner.flush();
  releases = 0;
  owner.handle_session({2});
  owner.flush();
  EXPECT_EQ(releases, 1);
}

TEST(Verdict, ABareClaimIsNoConflictWithoutAMajority) {
  const Keyring keyring({});
  const auto alive = [](std::uint64_t) { return true; };
  Finding finding;
  finding.record.add_attempts()->set_state(CLAIMED);
  EXPECT_EQ(judge(finding, {}, "", keyring, alive), Verdict::unavailable);
  finding.majority_heard = true;
  EXPECT_EQ(judge(finding, {}, "", keyring, alive), Verdict::running);
}

TEST(Owner, HoldsClaimsBackFromSilentVotersAndStillEndsThemAll) {
  constexpr int kClaims = 10'000;
  int asked = 0;
  int ended = 0;
  const auto count_asks = [&](NodeId, std::string_view bytes) {
    asked += mesh::decode<ToVoter>(as_bytes(bytes))->batch().asks_size();
  };
  Owner owner(1, layout_of(mesh_of(1, 1)), {[](NodeId) { return true; }, count_asks});
  const Instant now{1h};
  for (int i = 0; i < kClaims; ++i) owner.claim({}, "", [&](const Finding&) { ++ended; }, now);
  owner.tick(now + kClaimWindow);
  owner.flush();
  EXPECT_LT(asked, kClaims / 4);
  EXPECT_EQ(ended, kClaims);
}

}  // namespace
}  // namespace seawall::ledger
