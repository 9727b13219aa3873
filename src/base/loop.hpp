// Each daemon runs its components on one Asio event loop, so they share state without locks.
#pragma once

#include <functional>
#include <memory>

#include "base/cadence.hpp"
#include "base/time.hpp"

namespace boost::asio {
class io_context;
}

namespace seawall {

namespace asio = boost::asio;
using Loop = asio::io_context;

/// Calls back once, at a time that can be moved. It never calls after it has been destroyed.
class Timer {
 public:
  Timer(Loop& loop, std::function<void(Instant now)> on_due);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  void set(Instant due);
  /// Like set(), unless the timer is already set for an earlier time.
  void set_no_later_than(Instant due);
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Calls back as soon as the loop runs, and then every period. Ticks missed in a pause are not made up.
class Ticker {
 public:
  Ticker(Loop& loop, Duration period, std::function<void(Instant now)> on_tick);

 private:
  Timer timer_;
};

/// A member that lets an object hand out callbacks which do nothing once it is gone.
class Lifetime {
 public:
  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

/// Calls back once for any number of requests: when the loop has done what is ready or, under load, once a
/// period, which the loop's round trip stretches up to `limit`.
class Batcher {
 public:
  Batcher(Loop& loop, Duration period, std::function<void()> work, Duration limit = kLongestStretch);

  void request();
  void set_period(Duration period) { cadence_.set_period(period); }

 private:
  void run();

  Loop& loop_;
  Cadence cadence_;
  Duration limit_;
  std::function<void()> work_;
  Timer timer_;
  Lifetime lifetime_;
  bool requested_ = false;
};

/// Calls back whenever a descriptor, which it does not own, has something to read.
class ReadWatch {
 public:
  ReadWatch(Loop& loop, int fd, std::function<void()> on_readable);
  ReadWatch(const ReadWatch&) = delete;
  ReadWatch& operator=(const ReadWatch&) = delete;
  ~ReadWatch();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// For a thread that a request crosses several times.
constexpr Duration kShortTurn = 500us;
/// For one that it crosses once at most.
constexpr Duration kLongTurn = 2ms;

/// Runs the loop until it is stopped. Each ReadWatch calls back once a turn. Under load, a turn that had
/// little to do is followed by sleep for the rest of the period, which the loop's round trip stretches up to
/// `times`. No arrival or timer ends that sleep, so a callback should take all that is waiting, or about a
/// millisecond's work. A turn that lasts for `full_turn` may have left work undone, so no sleep follows it.
/// That limit also keeps a handler that posts itself again from starving the watches.
void run_in_turns(Loop& loop, Duration period = kShortTurn, Duration full_turn = kShortTurn,
                  int times = kUsualStretch);
/// Has a turn begin by then, for work that a sleep would slow down. Call it on the loop.
void hurry(Loop& loop, Instant deadline);
/// How long the loop's work waits for the network anyway. Call it on the loop.
void set_round_trip(Loop& loop, Duration round_trip);
Duration round_trip(Loop& loop);

/// Runs `work` on the loop, after what is already queued, and without waiting for a turn. Any thread may call
/// it.
void post(Loop& loop, std::function<void()> work);

}  // namespace seawall
