// How long a peer has been silent while we were listening.
//
// A process that the machine has held up heard nothing meanwhile, and that says nothing about its peers. So
// the owner ticks at a steady pace, and a late tick is taken for a pause of its own.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace seawall {

class Silence {
 public:
  /// The owner ticks every `period`. No more than `most_excused` of one silence is put down to its pauses, so
  /// that a starved process still notices a dead peer.
  Silence(Instant began, Duration period, Duration most_excused = 1s)
      : began_(began), last_tick_(began), longest_gap_(period * 3 / 2), most_excused_(most_excused) {}

  /// The peer has been heard.
  void restart(Instant now) {
    began_ = last_tick_ = now;
    excused_ = {};
  }
  void tick(Instant now) {
    excused_ = excused(now);
    last_tick_ = std::max(last_tick_, now);
  }

  [[nodiscard]] Duration length(Instant now) const { return now - began_ - excused(now); }
  [[nodiscard]] Instant began() const { return began_; }

 private:
  [[nodiscard]] Duration excused(Instant now) const {
    return std::min(excused_ + std::max(now - last_tick_ - longest_gap_, Duration()), most_excused_);
  }

  Instant began_;
  Instant last_tick_;
  Duration excused_{};
  Duration longest_gap_;
  Duration most_excused_;
};

}  // namespace seawall
