#include "proxy/checks/check_pace.hpp"

#include <gtest/gtest.h>

namespace seawall::proxy {
namespace {

struct Tally {
  int checks = 0;
  Duration longest_burst{};
};

/// Ten seconds in which checks of that cost are always waiting.
Tally run_checks(Duration cost) {
  CheckPace pace;
  Tally tally;
  for (Instant now{1h}; now < Instant(1h + 10s); now += 1ms) {
    int begun = 0;
    while (pace.take_turn(now)) ++begun;
    now += begun * cost;
    pace.note_work(begun * cost, now);
    tally.checks += begun;
    tally.longest_burst = std::max(tally.longest_burst, begun * cost);
  }
  return tally;
}

TEST(CheckPace, CostlyChecksLeaveMostOfTheThreadAndNeverHoldItLong) {
  const Tally tally = run_checks(5ms);
  EXPECT_NEAR(to_seconds(tally.checks * 5ms), 2.5, 0.2);
  EXPECT_LE(tally.longest_burst, 100ms);
}

TEST(CheckPace, AThousandCheapChecksASecondAreNotHeldBack) {
  EXPECT_GT(run_checks(100us).checks, 10'000);
}

}  // namespace
}  // namespace seawall::proxy
