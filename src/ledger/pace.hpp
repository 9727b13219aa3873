// How fast a voter asks another for its log.
//
// Copying must not delay claims or leases, so it yields as LEDBAT does (RFC 6817): each page carries the time
// it was sent, and whatever its trip takes beyond the quickest of late is a queue, on the link or at either
// voter's thread. The rate creeps up while there is none, and halves when there is.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace seawall::ledger {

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
    recent_[pages_++ % recent_.size()] = trip;
  }

  /// After the last page of a pull that had more to give.
  void on_limited(Instant now) {
    if (now < next_change_) return;
    next_change_ = now + kChangePeriod;
    const bool queues = std::ranges::min(recent_) - std::ranges::min(quickest_) > kTarget;
    bytes_per_s_ = std::clamp(bytes_per_s_ * (queues ? 0.5 : 1.1), kSlowest, kFastest);
  }

 private:
  static constexpr Duration kTarget = 15ms;
  static constexpr Duration kMemory = 30s;
  static constexpr Duration kChangePeriod = 200ms;
  static constexpr double kSlowest = 250e3;
  static constexpr double kFastest = 250e6;

  double bytes_per_s_ = 2e6;
  std::array<Duration, 2> quickest_{Duration::max(), Duration::max()};
  std::array<Duration, 3> recent_{Duration::max(), Duration::max(), Duration::max()};
  size_t pages_ = 0;
  Instant next_turn_;
  Instant next_change_;
};

}  // namespace seawall::ledger
