#include "gateway/shard/intake.hpp"

namespace seawall::gateway {

Intake::Intake(Loop& loop, proxy::Poller& poller, std::function<IntakePeriod()> period,
               std::function<void()> on_begun)
    : loop_(loop),
      poller_(poller),
      period_(std::move(period)),
      on_begun_(std::move(on_begun)),
      timer_(loop, [this](Instant now) { release(now); }) {}

void Intake::add(Waiter& waiter) {
  if (waiter.place_.is_linked()) return;
  if (added_ == 0) {
    const Duration most = period_().most;
    if (most == Duration()) return waiter.on_intake();
    cadence_.set_period(most);
  }
  waiters_.push_back(waiter);
  if (++added_ == 1) release_by(cadence_.next());
  if (added_ == kLargeBatch) release_by(last_batch_ + period_().least);
}

void Intake::release_by(Instant due) {
  const Instant now = Clock::now();
  due <= now ? release(now) : timer_.set_no_later_than(due);
}

void Intake::release(Instant now) {
  timer_.cancel();
  added_ = 0;
  last_batch_ = now;
  cadence_.beat(now);
  waiters_.clear_and_dispose([](Waiter* waiter) { waiter->on_intake(); });
  poller_.enqueue(*this);  // behind them
}

// The rest of this turn runs the fibers that were woken.
void Intake::on_ready(std::uint32_t /*events*/) {
  post(loop_, lifetime_.guard([this] { on_begun_(); }));
}

}  // namespace seawall::gateway
