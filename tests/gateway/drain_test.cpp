#include "gateway/supervisor/drain.hpp"

#include <gtest/gtest.h>

#include <map>

namespace seawall::gateway {
namespace {

using Stage = Drain::Stage;

/// How long a drain with open connections takes to reach a stage, if a request comes every 20 s for a while.
Duration time_to_reach(Stage stage, Duration requests_for) {
  Drain drain(30s, 75s, Instant());
  Duration elapsed{};
  for (; drain.stage() < stage; drain.tick(Instant() + elapsed, 1)) {
    elapsed += 1s;
    if (elapsed <= requests_for && elapsed % 20s == 0s) drain.on_request(Instant() + elapsed);
  }
  return elapsed;
}

TEST(Drain, ClosesNothingWhileOpenConnectionsStillBringRequests) {
  EXPECT_EQ(time_to_reach(Stage::shutting, 200s), 230s);
  EXPECT_EQ(time_to_reach(Stage::closing, 200s), 232s);
}

TEST(Drain, IsBoundedWhateverClientsDo) {
  EXPECT_EQ(time_to_reach(Stage::closing, 0s), 32s);
  EXPECT_EQ(time_to_reach(Stage::over, 1h), 600s + 2s + 75s);
}

TEST(Drain, WaitsForASlowClientWhileItStillServesOthers) {
  Drain drain(30s, 75s, Instant());
  std::map<Stage, Duration> spent;
  for (Instant now; drain.stage() != Stage::over; drain.tick(now += 1s, 1)) {
    drain.on_transfer(now);
    spent[drain.stage()] += 1s;
  }
  EXPECT_EQ(spent[Stage::waiting], 11min);
  EXPECT_EQ(spent[Stage::closing], 75s + 30s);
}

TEST(Drain, NeverEndsOverAnOpenOutcome) {
  for (const Stage stage : {Stage::waiting, Stage::closing}) {
    Drain drain(30s, 75s, Instant());
    Instant now;
    for (; now < Instant() + 1h; drain.tick(now += 1s, 1)) {
      if (drain.stage() == stage) drain.on_open_outcome(now);
    }
    EXPECT_EQ(drain.stage(), stage);
    drain.tick(now + Drain::kStragglers, 1);
    EXPECT_GT(drain.stage(), stage);
  }
}

TEST(Drain, WithoutConnectionsItWaitsOnlyForHandshakesOnTheirWay) {
  Drain drain(30s, 75s, Instant());
  drain.tick(Instant(), 0);
  EXPECT_EQ(drain.stage(), Stage::shutting);
  drain.tick(Instant() + 2s, 0);
  EXPECT_EQ(drain.stage(), Stage::over);
}

}  // namespace
}  // namespace seawall::gateway
