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
  std::string der;
};

/// What is kept of a client that has shown a certificate.
struct CertifiedClient {
  ClientCertificate certificate;
  std::string issuers;            ///< Those that it sent, as PEM.
  std::uint64_t verified_by = 0;  ///< The number of the last context that accepted it.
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
  /// Also resumes sessions whose tickets were sealed with these keys, in place of those of the last call.
  void accept_tickets(std::vector<std::string> keys);
  /// Whether a client would still be let in, though an earlier context let it in. `client` is null if it
  /// showed no certificate. Only the first call for a client costs anything.
  [[nodiscard]] bool trusts(CertifiedClient* client) const;

 private:
  TlsContext();

  std::unique_ptr<SSL_CTX, TlsDeleter> context_;
  std::optional<std::string> application_name_;
};

/// After a server's handshake. Null unless the client was asked for a certificate.
std::unique_ptr<CertifiedClient> certified_client(const SSL* session);

}  // namespace seawall::proxy
