#include "proxy/worker/pace.hpp"

#include <gtest/gtest.h>

#include <list>

#include "proxy/worker/read_pace.hpp"

namespace seawall::proxy {
namespace {

class Pacing : public testing::Test {
 protected:
  /// A request whose work never ends.
  struct Worker {
    Worker(Pacing& test, std::uint32_t source, Duration step)
        : pace(test.pacer, fiber, IpAddress::from_v4(source)), task(run(test.now, step)) {
      task.start();
    }

    Task<> run(Instant& now, Duration step) {
      while (true) {
        while (pace.must_wait()) co_await fiber.wait(Fiber::kNever);
        now += step;
        worked += step;
        pace.charge(step);
      }
    }

    Fiber fiber;
    Pace pace;
    Duration worked{};
    Task<> task;
  };

  Worker& add(std::uint32_t source, Duration step = 1ms) { return workers.emplace_back(*this, source, step); }

  /// The part of the next second that this one works.
  double share_of(const Worker& worker, bool others_wait) {
    const Duration before = worker.worked;
    const Instant began = now;
    for (; now < began + 1s; now += 10us) pacer.serve(others_wait);
    return to_seconds(worker.worked - before) / to_seconds(now - began);
  }

  Instant now{1h};
  Pacer pacer{[this] { return now; }};
  std::list<Worker> workers;
  Fiber fiber;
};

TEST_F(Pacing, UsualRequestsNeverWaitHoweverManyASourceSends) {
  for (int i = 0; i < 100'000; ++i) {
    Pace pace(pacer, fiber, IpAddress::from_v4(1));
    ASSERT_FALSE(pace.must_wait());
    pace.earn(50'000);
    pace.charge(500us);
  }
}

TEST_F(Pacing, ReadsTakeTurnsOnlyForBurstsOfTinyPieces) {
  const IpAddress client = IpAddress::from_v4(1);
  const auto reads_before_a_wait = [&](size_t pieces, size_t bytes_each) {
    ReadPace pace(pacer, fiber, client);
    int reads = 0;
    for (; reads < 10'000 && !pace.must_wait(); ++reads) {
      pace.earn(pieces * bytes_each);
      pace.charge(pieces);
    }
    return reads;
  };
  EXPECT_EQ(reads_before_a_wait(100, 1), 10'000);
  EXPECT_EQ(reads_before_a_wait(300, 100), 10'000);
  EXPECT_LT(reads_before_a_wait(1500, 1), 30);
}

TEST_F(Pacing, ASourceGainsNothingByMoreRequests) {
  for (int i = 0; i < 500; ++i) add(1);
  EXPECT_LT(now, Instant(1h + 60ms));
  EXPECT_FALSE(Pace(pacer, fiber, IpAddress::from_v4(2)).must_wait());
  const Worker& other = add(2);
  EXPECT_NEAR(share_of(other, false), 0.5, 0.02);
  EXPECT_TRUE(workers.front().pace.has_company());
  EXPECT_FALSE(other.pace.has_company());
}

TEST_F(Pacing, LongWorkTakesTheSpareTimeOrElseAQuarter) {
  const Worker& worker = add(1);
  EXPECT_NEAR(share_of(worker, false), 1, 0.02);
  EXPECT_NEAR(share_of(worker, true), 0.25, 0.02);
}

TEST_F(Pacing, WorkThatCannotBeDividedIsFollowedByARest) {
  EXPECT_NEAR(share_of(add(1, 50ms), false), 0.25, 0.05);
}

TEST_F(Pacing, ADebtIsPaidWithinASecond) {
  for (int i = 0; i < 100'000; ++i) Pace(pacer, fiber, IpAddress::from_v4(1)).charge_own_answer();
  EXPECT_TRUE(Pace(pacer, fiber, IpAddress::from_v4(1)).must_wait());
  pacer.sweep(now += 1s);
  EXPECT_FALSE(Pace(pacer, fiber, IpAddress::from_v4(1)).must_wait());
  EXPECT_EQ(pacer.next(), Fiber::kNever);
}

}  // namespace
}  // namespace seawall::proxy
