#include "base/valve.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace seawall {
namespace {

constexpr Duration kTick = 100ms;

/// A queue behind a door whose changes take 0.3 s to show. Work is counted in seconds of its server.
class Crowd : public testing::TestWithParam<double> {
 protected:
  /// Returns the share of the time in which the server was busy.
  double run(double knocking, Duration span) {
    double served = 0;
    for (Duration time{}; time < span; time += kTick) {
      openings.push_back(valve.opening());
      backlog += knocking * openings.front() * to_seconds(kTick);
      openings.pop_front();
      const double done = std::min(backlog, to_seconds(kTick));
      served += done;
      backlog = std::min(backlog - done, 1.5);
      longest = std::max(longest, backlog);
      if (backlog > 1) valve.engage();
      valve.update(backlog / 0.4, kTick);
    }
    return served / to_seconds(span);
  }

  Valve valve;
  std::deque<double> openings = {1, 1, 1};
  double backlog = 0;
  double longest = 0;
};

TEST_P(Crowd, KeepsTheServerBusyAndItsQueueShort) {
  run(GetParam(), 10s);
  longest = 0;
  EXPECT_GT(run(GetParam(), 60s), 0.98);
  EXPECT_LT(longest, 1);
}

TEST_P(Crowd, LeavesTheDoorOpenSoonAfterItHasGone) {
  run(GetParam(), 20s);
  EXPECT_LT(valve.opening(), 1);
  run(0.8, 3s);
  EXPECT_EQ(valve.opening(), 1);
  run(0.8, 2s);
  EXPECT_FALSE(valve.is_engaged());
}

INSTANTIATE_TEST_SUITE_P(TimesTheCapacity, Crowd, testing::Values(1.2, 2, 10, 50));

TEST(Valve, IgnoresAnyWaitUntilItIsEngaged) {
  Valve valve;
  valve.update(100, 10s);
  EXPECT_EQ(valve.opening(), 1);
}

}  // namespace
}  // namespace seawall
