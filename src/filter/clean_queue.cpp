#include "filter/clean_queue.hpp"

namespace seawall::filter {
namespace {

constexpr size_t kPacketsPerTurn = 512;

}  // namespace

CleanQueue::CleanQueue(int ring, const Tables& tables, const Uplinks& uplinks)
    : tables_(tables), uplinks_(uplinks), ring_(ring, std::bind_front(&CleanQueue::deliver, this)) {}

void CleanQueue::read(const Dataplane::PacketHandler& handler) {
  handler_ = &handler;
  packets_read_ = 0;
  shortest_wait_ = Duration::max();
  ring_.read(kPacketsPerTurn);
  const std::scoped_lock lock(strain_mutex_);
  strain_.note(shortest_wait_, packets_read_);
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
  if (!tables_.is_serving(now) || waited > kPatience) {
    ++stale_packets_;
    return;
  }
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
