// What a request's connection has to say about it, and wants to hear of it.
#pragma once

#include <functional>
#include <optional>

#include "detour/detour.pb.h"
#include "proxy/io/stream.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::proxy {

class Turn;

/// What a stream has seen while it waited for its turn. Admission sees only one of a connection's at a time.
struct Backlog {
  Duration waited{};
  std::uint8_t behind = 0;   ///< The streams that still wait.
  bool lacked_room = false;  ///< One ahead of it did.
};

struct History {
  bool is_first = false;
  bool eager = false;  ///< It came the moment that the client had the last answer.
  /// It has already waited, behind a request that waited in vain and got this.
  std::optional<Refusal> waited_behind;
  bool follows_refusal = false;
  bool owes_move = false;
  bool follows_shortage = false;  ///< That refusal was for lack of room, and told its client to wait.
  /// For a guest, which its home has prepared and will answer if it is refused.
  const detour::wire::Passage* passage = nullptr;
  /// Null if the next request waits for this one's answer.
  Turn* turn = nullptr;
  std::uint8_t peak_streams = 1;  ///< The most that its connection has had open at once.
  Backlog backlog{};
};

/// Whether a request that arrives now was sent without any pause after the answer that left at `answered`.
inline bool follows_at_once(const Stream& client, Instant answered) {
  constexpr Duration kNoPause = 20ms;
  constexpr Duration kLongestRoundTrip = 700ms;  // beyond it, the kernel need not be asked
  const Duration gap = Clock::now() - answered;
  return gap < kLongestRoundTrip && (gap < kNoPause || gap < client.round_trip() + kNoPause);
}

/// What an application is known to have of a request.
enum class Placed : std::uint8_t {
  more,  ///< Than it had before.
  head,  ///< Of a long one.
  all,   ///< Or all that it wants.
};

/// A request's place among others that run side by side, and must reach the application in order.
class Turn {
 public:
  /// Until the requests before it are confirmed, it is abandoned, or `history` says to refuse it. Meanwhile
  /// `claim` may be called, to have `key` claimed early. That is empty if there is none to claim.
  virtual Task<> await(History& history, std::string_view key, std::function<void()> claim) = 0;
  /// The head lets those requests go that the client began before it had ended this one. The others wait for
  /// all of it. No call counts after that, or after on_refused().
  virtual void pass(Placed placed) = 0;
  /// It found room short, so those that wait behind it are excess unless their turns come soon.
  virtual void on_shortage() = 0;
  /// With `is_shared`, those that wait behind it would wait in vain too.
  virtual void on_refused(Refusal refusal, bool is_shared) = 0;

 protected:
  ~Turn() = default;
};

}  // namespace seawall::proxy
