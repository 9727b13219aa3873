#include "flows/tcp/fast_path.hpp"

#include <climits>
#include <utility>

#include "filter/cookie.hpp"
#include "flows/sequence.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint32_t kWindow = filter::kServerWindow;
// RFC 6298, with Linux's floor.
constexpr Duration kFirstTimeout = 1s;
constexpr Duration kLeastMargin = 200ms;
/// Some paths drop long packets and send no "too big" error (RFC 4821). Segments shrink after each of these.
constexpr Duration kSilenceOfABlackHole = 1s;
constexpr Duration kSilenceOfANarrowOne = 3s;
constexpr Duration kHopelessSilence = 60s;
/// As Linux's FIN_WAIT2 and TIME_WAIT.
constexpr Duration kLinger = 60s;

std::uint32_t even_milliseconds(Instant now) {
  return static_cast<std::uint32_t>(now.time_since_epoch() / 1ms) & ~1U;
}

}  // namespace

FastPath::FastPath(const TcpState& state, Instant now)
    : state_(state), clock_offset_(state.timestamp.value_or(0) - even_milliseconds(now)) {}

void FastPath::resume(const TcpState& state, Instant now) {
  FastPath resumed(state, now);
  resumed.round_trip_ = round_trip_;
  resumed.variation_ = variation_;
  *this = std::move(resumed);
}

// Callers read the clock at different moments, and a client drops a segment whose timestamp has gone back.
std::uint32_t FastPath::timestamp(Instant now) const {
  std::uint32_t latest = state_.timestamp.value_or(0);
  advance(latest, clock_offset_ + even_milliseconds(now));
  return latest;
}

TcpState FastPath::state(Instant now) const {
  TcpState state = state_;
  if (state.timestamp) state.timestamp = timestamp(now);
  if (client_has_finished_) --state.received;
  return state;
}

bool FastPath::is_plain(const packet::TcpPacket& segment) const {
  return (segment.flags & ~(packet::kPsh | packet::kFin)) == packet::kAck &&
         !is_after(segment.acknowledgement, sent_with_fin()) &&
         !is_after(segment.sequence, state_.received + kWindow) &&
         !(client_has_finished_ && is_after(end_of(segment), state_.received));
}

bool FastPath::needs_kernel(const packet::TcpPacket& segment) const {
  if ((segment.flags & packet::kRst) != 0) return false;
  if (!is_plain(segment)) return true;
  if (is_bare(segment)) {
    const packet::SequenceRange& held = segment.options.sack.front();
    const bool names_gap = held.first != held.end && is_after(held.first, segment.acknowledgement);
    const bool is_duplicate = segment.acknowledgement == state_.acknowledged &&
                              std::uint32_t{segment.window} << state_.client_scale == state_.client_window;
    // Fast recovery needs a later segment, and a round trip to time it by.
    return (names_gap || is_duplicate) && round_trip_ > Duration() &&
           unacknowledged_.size() > segment_bytes();
  }
  // An upload needs a window that grows.
  return is_after(segment.sequence, state_.received) || bytes_since_we_spoke_ > kWindow / 2;
}

ByteView FastPath::receive(const packet::TcpPacket& segment, Instant now, Output output) {
  if ((segment.flags & packet::kRst) != 0) {  // RFC 5961, 3.2
    // Some systems do not count their own FIN.
    is_reset_ =
        is_between(segment.sequence, state_.received - (client_has_finished_ ? 1 : 0), state_.received);
    if (!is_reset_ && is_between(segment.sequence, state_.received - owed_bytes_, state_.received + kWindow))
      emit(0, 0, now, output);
    return {};
  }
  if (!is_plain(segment)) return {};

  const auto& stamps = segment.options.timestamps;
  const bool is_stamped = stamps && state_.timestamp;
  const bool is_stale = is_stamped && client_timestamp_ && is_after(*client_timestamp_, stamps->value);
  if (!is_stale) {
    // RFC 7323, 4.3: echo the oldest segment that has not been acknowledged.
    if (is_stamped && !is_after(segment.sequence, state_.received - owed_bytes_))
      client_timestamp_ = stamps->value;
    const std::uint32_t before = state_.acknowledged;
    note_acknowledgement(segment, now);
    if (state_.acknowledged != before) resend(2, now, output);  // slow start
  }
  const std::uint32_t repeated = state_.received - segment.sequence;
  if (is_stale || repeated >= end_of(segment) - segment.sequence) {
    // A repeat, bytes beyond a gap, and a keepalive all ask where we stand.
    if (!is_bare(segment) || repeated == 1) emit(0, 0, now, output);
    return {};
  }
  const ByteView fresh = segment.payload.subspan(repeated);
  client_has_finished_ = (segment.flags & packet::kFin) != 0;
  bytes_since_we_spoke_ += fresh.size();
  owed_bytes_ += end_of(segment) - state_.received;
  state_.received = end_of(segment);
  if (owed_bytes_ > segment_bytes()) acknowledge(now, output);
  return fresh;
}

