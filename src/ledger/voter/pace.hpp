// How fast a voter asks another for its log.
//
// Copying must not delay claims or leases, so it yields to delay, as LEDBAT does (RFC 6817). Each page
// carries the time it was sent. Trips that grow longer during a pull show a queue of our own making, on the
// link or at either voter's thread. Trips that are all far longer than the quickest of late show somebody
// else's.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/time.hpp"

namespace seawall::ledger {

/// A pull is served for this long. Then its reader has learnt enough to choose the next rate.
constexpr Duration kPullSpan = 250ms;

class Pace {
 public:
  [[nodiscard]] double bytes_per_s() const { return bytes_per_s_; }

  /// `sent` is on the source's clock.
  void on_page(Instant sent, Instant now) {
    const Duration trip = now - sent;
    if (now >= next_turn_) {  // the two clocks drift apart
      quickest_ = {trip, quickest_[0]};
      next_turn_ = now + kMemory;
    }
    quickest_[0] = std::min(quickest_[0], trip);
    trips_.push_back(trip);
  }

  /// After a pull's last page. It was `limited` if it had more to give.
  void on_pull_end(bool limited, Instant now) {
    if (limited && now >= next_change_ && !trips_.empty()) {
      next_change_ = now + kPullSpan / 2;
      bytes_per_s_ = std::clamp(bytes_per_s_ * factor(), kSlowest, kFastest);
    }
    trips_.clear();
  }

 private:
  static constexpr Duration kOwnQueue = 15ms;
  static constexpr Duration kAnyQueue = 60ms;
  static constexpr Duration kMemory = 30s;
  static constexpr double kSlowest = 1e6;
  static constexpr double kFastest = 250e6;

  // A page may also wait for a sync that has nothing to do with it, so the quickest of several counts.
  [[nodiscard]] double factor() const {
    const size_t third = (trips_.size() + 2) / 3;
    const Duration early = std::ranges::min(std::span(trips_).first(third));
    const Duration late = std::ranges::min(std::span(trips_).last(third));
    if (std::min(early, late) - std::ranges::min(quickest_) > kAnyQueue) return 0.5;
    return late - early > kOwnQueue ? 0.9 / (1 + to_seconds(late - early) / to_seconds(kPullSpan)) : 1.1;
  }

  double bytes_per_s_ = 2e6;
  std::array<Duration, 2> quickest_{Duration::max(), Duration::max()};
  std::vector<Duration> trips_;
  Instant next_turn_;
  Instant next_change_;
};

}  // namespace seawall::ledger
