#include "store/witnesses.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.hpp"
#include "tests/store/turns.hpp"

namespace seawall::store {
namespace {

using config::NodeId;

Mark mark_at(std::uint64_t index, std::uint64_t term = 1) {
  return {{}, {term}, {1, index}};
}

Extent extent_of(Mark mark) {
  return {mark.epoch, mark.log};
}

Witnesses witnesses_of(std::uint32_t gateways, Instant now) {
  std::vector<NodeId> ids(gateways);
  std::ranges::generate(ids, [id = NodeId{}]() mutable { return id = id.next(); });
  Witnesses witnesses;
  witnesses.set_gateways(ids);
  witnesses.set_controllers(3);
  witnesses.tick(gateways, now);
  return witnesses;
}

class WitnessesTest : public testing::Test {
 protected:
  void write(Mark mark) {
    witnesses.await(mark, now, now, [this](Proof given) { proof = given; });
  }
  void hear(std::uint32_t gateway, Mark mark) { witnesses.hear({gateway}, mark, now, now); }

  Instant now = Instant(1h);
  Witnesses witnesses = witnesses_of(4, now);
  std::optional<Proof> proof;
};

TEST_F(WitnessesTest, AWriteCountsOnceHalfOfTheGatewaysHaveIt) {
  write(mark_at(7));
  hear(1, mark_at(7));
  hear(2, mark_at(6));
  hear(9, mark_at(7));
  EXPECT_FALSE(proof);
  hear(3, mark_at(8));
  EXPECT_EQ(proof, Proof::witnessed);
}

TEST_F(WitnessesTest, LateWitnessesProveNothingByThemselves) {
  write(mark_at(7));
  hear(1, mark_at(7));
  now += Witnesses::kPatience;
  hear(2, mark_at(7));
  EXPECT_EQ(proof, Proof::needs_quorum);
}

TEST_F(WitnessesTest, WithoutTheGatewaysAWriteNeedsTwoCopiesInEveryMajority) {
  for (const auto& [controllers, needed] : {std::pair(1U, 1U), {2, 2}, {3, 3}, {4, 3}, {5, 4}}) {
    witnesses = witnesses_of(4, now);
    witnesses.set_controllers(controllers);
    write(mark_at(7));
    witnesses.tick(1, now);
    for (std::uint32_t id = 1; id <= controllers; ++id) witnesses.note_copy({id}, extent_of(mark_at(6)), now);
    for (std::uint32_t id = 1; id <= needed; ++id) {
      EXPECT_FALSE(proof) << id - 1 << " of " << controllers;
      EXPECT_FALSE(witnesses.can_confirm({}, id - 1, now));
      witnesses.note_copy({id}, extent_of(mark_at(7)), now);
    }
    EXPECT_EQ(std::exchange(proof, {}), Proof::needs_quorum);
    EXPECT_TRUE(witnesses.can_confirm({}, needed, now));
  }
}

TEST_F(WitnessesTest, AWriteThatNobodyWitnessesWaitsUntilItsTermEnds) {
  write(mark_at(7));
  witnesses.tick(4, now += 1min);
  EXPECT_FALSE(proof);
  EXPECT_FALSE(witnesses.can_confirm({}, 2, now));
  witnesses.abandon();
  EXPECT_EQ(proof, Proof::none);
}

TEST_F(WitnessesTest, ATermDoesNotWaitForGatewaysThatAreDown) {
  witnesses.await(mark_at(7), now, now, [this](Proof given) { proof = given; }, WriteKind::term);
  witnesses.tick(1, now);
  EXPECT_EQ(proof, Proof::needs_quorum);
}

TEST_F(WitnessesTest, TestimonyNeedsFreshWordFromAMajorityThatKeptItsDisks) {
  const Instant stalled = now;
  hear(1, mark_at(7));
  now += Witnesses::kSettling;
  hear(2, mark_at(5));
  hear(3, mark_at(6));
  hear(4, {});
  EXPECT_FALSE(witnesses.testimony(stalled));
  hear(1, mark_at(7));
  EXPECT_EQ(witnesses.testimony(stalled), extent_of(mark_at(7)));
  const Mark forced{{5, 5}, {1}, {1, 2}};
  hear(4, forced);
  EXPECT_EQ(witnesses.testimony(stalled), extent_of(forced)) << "a forced store's later epoch counts";
}

TEST_F(WitnessesTest, AnotherStoresMarkWitnessesNothing) {
  write(mark_at(7));
  for (const std::uint32_t gateway : {1, 2, 3, 4}) hear(gateway, {{5, 5}, {5}, {1, 9}});
  EXPECT_FALSE(proof);
}

/// A leader writes until everything loses power. One disk then goes back, and a minority stays away.
class Outage {
 public:
  explicit Outage(std::uint64_t seed) : random_(seed) {
    controllers_.resize(3 + 2 * random_.below(2));
    marks_.resize(1 + random_.below(6), mark_at(1));
    NodeId id;
    for (Standing& one : controllers_) one = {id = id.next(), Phase::waiting, extent_of(mark_at(1))};
  }

