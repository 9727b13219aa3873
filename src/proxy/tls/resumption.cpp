#include "proxy/tls/resumption.hpp"

namespace seawall::proxy {
namespace {

/// The certificate is verified again after this, so one that has expired is soon refused.
constexpr Duration kLifetime = 10s;

int slot() {
  static const int slot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

}  // namespace

// Sessions are copied, since OpenSSL spoils one whose connection it did not see closed.
TlsSession Resumption::offer(TlsSession handshake) {
  SSL_set_ex_data(handshake.get(), slot(), this);
  if (kept_ && Clock::now() < verified_ + kLifetime) {
    SSL_SESSION* copy = SSL_SESSION_dup(kept_.get());
    SSL_set_session(handshake.get(), copy);
    SSL_SESSION_free(copy);
  }
  return handshake;
}

bool Resumption::keep(const SSL* handshake) {
  auto* resumption = static_cast<Resumption*>(SSL_get_ex_data(handshake, slot()));
  if (resumption == nullptr || SSL_session_reused(handshake) == 1) return true;
  const SSL_SESSION* session = SSL_get_session(handshake);
  if (SSL_SESSION_is_resumable(session) == 0) return false;
  resumption->kept_.reset(SSL_SESSION_dup(session));
  resumption->verified_ = Clock::now();
  return true;
}

}  // namespace seawall::proxy
