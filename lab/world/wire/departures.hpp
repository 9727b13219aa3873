// Holds the packets that are bound for other machines. A datagram costs far more than a packet in it, so
// several lanes share one of these, and each machine gets one datagram at each step from all of them.
#pragma once

#include <atomic>
#include <mutex>

#include "lab/world/wire/delay_line.hpp"
#include "lab/world/wire/trunk_end.hpp"

namespace seawall::lab::world {

/// Any thread may use it.
class Departures {
 public:
  /// Nothing else may ship by `trunk`. All leave by that one end, so that they arrive in order.
  Departures(TrunkEnd& trunk, int machines);

  void add(int machine, Port to, ByteView packet, Instant now, Duration delay);
  [[nodiscard]] Instant next_due() const { return next_due_; }
  void ship_due(Instant now);

 private:
  TrunkEnd& trunk_;
  const int stretch_;
  std::mutex shipping_;
  std::mutex mutex_;  // for the line, and never held during a system call
  DelayLine line_;    // tagged with their machine
  std::atomic<Instant> next_due_ = Instant::max();
};

}  // namespace seawall::lab::world
