#include "store/entrance.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::store {
namespace {

Standing waiting(std::uint32_t id, std::uint64_t index) {
  return {{id}, Phase::waiting, LogPosition{index == 0 ? 0U : 1U, index}};
}

Entrance choose(const std::vector<Standing>& all, std::optional<LogPosition> witnessed = {}) {
  return choose_entrance(all.front().controller, all, 0s, witnessed);
}

TEST(Entrance, FoundsOnlyWhenEveryDiskIsEmpty) {
  EXPECT_EQ(choose({waiting(1, 0), waiting(2, 0), waiting(3, 0)}), Entrance::found);
  EXPECT_EQ(choose({waiting(1, 0), waiting(2, 0), waiting(3, 9)}), Entrance::wait);
  EXPECT_EQ(choose({waiting(1, 0), waiting(2, 0), {{3}}}), Entrance::wait);
}

TEST(Entrance, NeverTrustsItsDiskWhileOthersServe) {
  EXPECT_EQ(choose({waiting(1, 99), {{2}, Phase::serving}, {{3}}}), Entrance::rejoin);
}

TEST(Entrance, WaitsForAControllerThatMayHoldMore) {
  EXPECT_EQ(choose({waiting(1, 99), waiting(2, 50), {{3}}}), Entrance::wait);
}

TEST(Entrance, DoesWithoutItOnTheGatewaysWord) {
  EXPECT_EQ(choose({waiting(1, 99), waiting(2, 50), {{3}}}, {{1, 99}}), Entrance::resume);
  EXPECT_EQ(choose({waiting(1, 99), waiting(2, 50), {{3}}}, {{1, 100}}), Entrance::outdated);
  EXPECT_EQ(choose({waiting(1, 99), {{2}}, {{3}}}, {{1, 99}}), Entrance::wait);
  EXPECT_EQ(choose({waiting(1, 0), waiting(2, 0), {{3}}}, {{1, 99}}), Entrance::outdated);
}

TEST(Entrance, TheFirstMajorityToStartHoldsTheLongestLog) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    std::vector<Standing> all;
    const std::uint32_t count = 1 + random.below(7);
    for (std::uint32_t id = 1; id <= count; ++id) all.push_back(waiting(id, 1 + random.below(5)));
    for (int step = 0; step < 200; ++step) {
      Standing& one = all[random.below(count)];
      if (one.phase == Phase::waiting && choose_entrance(one.controller, all, 1s, {}) == Entrance::resume) {
        one.phase = Phase::running;
      }
    }
    const auto longest = std::ranges::max(all, {}, &Standing::log).log;
    std::erase_if(all, [](const Standing& one) { return one.phase == Phase::waiting; });
    ASSERT_EQ(all.size(), count / 2 + 1) << "seed " << seed;
    ASSERT_EQ(std::ranges::max(all, {}, &Standing::log).log, longest) << "seed " << seed;
  }
}

}  // namespace
}  // namespace seawall::store
