// The deadline on a connection's progress, judged from one look at it to the next.
#pragma once

#include <optional>

#include "flows/gateway/tracker.hpp"

namespace seawall::flows {

/// How long a connection may stand still once a packet has shown it. It outlasts a plan and the 30 s in which
/// routes leave a full link, and ends before a payment SDK's 80 s. A client that gives up sooner gets no
/// reset.
constexpr Duration kStallPatience = 60s;
/// For a client that may not be there at all: after a bare handshake, a close, or a rival's claim.
constexpr Duration kShortPatience = 4100ms;

class Stall {
 public:
  enum class Verdict : std::uint8_t {
    over,      ///< Neither end lacks anything.
    waiting,   ///< There is still time.
    unheard,   ///< The client may have its answer, and only its acknowledgements be lost.
    hopeless,  ///< It is better served by a reset than by its own timeout.
  };

  Stall(const Tracker& tracker, Instant since);

  /// `heard` is whether anything has come from the client since the last look.
  [[nodiscard]] Verdict look(const Tracker& tracker, bool heard, Instant now);
  /// When the connection last made progress.
  [[nodiscard]] Instant since() const { return since_; }
  /// Whether bytes of the client were missing at the last look.
  [[nodiscard]] bool is_inbound() const { return inbound_; }
  /// Whether the client has been heard since the last progress, without acknowledging anything new.
  [[nodiscard]] bool was_heard() const { return !inbound_ && first_heard_.has_value(); }

 private:
  Verdict await_acknowledgement(bool heard, Instant now);

  bool inbound_;
  std::uint32_t progress_;
  Instant since_;
  std::optional<Instant> first_heard_;  // since then
  bool is_confirmed_ = false;
};

}  // namespace seawall::flows
