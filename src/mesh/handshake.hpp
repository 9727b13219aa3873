// Opens a session: the three flights of mutual TLS 1.3, one datagram each, and then keys exported from it.
//
// The dialler repeats its newest flight until it hears more, and the listener answers each repeat. TLS never
// sees a flight twice or out of order.
#pragma once

#include "identity/profile.hpp"
#include "mesh/cipher.hpp"
#include "mesh/peer_table.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {

inline NodeId own_id(const identity::Profile& profile) {
  const NodeId id = config::node_id(profile.self.name);
  return profile.is_standby ? standby_of(id) : id;
}

/// A handshake packet whose MAC is right.
struct Flight {
  wire::HandshakeHeader header;
  ByteView tls;

  static std::optional<Flight> verify(ByteView packet, std::string_view psk);
  [[nodiscard]] Bytes sign(std::string_view psk) const;
};

/// What a finished handshake yields.
struct Agreement {
  SessionId session;
  identity::Identity peer;
  NodeId peer_id;
  RunId peer_run;
  wire::Dialect peer_dialect;
  Secret secret;  ///< Every key of the session is derived from it.
};

class Handshake {
 public:
  enum class Side : std::uint8_t { dialler, listener };

  struct Terms {
    SessionId session;
    SessionId held_session;
    NodeId peer;
    RunId own_run;
    wire::Dialect own_dialect;
    IpAddress listener;  ///< Its address.
  };

  Handshake(const identity::Profile& profile, Side side, const Terms& terms);

  /// Takes the peer's next flight. Returns false, and changes nothing, for a repeat or a stray.
  bool receive(const Flight& flight);

  /// Our newest flight, ready to send. Empty once TLS has failed.
  [[nodiscard]] ByteView packet() const { return packet_; }
  /// Whether the dialler meant to reach the listener at another address.
  [[nodiscard]] bool is_misdirected() const;
  [[nodiscard]] const Terms& terms() const { return terms_; }
  /// Set once the peer has proved that it holds a certificate from the authority, in the name that we expect.
  [[nodiscard]] const std::optional<Agreement>& agreement() const { return agreement_; }

 private:
  void advance();
  void agree();

  Side side_;
  Terms terms_;
  NodeId self_;
  std::string psk_;
  identity::Owned<SSL, SSL_free> tls_;
  std::uint8_t flights_done_ = 0;
  RunId peer_run_;
  wire::Dialect peer_dialect_;
  Bytes packet_;
  std::optional<Agreement> agreement_;
};

}  // namespace seawall::mesh
