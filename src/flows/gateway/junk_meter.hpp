// Notices a flood on one connection's ports. Sites forward whatever has those, so the gateway must tell them.
#pragma once

#include "flows/allowance.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {

/// Each call returns whether the site that brought the packet should now be told to throttle the flow. The
/// rates are below what a throttle lets through, so it lasts as long as the flood.
class JunkMeter {
 public:
  /// A packet without the connection's numbers. Anyone can forge those, so progress excuses none.
  bool note_stray(Instant now) { return !strays_.spend(kMaxPacketBytes, now) && may_tell(now); }

  void note_new_bytes(size_t bytes) { repeats_.earn_for_new(bytes); }

  /// A segment of the connection that brought nothing of use.
  bool note_repeat(size_t bytes, Position position, Instant now) {
    repeats_.earn(std::exchange(position_, position), position);
    return !repeats_.spend(bytes, now) && may_tell(now);
  }

 private:
  /// Short enough to reach every site of a flood that comes through all.
  static constexpr Duration kGap = 10ms;

  bool may_tell(Instant now) {
    if (now < told_ + kGap) return false;
    told_ = now;
    return true;
  }

  Allowance<4 << 10, 64 * kMaxPacketBytes> strays_;
  Allowance<4 << 10, 128 << 10> repeats_;
  Position position_;
  Instant told_;
};

}  // namespace seawall::flows
