#include "store/entrance.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "tests/store/turns.hpp"

namespace seawall::store {
namespace {

Standing waiting(std::uint32_t id, std::uint64_t index, Epoch epoch = {}) {
  return {{id}, Phase::waiting, Extent{epoch, {index == 0 ? 0U : 1U, index}}, epoch};
}

Standing promising(Epoch epoch, Standing one, Phase phase = Phase::waiting) {
  return {one.controller, phase, one.disk, epoch};
}

Extent up_to(std::uint64_t index, Epoch epoch = {}) {
  return {epoch, {1, index}};
}

Entrance choose(const std::vector<Standing>& all, std::optional<Extent> witnessed = {},
                Duration stalled = 0s) {
  return choose_entrance(all.front(), all, stalled, witnessed);
}

TEST(Entrance, FoundsOnlyWhenEveryDiskIsEmpty) {
  EXPECT_EQ(choose({waiting(3, 0), waiting(2, 0), waiting(1, 0)}), Entrance::found);
  EXPECT_EQ(choose({waiting(1, 0), waiting(2, 0), waiting(3, 0)}, up_to(9), 60s), Entrance::found);
  EXPECT_EQ(choose({waiting(3, 0), waiting(2, 0), {{1}, Phase::waiting}}), Entrance::wait);
  EXPECT_EQ(choose({waiting(3, 0), waiting(2, 0), waiting(1, 9)}), Entrance::wait);
  EXPECT_EQ(choose({waiting(3, 0), waiting(2, 0), {{1}}}), Entrance::wait);
}

TEST(Entrance, OneFoundingDoesNotOutbidAnother) {
  const Epoch first{5, 5, {1}};
  const Standing founder = promising(first, waiting(1, 0), Phase::proposing);
  EXPECT_EQ(choose({promising(first, waiting(2, 0)), founder}), Entrance::wait);
  EXPECT_EQ(choose({founder, promising(first, waiting(2, 0))}), Entrance::resume);
}

TEST(Entrance, AForeignDiskOutranksOnlyAnEmptyOne) {
  Standing foreign = waiting(1, 99);
  foreign.is_foreign = true;
  EXPECT_EQ(choose({foreign, waiting(2, 9), waiting(3, 0)}), Entrance::wait);
  EXPECT_EQ(choose({waiting(2, 9), foreign, waiting(3, 0)}), Entrance::propose);
  EXPECT_EQ(choose({foreign, waiting(2, 0), waiting(3, 0)}), Entrance::propose);
}

TEST(Entrance, NeverTrustsItsDiskWhileOthersServe) {
  EXPECT_EQ(choose({waiting(1, 99), {{2}, Phase::serving}, {{3}}}), Entrance::rejoin);
}

TEST(Entrance, WaitsForAControllerThatMayHoldMore) {
  EXPECT_EQ(choose({waiting(1, 99), waiting(2, 50), {{3}}}), Entrance::wait);
}

TEST(Entrance, DoesWithoutItOnTheGatewaysWord) {
  EXPECT_EQ(choose({waiting(1, 99), waiting(2, 50), {{3}}}, up_to(99)), Entrance::propose);
  EXPECT_EQ(choose({waiting(1, 99), waiting(2, 50), {{3}}}, up_to(100)), Entrance::outdated);
  EXPECT_EQ(choose({waiting(1, 99), {{2}}, {{3}}}, up_to(99)), Entrance::wait);
  EXPECT_EQ(choose({waiting(1, 0), waiting(2, 0), {{3}}}, up_to(99)), Entrance::outdated);
}

TEST(Entrance, ResumesOnlyOnceAMajorityHasPromisedAndItsLogIsStillTheLongest) {
  const Epoch next{0, 5, {1}};
  const Standing own = promising(next, waiting(1, 99), Phase::proposing);
  EXPECT_EQ(choose({own, waiting(2, 50), {{3}}}, up_to(99)), Entrance::wait);
  EXPECT_EQ(choose({own, promising(next, waiting(2, 100)), {{3}}}, up_to(99)), Entrance::wait);
  EXPECT_EQ(choose({own, promising(next, waiting(2, 50)), waiting(3, 50)}), Entrance::wait);
  EXPECT_EQ(choose({own, promising(next, waiting(2, 50)), {{3}}}, up_to(99)), Entrance::resume);
}

TEST(Entrance, ARunningMajorityGetsTimeForAnElection) {
  const std::vector all = {promising({}, waiting(1, 99), Phase::running),
                           promising({}, waiting(2, 50), Phase::running), waiting(3, 50)};
  EXPECT_EQ(choose(all, {}, 4s), Entrance::wait);
  EXPECT_EQ(choose(all, {}, 10s), Entrance::propose);
}

TEST(Entrance, ALongerLogThatNeverProposesIsPassedOverOnTheGatewaysWord) {
  const std::vector all = {waiting(1, 50), waiting(2, 40), promising({}, waiting(3, 51), Phase::running)};
  EXPECT_EQ(choose(all, up_to(50), 9s), Entrance::wait);
  EXPECT_EQ(choose(all, up_to(50), 12s), Entrance::propose);
  EXPECT_EQ(choose(all, up_to(51), 60s), Entrance::wait);
  EXPECT_EQ(choose(all, {}, 60s), Entrance::wait);
  EXPECT_EQ(choose({all[1], all[0], all[2]}, up_to(40), 60s), Entrance::wait);
}

TEST(Entrance, AnAbandonedStoreNeverWins) {
  const Epoch abandoned{1, 9, {2}};
  const Epoch forced{5, 5, {1}, true};
  const Standing longer = promising(forced, waiting(2, 99, abandoned));
  const Standing shorter = promising(forced, waiting(3, 98, abandoned));
  EXPECT_EQ(choose({waiting(1, 7, forced), longer, shorter}), Entrance::propose);
  EXPECT_EQ(choose({longer, shorter, waiting(1, 7, forced)}), Entrance::wait);
  EXPECT_EQ(choose({longer, shorter, {{1}}}, up_to(99, abandoned)), Entrance::outdated);
}

TEST(Entrance, TheOnlyOneToResumeHoldsTheLongestLog) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    std::vector<Standing> all;
    const std::uint32_t count = 1 + random.below(7);
    for (std::uint32_t id = 1; id <= count; ++id) all.push_back(waiting(id, 1 + random.below(5)));
    for (int step = 0; step < 200; ++step) take_turn(all[random.below(count)], all, 1s, {});
    const auto longest = std::ranges::max(all, {}, &Standing::disk).disk;
    std::erase_if(all, [](const Standing& one) { return one.phase == Phase::waiting; });
    ASSERT_EQ(all.size(), 1) << "seed " << seed;
    ASSERT_EQ(all.front().phase, Phase::resuming) << "seed " << seed;
    ASSERT_EQ(all.front().disk, longest) << "seed " << seed;
  }
}

}  // namespace
}  // namespace seawall::store
