#include "flows/gateway/stall.hpp"

#include "flows/patience.hpp"

namespace seawall::flows {
namespace {

/// Payment SDKs wait 80 s. The rest is for what a request may have spent unseen, such as on its SYNs.
constexpr Duration kPatienceWithARequest = 65s;
constexpr int kLooksBeforeNudging = 2;
/// Time in which the gateway was paused or too busy to help does not count by itself.
constexpr int kLeastLooks = 5;

}  // namespace

bool Stall::Standstill::is_too_long(Instant now) const {
  return looks >= kLeastLooks && now - since >= kStallPatience;
}

void Stall::look(const Tracker& tracker, bool heard, Instant now) {
  heard_ = heard;

  if (tracker.misses_bytes() && tracker.received() == inbound_.mark) {
    ++inbound_.looks;
  } else {
    inbound_ = {tracker.received(), now};
  }

  // Silence says nothing here: the client may have its answer, and only its acknowledgements be lost.
  answer_is_stuck_ = tracker.awaits_acknowledgement() && tracker.acknowledged() == outbound_.mark;
  if (!answer_is_stuck_ || !tracker.client_has_room()) {
    outbound_ = {tracker.acknowledged(), now};
  } else if (heard_ && outbound_.looks++ == 0) {
    outbound_.since = now;
  }
}

bool Stall::client_needs_nudging() const {
  return inbound_.looks >= kLooksBeforeNudging;
}

bool Stall::is_hopeless(const Tracker& tracker, Instant now) const {
  const bool runs_out = inbound_.is_too_long(now) && now - tracker.last_in_step() >= kPatienceWithARequest;
  return runs_out || (heard_ && outbound_.is_too_long(now));
}

}  // namespace seawall::flows
