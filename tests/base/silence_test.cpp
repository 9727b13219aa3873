#include "base/silence.hpp"

#include <gtest/gtest.h>

namespace seawall {
namespace {

class Silences : public testing::Test {
 protected:
  void tick(int times, Duration gap) {
    for (int i = 0; i < times; ++i) silence.tick(now += gap);
  }

  Instant now = Instant(1h);
  Silence silence{now, 100ms};
};

TEST_F(Silences, CountAllTheTimeWhileTicksAreNearlyPunctual) {
  tick(10, 100ms);
  tick(10, 150ms);
  EXPECT_EQ(silence.length(now + 20ms), 2520ms);
}

TEST_F(Silences, LeaveOutAPauseEvenBeforeTheNextTick) {
  tick(1, 100ms);
  now += 900ms;
  EXPECT_EQ(silence.length(now), 250ms);
  tick(1, 0ms);
  tick(1, 100ms);
  EXPECT_EQ(silence.length(now), 350ms);
}

TEST_F(Silences, GrowInAProcessThatIsAlwaysLate) {
  tick(5, 1s);
  EXPECT_EQ(silence.length(now), 4s);
}

TEST_F(Silences, OweNothingToAPauseBeforeThePeerWasHeard) {
  now += 900ms;
  silence.restart(now);
  tick(4, 100ms);
  EXPECT_EQ(silence.length(now), 400ms);
  EXPECT_EQ(silence.began(), now - 400ms);
}

}  // namespace
}  // namespace seawall
