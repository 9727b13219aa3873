#include "flows/site/throttles.hpp"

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
  }
  return position.received != before.received || position.sent != before.sent;
}

void Throttles::impose(const packet::Flow& flow, Position position, Instant now) {
  Throttle* throttle = find(flow, now);
  if (throttle == nullptr)
    throttle = &(throttles_[flow] = {.position = position, .near = {kFirstBytes, now}});
  throttle->until = now + kLife;
  throttle->move_to(position);
}

std::optional<Position> Throttles::note_reply(const packet::TcpPacket& reply, Instant now) {
  Throttle* throttle = find(reply.outbound_flow(), now);
  if (throttle == nullptr || (reply.flags & (packet::kAck | packet::kRst)) != packet::kAck ||
      !throttle->move_to({reply.acknowledgement, end_of(reply)}))
    return std::nullopt;
  return throttle->position;
}

bool Throttles::admits(const packet::TcpPacket& segment, size_t bytes, bool has_cookie, Instant now) {
  Throttle* throttle = find(segment.inbound_flow(), now);
  if (throttle == nullptr) return true;
  return has_cookie || is_near(throttle->position, {segment.sequence, segment.acknowledgement})
             ? throttle->near.spend(bytes, now)
             : throttle->far.spend(bytes, now);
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
