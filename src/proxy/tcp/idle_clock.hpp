// When a WebSocket or a passthrough link last moved. One whose end still takes bytes out of a full socket
// is not idle, though the gateway has nothing to copy.
#pragma once

#include "proxy/io/stream.hpp"

namespace seawall::proxy {

class IdleClock {
 public:
  void note_movement(Instant now) {
    last_moved_ = now;
    next_look_ = now + kPeriod;
  }

  /// Acknowledgements raise no event, so call this again at next_look().
  void look(Instant now, Stream& client, Stream& application) {
    if (now < next_look_) return;
    const auto taken = std::max(client.stalled_since(), application.stalled_since());
    if (taken || owes_bytes_) last_moved_ = std::max(last_moved_, taken.value_or(now));
    owes_bytes_ = taken.has_value();
    next_look_ = owes_bytes_ ? now + kPeriod : Fiber::kNever;
  }

  [[nodiscard]] Instant last_moved() const { return last_moved_; }
  [[nodiscard]] Instant next_look() const { return next_look_; }
  /// Whether an end had yet to take some at the last look.
  [[nodiscard]] bool owes_bytes() const { return owes_bytes_; }

 private:
  static constexpr Duration kPeriod = 500ms;

  Instant last_moved_ = Clock::now();
  Instant next_look_ = last_moved_ + kPeriod;
  bool owes_bytes_ = false;
};

}  // namespace seawall::proxy
