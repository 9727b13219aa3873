#include "flows/site/throttles.hpp"

#include "filter/cookie.hpp"

namespace seawall::flows {
namespace {

/// More than either end's buffers hold by default.
constexpr std::uint32_t kMostInFlight = 1U << 23;
/// For a first flight. More would let a flood that pauses for kLife begin afresh with profit.
constexpr size_t kFirstBytes = 32 << 10;

bool is_near(Position one, Position other) {
  return flows::is_near(one.received, other.received, kMostInFlight) &&
         flows::is_near(one.sent, other.sent, kMostInFlight);
}

}  // namespace

// A position that is far away is that of a new connection on the same ports.
bool Throttles::Throttle::move_to(Position fresh) {
  const Position before = position;
  if (is_near(before, fresh)) {
    near.earn(before, fresh);
    advance(position.received, fresh.received);
    advance(position.sent, fresh.sent);
  } else {
    position = fresh;
    forwarded = fresh.received;
  }
  advance(forwarded, position.received);
  return position.received != before.received || position.sent != before.sent;
}

bool Throttles::Throttle::is_new(const packet::TcpPacket& segment) const {
  return !segment.payload.empty() && !is_after(forwarded, segment.sequence) &&
         !is_after(end_of(segment), position.received + window + filter::kServerWindow);
}

void Throttles::impose(const packet::Flow& flow, Position position, Instant now) {
  Throttle* throttle = find(flow, now);
  if (throttle == nullptr)
    throttle = &(throttles_[flow] = {
                     .position = position, .forwarded = position.received, .near = {kFirstBytes, now}});
  throttle->until = now + kLife;
  throttle->move_to(position);
}

std::optional<Position> Throttles::note_reply(const packet::TcpPacket& reply, Instant now) {
  Throttle* throttle = find(reply.outbound_flow(), now);
  if (throttle == nullptr || (reply.flags & (packet::kAck | packet::kRst)) != packet::kAck)
    return std::nullopt;
  // The gateway's probes state a small window of their own.
  throttle->window = std::max(throttle->window, std::uint32_t{reply.window} << filter::kServerWindowScale);
  if (!throttle->move_to({reply.acknowledgement, end_of(reply)})) return std::nullopt;
  return throttle->position;
}

bool Throttles::admits(const packet::TcpPacket& segment, size_t bytes, bool has_cookie, Instant now) {
  Throttle* throttle = find(segment.inbound_flow(), now);
  if (throttle == nullptr) return true;
  if (has_cookie) return throttle->near.spend(bytes, now);
  if (!is_near(throttle->position, {segment.sequence, segment.acknowledgement}))
    return throttle->far.spend(bytes, now);
  if (!throttle->is_new(segment)) return throttle->near.spend(bytes, now);
  throttle->forwarded = end_of(segment);
  throttle->near.earn_for_new(segment.payload.size());
  return true;
}

Throttles::Throttle* Throttles::find(const packet::Flow& flow, Instant now) {
  if (throttles_.empty()) return nullptr;
  if (now >= next_sweep_) {
    next_sweep_ = now + kLife;
    absl::erase_if(throttles_, [now](const auto& entry) { return now >= entry.second.until; });
  }
  const auto found = throttles_.find(flow);
  return found != throttles_.end() && now < found->second.until ? &found->second : nullptr;
}

}  // namespace seawall::flows
