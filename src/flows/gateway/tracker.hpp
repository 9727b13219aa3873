// Follows one connection's sequence numbers from beside its socket. That is enough to tell its packets from
// those of an older or newer connection on the same ports, and to know when sites may forget it.
#pragma once

#include "base/time.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class Tracker {
 public:
  Tracker(std::uint32_t cookie, std::uint32_t client_isn, Instant now)
      : sent_(cookie + 1), acknowledged_(cookie + 1), received_(client_isn + 1), last_sent_(now) {}

  /// Whether a segment from the client can belong to this connection.
  [[nodiscard]] bool fits(const packet::TcpPacket& segment) const;
  /// A stricter test, for a segment that also bears a valid cookie. One gateway's cookies lie within 2^21 of
  /// each other, so a new connection on the same ports would often pass fits().
  [[nodiscard]] bool surely_fits(const packet::TcpPacket& segment) const;
  /// Takes a segment that fits.
  void note_inbound(const packet::TcpPacket& segment);
  void note_outbound(const packet::TcpPacket& segment, Instant now);

  /// The next sequence number that the gateway has said it expects.
  [[nodiscard]] std::uint32_t received() const { return received_; }
  /// We sent a reset, and have no sign that it arrived.
  [[nodiscard]] bool reset_is_unconfirmed() const { return we_reset_ && !client_reset_; }
  /// For a closed socket: whether the client knows that the connection is over, or has had long enough to
  /// find out.
  [[nodiscard]] bool is_over(Instant now) const;

 private:
  std::uint32_t sent_;
  std::uint32_t acknowledged_;
  std::uint32_t received_;
  bool we_finished_ = false;
  bool we_reset_ = false;
  bool client_finished_ = false;
  bool client_reset_ = false;
  Instant last_sent_;
};

}  // namespace seawall::flows
