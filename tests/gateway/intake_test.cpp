#include "gateway/shard/intake.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <deque>

namespace seawall::gateway {
namespace {

struct Request final : Intake::Waiter, proxy::Poller::Listener {
  explicit Request(proxy::Poller& its_poller) : poller(its_poller) {}
  void on_intake() override { poller.enqueue(*this); }
  void on_ready(std::uint32_t /*events*/) override { ++served; }

  proxy::Poller& poller;
  int served = 0;
};

class IntakeTest : public testing::Test {
 protected:
  /// Returns how many requests were served.
  int run_ready() {
    const int before = served();
    do {
      poller_.poll({});
      loop_.restart();
    } while (loop_.poll() > 0 || poller_.has_queue());
    return served() - before;
  }
  [[nodiscard]] int served() const {
    return static_cast<int>(std::ranges::count(requests_, 1, &Request::served));
  }
  /// Runs the loop until a batch has been served.
  void await_batch() {
    served_at_batches_.clear();
    for (const Instant limit = Clock::now() + 60s; served_at_batches_.empty(); run_ready())
      ASSERT_LT(Clock::now(), limit);
  }
  void add_until_one_waits() {
    for (add(); run_ready() == 1; add()) ASSERT_LT(requests_.size(), 100);
  }
  void add() { intake_.add(requests_.emplace_back(poller_)); }

  Loop loop_;
  proxy::Poller poller_;
  IntakePeriod period_{0s, 1h};
  std::deque<Request> requests_;
  std::vector<int> served_at_batches_;
  Intake intake_{loop_, poller_, [this] { return period_; },
                 [this] { served_at_batches_.push_back(served()); }};
};

TEST(IntakePeriod, IsATenthOfTheClaimOrTheLedgersOwnAndNothingInANearMesh) {
  EXPECT_EQ(IntakePeriod::of(20ms, 7ms), IntakePeriod());
  EXPECT_EQ(IntakePeriod::of(50ms, 1ms), (IntakePeriod{1ms, 5ms}));
  EXPECT_EQ(IntakePeriod::of(10s, 2ms), (IntakePeriod{2ms, 10ms}));
  EXPECT_EQ(IntakePeriod::of(110ms, 20ms), (IntakePeriod{20ms, 20ms}));
}

TEST_F(IntakeTest, ARequestThatComesAloneDoesNotWait) {
  add();
  await_batch();
  EXPECT_EQ(served(), 1);
}

TEST_F(IntakeTest, WithNoPeriodNothingGathers) {
  period_ = {};
  for (int i = 1; i <= 100; ++i) {
    add();
    poller_.poll({});
    ASSERT_EQ(served(), i);
  }
  run_ready();
  EXPECT_TRUE(served_at_batches_.empty());
}

TEST_F(IntakeTest, RequestsThatComeOftenWaitUntilTheBatchIsLarge) {
  add_until_one_waits();
  for (size_t waiting = 2; waiting < Intake::kLargeBatch; ++waiting) {
    add();
    intake_.add(requests_.back());  // another segment
    ASSERT_EQ(run_ready(), 0);
  }
  add();
  EXPECT_EQ(run_ready(), Intake::kLargeBatch);
}

TEST_F(IntakeTest, ASmallBatchBeginsAtTheEndOfItsPeriod) {
  period_ = {0s, 5ms};
  const Instant began = Clock::now();
  for (int i = 0; i < 50; ++i) {
    add();
    await_batch();
  }
  EXPECT_EQ(served(), 50);
  EXPECT_GE(Clock::now() - began, 30 * period_.most);
}

TEST_F(IntakeTest, ALargeBatchKeepsTheLedgersPeriod) {
  period_.least = 100ms;
  const Instant began = Clock::now();
  add_until_one_waits();
  for (size_t i = 1; i < Intake::kLargeBatch; ++i) add();
  await_batch();
  EXPECT_GE(Clock::now() - began, period_.least);
}

TEST_F(IntakeTest, TheLedgerIsToldOnlyWhenAllOfABatchHaveBeenServed) {
  add_until_one_waits();
  for (size_t i = 1; i < Intake::kLargeBatch; ++i) add();
  await_batch();
  EXPECT_EQ(served_at_batches_, std::vector{static_cast<int>(requests_.size())});
}

TEST_F(IntakeTest, AConnectionMayEndWhileItWaits) {
  add_until_one_waits();
  requests_.pop_back();
  for (size_t i = 1; i < Intake::kLargeBatch; ++i) add();
  EXPECT_EQ(run_ready(), Intake::kLargeBatch - 1);
}

}  // namespace
}  // namespace seawall::gateway
