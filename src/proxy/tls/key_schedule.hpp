// TLS 1.3's key schedule (RFC 8446, 7.1) for the suites with SHA-256, and the transcript that it rests on.
#pragma once

#include <string>

#include "identity/openssl.hpp"
#include "proxy/tls/cipher_suite.hpp"

namespace seawall::proxy {

class KeySchedule {
 public:
  static constexpr size_t kHashBytes = 32;

  /// Wiped when it goes.
  struct Secret : CipherSuite::Secret {
    ~Secret() { OPENSSL_cleanse(data(), size()); }
    [[nodiscard]] std::string_view text() const {
      return {reinterpret_cast<const char*>(data()), kHashBytes};
    }
  };

  /// Begins at the early secret. Without a ticket, `resumed` is zeros.
  explicit KeySchedule(const Secret& resumed);

  /// Goes on to the handshake secret, and then, with zeros, to the master secret.
  void mix(const Secret& input);
  void add(std::string_view messages);
  [[nodiscard]] std::string transcript_hash() const;
  /// Derive-Secret, with the hash of the transcript that it covers, or of none.
  [[nodiscard]] Secret derive(std::string_view label, std::string_view hash) const;
  [[nodiscard]] Secret derive(std::string_view label) const;
  /// What Finished, or a binder, must hold at this point of the transcript.
  [[nodiscard]] std::string finished(const CipherSuite::Secret& base) const;

  static Secret expand(const CipherSuite::Secret& base, std::string_view label, std::string_view context);

 private:
  Secret secret_{};
  identity::Owned<EVP_MD_CTX, EVP_MD_CTX_free> transcript_{EVP_MD_CTX_new()};
};

}  // namespace seawall::proxy
