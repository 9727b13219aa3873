#include "flows/gateway/outbox.hpp"

namespace seawall::flows {
namespace {

constexpr int kMostQuietTicks = 2;
constexpr int kTicksRemembered = 40;

}  // namespace

void Outbox::send(mesh::Address to, const Frame& frame, Urgency urgency) {
  Lane& lane = lanes_.try_emplace(to, Lane{.quiet_ticks = kMostQuietTicks}).first->second;
  const size_t size = Frame::kHeaderBytes + frame.ip.size();
  if (urgency == Urgency::now || size > UINT8_MAX) {
    flush(to, lane);
    return send_frame(mesh_, to, frame);
  }
  if (lane.waiting.size() + size > mesh::kMaxDatagramBytes) flush(to, lane);
  lane.waiting.insert(lane.waiting.end(),
                      {static_cast<std::uint8_t>(size), static_cast<std::uint8_t>(frame.kind), frame.link});
  lane.waiting.insert(lane.waiting.end(), frame.ip.begin(), frame.ip.end());
}

void Outbox::end_tick() {
  absl::erase_if(lanes_, [this](auto& entry) {
    auto& [to, lane] = entry;
    if (++lane.quiet_ticks >= kMostQuietTicks && !lane.waiting.empty()) flush(to, lane);
    return lane.quiet_ticks > kTicksRemembered;
  });
}

void Outbox::flush(mesh::Address to, Lane& lane) {
  for (ByteView rest = lane.waiting; !rest.empty(); rest = rest.subspan(1 + rest[0]))
    mesh_.send_datagram(to, mesh::Topic::tunnel, rest.subspan(1, rest[0]));
  lane.waiting.clear();
  lane.quiet_ticks = 0;
}

}  // namespace seawall::flows
