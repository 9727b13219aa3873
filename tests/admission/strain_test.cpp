#include <gtest/gtest.h>

#include "tests/admission/origins.hpp"

namespace seawall::admission {
namespace {

/// A gateway far below its cap, whose one CPU serves 1,000 requests a second or refuses 5,000.
class SlowGateway : public testing::Test {
 protected:
  void offer(int rps, Duration span) {
    served = shed = 0;
    for (int i = 0; i < rps * to_seconds(span); ++i) {
      origins.time.run_for(from_seconds(1.0 / rps));
      idle_at = std::max(idle_at, origins.time.now());
      const bool refused = governor.should_shed(lag());
      ++(refused ? shed : served);
      idle_at += refused ? 200us : 1000us;
    }
  }

  [[nodiscard]] Duration lag() const { return idle_at - origins.time.now(); }

  Origins origins{2, 1, 100'000};
  Governor& governor = origins.gateways[0]->governor;
  Instant idle_at;
  int served = 0;
  int shed = 0;
};

TEST_F(SlowGateway, ShutsItsDoorAndKeepsAnsweringInTime) {
  offer(2000, 10s);
  offer(2000, 10s);
  EXPECT_GT(served, 7000);
  EXPECT_LT(lag(), 500ms);
  EXPECT_EQ(governor.door().room(), flows::Room());
  EXPECT_GT(governor.door().moving_share(), 0);

  offer(800, 5s);
  offer(800, 1s);
  EXPECT_EQ(shed, 0);
  EXPECT_FALSE(governor.door().closed());
}

TEST_F(SlowGateway, RefusesNobodyForAPassingStall) {
  idle_at = origins.time.now() + 500ms;
  offer(500, 5s);
  EXPECT_EQ(shed, 0);
}

}  // namespace
}  // namespace seawall::admission
