// How a server proves its name in TLS 1.3, with all that is the same for every client made once.
#pragma once

#include "base/bytes.hpp"
#include "proxy/tls/certificates.hpp"
#include "proxy/tls/usual_hello.hpp"

namespace seawall::proxy {

class Signer {
 public:
  /// For the key that OpenSSL would prefer, if that is P-256 or a lone RSA key.
  static std::optional<Signer> of(const std::vector<CertifiedKey>& keys);

  /// False also if another of the server's keys might suit that client better.
  [[nodiscard]] bool suits(const UsualHello& hello) const;
  /// The messages Certificate and CertificateVerify (RFC 8446, 4.4).
  [[nodiscard]] const std::string& certificate() const { return certificate_; }
  [[nodiscard]] std::string proof(std::string_view transcript_hash) const;

 private:
  Signer(const CertifiedKey& key, bool is_only_key);

  identity::Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> key_;
  std::uint16_t scheme_;
  bool is_only_key_;
  size_t most_signature_bytes_;
  std::string certificate_;
};

}  // namespace seawall::proxy
