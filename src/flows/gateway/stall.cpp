#include "flows/gateway/stall.hpp"

#include <utility>

namespace seawall::flows {
namespace {

/// A packet that comes sooner may have crossed our answer on the way.
constexpr Duration kLongestRoundTrip = 1s;

Stall::Verdict verdict_after(Duration standstill) {
  return standstill >= kStallPatience ? Stall::Verdict::hopeless : Stall::Verdict::waiting;
}

}  // namespace

Stall::Stall(const Tracker& tracker, Instant since)
    : inbound_(tracker.misses_bytes()), progress_(tracker.progress()), since_(since) {}

Stall::Verdict Stall::look(const Tracker& tracker, bool heard, Instant now) {
  if (tracker.has_ended()) return Verdict::over;
  if (tracker.misses_bytes() != inbound_) {
    *this = Stall(tracker, now);
  } else if (std::exchange(progress_, tracker.progress()) != tracker.progress()) {
    since_ = now;
    first_heard_.reset();
    is_confirmed_ = false;
  }
  if (inbound_) return verdict_after(now - since_);
  if (!tracker.awaits_acknowledgement() || !tracker.client_has_room()) return Verdict::over;
  return await_acknowledgement(heard, now);
}

Stall::Verdict Stall::await_acknowledgement(bool heard, Instant now) {
  if (heard && now > since_) {
    first_heard_ = first_heard_.value_or(now);
    is_confirmed_ = now - since_ >= kLongestRoundTrip;
  }
  if (!is_confirmed_) return now - since_ >= kShortPatience ? Verdict::unheard : Verdict::waiting;
  return verdict_after(now - first_heard_.value_or(now));
}

}  // namespace seawall::flows
