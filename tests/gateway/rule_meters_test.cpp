#include "gateway/rule_meters.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <random>

namespace seawall::gateway {
namespace {

// Accounts that made one request each under a daily limit fill a set. Two addresses of that set then take
// turns against a limit of 3 in ten minutes.
TEST(RuleMeters, IdleValuesOfOneLimitDoNotFreeTheBusyOnesOfAnother) {
  for (const std::uint32_t a_day : {50, 1}) {
    const auto meters = std::make_unique<RuleMeters>();
    Instant now;
    const auto spend = [&](std::uint64_t value, Limit limit) {
      now += 1ns;
      return meters->meter_for(value * RuleMeters::kSets, limit, now).spend(now);
    };
    for (size_t account = 1; account <= meters->sets[0].size(); ++account)
      ASSERT_TRUE(spend(account, {a_day, 86400}));

    int passed = 0;
    for (int turn = 0; turn < 20; ++turn) passed += spend(100 + turn % 2, {3, 600}) ? 1 : 0;
    EXPECT_EQ(passed, 6);
  }
}

TEST(RuleMeters, ASprayOfValuesFreesNoneThatIsAtItsLimit) {
  const auto meters = std::make_unique<RuleMeters>();
  Instant now;
  const auto spend = [&](std::uint64_t value) {
    now += 1s;
    return meters->meter_for(value * RuleMeters::kSets, {2, 86400}, now).spend(now);
  };
  ASSERT_TRUE(spend(1));
  for (int value = 1; value < 1000; ++value) ASSERT_TRUE(spend(value));
  EXPECT_FALSE(spend(1));
}

TEST(RuleMeters, ALimitWithoutValuesOutlastsASprayOfSpentOnes) {
  const auto meters = std::make_unique<RuleMeters>();
  Instant now;
  const auto spend = [&](std::uint64_t key, std::uint32_t number) {
    now += 1s;
    return meters->meter_for(key, {number, 86400}, now).spend(now);
  };
  const std::uint64_t plain = RuleMeters::key_of(0, 0, false);
  ASSERT_TRUE(spend(plain, 2));
  for (std::uint64_t value = 0; value < 1000; ++value)
    ASSERT_TRUE(spend(RuleMeters::key_of(RuleMeters::kPlain, value * RuleMeters::kSets, true), 1));
  EXPECT_TRUE(spend(plain, 2));
  EXPECT_FALSE(spend(plain, 2));
}

TEST(LimitMeter, NoPeriodHoldsMoreThanTheNumberAndFewAreRefusedNeedlessly) {
  std::mt19937_64 random(1);
  for (const std::uint32_t number : {1, 10, 300}) {
    LimitMeter meter;
    meter.reset({number, 1});
    std::deque<Instant> passed(number);
    Instant now = Instant() + (std::int64_t{1} << 32) * (Duration(1s) / 992) - 20s;  // its ticks wrap
    for (int request = 0; request < 100'000; ++request) {
      now += random() % 500 == 0 ? Duration(700ms) : Duration(random() % (1'500'000'000 / number));
      if (!meter.spend(now)) {
        ASSERT_LT(now - passed.front(), 1034ms);
        continue;
      }
      ASSERT_GE(now - passed.front(), 1s);
      passed.pop_front();
      passed.push_back(now);
    }
  }
}

TEST(LimitMeter, CatchingUpWithSeveralOthersCountsEachRequestOnceAndKeepsItsAge) {
  LimitMeter old;
  LimitMeter fresh;
  for (LimitMeter* meter : {&old, &fresh}) meter->reset({10, 60});
  const Instant start{1h};
  old.add({3, start});
  old.add({4, start + 30s});
  for (int other = 0; other < 3; ++other) fresh.catch_up(old.batches(start + 40s), start + 40s);
  EXPECT_EQ(fresh.used(start + 59s), 7);
  EXPECT_EQ(fresh.used(start + 61s), 4);
  EXPECT_EQ(fresh.used(start + 91s), 0);
}

TEST(LimitMeter, CountsRequestsFromBeforeItsHostBooted) {
  LimitMeter meter;
  meter.reset({10, 86400});
  meter.catch_up({{7, Instant(-23h)}}, Instant(1min));
  EXPECT_EQ(meter.used(Instant(59min)), 7);
  EXPECT_EQ(meter.used(Instant(64min)), 0);
}

}  // namespace
}  // namespace seawall::gateway
