#include "flows/gateway/tracker.hpp"

#include <utility>

#include "filter/cookie.hpp"
#include "flows/sequence.hpp"

namespace seawall::flows {
namespace {

/// Beyond any receive window that the gateway's kernel offers.
constexpr std::uint32_t kSequenceSlack = 1U << 25;
/// An older acknowledgement has been overtaken, and any data with it will be sent again.
constexpr std::uint32_t kAcknowledgementSlack = 1U << 16;
/// Longer than a likely burst of loss, and what Linux's initial sequence numbers gain in 67 ms.
constexpr std::uint32_t kLongestGap = 1U << 20;

/// Outlasts the kernel's FIN_WAIT2 of 60 s.
constexpr Duration kLingerOnceTold = 70s;
/// Outlasts the longest gap between retransmissions, 120 s, and leaves an idle client time to ask.
constexpr Duration kLingerUntold = 300s;

}  // namespace

bool Tracker::fits(const packet::TcpPacket& segment) const {
  if (!is_between(segment.sequence, received_ - kSequenceSlack, received_ + kSequenceSlack)) return false;
  if ((segment.flags & packet::kRst) != 0) return true;
  if ((segment.flags & packet::kAck) == 0) return false;
  if (!has_ended()) {
    // An old acknowledgement with a new sequence number is how a later connection on these ports begins.
    const std::uint32_t slack = is_after(segment.sequence, client_sent_) ? 0 : kAcknowledgementSlack;
    return is_between(segment.acknowledgement, acknowledged_ - slack, sent_);
  }
  // The socket may be gone, and the kernel's reset would then end a new connection on the same ports.
  return is_between(segment.acknowledgement, acknowledged_, sent_) &&
         !((client_finished_ || client_reset_) && is_after(segment.sequence, client_sent_));
}

bool Tracker::surely_fits(const packet::TcpPacket& segment) const {
  const bool is_overtaken = is_between(segment.sequence, received_ - kAcknowledgementSlack, received_);
  // The unacknowledged part of a long answer covers many cookies, so the sequence number must be close too.
  const std::uint32_t gap = has_ended() ? 0 : kLongestGap;
  const bool is_current = is_between(segment.acknowledgement, acknowledged_, sent_) &&
                          is_between(segment.sequence, received_ - gap, client_sent_ + gap);
  return fits(segment) && (is_overtaken || is_current);
}

bool Tracker::is_late(const packet::TcpPacket& segment) const {
  return is_between(segment.sequence, received_ - kSequenceSlack, client_sent_) &&
         is_between(segment.acknowledgement, acknowledged_ - kSequenceSlack, acknowledged_);
}

bool Tracker::has_useless_bytes(const packet::TcpPacket& segment) const {
  if (segment.payload.empty()) return false;
  const std::uint32_t window =
      (std::uint32_t{our_window_} << filter::kServerWindowScale) + filter::kServerWindow;
  return is_after(arrived_, segment.sequence) || is_after(end_of(segment), received_ + window) ||
         inbound_.overlaps({segment.sequence, end_of(segment)});
}

bool Tracker::note_inbound(const packet::TcpPacket& segment) {
  if ((segment.flags & packet::kRst) != 0) {
    client_reset_ |= is_between(segment.sequence, received_ - 1, received_ + kAcknowledgementSlack);
    return false;
  }
  bool has_news = is_after(segment.acknowledgement, acknowledged_);
  advance(acknowledged_, segment.acknowledgement);
  for (const packet::SequenceRange& block : segment.options.sack) {
    if (block.first != block.end && !is_after(block.end, sent_))
      has_news |= outbound_.add(block, acknowledged_);
  }
  has_news |= is_after(segment.sequence, arrived_)
                  ? inbound_.add({segment.sequence, end_of(segment)}, arrived_)
                  : is_after(end_of(segment), arrived_);
  progress_ += has_news ? 1 : 0;
  client_reset_ &= !has_news;  // it was forged, and too inexact for the kernel
  client_has_sent_ |= !is_bare(segment) || is_after(segment.sequence, received_);
  advance(client_sent_, end_of(segment));
  if (!is_after(segment.sequence, arrived_)) advance(arrived_, end_of(segment));
  client_window_is_open_ = segment.window != 0;
  client_finished_ |= (segment.flags & packet::kFin) != 0;
  return has_news;
}

bool Tracker::note_outbound(const packet::TcpPacket& segment, Instant now) {
  if ((segment.flags & packet::kRst) != 0) {
    note_our_reset(now);
    return false;
  }
  last_sent_ = now;
  const bool repeats = !is_bare(segment) && is_after(sent_, segment.sequence);
  our_window_ = segment.window;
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

bool Tracker::is_over(Instant now) const {
  return client_has_left() || now - last_sent_ > (is_told() ? kLingerOnceTold : kLingerUntold);
}

}  // namespace seawall::flows
