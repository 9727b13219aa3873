#include "filter/clean_queue.hpp"

#include "packet/packet.hpp"

namespace seawall::filter {
namespace {

constexpr size_t kPacketsPerTurn = 512;
constexpr size_t kMostReadInATurn = 64 * kPacketsPerTurn;

}  // namespace

CleanQueue::CleanQueue(int ring, const Tables& tables, const Uplinks& uplinks)
    : tables_(tables), uplinks_(uplinks), ring_(ring, std::bind_front(&CleanQueue::deliver, this)) {}

bool CleanQueue::read(const Dataplane::PacketHandler& handler) {
  handler_ = &handler;
  packets_read_ = packets_delivered_ = 0;
  totals_ = {};
  shortest_wait_ = Duration::max();
  // Drops cost next to nothing. If they counted, a thread that had fallen behind might never reach a fresh
  // packet.
  size_t asked = 0;
  while (packets_read_ == asked && packets_delivered_ < kPacketsPerTurn && asked < kMostReadInATurn) {
    asked += kPacketsPerTurn - packets_delivered_;
    ring_.read(kPacketsPerTurn - packets_delivered_);
  }
  const std::scoped_lock lock(strain_mutex_);
  strain_.note(shortest_wait_, packets_read_);
  strain_.note_totals(totals_);
  is_short_of_cpu_ = strain_.is_short_of_cpu();
  return packets_read_ == asked;
}

Strain CleanQueue::strain() const {
  const std::scoped_lock lock(strain_mutex_);
  return strain_;
}

// Data brings new work, and its sender is about to repeat it. An acknowledgement ends work, which its loss
// would have the gateway do again.
bool CleanQueue::is_too_late(ByteView ip, Duration waited) const {
  if (waited > kPatience) return true;
  if (!is_short_of_cpu_ || waited <= Strain::kLate) return false;
  const auto segment = packet::parse_tcp(ip);
  return segment && !segment->payload.empty();
}

std::uint32_t CleanQueue::tick(Instant now) {
  const std::scoped_lock lock(strain_mutex_);
  return strain_.tick(now);
}

void CleanQueue::deliver(const Record& record, ByteView frame) {
  const Instant now = Clock::now();
  const Duration waited = now.time_since_epoch() - std::chrono::nanoseconds(record.time_ns);
  ++packets_read_;
  shortest_wait_ = std::min(shortest_wait_, waited - kClockLag);
  const bool is_late = is_too_late(frame.subspan(record.ip_offset), waited);
  totals_.wait += waited;
  totals_.handshakes += record.verdict == Verdict::handshake ? 1 : 0;
  totals_.late += is_late ? 1 : 0;
  if (is_late || !tables_.is_serving(now)) {
    ++stale_packets_;
    return;
  }
  ++packets_delivered_;
  (*handler_)({.ip = frame.subspan(record.ip_offset),
               .flow = record.flow,
               .link = record.link,
               .verdict = record.verdict,
               .header = frame.first(record.ip_offset),
               .interface = uplinks_.interface_of(record.link),
               .is_from_speaker = uplinks_.is_from_neighbour(record.link, frame)},
              now);
}

}  // namespace seawall::filter
