// Passes a site's traffic between two processes that run side by side, without a gap and without its rules
// going backwards.
//
//   taker                          giver
//     │── ready ────────────────────▶│  freezes its rules
//     │◀─ the last rule version ─────│
//     │  reaches it, and attaches    │
//     │── attached ─────────────────▶│  lets out the replies that are on their way, and goes
//
// A taker that has attached can be the giver of the next pass.
#pragma once

#include <optional>

#include "base/loop.hpp"
#include "rules/rule.hpp"

namespace seawall::site {

class TrafficPass {
 public:
  enum class Part : std::uint8_t { taker, giver };

  struct Hooks {
    /// The rule version, if this process could serve now.
    std::function<std::optional<rules::Version>()> readiness;
    std::function<void()> attach;
    std::function<rules::Version()> freeze;
    /// The other process carries the traffic, and this one may go.
    std::function<void()> on_passed;
    /// The other process has gone, or has fallen silent in the middle of a pass. Nothing is called after
    /// this.
    std::function<void()> on_alone;
    /// Until when this process can serve.
    std::function<Instant()> serves_until = [] { return Instant(); };
    /// How many packets of clients it has carried.
    std::function<std::uint64_t()> forwarded = [] { return 0; };
  };

  /// `channel` is a SOCK_SEQPACKET socket, which must outlive this.
  TrafficPass(Loop& loop, int channel, Part part, Hooks hooks);

  /// Until when the other process can serve, as it last said while it carried the traffic.
  [[nodiscard]] std::optional<Instant> other_serves_until() const { return other_serves_until_; }
  [[nodiscard]] std::uint64_t other_forwarded() const { return other_forwarded_; }

 private:
  enum class State : std::uint8_t { preparing, asked, catching_up, carrying, frozen, passed, alone };

  void take_cues();
  void advance();
  void tell_lease();
  void enter(State state);
  void give_up();

  int channel_;
  Hooks hooks_;
  State state_;
  rules::Version goal_;
  std::optional<ReadWatch> watch_;
  std::optional<Instant> other_serves_until_;
  std::uint64_t other_forwarded_ = 0;
  Ticker ticker_;
  Ticker teller_;
  Timer patience_;
  Timer linger_;
};

}  // namespace seawall::site
