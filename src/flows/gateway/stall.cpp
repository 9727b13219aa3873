#include "flows/gateway/stall.hpp"

#include <algorithm>
#include <utility>

namespace seawall::flows {
namespace {

/// A packet that comes sooner may have crossed our answer on the way.
constexpr Duration kLongestRoundTrip = 1s;
/// What counts as progress on a path that loses nothing. After heavy loss BBR paces a client to far less, and
/// a new connection is quicker than its recovery.
constexpr std::uint32_t kLeastBytesOnAClearPath = 32 << 10;

std::uint32_t awaited_byte(const Tracker& tracker, bool inbound) {
  return inbound ? tracker.received() : tracker.acknowledged();
}

}  // namespace

Stall::Stall(const Tracker& tracker, Instant since, bool in_request)
    : inbound_(tracker.awaits_bytes() || in_request),
      awaited_(awaited_byte(tracker, inbound_)),
      sent_(tracker.sent()),
      since_(since),
      clear_since_(since),
      received_when_clear_(tracker.received()) {}

Stall::Verdict Stall::look(const Tracker& tracker, News news, Instant now) {
  if (tracker.has_ended()) return Verdict::over;
  const bool answered = std::exchange(sent_, tracker.sent()) != tracker.sent();
  // A trickle has a segment with PSH now and then, so only an answer shows that its request was whole.
  const bool inbound = tracker.awaits_bytes() || (inbound_ && tracker.may_trickle() && !answered);
  const std::uint32_t awaited = awaited_byte(tracker, inbound);
  if (inbound != inbound_) {
    *this = Stall(tracker, now);
  } else if (std::exchange(awaited_, awaited) != awaited) {
    since_ = now;
    first_heard_.reset();
    is_confirmed_ = false;
  } else if (inbound_ && news.heard) {
    first_heard_ = first_heard_.value_or(now);
  }
  // Each request's pace is judged from its own start.
  if (news.lost || answered || tracker.misses_bytes() ||
      tracker.received() - received_when_clear_ >= kLeastBytesOnAClearPath) {
    clear_since_ = now;
    received_when_clear_ = tracker.received();
  }
  if (inbound_) return await_request(tracker, news, now);
  if (!tracker.awaits_acknowledgement() || !tracker.client_has_room()) return Verdict::over;
  return await_acknowledgement(news, now);
}

Stall::Verdict Stall::await_request(const Tracker& tracker, News news, Instant now) const {
  if (now - std::min(since_, clear_since_) < kStallPatience) return Verdict::waiting;
  if (!tracker.awaits_bytes()) return Verdict::over;
  return news.lost && !tracker.misses_bytes() && !first_heard_ ? Verdict::unheard : Verdict::hopeless;
}

Stall::Verdict Stall::await_acknowledgement(News news, Instant now) {
  if (news.heard && now > since_) {
    first_heard_ = first_heard_.value_or(now);
    is_confirmed_ = now - since_ >= kLongestRoundTrip;
  }
  if (!is_confirmed_) return now - since_ >= kStallPatience ? Verdict::unheard : Verdict::waiting;
  return now - first_heard_.value_or(now) >= kStallPatience ? Verdict::hopeless : Verdict::waiting;
}

}  // namespace seawall::flows
