// When more clean packets arrive than the daemon can carry, a full queue would drop every client's alike. So
// while the queue stands, the limit on each source is halved again and again, and only heavy senders lose.
// If packets still wait, the site is short of CPU. It then refuses SYNs, and leaves late data for TCP to
// repeat.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/valve.hpp"

namespace seawall::filter {

class Strain {
 public:
  static constexpr std::uint32_t kMostHalvings = 10;
  /// Half of the least that TCP allows beyond the round trip, before it sends a packet again.
  static constexpr Duration kLate = 100ms;

  /// Packets left the queue after waiting at least this long.
  void note(Duration waited, std::uint64_t packets = 1) {
    packets_ += packets;
    shortest_wait_ = std::min(shortest_wait_, waited);
  }

  /// The sum of those packets' waits.
  void note_total(Duration waited) { total_wait_ += waited; }

  /// Call ten times a second. Returns how many times to halve the limit.
  std::uint32_t tick(Instant now) {
    // A burst or a pause is no strain: then some packet does not wait, or there are few.
    const Duration shortest = std::exchange(shortest_wait_, Duration::max());
    const std::uint64_t packets = std::exchange(packets_, 0);
    const bool stands = packets >= kFewestPackets && shortest > kStandingWait;
    const bool may_be_one_sender = stands && halvings_ < kMostHalvings;
    // A starved thread can miss several ticks, which then say nothing.
    if (packets > 0 || now > last_read_ + kLongestTurn) ration(packets, may_be_one_sender);
    if (packets > 0) last_read_ = now;
    if (stands) {
      halvings_ = std::min(halvings_ + 1, kMostHalvings);
      relax_at_ = now + kRelaxPeriod;
    } else if (halvings_ > 0 && now >= relax_at_) {
      --halvings_;
      relax_at_ = now + kRelaxPeriod;
    }
    return halvings_;
  }

  [[nodiscard]] bool is_short_of_cpu() const { return valve_.is_engaged(); }
  /// The share of SYNs to answer.
  [[nodiscard]] double opening() const { return valve_.opening(); }

 private:
  void ration(std::uint64_t packets, bool may_be_one_sender) {
    const Duration total = std::exchange(total_wait_, {});
    // So few are not what keeps the thread busy, and to refuse them would gain nothing.
    const Duration mean =
        packets < kFewestToRation ? Duration() : total / static_cast<Duration::rep>(packets);
    late_ticks_ = mean > kLate ? late_ticks_ + 1 : 0;
    if (late_ticks_ >= kTicksToRation && !may_be_one_sender) valve_.engage();
    valve_.update(to_seconds(mean) / to_seconds(kLate / 2), kTickPeriod);
  }

  static constexpr Duration kTickPeriod = 100ms;
  static constexpr Duration kLongestTurn = 1s;
  static constexpr std::uint64_t kFewestToRation = 20;
  static constexpr int kTicksToRation = 3;
  static constexpr std::uint64_t kFewestPackets = 1000;
  static constexpr Duration kStandingWait = 10ms;
  static constexpr Duration kRelaxPeriod = 2s;

  std::uint64_t packets_ = 0;
  Duration shortest_wait_ = Duration::max();
  std::uint32_t halvings_ = 0;
  Instant relax_at_;
  Duration total_wait_{};
  Instant last_read_;
  int late_ticks_ = 0;
  Valve valve_;
};

}  // namespace seawall::filter
