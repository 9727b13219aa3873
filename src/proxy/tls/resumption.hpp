// A session with one application, which spares its next connections the certificate and its signature.
#pragma once

#include <openssl/ssl.h>

#include "proxy/tls/context.hpp"

namespace seawall::proxy {

class Resumption {
 public:
  /// Has a client's handshake offer the kept session. This must stay in place while that connection reads.
  TlsSession offer(TlsSession handshake);

  /// Keeps the session of a full handshake that came from offer(). Returns false while that awaits a ticket.
  static bool keep(const SSL* handshake);

 private:
  std::unique_ptr<SSL_SESSION, decltype(&SSL_SESSION_free)> kept_{nullptr, SSL_SESSION_free};
  Instant verified_;
};

}  // namespace seawall::proxy
