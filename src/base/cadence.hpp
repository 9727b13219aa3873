// Limits how often a piece of work is begun, so that under load each run finds a batch waiting.
//
// Waking a thread, sending a packet and syncing a disk each cost more than a request does. Work that comes
// now and then is not delayed at all: a cadence holds back only after a burst, and then by one period at
// most.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace seawall {

constexpr Duration kLongestStretch = 10ms;
constexpr int kUsualStretch = 4;

/// The period to use for work that waits for `round_trip` anyway, and so hardly notices a longer one. It
/// grows evenly from 25 ms to 100, where it is `times` as long, but not past `limit`
/// (journal/decisions/mesh/batching-by-round-trip.md).
constexpr Duration stretched(Duration period, Duration round_trip, Duration limit = kLongestStretch,
                             int times = kUsualStretch) {
  const Duration longest = std::clamp<Duration>(limit, period, times * period);
  return std::clamp<Duration>(period + (times - 1) * period * (round_trip / 1ms - 25) / 75, period, longest);
}

class Cadence {
 public:
  explicit Cadence(Duration period) : period_(period) {}

  /// Call when the work is begun.
  void beat(Instant now, Duration round_trip = {}, Duration limit = kLongestStretch) {
    const Duration period = stretched(period_, round_trip, limit);
    next_ = std::clamp(next_, now - kBurst * period, now) + period;
  }
  void set_period(Duration period) { period_ = period; }
  /// When it may next begin, which is often in the past.
  [[nodiscard]] Instant next() const { return next_; }

 private:
  static constexpr int kBurst = 16;

  Duration period_;
  Instant next_;
};

}  // namespace seawall
