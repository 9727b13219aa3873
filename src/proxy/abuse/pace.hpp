// How one connection behaves over time. Judging connections before addresses keeps a hundred clients behind
// one NAT address apart from one bot.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/time.hpp"

namespace seawall::proxy {

enum class Manner : std::uint8_t {
  ordinary,
  patient,  ///< It paused after its last answer, which a flooding bot never does.
  brisk,    ///< This is at least its third request in a row without a pause, however long each took.
  hasty,    ///< It has kept sending more than about one request a second.
  defiant,  ///< It was told to slow down, and keeps coming back before Retry-After.
};

class Pace {
 public:
  /// The connection's retransmissions so far. It is seldom called, so it may cost a system call.
  using CountLosses = absl::FunctionRef<std::uint32_t()>;

  explicit Pace(Instant opened) : last_request_(opened) {}

  /// `pipelined`: the request was sent before the last one had its answer.
  Manner on_request(Instant now, bool pipelined, CountLosses count_losses);
  void on_answer(Instant now, bool told_to_slow_down);

 private:
  void on_pause(CountLosses count_losses);

  Instant last_request_;
  Instant last_answer_ = Instant::max();
  float credit_ = 5;  // requests; it grows while a path is down, so the backlog afterwards is not haste
  std::uint32_t pauses_ = 0;
  std::uint8_t burst_ = 0;
  std::uint8_t defiances_ = 0;
  std::uint8_t excess_ = 0;    // hasty requests since the last pause that was believed
  std::uint8_t unpaused_ = 0;  // requests in a row, as is the next
  std::uint8_t paused_ = 0;
  Manner manner_ = Manner::ordinary;
  bool doubted_ = false;  // its last pause may have been a lost packet
  bool told_to_slow_down_ = false;
};

/// Watches one request arrive, and tells a bot that trickles from a client whose path has stalled.
class Arrival {
 public:
  explicit Arrival(Instant began) : began_(began), last_read_(began) {}

  /// False if the sender is trickling.
  [[nodiscard]] bool on_read(Instant now, size_t bytes);
  [[nodiscard]] Instant deadline() const;

 private:
  Instant began_;
  Instant last_read_;
  std::uint64_t bytes_ = 0;
  std::uint64_t pauses_ = 0;
};

/// How long a client may make no progress. A dead site swallows packets for up to 35 s, and the client's
/// backoff can double that.
constexpr Duration kClientPatience = 75s;

}  // namespace seawall::proxy
