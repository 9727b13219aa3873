#include "base/loop.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/unique_fd.hpp"

namespace seawall {
namespace {

TEST(Cadence, HoldsBackOnlyAfterABurstAndThenByOnePeriod) {
  Cadence cadence(1ms);
  Instant now = Instant() + 1h;
  int at_once = 0;
  for (; cadence.next() <= now; ++at_once) cadence.beat(now);
  EXPECT_EQ(at_once, 17);
  for (int i = 0; i < 100; ++i) {
    cadence.beat(now);
    EXPECT_EQ(cadence.next(), now + 1ms);
  }
  for (int i = 0; i < 100; ++i) {
    now += 1ms;
    EXPECT_LE(cadence.next(), now);
    cadence.beat(now);
  }
}

TEST(Cadence, AFarRoundTripStretchesThePeriodUpToFourTimesAndTenMilliseconds) {
  EXPECT_EQ(stretched(2ms, 20ms), 2ms);
  EXPECT_EQ(stretched(2ms, 50ms), 4ms);
  EXPECT_EQ(stretched(2ms, 10s), 8ms);
  EXPECT_EQ(stretched(4ms, 10s), 10ms);
  EXPECT_EQ(stretched(20ms, 10s), 20ms);

  Cadence cadence(2ms);
  Instant now = Instant() + 1h;
  for (int i = 0; i < 100; ++i, now += 8ms) {
    cadence.beat(now, 110ms);
    EXPECT_LE(cadence.next(), now) << "work that comes no faster is not held back";
  }
  for (int i = 0; i < 100; ++i) cadence.beat(now, 110ms);
  EXPECT_EQ(cadence.next(), now + 8ms);
}

TEST(Cadence, AGreaterStretchLeavesANearMeshAsQuick) {
  EXPECT_EQ(stretched(500us, 0ms, kLongestStretch, 12), 500us);
  EXPECT_EQ(stretched(500us, 25ms, kLongestStretch, 12), 500us);
  EXPECT_EQ(stretched(500us, 40ms, kLongestStretch, 12), 1600us);
  EXPECT_EQ(stretched(500us, 100ms, kLongestStretch, 12), 6ms);
  EXPECT_EQ(stretched(500us, 10s, kLongestStretch, 12), 6ms);
}

TEST(Batcher, AnswersManyRequestsWithOneCallAndForgetsNone) {
  Loop loop;
  int calls = 0;
  Batcher batcher(loop, 1ms, [&] { ++calls; });
  for (int round = 1; round <= 40; ++round) {
    batcher.request();
    batcher.request();
    loop.restart();
    loop.run();
    EXPECT_EQ(calls, round);
  }
}

TEST(Turns, AWatchIsCalledAgainAtALimitedRateBesideAHandlerThatNeverRests) {
  Loop loop;
  const UniqueFd always_readable(eventfd(1, 0));
  int calls = 0;
  const ReadWatch watch(loop, always_readable.get(), [&] {
    if (++calls == 100) loop.stop();
  });
  std::function<void()> restless = [&] { post(loop, restless); };
  restless();
  const Instant began = Clock::now();
  run_in_turns(loop);
  EXPECT_EQ(calls, 100);
  EXPECT_GE(Clock::now() - began, 80 * 500us);
}

/// Once its burst is spent, this loop would sleep for a minute after each turn.
class SlowTurns : public testing::Test {
 protected:
  static constexpr int kCallsInABurst = 17;

  void run(const std::function<void()>& on_call) {
    const UniqueFd always_readable(eventfd(1, 0));
    const ReadWatch watch(loop, always_readable.get(), [&] {
      on_call();
      if (++calls == 3 * kCallsInABurst) loop.stop();
    });
    const Instant began = Clock::now();
    run_in_turns(loop, 1min);
    EXPECT_LT(Clock::now() - began, 30s);
  }

  Loop loop;
  std::atomic<int> calls = 0;
};

TEST_F(SlowTurns, AHurriedLoopWakesByItsDeadline) {
  run([&] { hurry(loop, Clock::now() + 1ms); });
  EXPECT_EQ(calls, 3 * kCallsInABurst);
}

TEST_F(SlowTurns, NoSleepFollowsAFullTurn) {
  run([] { std::this_thread::sleep_for(1ms); });
  EXPECT_EQ(calls, 3 * kCallsInABurst);
}

TEST_F(SlowTurns, WhatAnotherThreadPostsRunsDuringTheSleep) {
  const std::jthread other([&] {
    while (calls == 0) std::this_thread::yield();
    std::this_thread::sleep_for(50ms);
    post(loop, [&] { loop.stop(); });
  });
  run([] {});
  EXPECT_LT(calls, 3 * kCallsInABurst);
}

}  // namespace
}  // namespace seawall
