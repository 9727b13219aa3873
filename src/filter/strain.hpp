// When more clean packets arrive than the daemon can carry, a full queue would drop every client's alike. So
// while the queue stands, the limit on each source is halved again and again, and only heavy senders lose.
// If packets still wait, their thread is short of CPU. It then leaves late data for TCP to repeat, and
// refuses SYNs: as large a share as it drops of packets, and more only while handshakes are much of its work.
#pragma once

#include <algorithm>
#include <cmath>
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

  /// Sums over those packets.
  struct Totals {
    Duration wait{};
    std::uint64_t handshakes = 0;
    std::uint64_t late = 0;  ///< Dropped for having waited.
  };
  void note_totals(const Totals& more) {
    totals_ = {totals_.wait + more.wait, totals_.handshakes + more.handshakes, totals_.late + more.late};
  }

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
  /// The share of packets that it drops for that reason.
  [[nodiscard]] double late_share() const { return is_short_of_cpu() ? late_share_ : 0; }
  /// The share of SYNs to answer.
  [[nodiscard]] double opening() const { return std::min(valve_.opening(), 1 - late_share()); }

 private:
  void ration(std::uint64_t packets, bool may_be_one_sender) {
    const Totals totals = std::exchange(totals_, {});
    const auto follow = [packets](double& share, std::uint64_t count) {
      share = std::lerp(share, static_cast<double>(count) / std::max(1.0, static_cast<double>(packets)),
                        kWeightOfATick);
    };
    follow(handshake_share_, totals.handshakes);
    follow(late_share_, totals.late);
    // So few are not what keeps the thread busy, and to refuse them would gain nothing.
    const Duration mean =
        packets < kFewestToRation ? Duration() : totals.wait / static_cast<Duration::rep>(packets);
    late_ticks_ = mean > kLate ? late_ticks_ + 1 : 0;
    const double pressure = to_seconds(mean) / to_seconds(kLate / 2);
    if (is_short_of_cpu() ? pressure > 1 : late_ticks_ >= kTicksToRation && !may_be_one_sender)
      valve_.engage();
    valve_.update(std::min(pressure, handshake_share_ / kHarmlessHandshakeShare), kTickPeriod);
  }

  static constexpr Duration kTickPeriod = 100ms;
  static constexpr Duration kLongestTurn = 1s;
  static constexpr std::uint64_t kFewestToRation = 20;
  static constexpr int kTicksToRation = 3;
  static constexpr double kWeightOfATick = 0.25;
  /// Of all packets. To refuse so few handshakes would shut newcomers out and relieve nobody.
  static constexpr double kHarmlessHandshakeShare = 0.04;
  static constexpr std::uint64_t kFewestPackets = 1000;
  static constexpr Duration kStandingWait = 10ms;
  static constexpr Duration kRelaxPeriod = 2s;

  std::uint64_t packets_ = 0;
  Duration shortest_wait_ = Duration::max();
  std::uint32_t halvings_ = 0;
  Instant relax_at_;
  Totals totals_;
  double handshake_share_ = 0;
  double late_share_ = 0;
  Instant last_read_;
  int late_ticks_ = 0;
  Valve valve_;
};

}  // namespace seawall::filter
