// A stream's state, and that of its TLS, on the way to another process.
#include "base/bytes.hpp"
#include "proxy/io/stream.hpp"
#include "proxy/parked.pb.h"
#include "proxy/tls/layer.hpp"

namespace seawall::proxy {

static_assert(static_cast<int>(CipherSuite::Id::aes_256_gcm_sha384) == parked::Records::AES_256_GCM_SHA384 &&
              static_cast<int>(CipherSuite::Id::chacha20_poly1305_sha256) ==
                  parked::Records::CHACHA20_POLY1305_SHA256);

Records::Records(const parked::Records& state)
    : terms_{static_cast<CipherSuite::Id>(state.suite()), state.is_tls13(), state.is_server(),
             static_cast<std::uint16_t>(state.max_fragment())},
      owes_key_update_(state.owes_key_update()),
      has_declined_(state.has_declined()),
      sealed_bytes_(state.sealed_bytes()) {
  const auto fill = [](auto& array, const std::string& bytes) {
    bytes.copy(reinterpret_cast<char*>(array.data()), array.size());
  };
  const auto restore = [&](Direction& direction, const parked::Records::Direction& saved) {
    direction.sequence = saved.sequence();
    fill(direction.key, saved.key());
    fill(direction.iv, saved.iv());
    fill(direction.secret, saved.secret());
  };
  restore(in_, state.in());
  restore(out_, state.out());
}

bool Records::park(parked::Records& state) {
  if (std::exchange(has_closed_, true) || reading_ != Reading::open || header_bytes_ > 0) return false;
  state.set_suite(static_cast<parked::Records::Suite>(terms_.suite));
  state.set_is_tls13(terms_.is_tls13);
  state.set_is_server(terms_.is_server);
  state.set_max_fragment(terms_.max_fragment);
  state.set_sealed_bytes(sealed_bytes_);
  state.set_owes_key_update(owes_key_update_);
  state.set_has_declined(has_declined_);
  const auto save = [](const Direction& direction, parked::Records::Direction& saved) {
    saved.set_sequence(direction.sequence);
    saved.set_key(direction.key.data(), direction.key.size());
    saved.set_iv(direction.iv.data(), direction.iv.size());
    saved.set_secret(direction.secret.data(), direction.secret.size());
  };
  save(in_, *state.mutable_in());
  save(out_, *state.mutable_out());
  return true;
}

TlsLayer::TlsLayer(Transport& transport, const parked::Tls& state)
    : transport_(transport),
      records_(std::in_place, state.records()),
      server_name_(state.server_name()),
      fingerprint_(state.fingerprint()),
      partial_record_(state.partial_record()),
      unsent_(state.unsent()),
      unsent_data_(state.unsent_data()) {
  if (!state.has_client()) return;
  const parked::Tls::Certificate& shown = state.client();
  client_ = std::make_unique<CertifiedClient>(
      ClientCertificate{shown.subject(), shown.names(), shown.der(), shown.chain()});
}

bool TlsLayer::park(parked::Tls& state) {
  if (!records_ || !records_->park(*state.mutable_records())) return false;
  state.set_server_name(server_name());
  state.set_fingerprint(fingerprint_.get());
  state.set_partial_record(std::string(partial_record_.view()));
  state.set_unsent(std::string(unsent_.view()));
  state.set_unsent_data(unsent_data_);
  if (!client_) return true;
  parked::Tls::Certificate& shown = *state.mutable_client();
  shown.set_subject(client_->certificate.subject);
  shown.set_names(client_->certificate.names);
  shown.set_der(client_->certificate.der);
  shown.set_chain(client_->certificate.chain);
  return true;
}

void Stream::resume(const parked::Stream& state) {
  input.append(state.input());
  if (state.has_tls()) tls_ = std::make_unique<TlsLayer>(*transport_, state.tls());
}

bool Stream::park(parked::Stream& state) {
  state.set_input(std::string(input.view()));
  return !tls_ || tls_->park(*state.mutable_tls());
}

bool Stream::receive_all() {
  Io result = Io::done;
  while (result == Io::done) {
    transport_->expect_input();
    result = receive_out_of_turn();
  }
  return result == Io::blocked;
}

}  // namespace seawall::proxy
