// The flows of one thread on which a gateway has found a flood of junk. Such a flow may send little more than
// its progress earns, and segments that are far from its numbers have a small allowance apart.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/allowance.hpp"

namespace seawall::flows {

class Throttles {
 public:
  /// From the gateway's last word, which it repeats while the flood lasts.
  static constexpr Duration kLife = 2s;

  void impose(const packet::Flow& flow, Position position, Instant now);
  /// Returns the flow's position if it is throttled, and the reply has changed that.
  std::optional<Position> note_reply(const packet::TcpPacket& reply, Instant now);
  /// `bytes` is the whole packet's length.
  [[nodiscard]] bool admits(const packet::TcpPacket& segment, size_t bytes, bool has_cookie, Instant now);

 private:
  static constexpr int kBytesPerSecond = 8 << 10;

  struct Throttle {
    Instant until;
    Position position;
    std::uint32_t forwarded = 0;  // the end of the client's bytes that have passed
    std::uint32_t window = 0;     // the gateway's, at its widest scale
    Allowance<kBytesPerSecond, 256 << 10> near;
    Allowance<kBytesPerSecond, 8 << 10> far;

    bool move_to(Position fresh);
    [[nodiscard]] bool is_new(const packet::TcpPacket& segment) const;
  };

  Throttle* find(const packet::Flow& flow, Instant now);

  absl::flat_hash_map<packet::Flow, Throttle> throttles_;
  Instant next_sweep_;
};

}  // namespace seawall::flows
