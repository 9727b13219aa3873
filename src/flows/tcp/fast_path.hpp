// TCP for a connection on which little goes wrong: segments come in order, and what is sent fits an initial
// window. It repairs a loss only by its timer. For anything more it says so, and
// its owner hands the connection to the kernel. It has no socket or clock.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/time.hpp"
#include "flows/tcp/state.hpp"

namespace seawall::flows {

class FastPath {
 public:
  using Output = absl::FunctionRef<void(const packet::TcpPacket&)>;

  FastPath(const TcpState& state, Instant now);
  /// Goes on from where the kernel has stopped.
  void resume(const TcpState& state, Instant now);

  /// Whether the kernel should have the connection before this segment: it shows a loss or an upload.
  [[nodiscard]] bool needs_kernel(const packet::TcpPacket& segment) const;
  /// Takes what it can of a segment with a good checksum, and returns its new bytes.
  ByteView receive(const packet::TcpPacket& segment, Instant now, Output output);
  /// The part of that which is worth doing before a hand-over.
  void note_acknowledgement(const packet::TcpPacket& segment, Instant now);
  /// Whether the client has reset the connection.
  [[nodiscard]] bool is_reset() const { return is_reset_; }
  void send_reset(Output output) const;

  /// How many bytes send() may be given.
  [[nodiscard]] size_t room() const;
  void send(ByteView bytes, Instant now, Output output);

  [[nodiscard]] bool client_has_finished() const { return client_has_finished_; }
  /// Sends our FIN, once. False if the client's window has no room for it.
  bool finish(Instant now, Output output);
  [[nodiscard]] bool has_finished() const { return fin_ != Fin::unsent; }
  [[nodiscard]] bool fin_is_unacknowledged() const { return fin_ == Fin::sent; }
  [[nodiscard]] bool has_lost_fin(Instant now) const { return fin_is_unacknowledged() && has_timed_out(now); }
  /// Whether our FIN was acknowledged so long ago that the client's own need no longer be expected.
  [[nodiscard]] bool has_lingered(Instant now) const;

  /// Acknowledgements wait for an answer to ride on. This sends one that is still owed.
  void acknowledge(Instant now, Output output);
  [[nodiscard]] bool is_at_rest() const {
    return owed_bytes_ == 0 && unacknowledged_.empty() && !fin_is_unacknowledged();
  }
  /// If the retransmission timer has run out, sends the oldest segment again and backs off.
  void retransmit_if_due(Instant now, Output output);
  /// The same for a FIN that is all that remains.
  void repeat_fin_if_due(Instant now, Output output);
  /// Sends all that is unacknowledged again, for a client that can hear and cannot be heard.
  void retransmit_all(Instant now, Output output);
  /// For while a writer waits for room, since the segment that opens the window may be lost (RFC
  /// 9293, 3.8.6.1).
  void probe_window_if_due(Instant now, Output output);
  /// Undoes one doubling, as an ICMP error would in the kernel (RFC 6069).
  void nudge() { backoff_ -= backoff_ > 0 ? 1 : 0; }
  /// Whether the client has acknowledged nothing for so long that the kernel should decide when to give up.
  [[nodiscard]] bool is_hopeless() const;

  /// As it was before either FIN.
  [[nodiscard]] TcpState state(Instant now) const;
  [[nodiscard]] const packet::Flow& flow() const { return state_.flow; }
  [[nodiscard]] ByteView unacknowledged() const { return unacknowledged_; }
  [[nodiscard]] std::optional<std::uint32_t> client_timestamp() const { return client_timestamp_; }
  /// Zero until it has been measured.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

 private:
  using Microseconds = std::chrono::duration<std::int32_t, std::micro>;

  enum class Fin : std::uint8_t { unsent, sent, acknowledged };

  [[nodiscard]] bool has_timed_out(Instant now) const { return now - timer_started_ >= timeout(); }
  [[nodiscard]] bool is_plain(const packet::TcpPacket& segment) const;
  [[nodiscard]] packet::TcpPacket header(std::uint8_t flags) const;
  [[nodiscard]] Duration timeout() const;
  void note_round_trip(Duration taken);
  void emit_fin(Instant now, Output output);
  void resend(int segments, Instant now, Output output);
  void emit(size_t offset, size_t size, Instant now, Output output);
  [[nodiscard]] std::uint32_t timestamp(Instant now) const;
  [[nodiscard]] size_t segment_bytes() const;
  [[nodiscard]] std::uint32_t sent() const { return state_.acknowledged + unacknowledged_.size(); }
  [[nodiscard]] std::uint32_t sent_with_fin() const { return sent() + (has_finished() ? 1 : 0); }

  TcpState state_;
  std::uint32_t clock_offset_;  // from our clock to the timestamps
  std::optional<std::uint32_t> client_timestamp_;
  Bytes unacknowledged_;
  Instant timer_started_;
  Microseconds round_trip_{};
  Microseconds variation_{};
  Microseconds silence_{};  // from the last acknowledgement to the last timeout
  std::uint32_t owed_bytes_ = 0;
  std::uint32_t bytes_since_we_spoke_ = 0;
  std::uint32_t resent_ = 0;  // of the unacknowledged bytes, since the timer ran out
  std::uint32_t lost_ = 0;    // those that were unacknowledged then
  std::uint8_t backoff_ = 0;
  bool is_reset_ = false;
  bool client_has_finished_ = false;
  Fin fin_ = Fin::unsent;
  bool is_timing_ = false;  // the oldest unacknowledged byte was sent once, when the timer started
};

}  // namespace seawall::flows
