// The deadline on a connection's progress, judged from one look at it to the next.
#pragma once

#include <optional>

#include "flows/gateway/tracker.hpp"

namespace seawall::flows {

/// How long a connection or a handshake may stand still once a packet has shown it. A gateway cannot see how
/// long a client will wait, so it keeps to the promised 5 s, less the way in and out.
constexpr Duration kStallPatience = 4100ms;
/// One whose route has moved is promised survival first, and behind a full link that takes more tries.
constexpr Duration kPatienceAfterMove = 20s;

class Stall {
 public:
  /// What has happened since the last look.
  struct News {
    bool heard = false;  ///< Anything came from the client.
    bool lost = false;   ///< A probe, or its answer, was lost.
    bool moved = false;  ///< It has changed sites, now or before.
  };
  enum class Verdict : std::uint8_t {
    over,      ///< Neither end lacks anything.
    waiting,   ///< There is still time.
    unheard,   ///< The client may have its answer, and only its acknowledgements be lost.
    hopeless,  ///< It is better served by a reset than by its own timeout.
  };

  Stall(const Tracker& tracker, Instant since);

  [[nodiscard]] Verdict look(const Tracker& tracker, News news, Instant now);
  /// When the connection last made progress.
  [[nodiscard]] Instant since() const { return since_; }

 private:
  Verdict await_request(const Tracker& tracker, News news, Instant now);
  Verdict await_acknowledgement(News news, Instant now);

  bool inbound_;
  std::uint32_t progress_;
  Instant since_;
  std::optional<Instant> first_heard_;  // since then
  bool is_confirmed_ = false;
  Instant clear_since_;  // the path has lost nothing, as far as is known
  std::uint32_t received_when_clear_;
};

}  // namespace seawall::flows
