// The symmetric half of TLS 1.3 (RFC 8446, sections 5 and 7), on OpenSSL's ciphers and hashes.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace seawall::lab::traffic::tls {

template <class Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

enum class Content : std::uint8_t { change_cipher_spec = 20, alert, handshake, application_data };

constexpr size_t kRecordHeaderBytes = 5;

/// All that one direction of a connection needs.
struct RecordKeys {
  std::array<std::uint8_t, 32> key{};
  std::array<std::uint8_t, 12> iv{};
  std::uint64_t sequence = 0;
};

/// Its contexts are made once and keyed for each use, so a connection holds none.
class Suite {
 public:
  Suite(std::uint16_t code, const char* cipher, const char* hash);

  [[nodiscard]] std::uint16_t code() const { return code_; }

  [[nodiscard]] std::string hash(std::string_view bytes) const;
  /// The secret of the handshake, from the key exchange's, and the master secret, from that of the handshake.
  std::string handshake_secret(std::string_view shared);
  std::string master_secret(std::string_view handshake_secret);
  /// HKDF-Expand-Label, for at most the hash's length, which is the default.
  std::string expand(std::string_view secret, std::string_view label, std::string_view context,
                     size_t bytes = 0);
  RecordKeys record_keys(std::string_view traffic_secret);
  /// The body of a Finished message.
  std::string finished(std::string_view traffic_secret, std::string_view transcript);

  /// Appends as many records as `bytes` needs.
  void seal(RecordKeys& keys, Content type, std::string_view bytes, std::string& out);
  /// Appends a record's content and returns its type, or nothing if the record is not authentic.
  std::optional<Content> open(RecordKeys& keys, std::string_view record, std::string& out);

 private:
  std::string hmac(std::string_view key, std::string_view bytes);
  void begin_record(RecordKeys& keys, std::string_view header, bool encrypting);

  std::uint16_t code_;
  Owned<EVP_MD> hash_;
  Owned<EVP_MAC_CTX> hmac_;
  Owned<EVP_CIPHER_CTX> cipher_;
  size_t key_bytes_ = 0;
  std::string zeros_;
  std::string empty_hash_;
  std::string handshake_salt_;
};

}  // namespace seawall::lab::traffic::tls
