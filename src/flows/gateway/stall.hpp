// The deadline on a connection's progress, judged from one look at it to the next.
#pragma once

#include <optional>

#include "flows/gateway/tracker.hpp"

namespace seawall::flows {

/// How long a connection or a handshake may stand still once a packet has shown it. A gateway cannot see how
/// long a client will wait, so it keeps to the promised 5 s, less the way in and out.
constexpr Duration kStallPatience = 4100ms;

class Stall {
 public:
  /// What has happened since the last look.
  struct News {
    bool heard = false;  ///< Anything came from the client.
    bool lost = false;   ///< A probe, or its answer, was lost.
  };
  enum class Verdict : std::uint8_t {
    over,      ///< Neither end lacks anything.
    waiting,   ///< There is still time.
    unheard,   ///< Nothing has shown it, and the way in is losing packets.
    hopeless,  ///< It is better served by a reset than by its own timeout.
  };

  /// `in_request` awaits the client's bytes until they are answered, though none is known to be missing.
  Stall(const Tracker& tracker, Instant since, bool in_request = false);

  [[nodiscard]] Verdict look(const Tracker& tracker, News news, Instant now);
  /// When the byte that is awaited became so.
  [[nodiscard]] Instant since() const { return since_; }
  /// Whether the client has been heard since then, without acknowledging it.
  [[nodiscard]] bool was_heard() const { return !inbound_ && first_heard_.has_value(); }

 private:
  [[nodiscard]] Verdict await_request(const Tracker& tracker, News news, Instant now) const;
  Verdict await_acknowledgement(News news, Instant now);

  bool inbound_;
  std::uint32_t awaited_;
  std::uint32_t sent_;  // at the last look
  Instant since_;
  std::optional<Instant> first_heard_;  // since then
  bool is_confirmed_ = false;
  Instant clear_since_;  // the path has lost nothing, as far as is known
  std::uint32_t received_when_clear_;
};

}  // namespace seawall::flows
