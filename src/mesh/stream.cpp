#include "mesh/stream.hpp"

#include <algorithm>

namespace seawall::mesh {

/// A receiver gives back the memory of a message that was larger.
constexpr size_t kKeptBufferBytes = 128 << 10;

void StreamSender::push(ByteView message) {
  append(wire::view(wire::U32(static_cast<std::uint32_t>(message.size()))));
  append(message);
}

void StreamSender::append(ByteView bytes) {
  backlog_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const bool last_is_unsent = first_ + segments_.size() > first_unsent_;
    if (!last_is_unsent || segments_.back().bytes.size() == kSegmentBytes) segments_.emplace_back();
    Bytes& last = segments_.back().bytes;
    const size_t count = std::min(bytes.size(), kSegmentBytes - last.size());
    last.insert(last.end(), bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(count));
    bytes = bytes.subspan(count);
  }
}

bool StreamSender::is_confirmed(std::uint64_t number) const {
  return number < first_ || segments_[number - first_].state == State::confirmed;
}

void StreamSender::confirm(std::uint64_t number) {
  if (number >= first_unsent_ || is_confirmed(number)) return;
  Segment& segment = segments_[number - first_];
  if (segment.state == State::in_flight) --in_flight_;
  backlog_bytes_ -= segment.bytes.size();
  segment = {.state = State::confirmed};
  ++delivered_in_round_;
}

void StreamSender::on_ack(const wire::Ack& ack, ByteView bitmap, Instant now) {
  if (ack.next > first_unsent_) return;
  for (std::uint64_t number = first_; number < ack.next; ++number) confirm(number);
  for (size_t bit = 0; bit < bitmap.size() * 8; ++bit) {
    if ((bitmap[bit / 8] >> (bit % 8) & 1) != 0) confirm(ack.next + bit);
  }
  for (; !segments_.empty() && segments_.front().state == State::confirmed; ++first_) segments_.pop_front();

  peer_is_silent_ = false;
  const Instant echo{Duration(ack.echo_ns)};
  if (echo > newest_echo_ && echo <= last_stamp_) {
    newest_echo_ = echo;
    // The cap keeps one answer from a peer that was paused from slowing every timer.
    const Duration sample = std::clamp<Duration>(now - echo, 0ms, 2 * smoothed_rtt_ + 50ms);
    smoothed_rtt_ += (sample - smoothed_rtt_) / 4;
  }
}

Instant StreamSender::loss_deadline(const Transmission& transmission) const {
  const bool overtaken = transmission.stamp < newest_echo_;
  return transmission.stamp + (overtaken ? smoothed_rtt_ * 9 / 8 + 2ms : smoothed_rtt_ * 5 / 4 + 25ms);
}

void StreamSender::detect_losses(Instant now) {
  for (; !transmissions_.empty(); transmissions_.pop_front()) {
    const Transmission& oldest = transmissions_.front();
    if (is_confirmed(oldest.number)) continue;
    if (now < loss_deadline(oldest)) return;
    peer_is_silent_ = oldest.stamp > newest_echo_;
    segments_[oldest.number - first_].state = State::waiting;
    --in_flight_;
    lost_.push_back(oldest.number);
  }
}

void StreamSender::adapt_window(Instant now, Duration round_trip) {
  const Duration elapsed = now - round_start_;
  if (elapsed < round_trip) return;
  const double per_round_trip =
      static_cast<double>(delivered_in_round_) * to_seconds(round_trip) / to_seconds(elapsed);
  // The gain is above 2, so that the window still grows when half of what is sent is lost.
  const size_t wanted = std::clamp(static_cast<size_t>(2.5 * per_round_trip), kMinWindow, kMaxSegmentsAhead);
  if (wanted > window_ || window_was_full_) window_ = std::max(wanted, window_ * 3 / 4);
  round_start_ = now;
  delivered_in_round_ = 0;
  window_was_full_ = false;
}

std::optional<std::uint64_t> StreamSender::next_to_send() {
  while (!lost_.empty() && is_confirmed(lost_.front())) lost_.pop_front();
  if (!lost_.empty()) return lost_.front();
  if (first_unsent_ - first_ < std::min(segments_.size(), kMaxSegmentsAhead)) return first_unsent_;
  return std::nullopt;
}

