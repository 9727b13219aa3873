#include "filter/strain.hpp"

#include <gtest/gtest.h>

namespace seawall::filter {
namespace {

class SlowSite : public testing::Test {
 protected:
  void run(int ticks, int packets, Duration wait) {
    for (int tick = 0; tick < ticks; ++tick) {
      strain.note(wait, packets);
      strain.note_totals({packets * wait, static_cast<uint64_t>(packets * handshake_share),
                          static_cast<uint64_t>(packets * late_share)});
      strain.tick(now += 100ms);
    }
  }

  /// For a minute, open connections send 3,500 packets a tick, and newcomers that many more if all are let
  /// in.
  void fall_behind(int newcomers) {
    for (int tick = 0; tick < 600; ++tick) {
      const int admitted = static_cast<int>(newcomers * strain.opening());
      handshake_share = admitted / (3500.0 + admitted);
      run(1, 3500 + admitted, 150ms);
    }
  }

  double handshake_share = 0.25;
  double late_share = 0;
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

TEST_F(SlowSite, RefusesNoMoreSynsThanItDropsPacketsIfHandshakesAreLittleOfItsWork) {
  late_share = 0.18;
  fall_behind(70);
  EXPECT_TRUE(strain.is_short_of_cpu());
  EXPECT_NEAR(strain.late_share(), 0.18, 0.01);
  EXPECT_NEAR(strain.opening(), 0.82, 0.01);
  late_share = 0;
  run(25, 3500, 1ms);
  EXPECT_EQ(strain.opening(), 1);
  EXPECT_EQ(strain.late_share(), 0);
}

TEST_F(SlowSite, HoldsAStormSteadilyToASmallPartOfItsWork) {
  fall_behind(3500);
  const double opening = strain.opening();
  EXPECT_NEAR(handshake_share, 0.04, 0.005);
  fall_behind(3500);
  EXPECT_NEAR(strain.opening(), opening, opening / 20);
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
