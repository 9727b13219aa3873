#include "flows/gateway/tracker.hpp"

#include <utility>

#include "flows/sequence.hpp"

namespace seawall::flows {
namespace {

/// Beyond any receive window that the gateway's kernel offers.
constexpr std::uint32_t kSequenceSlack = 1U << 25;
/// An older acknowledgement has been overtaken, and any data with it will be sent again.
constexpr std::uint32_t kAcknowledgementSlack = 1U << 16;

/// Outlasts the kernel's FIN_WAIT2 of 60 s.
constexpr Duration kLingerOnceTold = 70s;
/// Outlasts the longest gap between retransmissions, 120 s, and leaves an idle client time to ask.
constexpr Duration kLingerUntold = 300s;

}  // namespace

bool Tracker::fits(const packet::TcpPacket& segment) const {
  if (!is_between(segment.sequence, received_ - kSequenceSlack, received_ + kSequenceSlack)) return false;
  if ((segment.flags & packet::kRst) != 0) return true;
  return (segment.flags & packet::kAck) != 0 &&
         is_between(segment.acknowledgement, acknowledged_ - kAcknowledgementSlack, sent_);
}

bool Tracker::surely_fits(const packet::TcpPacket& segment) const {
  const bool is_overtaken = is_between(segment.sequence, received_ - kAcknowledgementSlack, received_);
  return fits(segment) && (is_overtaken || is_between(segment.acknowledgement, acknowledged_, sent_));
}

void Tracker::note_inbound(const packet::TcpPacket& segment) {
  if ((segment.flags & packet::kRst) != 0) {
    client_reset_ |= is_between(segment.sequence, received_ - 1, received_ + kAcknowledgementSlack);
    return;
  }
  advance(acknowledged_, segment.acknowledgement);
  advance(client_sent_, end_of(segment));
  if (!is_after(segment.sequence, arrived_)) advance(arrived_, end_of(segment));
  if (!is_bare(segment) && end_of(segment) == client_sent_)
    mid_write_ = (segment.flags & (packet::kPsh | packet::kFin)) == 0;
  client_window_is_open_ = segment.window != 0;
  client_finished_ |= (segment.flags & packet::kFin) != 0;
}

bool Tracker::note_outbound(const packet::TcpPacket& segment, Instant now) {
  if ((segment.flags & packet::kRst) != 0) {
    note_our_reset(now);
    return false;
  }
  last_sent_ = now;
  const bool repeats = !is_bare(segment) && is_after(sent_, segment.sequence);
  our_window_is_open_ = segment.window != 0;
  we_finished_ |= (segment.flags & packet::kFin) != 0;
  advance(sent_, end_of(segment));
  advance(received_, segment.acknowledgement);
  advance(arrived_, received_);
  advance(client_sent_, received_);
  return repeats;
}

void Tracker::note_our_reset(Instant now) {
  if (!std::exchange(we_reset_, true)) last_sent_ = now;
}

bool Tracker::is_all_clear(const packet::TcpPacket& segment) const {
  return is_bare(segment) && segment.sequence == arrived_;
}

void Tracker::forget_missing_bytes() {
  if (std::exchange(client_sent_, arrived_) != arrived_) mid_write_ = false;
}

bool Tracker::is_over(Instant now) const {
  const bool told = is_told();
  if (client_reset_ || (told && client_finished_)) return true;
  return now - last_sent_ > (told ? kLingerOnceTold : kLingerUntold);
}

}  // namespace seawall::flows
