// When a request may be told that its key is unused.
#include <gtest/gtest.h>

#include "ledger/claim/owner.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

class Release : public testing::Test {
 protected:
  Release() { owner.set_layout(Layout(roster_with({{2}, {term_of(2, {0, 1, 2})}}))); }

  void claim() {
    owner.claim(
        {.request = Request::claim}, "", [this](Finding found) { finding = std::move(found); }, now,
        Owner::Answers::of_any_voter, holds);
  }

  /// The voter stores all that it has been sent. Returns how many asks there were.
  size_t reply(std::uint32_t voter, Vote::Kind vote = Vote::Kind::yes) {
    owner.flush();
    size_t asks = 0;
    for (const std::string& batch : std::exchange(sent[voter], {})) {
      std::string_view items = unwrap(batch)->body;
      std::string bytes;
      put(bytes, ReplyHead{*take<BatchHead>(items), voter + 1});
      while (const auto item = take_item(items)) {
        if (item->attempt.request == Request::update) continue;
        put(bytes, Vote{item->attempt.number, {2}, {2}, vote});
        ++asks;
      }
      owner.handle_reply({voter}, bytes, now);
    }
    return asks;
  }

  void win_and_release() {
    claim();
    reply(0);
    reply(1);
    owner.settle(finding.value().won.value(), State::released);
  }

  void tick(size_t times) {
    for (size_t i = 0; i < times; ++i) owner.tick(now += kOwnerTick);
  }

  Instant now{1h};
  bool is_cut_off = false;
  bool has_own_voter = true;
  std::map<std::uint32_t, std::vector<std::string>> sent;
  std::shared_ptr<Holds> holds = std::make_shared<Holds>();
  std::optional<Finding> finding;
  Owner owner{7,
              {.reachable = [this](NodeId id) { return id.value == 0 || !is_cut_off; },
               .send = [this](NodeId to, std::string_view batch) { sent[to.value].emplace_back(batch); },
               .reaches_most_seats = [this] { return !is_cut_off; },
               .is_own = [this](NodeId id) { return has_own_voter && id.value == 0; }}};
};

TEST_F(Release, CountsOnceAQuorumHasStoredIt) {
  int calls = 0;
  holds->on_none = [&] { ++calls; };
  win_and_release();
  reply(0);
  EXPECT_EQ(holds->attempts, 1);
  reply(2);
  EXPECT_EQ(calls, 1);
  EXPECT_FALSE(holds->is_stuck);
}

TEST_F(Release, IsStuckIfVotersThatSeemReachableStaySilent) {
  win_and_release();
  reply(0);
  tick(Releases::kPatienceTicks);
  EXPECT_TRUE(holds->is_stuck);
  EXPECT_EQ(holds->attempts, 0);
}

TEST_F(Release, OutlastsAPauseOfItsOwner) {
  win_and_release();
  is_cut_off = true;
  owner.tick(now += 10s);
  reply(0);
  reply(1);
  EXPECT_EQ(holds->attempts, 0);
  EXPECT_FALSE(holds->is_stuck);
}

TEST_F(Release, SaysSoIfAPartitionStopsItsRelease) {
  claim();
  const std::shared_ptr<Holds> before = std::exchange(holds, std::make_shared<Holds>());
  is_cut_off = true;
  claim();
  for (int i = 0; i < 15; ++i) {
    reply(0);
    tick(1);
  }
  EXPECT_TRUE(before->is_stuck);
  reply(0);
  EXPECT_EQ(holds->attempts, 0);
  EXPECT_FALSE(holds->is_stuck);
}

TEST_F(Release, IsNotAwaitedFromVotersThatTurnedTheClaimDown) {
  claim();
  for (const std::uint32_t voter : {0, 1, 2}) reply(voter, Vote::Kind::abstain);
  owner.tick(now + kClaimWindow);
  EXPECT_EQ(holds->attempts, 0);
  EXPECT_FALSE(holds->is_stuck);
}

TEST_F(Release, FollowsAWithdrawnClaimWithoutWaitingForItsVotes) {
  claim();
  holds->is_withdrawn = true;
  tick(1);
  reply(0);
  reply(1);
  EXPECT_FALSE(finding.value().won);
  EXPECT_EQ(holds->attempts, 0);
  claim();
  EXPECT_EQ(reply(0), 0);
}

TEST_F(Release, IsNotNeededOfAClaimThatHeardNoVoter) {
  has_own_voter = false;
  claim();
  is_cut_off = true;
  tick(kClaimWindow / kOwnerTick);
  EXPECT_EQ(holds->attempts, 0);
  EXPECT_FALSE(holds->is_stuck);
  EXPECT_EQ(reply(1), 0);
}

TEST_F(Release, AClaimGoesToAllVotersOnceOneHasBeenHeard) {
  has_own_voter = false;
  claim();
  EXPECT_EQ(reply(0), 0);
  EXPECT_EQ(reply(1), 1);
  EXPECT_EQ(reply(0), 1);
  EXPECT_TRUE(finding.value().won);
  claim();
  EXPECT_EQ(reply(0), 1);
}

}  // namespace
}  // namespace seawall::ledger