void FastPath::note_acknowledgement(const packet::TcpPacket& segment, Instant now) {
  if ((segment.flags & packet::kAck) == 0 ||
      !is_between(segment.acknowledgement, state_.acknowledged, sent_with_fin()))
    return;
  // The state stays as it was before our FIN, with room for the kernel to send that again.
  const std::uint32_t fin = segment.acknowledgement == sent() + 1 ? 1 : 0;
  if (fin > 0) fin_ = Fin::acknowledged;
  const std::uint32_t count = segment.acknowledgement - fin - state_.acknowledged;
  if (count > 0 || !is_after(state_.received, segment.sequence))
    state_.client_window = (std::uint32_t{segment.window} << state_.client_scale) + fin;
  if (count == 0) return;
  // RFC 6298, 3 and 5: only an echo tells which try was answered, and backoff lasts until there is a sample.
  const auto& stamps = segment.options.timestamps;
  if (std::exchange(is_timing_, false)) {
    note_round_trip(now - timer_started_);
  } else if (stamps && state_.timestamp) {
    note_round_trip((timestamp(now) - stamps->echo) * 1ms);
  }
  state_.acknowledged += count;
  unacknowledged_.erase(unacknowledged_.begin(), unacknowledged_.begin() + count);
  if (unacknowledged_.empty()) unacknowledged_ = Bytes();  // an idle one holds no buffer
  timer_started_ = now;
  lost_ -= std::min(lost_, count);
  resent_ -= std::min(resent_, count);
  silence_ = {};
}

void FastPath::note_round_trip(Duration taken) {
  const auto sample = std::chrono::duration_cast<Microseconds>(std::clamp<Duration>(taken, 1us, 60s));
  const bool is_first = round_trip_ == Duration();
  variation_ = is_first ? sample / 2 : (3 * variation_ + abs(round_trip_ - sample)) / 4;
  round_trip_ = is_first ? sample : (7 * round_trip_ + sample) / 8;
  backoff_ = 0;
}

size_t FastPath::segment_bytes() const {
  return state_.mss - (state_.timestamp ? kTimestampBytes : 0);
}

size_t FastPath::room() const {
  if (has_finished()) return 0;
  const size_t window = std::min<size_t>(kInitialWindowSegments * segment_bytes(), state_.client_window);
  return window - std::min(window, unacknowledged_.size());
}

void FastPath::send(ByteView bytes, Instant now, Output output) {
  if (bytes.empty()) return;
  size_t offset = unacknowledged_.size();
  if (offset == 0) {
    timer_started_ = now;
    is_timing_ = true;
  }
  unacknowledged_.insert(unacknowledged_.end(), bytes.begin(), bytes.end());
  bytes_since_we_spoke_ = 0;
  for (; offset < unacknowledged_.size(); offset += segment_bytes())
    emit(offset, std::min(segment_bytes(), unacknowledged_.size() - offset), now, output);
}

bool FastPath::finish(Instant now, Output output) {
  if (room() == 0) return has_finished();
  if (unacknowledged_.empty()) timer_started_ = now;
  emit_fin(now, output);
  fin_ = Fin::sent;
  return true;
}

