// Follows one connection's sequence numbers from beside its socket. That is enough to tell its packets from
// those of an older or newer connection on the same ports, and to know when sites may forget it.
#pragma once

#include "base/time.hpp"
#include "flows/allowance.hpp"
#include "flows/gateway/scoreboard.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class Tracker {
 public:
  Tracker(std::uint32_t cookie, std::uint32_t client_isn, Instant now)
      : sent_(cookie + 1),
        acknowledged_(cookie + 1),
        received_(client_isn + 1),
        arrived_(received_),
        client_sent_(received_),
        last_sent_(now) {}

  /// Whether a segment from the client can belong to this connection.
  [[nodiscard]] bool fits(const packet::TcpPacket& segment) const;
  /// A stricter test, for when a valid cookie has come on these ports. One gateway's cookies lie within 2^21
  /// of each other, so the new connection would often pass fits().
  [[nodiscard]] bool surely_fits(const packet::TcpPacket& segment) const;
  /// Whether a segment that does not fit is still this connection's own, and only long overtaken.
  [[nodiscard]] bool is_late(const packet::TcpPacket& segment) const;
  /// Whether a segment that fits, and has yet to be noted, has bytes that have come before or lie beyond the
  /// window.
  [[nodiscard]] bool has_useless_bytes(const packet::TcpPacket& segment) const;
  /// Takes a segment that fits. True if it shows progress.
  bool note_inbound(const packet::TcpPacket& segment);
  /// True if it is a retransmission.
  bool note_outbound(const packet::TcpPacket& segment, Instant now);
  void note_our_reset(Instant now);

  /// The next sequence number that the gateway has said it expects.
  [[nodiscard]] std::uint32_t received() const { return received_; }
  /// The next sequence number that the client has said it expects.
  [[nodiscard]] std::uint32_t acknowledged() const { return acknowledged_; }
  /// The end of all that the gateway has sent.
  [[nodiscard]] std::uint32_t sent() const { return sent_; }
  [[nodiscard]] Position position() const { return {received_, sent_}; }
  /// Grows whenever a new byte is known to have reached either end, in order or not.
  [[nodiscard]] std::uint32_t progress() const { return progress_; }
  [[nodiscard]] bool awaits_acknowledgement() const { return acknowledged_ != sent_; }
  /// The client's sequence numbers show that it has sent bytes which have not come, and there is room for
  /// them.
  [[nodiscard]] bool misses_bytes() const { return client_sent_ != arrived_ && our_window_ != 0; }
  /// Whether a segment from the client says that all it has sent has come.
  [[nodiscard]] bool is_all_clear(const packet::TcpPacket& segment) const;
  /// For a connection that another process has had.
  void note_earlier_data() { client_has_sent_ = true; }
  void forget_missing_bytes() { client_sent_ = arrived_; }
  [[nodiscard]] bool client_has_sent() const { return client_has_sent_; }
  [[nodiscard]] bool client_has_room() const { return client_window_is_open_; }
  /// Either end has reset the connection, or the client has all that we will ever send.
  [[nodiscard]] bool has_ended() const { return we_reset_ || client_reset_ || is_told(); }
  /// We sent a reset, and have no sign that it arrived.
  [[nodiscard]] bool reset_is_unconfirmed() const { return we_reset_ && !client_reset_; }
  /// The client has had our FIN, but has neither closed nor been sent a reset, so it may yet write.
  [[nodiscard]] bool is_half_closed() const { return is_told() && !client_has_left() && !we_reset_; }
  [[nodiscard]] bool client_has_left() const { return client_reset_ || (is_told() && client_finished_); }
  /// For a closed socket: whether the client knows that the connection is over, or has had long enough to
  /// find out.
  [[nodiscard]] bool is_over(Instant now) const;

 private:
  [[nodiscard]] bool is_told() const { return we_finished_ && !awaits_acknowledgement(); }

  std::uint32_t sent_;
  std::uint32_t acknowledged_;
  std::uint32_t received_;
  std::uint32_t arrived_;  // without a gap; ahead of received_ while the kernel delays its acknowledgement
  std::uint32_t client_sent_;
  std::uint32_t progress_ = 0;
  Scoreboard inbound_;
  Scoreboard outbound_;
  std::uint16_t our_window_ = 512;  // as on the wire, and at first as the fast path's
  bool client_has_sent_ = false;
  bool client_window_is_open_ = true;
  bool we_finished_ = false;
  bool we_reset_ = false;
  bool client_finished_ = false;
  bool client_reset_ = false;
  Instant last_sent_;
};

}  // namespace seawall::flows
