#include "admission/prober.hpp"

#include <gtest/gtest.h>

#include "admission/bucket.hpp"

namespace seawall::admission {
namespace {

TEST(AfterALongCalm, AProbeStillCountsAtOnce) {
  Prober prober;
  Instant now(1h);
  for (int tick = 0; tick < 10'000; ++tick) prober.take_reading(now += kTickPeriod);
  prober.on_probe(now);
  prober.on_answer(now + 1ms);
  const Duration delay = prober.take_reading(now + 2ms).probes.back().read - now;
  EXPECT_GE(delay, 1ms);
  EXPECT_LT(delay, 3ms);
}

TEST(AfterALongCalm, ARateThatHadDecayedComesBack) {
  Bucket bucket;
  const Instant now(1h);
  ASSERT_TRUE(bucket.take(1, 0, 1e-9, now));
  EXPECT_TRUE(bucket.take(1, 0, 100, now + 1min));
}

}  // namespace
}  // namespace seawall::admission
