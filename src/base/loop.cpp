#include "base/loop.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

namespace seawall {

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

struct ReadWatch::State : std::enable_shared_from_this<State> {
  State(Loop& loop, int fd, std::function<void()> callback)
      : descriptor(loop, fd), on_readable(std::move(callback)) {}

  // Each wait re-arms epoll, so a callback may leave data unread and be called again.
  void wait() {
    descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                          [self = shared_from_this()](const boost::system::error_code& error) {
                            if (error || !self->descriptor.is_open()) return;
                            self->on_readable();
                            if (self->descriptor.is_open()) self->wait();
                          });
  }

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

void post(Loop& loop, std::function<void()> work) {
  asio::post(loop, std::move(work));
}

}  // namespace seawall
