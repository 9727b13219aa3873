// Limits how often a piece of work is begun, so that under load each run finds a batch waiting.
//
// Waking a thread, sending a packet and syncing a disk each cost more than a request does. Work that comes
// now and then is not delayed at all: a cadence holds back only after a burst, and then by one period at
// most.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace seawall {

class Cadence {
 public:
  explicit Cadence(Duration period) : period_(period) {}

  /// Call when the work is begun.
  void beat(Instant now) { next_ = std::clamp(next_, now - kBurst * period_, now) + period_; }
  /// When it may next begin, which is often in the past.
  [[nodiscard]] Instant next() const { return next_; }

 private:
  static constexpr int kBurst = 16;

  Duration period_;
  Instant next_;
};

}  // namespace seawall
