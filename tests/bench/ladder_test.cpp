#include "bench/gateway/ladder.hpp"

#include <gtest/gtest.h>

namespace seawall::bench {
namespace {

Step climb_to(double capacity, std::uint64_t refused = 0) {
  return climb(100, [=](double rate) {
    return Measured{
        {.right = static_cast<std::uint64_t>(std::min(rate, capacity)), .refused = refused, .seconds = 1}};
  });
}

TEST(Ladder, FindsTheCapacityWithinSixPercent) {
  for (const double capacity : {110, 300, 1000, 55'555}) {
    EXPECT_NEAR(climb_to(capacity).tally.rate(), 0.97 * capacity, 0.0301 * capacity);
    EXPECT_TRUE(climb_to(capacity).is_carried);
  }
}

TEST(Ladder, GivesWhatWasAnsweredOfAFirstStepThatFails) {
  EXPECT_EQ(climb_to(70).tally.rate(), 70);
  EXPECT_FALSE(climb_to(70).is_carried);
  EXPECT_FALSE(climb_to(1000, 1).is_carried);
}

}  // namespace
}  // namespace seawall::bench
