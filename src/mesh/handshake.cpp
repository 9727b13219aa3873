#include "mesh/handshake.hpp"

#include <openssl/crypto.h>

namespace seawall::mesh {

std::optional<Flight> Flight::verify(ByteView packet, std::string_view psk) {
  if (packet.size() < sizeof(wire::HandshakeHeader) + wire::kTagBytes) return std::nullopt;
  ByteView content = packet.first(packet.size() - wire::kTagBytes);
  const Secret mac = keyed_hash(as_bytes(psk), content);
  if (CRYPTO_memcmp(mac.data(), packet.last(wire::kTagBytes).data(), wire::kTagBytes) != 0)
    return std::nullopt;
  const auto header = wire::take<wire::HandshakeHeader>(content);
  return Flight{*header, content};
}

Bytes Flight::sign(std::string_view psk) const {
  Bytes packet;
  for (const ByteView part : {wire::view(header), tls}) packet.insert(packet.end(), part.begin(), part.end());
  const Secret mac = keyed_hash(as_bytes(psk), packet);
  packet.insert(packet.end(), mac.begin(), mac.begin() + wire::kTagBytes);
  return packet;
}

Handshake::Handshake(const identity::Profile& profile, Side side, const Terms& terms)
    : side_(side),
      terms_(terms),
      self_(own_id(profile)),
      psk_(profile.knock_key),
      tls_(SSL_new(profile.tls.get())) {
  identity::check_openssl(tls_ != nullptr, "start a handshake");
  SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (side == Side::listener) {
    SSL_set_accept_state(tls_.get());
  } else {
    SSL_set_connect_state(tls_.get());
    SSL_set_tlsext_host_name(tls_.get(), terms.listener.to_string().c_str());
    advance();
  }
}

bool Handshake::receive(const Flight& flight) {
  if (agreement_ || flight.header.flight != flights_done_ + 1 || flight.header.from != terms_.peer.value)
    return false;
  ++flights_done_;
  peer_run_ = {flight.header.run};
  peer_dialect_ = flight.header.dialect;
  BIO_write(SSL_get_rbio(tls_.get()), flight.tls.data(), static_cast<int>(flight.tls.size()));
  advance();
  return true;
}

bool Handshake::is_misdirected() const {
  const char* dialled = SSL_get_servername(tls_.get(), TLSEXT_NAMETYPE_host_name);
  return dialled != nullptr && terms_.listener.to_string() != dialled;
}

void Handshake::advance() {
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  const bool failed = result != 1 && SSL_get_error(tls_.get(), result) != SSL_ERROR_WANT_READ;
  ERR_clear_error();
  packet_.clear();
  if (failed) return;
  if (result == 1) agree();

  BIO* output = SSL_get_wbio(tls_.get());
  const size_t size = BIO_ctrl_pending(output);
  if (size == 0) return;
  const wire::HandshakeHeader header{.flight = ++flights_done_,
                                     .session = terms_.session.value,
                                     .held_session = terms_.held_session.value,
                                     .from = self_.value,
                                     .to = terms_.peer.value,
                                     .run = terms_.own_run.value,
                                     .dialect = terms_.own_dialect};
  Bytes tls(size);
  BIO_read(output, tls.data(), static_cast<int>(size));
  packet_ = Flight{header, tls}.sign(psk_);
}

void Handshake::agree() {
  const auto peer = identity::identity_of(SSL_get0_peer_certificate(tls_.get()));
  if (!peer || config::node_id(peer->name) != principal_of(terms_.peer)) return;

  // Runs and dialects travel outside TLS. Putting them into the keys means that a changed one breaks the
  // session.
  struct Claims {
    wire::U64 run;
    wire::Dialect dialect;
  };
  std::array<Claims, 2> claims{
      {{terms_.own_run.value, terms_.own_dialect}, {peer_run_.value, peer_dialect_}}};
  if (side_ == Side::listener) std::swap(claims[0], claims[1]);
  constexpr std::string_view kLabel = "EXPORTER-seawall session";
  const ByteView context = wire::view(claims);
  Secret secret{};
  identity::check_openssl(SSL_export_keying_material(tls_.get(), secret.data(), secret.size(), kLabel.data(),
                                                     kLabel.size(), context.data(), context.size(), 1) == 1,
                          "export session keys");
  agreement_ = {terms_.session, *peer, terms_.peer, peer_run_, peer_dialect_, secret};
}

}  // namespace seawall::mesh