  void write() {
    Witnesses leader = witnesses_of(marks_.size(), now_);
    std::uint64_t index = 1;
    for (auto steps = random_.below(40); steps > 0; --steps, now_ += 10ms) {
      exchange(leader);
      if (random_.below(4) > 0) continue;
      const Mark mark = mark_at(++index);
      std::ranges::shuffle(controllers_, random_);
      for (Standing& one : std::span(controllers_).first(majority())) one.disk = extent_of(mark);
      leader.await(mark, now_, now_, [this, mark](Proof) { confirmed = std::max(confirmed, mark.log); });
    }
  }

  /// Returns whether the store has all it needs to resume.
  bool damage() {
    std::ranges::shuffle(controllers_, random_);
    const bool hits_controller = random_.below(2) == 0;
    LogPosition& old = hits_controller ? controllers_[0].disk->log : marks_[random_.below(marks_.size())].log;
    old.index = 1 + random_.below(old.index);
    const bool is_one_empty = random_.below(3) == 0;
    if (is_one_empty) marks_[random_.below(marks_.size())] = {};
    for (Standing& one : std::span(controllers_).subspan(majority())) one = {one.controller};
    return !hits_controller && (!is_one_empty || marks_.size() > 2);
  }

  /// The log from which the store resumes, if it does.
  std::optional<LogPosition> resume() {
    const Instant stalled = now_;
    std::vector views(majority(), witnesses_of(marks_.size(), now_));
    for (; now_ < stalled + 20s; now_ += 50ms) {
      const size_t turn = random_.below(majority());
      Standing& one = controllers_[turn];
      exchange(views[turn]);
      take_turn(one, controllers_, now_ - stalled, views[turn].testimony(stalled));
      if (one.phase == Phase::resuming) return one.disk->log;
    }
    return std::nullopt;
  }

  LogPosition confirmed;

 private:
  [[nodiscard]] size_t majority() const { return controllers_.size() / 2 + 1; }

  /// Half of the datagrams are lost, each way.
  void exchange(Witnesses& controller) {
    NodeId gateway;
    for (Mark& kept : marks_) {
      gateway = gateway.next();
      if (random_.below(2) == 0) continue;
      kept = std::max(kept, controller.committed());
      if (random_.below(2) == 0) controller.hear(gateway, kept, now_, now_);
    }
  }

  Random random_;
  Instant now_ = Instant(1h);
  std::vector<Standing> controllers_;
  std::vector<Mark> marks_;
};

TEST(Resumption, LosesNothingAndNeedsNoOperatorIfTheDisksAreGood) {
  int refusals = 0;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    Outage outage(seed);
    outage.write();
    const bool must_resume = outage.damage();
    const std::optional<LogPosition> resumed = outage.resume();
    ASSERT_TRUE(resumed || !must_resume) << "seed " << seed;
    ASSERT_TRUE(!resumed || resumed >= outage.confirmed) << "seed " << seed;
    refusals += resumed ? 0 : 1;
  }
  EXPECT_GT(refusals, 0);
}

}  // namespace
}  // namespace seawall::store
