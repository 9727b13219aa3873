#include "filter/strain.hpp"

#include <gtest/gtest.h>

namespace seawall::filter {
namespace {

class SlowSite : public testing::Test {
 protected:
  void run(int ticks, int packets, Duration wait) {
    for (int tick = 0; tick < ticks; ++tick) {
      strain.note(wait, packets);
      strain.note_total(packets * wait);
      strain.tick(now += 100ms);
    }
  }

  Strain strain;
  Instant now = Instant() + 1h;
};

TEST_F(SlowSite, RefusesSynsWhilePacketsWaitAndNotForLongAfter) {
  run(20, 300, 150ms);
  EXPECT_LT(strain.opening(), 0.25);
  run(50, 300, 1ms);
  EXPECT_EQ(strain.opening(), 1);
  EXPECT_FALSE(strain.is_short_of_cpu());
}

TEST_F(SlowSite, IsShortOfCpuThoughItsThreadMissesMostTicks) {
  for (int turn = 0; turn < 3; ++turn) {
    run(1, 300, 400ms);
    run(7, 0, 0ms);
  }
  EXPECT_LT(strain.opening(), 0.25);
  run(60, 0, 0ms);
  EXPECT_FALSE(strain.is_short_of_cpu());
}

TEST_F(SlowSite, RefusesNobodyForAPause) {
  run(2, 5000, 2s);
  run(1, 300, 1ms);
  EXPECT_FALSE(strain.is_short_of_cpu());
}

TEST_F(SlowSite, RefusesNobodyIfItsClientsAreTooFewToBeTheCause) {
  run(100, 5, 300ms);
  EXPECT_FALSE(strain.is_short_of_cpu());
}

TEST_F(SlowSite, LimitsHeavySendersBeforeItRefusesAnybody) {
  run(Strain::kMostHalvings, 50'000, 150ms);
  EXPECT_FALSE(strain.is_short_of_cpu());
  run(1, 50'000, 150ms);
  EXPECT_TRUE(strain.is_short_of_cpu());
}

}  // namespace
}  // namespace seawall::filter
