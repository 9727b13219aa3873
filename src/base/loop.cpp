#include "base/loop.hpp"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>
#include <thread>

namespace seawall {
namespace {

constexpr Duration kTurnPeriod = 500us;

/// A loop's watches that have had their call in this turn.
struct Served final : asio::execution_context::service {
  static inline asio::execution_context::id id;

  explicit Served(asio::execution_context& loop) : service(loop) {}
  void shutdown() override { rearms.clear(); }

  std::vector<std::function<void()>> rearms;
  bool in_turns = false;
};

}  // namespace

struct Timer::State {
  asio::steady_timer timer;
  std::function<void(Instant)> on_due;
  std::optional<Instant> due;
};

Timer::Timer(Loop& loop, std::function<void(Instant)> on_due)
    : state_(std::make_shared<State>(State{asio::steady_timer(loop), std::move(on_due)})) {}

Timer::~Timer() {
  cancel();
}

void Timer::set(Instant due) {
  state_->due = due;
  state_->timer.expires_at(due);
  state_->timer.async_wait([state = state_, due](const boost::system::error_code& error) {
    if (error || state->due != due) return;
    state->due.reset();
    state->on_due(Clock::now());
  });
}

void Timer::set_no_later_than(Instant due) {
  if (!state_->due || due < *state_->due) set(due);
}

void Timer::cancel() {
  state_->due.reset();
  state_->timer.cancel();
}

Ticker::Ticker(Loop& loop, Duration period, std::function<void(Instant)> on_tick)
    : timer_(loop, [this, period, on_tick = std::move(on_tick)](Instant now) {
        timer_.set(now + period);
        on_tick(now);
      }) {
  timer_.set(Clock::now());
}

Batcher::Batcher(Loop& loop, Duration period, std::function<void()> work)
    : loop_(loop), cadence_(period), work_(std::move(work)), timer_(loop, [this](Instant) { run(); }) {}

void Batcher::request() {
  if (std::exchange(requested_, true)) return;
  if (cadence_.next() > Clock::now()) return timer_.set(cadence_.next());
  post(loop_, lifetime_.guard([this] { run(); }));
}

void Batcher::run() {
  requested_ = false;
  cadence_.beat(Clock::now());
  work_();
}

struct ReadWatch::State : std::enable_shared_from_this<State> {
  State(Loop& loop, int fd, std::function<void()> callback)
      : served(asio::use_service<Served>(static_cast<asio::execution_context&>(loop))),
        descriptor(loop, fd),
        on_readable(std::move(callback)) {}

  // Each wait re-arms epoll, so a callback may leave data unread and be called again.
  void wait() {
    if (!descriptor.is_open()) return;
    descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                          [self = shared_from_this()](const boost::system::error_code& error) {
                            if (error || !self->descriptor.is_open()) return;
                            self->on_readable();
                            if (!self->served.in_turns) return self->wait();
                            self->served.rearms.emplace_back([self] { self->wait(); });
                          });
  }

  Served& served;
  asio::posix::stream_descriptor descriptor;
  std::function<void()> on_readable;
};

ReadWatch::ReadWatch(Loop& loop, int fd, std::function<void()> on_readable)
    : state_(std::make_shared<State>(loop, fd, std::move(on_readable))) {
  state_->wait();
}

ReadWatch::~ReadWatch() {
  state_->descriptor.release();
}

void run_in_turns(Loop& loop) {
  Served& served = asio::use_service<Served>(static_cast<asio::execution_context&>(loop));
  const absl::Cleanup leave = [&] { served.in_turns = false; };
  served.in_turns = true;
  const auto even_with_every_watch_served = asio::make_work_guard(loop);
  Cadence turns(kTurnPeriod);
  while (loop.run_one() > 0) {
    const Instant began = Clock::now();
    // The limit keeps a handler that posts itself again from starving the watches.
    while (Clock::now() - began < kTurnPeriod && loop.poll_one() > 0) continue;
    if (served.rearms.empty()) continue;
    turns.beat(began);
    std::this_thread::sleep_until(turns.next());
    for (const auto& rearm : served.rearms) rearm();
    served.rearms.clear();
  }
}

void post(Loop& loop, std::function<void()> work) {
  asio::post(loop, std::move(work));
}

}  // namespace seawall