std::optional<Instant> StreamSender::poll(Instant now, const Peer& peer, const Emit& emit) {
  const Duration round_trip = std::max<Duration>(peer.round_trip, 1ms);
  detect_losses(now);
  adapt_window(now, round_trip);
  const double segments_per_s = 2 * static_cast<double>(window_) / to_seconds(round_trip);
  pacing_credit_ = std::min(kBurst, pacing_credit_ + segments_per_s * to_seconds(now - last_poll_));
  last_poll_ = now;

  while (const auto number = next_to_send()) {
    if (in_flight_ >= (peer_is_silent_ ? kSilentWindow : window_)) {
      window_was_full_ = true;
      break;
    }
    if (pacing_credit_ < 1) return now + from_seconds(kBurst / 4 / segments_per_s);
    const bool is_repeat = *number < first_unsent_;
    if (is_repeat) {
      lost_.pop_front();
    } else {
      ++first_unsent_;
    }
    Segment& segment = segments_[*number - first_];
    segment.state = State::in_flight;
    ++in_flight_;
    last_stamp_ = std::max(now, last_stamp_ + 1ns);
    transmissions_.push_back({*number, last_stamp_});
    // Nothing follows the last segment to reveal its loss, so it gets copies too.
    const bool is_last = *number + 1 == first_ + segments_.size();
    for (int copy = is_repeat || is_last ? copies_for(peer.loss) : 1; copy > 0; --copy) {
      emit(*number, last_stamp_, segment.bytes);
      pacing_credit_ -= 1;
    }
  }
  if (transmissions_.empty()) return std::nullopt;
  return loss_deadline(transmissions_.front());
}

bool StreamReceiver::on_segment(const wire::Segment& header, ByteView bytes,
                                const std::function<void(ByteView)>& deliver) {
  if (header.number >= next_ + kMaxSegmentsAhead) return false;
  echo_ns_ = std::max<std::uint64_t>(echo_ns_.value_or(0), header.sent_ns);
  saw_disorder_ |= header.number != next_ || !early_.empty();
  if (header.number != next_) {
    if (header.number < next_) return true;
    const size_t index = header.number - next_;
    early_.resize(std::max(early_.size(), index + 1));
    if (!early_[index]) early_[index].emplace(bytes.begin(), bytes.end());
    return true;
  }
  unparsed_.insert(unparsed_.end(), bytes.begin(), bytes.end());
  ++next_;
  if (!early_.empty()) {
    auto held = early_.begin() + 1;
    for (; held != early_.end() && *held; ++held, ++next_)
      unparsed_.insert(unparsed_.end(), (*held)->begin(), (*held)->end());
    early_.erase(early_.begin(), held);
  }

  ByteView rest = unparsed_;
  for (ByteView body = rest; const auto size = wire::take<wire::U32>(body); body = rest) {
    if (*size > kMaxMessageBytes) return false;
    if (*size > body.size()) break;
    deliver(body.first(*size));
    rest = body.subspan(*size);
  }
  if (rest.size() == unparsed_.size()) return true;
  unparsed_.erase(unparsed_.begin(), unparsed_.end() - std::ssize(rest));
  if (unparsed_.capacity() > kKeptBufferBytes) unparsed_.shrink_to_fit();
  return true;
}

std::optional<Instant> StreamReceiver::ack_due(const Peer& peer, bool expects_reply, Instant now) {
  if (!echo_ns_) return std::nullopt;
  const bool urgent = saw_disorder_ || copies_for(peer.loss) > 1 || next_ - acked_ >= kSegmentsForAnAck;
  // A sender also allows for a quarter of the round trip.
  const Duration hold = kAckPeriod + std::min<Duration>(peer.round_trip / 8, kLongestExtraHold);
  acks_.set_period(hold);
  if (expects_reply && !held_until_) held_until_ = now + hold;
  return urgent ? Instant() : held_until_.value_or(acks_.next());
}

std::pair<wire::Ack, Bytes> StreamReceiver::take_ack(Instant now) {
  acks_.beat(now);
  acked_ = next_;
  saw_disorder_ = false;
  held_until_.reset();
  Bytes bitmap((early_.size() + 7) / 8);
  for (size_t bit = 0; const auto& segment : early_) {
    bitmap[bit / 8] |= segment ? 1U << bit % 8 : 0;
    ++bit;
  }
  return std::pair{wire::Ack{.next = next_, .echo_ns = std::exchange(echo_ns_, std::nullopt).value_or(0)},
                   std::move(bitmap)};
}

}  // namespace seawall::mesh
