// When more clean packets arrive than the daemon can carry, a full queue would drop every client's alike. So
// while the queue stands, the limit on each source is halved again and again, and only heavy senders lose.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace seawall::filter {

class Strain {
 public:
  static constexpr std::uint32_t kMostHalvings = 10;

  /// Packets left the queue after waiting at least this long.
  void note(Duration waited, std::uint64_t packets = 1) {
    packets_ += packets;
    shortest_wait_ = std::min(shortest_wait_, waited);
  }

  /// Call ten times a second. Returns how many times to halve the limit.
  std::uint32_t tick(Instant now) {
    // A burst or a pause is no strain: then some packet does not wait, or there are few.
    const Duration shortest = std::exchange(shortest_wait_, Duration::max());
    if (std::exchange(packets_, 0) >= kFewestPackets && shortest > kStandingWait) {
      halvings_ = std::min(halvings_ + 1, kMostHalvings);
      relax_at_ = now + kRelaxPeriod;
    } else if (halvings_ > 0 && now >= relax_at_) {
      --halvings_;
      relax_at_ = now + kRelaxPeriod;
    }
    return halvings_;
  }

 private:
  static constexpr std::uint64_t kFewestPackets = 1000;
  static constexpr Duration kStandingWait = 10ms;
  static constexpr Duration kRelaxPeriod = 2s;

  std::uint64_t packets_ = 0;
  Duration shortest_wait_ = Duration::max();
  std::uint32_t halvings_ = 0;
  Instant relax_at_;
};

}  // namespace seawall::filter
