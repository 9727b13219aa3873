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

Stall::Verdict verdict_after(Duration standstill, Stall::News news) {
  return standstill >= (news.moved ? kPatienceAfterMove : kStallPatience) ? Stall::Verdict::hopeless
                                                                          : Stall::Verdict::waiting;
}

}  // namespace

Stall::Stall(const Tracker& tracker, Instant since)
    : inbound_(tracker.awaits_bytes()),
      progress_(tracker.progress()),
      since_(since),
      clear_since_(since),
      received_when_clear_(tracker.received()) {}

Stall::Verdict Stall::look(const Tracker& tracker, News news, Instant now) {
  if (tracker.has_ended()) return Verdict::over;
  if (tracker.awaits_bytes() != inbound_) {
    *this = Stall(tracker, now);
  } else if (std::exchange(progress_, tracker.progress()) != tracker.progress()) {
    since_ = now;
    first_heard_.reset();
    is_confirmed_ = false;
  }
  if (inbound_) return await_request(tracker, news, now);
  if (!tracker.awaits_acknowledgement() || !tracker.client_has_room()) return Verdict::over;
  return await_acknowledgement(news, now);
}

Stall::Verdict Stall::await_request(const Tracker& tracker, News news, Instant now) {
  if (news.lost || tracker.misses_bytes() ||
      tracker.received() - received_when_clear_ >= kLeastBytesOnAClearPath) {
    clear_since_ = now;
    received_when_clear_ = tracker.received();
  }
  return verdict_after(now - std::min(since_, clear_since_), news);
}

Stall::Verdict Stall::await_acknowledgement(News news, Instant now) {
  if (news.heard && now > since_) {
    first_heard_ = first_heard_.value_or(now);
    is_confirmed_ = now - since_ >= kLongestRoundTrip;
  }
  if (!is_confirmed_) return now - since_ >= kStallPatience ? Verdict::unheard : Verdict::waiting;
  return verdict_after(now - first_heard_.value_or(now), news);
}

}  // namespace seawall::flows
