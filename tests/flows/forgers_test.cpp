// bench-forgeries runs these until the closed ones stop piling up.
#include "tests/flows/forgers.hpp"

namespace seawall::flows {
namespace {

TEST_F(Forgers, WhoSendNoDataGetNoConnectionAndCrowdNobodyOut) {
  const Cost cost = forge(12, false);
  EXPECT_EQ(cost.real_calls_served, cost.real_calls);
  EXPECT_EQ(cost.most_open, 0);
  EXPECT_GT(cost.most_silent, 4 * kPerSecond);
  EXPECT_LT(cost.most_silent, 8 * kPerSecond);
}

TEST_F(Forgers, WhoSendDataHoldAConnectionOnlyUntilItsOwnerGivesUp) {
  const Cost cost = forge(80, true);
  EXPECT_EQ(cost.real_calls_served, cost.real_calls);
  EXPECT_NEAR(cost.most_open, 75 * kPerSecond, kPerSecond);
}

}  // namespace
}  // namespace seawall::flows
