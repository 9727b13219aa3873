// Judges, from one look at a connection to the next, whether it has stalled and whether it is past saving.
#pragma once

#include "flows/gateway/tracker.hpp"

namespace seawall::flows {

class Stall {
 public:
  Stall(const Tracker& tracker, Instant now)
      : inbound_{tracker.received(), now}, outbound_{tracker.acknowledged(), now} {}

  /// `heard`: anything has come from the client since the last look.
  void look(const Tracker& tracker, bool heard, Instant now);

  /// The same bytes from the client have been missing for longer than TCP needs to mend a single loss.
  [[nodiscard]] bool client_needs_nudging() const;
  /// Nothing more was acknowledged since the last look, though something is outstanding.
  [[nodiscard]] bool answer_is_stuck() const { return answer_is_stuck_; }
  /// As of the last look. The client is then better served by a reset than by its own timeout.
  [[nodiscard]] bool is_hopeless(const Tracker& tracker, Instant now) const;

 private:
  /// One direction's time without progress.
  struct Standstill {
    std::uint32_t mark = 0;  // the byte that is awaited
    Instant since;
    int looks = 0;

    [[nodiscard]] bool is_too_long(Instant now) const;
  };

  Standstill inbound_;
  Standstill outbound_;
  bool answer_is_stuck_ = false;
  bool heard_ = false;
};

}  // namespace seawall::flows
