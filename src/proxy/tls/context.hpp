// OpenSSL set up for the gateway's two sides: toward clients, and toward an application.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace seawall::proxy {

struct TlsDeleter {
  void operator()(SSL* session) const;
  void operator()(SSL_CTX* context) const;
};

/// For one handshake. It keeps its context alive, so replacing a certificate disturbs none.
using TlsSession = std::unique_ptr<SSL, TlsDeleter>;

/// A name, a MAC key and a cipher key. Whoever has these bytes can resume the sessions whose tickets they
/// seal.
constexpr size_t kTicketKeyBytes = 80;
constexpr Duration kTicketLifetime = 2h;

struct ClientCertificate {
  std::string subject;  ///< As RFC 2253 writes it.
  std::string names;    ///< identifying_names()
  std::string der;
  std::string chain;  ///< PEM: itself, and the issuers that came with it.
};

/// ClientCertificate::der, from its `chain`.
std::string first_in_der(std::string_view chain);

/// What is kept of a client that has shown a certificate.
struct CertifiedClient {
  ClientCertificate certificate;
  std::uint64_t verified_by = 0;  ///< The number of the context of its handshake, if that was a full one.
  Instant chain_expiry;           ///< As that context found it.
};

class TlsContext {
 public:
  /// The arguments are PEM text. With a `client_ca`, every client needs a certificate that it signed, and
  /// that none of the revocation lists in it names. Both throw InputError.
  static TlsContext for_clients(std::string_view chain, std::string_view key, std::string_view client_ca,
                                std::string ticket_key);
  /// The application's certificate must bear `name`. An empty `ca` stands for the system's authorities.
  static TlsContext for_application(const std::string& name, std::string_view ca);

  [[nodiscard]] TlsSession new_session() const;
  /// Prefers it from now on, with clients that offer it.
  void offer_http2();
  /// Also resumes sessions whose tickets were sealed with these keys, in place of those of the last call.
  void accept_tickets(std::vector<std::string> keys);
  /// Until when a client would still be let in, which an earlier context may have done: until the first
  /// certificate from its own to its authority's expires. Nothing if it would not now.
  [[nodiscard]] std::optional<Instant> trusted_until(const CertifiedClient& client) const;
  /// Whether it would let in a client that has shown that chain to another gateway.
  [[nodiscard]] bool trusts(std::string_view chain) const;
  [[nodiscard]] bool asks_for_certificate() const;

 private:
  TlsContext();

  std::unique_ptr<SSL_CTX, TlsDeleter> context_;
  std::optional<std::string> application_name_;
};

/// After a server's handshake. Null unless the client was asked for a certificate.
std::unique_ptr<CertifiedClient> certified_client(const SSL* session);

}  // namespace seawall::proxy
