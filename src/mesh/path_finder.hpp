// Finds a path that works towards one peer, and measures it.
//
// Each ping tells the peer by which path we hear it, and the peer sends that way. So each direction is chosen
// by its receiver, and a one-way partition needs no special case.
#pragma once

#include <array>

#include "base/silence.hpp"
#include "mesh/peer_table.hpp"
#include "mesh/replay_window.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {

constexpr Duration kPingInterval = 100ms;
/// Eight pings: at 50% loss, a working path looks dead once in 256 tries, and then only costs a detour.
constexpr Duration kPathTimeout = 8 * kPingInterval;

class PathFinder {
 public:
  PathFinder(Via first_path, Duration round_trip, Instant now);

  /// Call it for every authentic packet.
  void on_heard(Via via, Instant now);
  void on_ping(const wire::Ping& ping, Instant now);
  /// Call it every kPingInterval.
  wire::Ping make_ping(const ReplayWindow& received, Instant now);

  [[nodiscard]] Via send_path() const { return send_path_; }
  /// Whether pings should try every relay.
  [[nodiscard]] bool is_searching(Instant now) const {
    return !heard_back_ || silence_.length(now) > kPathTimeout / 2;
  }
  /// Brings the peer's measured fields up to date.
  void describe(Peer& peer, Instant now) const;

 private:
  Via send_path_;
  bool heard_back_ = true;
  double sending_loss_ = 0;
  std::array<Duration, 16> round_trips_{};  // the least of them stands, since queues and pauses only add
  size_t round_trip_count_ = 0;

  Silence silence_;
  Instant last_heard_direct_;
  Via relay_heard_;
  Instant last_heard_relay_;
  std::uint64_t newest_ping_ns_ = 0;
  Instant newest_ping_heard_;

  double receiving_loss_ = 0;
  std::uint64_t counted_sent_ = 0;
  std::uint64_t counted_received_ = 0;
};

}  // namespace seawall::mesh