void FastPath::repeat_fin_if_due(Instant now, Output output) {
  if (!unacknowledged_.empty() || !has_lost_fin(now)) return;
  timer_started_ = now;
  if (timeout() < kLongestTimeout) ++backoff_;
  emit_fin(now, output);
}

void FastPath::emit_fin(Instant now, Output output) {
  emit(0, 0, now, [this, output](packet::TcpPacket last) {
    last.sequence = sent();
    last.flags |= packet::kFin;
    output(last);
  });
}

bool FastPath::has_lingered(Instant now) const {
  return fin_ == Fin::acknowledged && now - timer_started_ >= kLinger;
}

void FastPath::acknowledge(Instant now, Output output) {
  if (owed_bytes_ > 0) emit(0, 0, now, output);
}

Duration FastPath::timeout() const {
  const Duration first = round_trip_ == Duration()
                             ? kFirstTimeout
                             : round_trip_ + std::max<Duration>(4 * variation_, kLeastMargin);
  return std::min(first * (1 << backoff_), kLongestTimeout);
}

void FastPath::retransmit_if_due(Instant now, Output output) {
  if (unacknowledged_.empty() || !has_timed_out(now)) return;
  const Duration waited = now - std::exchange(timer_started_, now);
  silence_ = std::chrono::duration_cast<Microseconds>(std::min(silence_ + waited, kHopelessSilence));
  is_timing_ = false;
  if (timeout() < kLongestTimeout) ++backoff_;
  if (silence_ >= kSilenceOfABlackHole && unacknowledged_.size() > kSafeMss)
    state_.mss = std::min(state_.mss, kSafeMss);
  if (silence_ >= kSilenceOfANarrowOne && unacknowledged_.size() > kLeastMss)
    state_.mss = std::min(state_.mss, kLeastMss);
  lost_ = unacknowledged_.size();
  resent_ = 0;
  resend(1, now, output);
}

void FastPath::retransmit_all(Instant now, Output output) {
  is_timing_ = false;
  lost_ = unacknowledged_.size();
  resent_ = 0;
  resend(INT_MAX, now, output);
}

void FastPath::probe_window_if_due(Instant now, Output output) {
  if (!unacknowledged_.empty() || now - timer_started_ < kLongestTimeout) return;
  timer_started_ = now;
  emit(0, 0, now, [output](packet::TcpPacket probe) {
    --probe.sequence;  // an old number draws an acknowledgement
    output(probe);
  });
}

bool FastPath::is_hopeless() const {
  return silence_ >= kHopelessSilence;
}

void FastPath::resend(int segments, Instant now, Output output) {
  for (; segments > 0 && resent_ < lost_; --segments) {
    const size_t size = std::min<size_t>(segment_bytes(), lost_ - resent_);
    emit(resent_, size, now, output);
    resent_ += size;
  }
}

void FastPath::send_reset(Output output) const {
  output(header(packet::kRst | packet::kAck));
}

packet::TcpPacket FastPath::header(std::uint8_t flags) const {
  return {.ip = {.source = state_.flow.service, .destination = state_.flow.client},
          .source_port = state_.flow.service_port,
          .destination_port = state_.flow.client_port,
          .sequence = sent_with_fin(),
          .acknowledgement = state_.received,
          .flags = flags,
          .window = static_cast<std::uint16_t>(((kWindow - 1) >> state_.our_scale) + 1)};
}

void FastPath::emit(size_t offset, size_t size, Instant now, Output output) {
  const bool is_last = size > 0 && offset + size == unacknowledged_.size();
  packet::TcpPacket segment = header(packet::kAck | (is_last ? packet::kPsh : 0));
  if (size > 0) segment.sequence = state_.acknowledged + offset;
  segment.payload = unacknowledged().subspan(offset, size);
  if (state_.timestamp) {
    state_.timestamp = timestamp(now);
    segment.options.timestamps = {*state_.timestamp, client_timestamp_.value_or(0)};
  }
  owed_bytes_ = 0;
  output(segment);
}

}  // namespace seawall::flows
