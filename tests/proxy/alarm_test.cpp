#include "proxy/io/alarm.hpp"

#include <gmock/gmock.h>

#include <deque>

namespace seawall::proxy {
namespace {

using testing::ElementsAre;

Task<> sleep_until(Alarms& alarms, Instant until, int number, std::vector<int>& woken) {
  Fiber fiber;
  const Alarm alarm(alarms, fiber, until);
  co_await fiber.wait(until);
  woken.push_back(number);
}

TEST(Alarms, RingOnceAndInOrderUnlessTheyAreGone) {
  Alarms alarms;
  std::vector<int> woken;
  std::deque<Task<>> tasks;
  const Instant start;
  for (const Instant until : {start + 3s, start + 1s, start + 2s, start + 1s, start + 2s, Fiber::kNever})
    tasks.emplace_back(sleep_until(alarms, until, static_cast<int>(tasks.size()), woken)).start();
  tasks[2] = {};
  EXPECT_EQ(alarms.next(), start + 1s);
  alarms.ring(start + 2s);
  EXPECT_THAT(woken, ElementsAre(1, 3, 4));
  EXPECT_EQ(alarms.next(), start + 3s);
  alarms.ring(start + 1h);
  EXPECT_THAT(woken, ElementsAre(1, 3, 4, 0));
  EXPECT_EQ(alarms.next(), Fiber::kNever);
}

}  // namespace
}  // namespace seawall::proxy
