// Tells when a voter's disk is too slow for it to keep its seat.
//
// The voter's own pace cannot: it looks well for a moment after each commit, and for good once it has no
// ranges and so nothing to write. So a voter that has been held up is in doubt until a trial write is quick.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace seawall::ledger {

class SlowDisk {
 public:
  /// `stepped` is when the voter last finished a step. True if a trial write is to begin now.
  bool begin_trial(Instant stepped, Instant now) {
    is_held_up_ = now - stepped > kQuick;
    if (is_held_up_ && !doubted_since_) doubted_since_ = now;
    if (!doubted_since_ || is_trying_ || now - tried_ < kTrialPeriod) return false;
    tried_ = now;
    return is_trying_ = true;
  }

  void end_trial(Instant now) {
    is_trying_ = false;
    if (now - tried_ < kQuick && !is_held_up_) doubted_since_.reset();
  }

  [[nodiscard]] bool is_slow(Instant now) const {
    return doubted_since_ && now - *doubted_since_ > kPatience;
  }

 private:
  static constexpr Duration kQuick = 1s;
  static constexpr Duration kTrialPeriod = 250ms;
  /// One hiccup moves no ranges.
  static constexpr Duration kPatience = 2s;

  bool is_held_up_ = false;
  bool is_trying_ = false;
  Instant tried_;
  std::optional<Instant> doubted_since_;
};

}  // namespace seawall::ledger
