// A server's session tickets: OpenSSL's encoding of a session, sealed as in RFC 5077. Both kinds of handshake
// use that one form, so each resumes the other's sessions.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"
#include "proxy/tls/key_schedule.hpp"

namespace seawall::proxy {

class Tickets {
 public:
  /// `context` is a server's with its ciphers set, and outlives this. The key has kTicketKeyBytes.
  Tickets(SSL_CTX* context, std::string key);

  /// Also opens tickets that were sealed with these keys, in place of those of the last call.
  void accept(std::vector<std::string> keys);
  /// Keys `cipher` and `mac` for a ticket. To seal, it fills in `name` and `iv`. False if no key has that
  /// name.
  [[nodiscard]] bool set_keys(std::uint8_t* name, std::uint8_t* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
                              bool seals) const;

  /// These are for sessions of TLS 1.3 with SHA-256, and without a client's certificate.
  [[nodiscard]] std::string seal(const KeySchedule::Secret& secret, CipherSuite::Id suite) const;
  /// Nothing for any other session, or a ticket that is unknown, damaged or too old.
  [[nodiscard]] std::optional<KeySchedule::Secret> open(std::string_view ticket) const;

 private:
  [[nodiscard]] std::string mac_of(std::string_view bytes) const;

  SSL_CTX* context_;
  std::vector<std::string> keys_;  // the first seals
  identity::Owned<EVP_CIPHER, EVP_CIPHER_free> algorithm_{EVP_CIPHER_fetch(nullptr, "AES-256-CBC", nullptr)};
  identity::Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher_{EVP_CIPHER_CTX_new()};
  identity::Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> mac_;
};

}  // namespace seawall::proxy
