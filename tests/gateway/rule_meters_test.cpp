#include "gateway/rule_meters.hpp"

#include <gtest/gtest.h>

#include <memory>

#include "tests/support/open_bug.hpp"

namespace seawall::gateway {
namespace {

// Accounts that made one request each under a limit of 50 a day fill a set. Two addresses of that set then
// take turns against a limit of 3 in ten minutes.
TEST(RuleMeters, IdleValuesOfOneLimitDoNotFreeTheBusyOnesOfAnother) {
  test::OpenBug bug("a meter is evicted by the time that it owes, and not by the share that it has used");
  constexpr std::int64_t kDay = 24h / 1ns;
  constexpr std::int64_t kTenMinutes = 10min / 1ns;
  constexpr int kTries = 20;
  const auto meters = std::make_unique<RuleMeters>();
  const auto meter_of = [&](std::uint64_t value) -> auto& {
    return meters->meter_for(value * meters->sets.size());
  };
  std::int64_t now = 0;
  for (size_t account = 1; account <= meters->sets[0].size(); ++account)
    ASSERT_TRUE(meter_of(account).spend(kDay / 50, kDay, ++now));

  int passed = 0;
  for (int turn = 0; turn < kTries; ++turn)
    passed += meter_of(100 + turn % 2).spend(kTenMinutes / 3, kTenMinutes, ++now) ? 1 : 0;
  bug.expect_at_most("requests that passed", passed, 6, kTries);
  EXPECT_GE(passed, 6);
}

}  // namespace
}  // namespace seawall::gateway
