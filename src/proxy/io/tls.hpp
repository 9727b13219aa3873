// OpenSSL set up for the gateway's two sides: toward clients, and toward an application.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace seawall::proxy {

struct TlsDeleter {
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
};

/// It keeps its context alive, so replacing a certificate disturbs no open connection.
using TlsSession = std::unique_ptr<SSL, TlsDeleter>;

/// Workers that share these bytes resume each other's sessions.
constexpr size_t kTicketKeyBytes = 80;

class TlsContext {
 public:
  /// The arguments are PEM text. With a `client_ca`, every client needs a certificate that it signed, and
  /// that none of the revocation lists in it names. Both throw InputError.
  static TlsContext for_clients(std::string_view chain, std::string_view key, std::string_view client_ca,
                                std::string ticket_key);
  /// The application's certificate must bear `name`. An empty `ca` stands for the system's authorities.
  static TlsContext for_application(const std::string& name, std::string_view ca);

  [[nodiscard]] TlsSession new_session() const;
  /// Whether the client of an established session would still be let in, though an earlier context let it in.
  [[nodiscard]] bool trusts(const SSL* session) const;
  [[nodiscard]] bool asks_for_certificate() const;

 private:
  TlsContext();

  std::unique_ptr<SSL_CTX, TlsDeleter> context_;
  std::optional<std::string> application_name_;
};

struct ClientCertificate {
  std::string subject;  ///< As RFC 2253 writes it.
  std::string der;
};

/// The verified certificate of a session's client, if it was asked for one. `session` may be null.
std::optional<ClientCertificate> client_certificate(const SSL* session);
/// The time until that certificate expires, or an issuer that came with it.
std::optional<Duration> client_certificate_life(const SSL* session);

}  // namespace seawall::proxy
