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
  /// How long the client of an established session would still be let in, which an earlier context may have
  /// done: until the first certificate from its own to its authority's expires. Nothing if it would not now.
  [[nodiscard]] std::optional<Duration> trust_left(const SSL* session) const;
  /// Whether it would let in a client that has shown that chain to another gateway.
  [[nodiscard]] bool trusts(std::string_view chain) const;
  [[nodiscard]] bool asks_for_certificate() const;

 private:
  TlsContext();

  std::unique_ptr<SSL_CTX, TlsDeleter> context_;
  std::optional<std::string> application_name_;
};

struct ClientCertificate {
  std::string subject;  ///< As RFC 2253 writes it.
  std::string names;    ///< identifying_names()
  std::string der;
  std::string chain;  ///< PEM: itself, and the issuers that came with it.
};

/// The verified certificate of a session's client, if it was asked for one. `session` may be null.
std::optional<ClientCertificate> client_certificate(const SSL* session);

}  // namespace seawall::proxy
