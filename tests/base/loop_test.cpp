#include "base/loop.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>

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

}  // namespace
}  // namespace seawall
