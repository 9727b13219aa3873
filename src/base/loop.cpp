#include "base/loop.hpp"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>

namespace seawall {
namespace {

/// What a loop knows of its turns.
struct Turns final : asio::execution_context::service {
  static inline asio::execution_context::id id;

  static Turns& of(asio::execution_context& loop) { return asio::use_service<Turns>(loop); }
  explicit Turns(asio::execution_context& loop) : service(loop) {}
  void shutdown() override { rearms.clear(); }

  void note_post() {
    std::unique_lock lock(mutex);
    has_post = true;
    lock.unlock();
    posted.notify_one();
  }

  /// Ends early, and returns true, if another thread has posted.
  bool sleep_until(Instant end) {
    if (!deadlines.empty()) end = std::min(end, *deadlines.begin());
    if (end <= Clock::now()) return false;
    std::unique_lock lock(mutex);
    return posted.wait_until(lock, end, [this] { return std::exchange(has_post, false); });
  }

  bool is_running = false;
  Duration round_trip{};
  std::vector<std::function<void()>> rearms;  ///< Of the watches that have had their call in this turn.
  Instant first_call;                         ///< Of one of those.
  std::set<Instant> deadlines;

  std::mutex mutex;
  std::condition_variable posted;
  bool has_post = false;
};

/// Returns whether the loop may sleep: it did all that was ready before `end`.
bool run_ready(Loop& loop, Instant end) {
  while (Clock::now() < end) {
    if (loop.poll_one() == 0) return !loop.stopped();
  }
  return false;
}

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

Batcher::Batcher(Loop& loop, Duration period, std::function<void()> work, Duration limit)
    : loop_(loop), cadence_(period), limit_(limit), work_(std::move(work)), timer_(loop, [this](Instant) {
        run();
      }) {}

void Batcher::request() {
  if (std::exchange(requested_, true)) return;
  if (cadence_.next() > Clock::now()) return timer_.set(cadence_.next());
  post(loop_, lifetime_.guard([this] { run(); }));
}

void Batcher::run() {
  requested_ = false;
  cadence_.beat(Clock::now(), Turns::of(loop_).round_trip, limit_);
  work_();
}

struct ReadWatch::State : std::enable_shared_from_this<State> {
  State(Loop& loop, int fd, std::function<void()> callback)
      : turns(Turns::of(loop)), descriptor(loop, fd), on_readable(std::move(callback)) {}

  // Each wait re-arms epoll, so a callback may leave data unread and be called again.
  void wait() {
    if (!descriptor.is_open()) return;
    descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                          [self = shared_from_this()](const boost::system::error_code& error) {
                            if (error || !self->descriptor.is_open()) return;
                            if (self->turns.rearms.empty()) self->turns.first_call = Clock::now();
                            self->on_readable();
                            if (!self->turns.is_running) return self->wait();
                            self->turns.rearms.emplace_back([self] { self->wait(); });
                          });
  }

  Turns& turns;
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

void run_in_turns(Loop& loop, Duration period, Duration full_turn, int times) {
  const Duration enough_work = 2 * full_turn;  // to gather more would gain little
  Turns& turns = Turns::of(loop);
  const absl::Cleanup leave = [&] { turns.is_running = false; };
  turns.is_running = true;
  const auto even_with_every_watch_served = asio::make_work_guard(loop);
  Cadence cadence(period);
  Instant last_turn = Clock::now();
  while (loop.run_one() > 0) {
    const Instant began = Clock::now();
    turns.deadlines.erase(turns.deadlines.begin(), turns.deadlines.lower_bound(began - full_turn));
    bool may_sleep = run_ready(loop, began + full_turn);
    if (turns.rearms.empty()) continue;
    const Duration work = Clock::now() - turns.first_call;
    const Duration gathered_in =
        std::min<Duration>(turns.first_call - std::exchange(last_turn, turns.first_call), 1s);
    const Duration for_enough = gathered_in / (work / 1us + 1) * (enough_work / 1us);
    cadence.set_period(
        std::clamp(for_enough, period, stretched(period, turns.round_trip, kLongestStretch, times)));
    cadence.beat(turns.first_call);
    may_sleep &= work < full_turn;
    while (may_sleep && turns.sleep_until(cadence.next()))
      may_sleep = run_ready(loop, Clock::now() + full_turn);
    for (const auto& rearm : turns.rearms) rearm();
    turns.rearms.clear();
  }
}

void hurry(Loop& loop, Instant deadline) {
  if (Turns& turns = Turns::of(loop); turns.is_running)
    turns.deadlines.insert(std::max(deadline, Clock::now()));
}

void set_round_trip(Loop& loop, Duration round_trip) {
  Turns::of(loop).round_trip = round_trip;
}

Duration round_trip(Loop& loop) {
  return Turns::of(loop).round_trip;
}

void post(Loop& loop, std::function<void()> work) {
  asio::post(loop, std::move(work));
  if (!loop.get_executor().running_in_this_thread()) Turns::of(loop).note_post();
}

}  // namespace seawall
