// The library's ciphers and key derivation, as the record layer needs them. A suite is keyed afresh for each
// record, so all connections of a thread share its state, which then stays in the cache.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace seawall::proxy {

class CipherSuite {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<std::uint8_t, 32>;  ///< A shorter one leaves the end unused, as does a secret.
  using Nonce = std::array<std::uint8_t, 12>;
  using Secret = std::array<std::uint8_t, 48>;

  /// All that TlsContext offers, in both versions.
  enum class Id : std::uint8_t { aes_128_gcm_sha256, aes_256_gcm_sha384, chacha20_poly1305_sha256 };

  /// The calling thread's.
  static CipherSuite& of(Id id);
  explicit CipherSuite(Id id);
  ~CipherSuite();

  [[nodiscard]] size_t key_bytes() const;
  [[nodiscard]] size_t secret_bytes() const;

  /// Encrypts `text` in place, and puts the tag in the kTagBytes behind it.
  void seal(const Key& key, const Nonce& nonce, std::string_view header, std::span<char> text);
  /// `sealed` ends with its tag. Unless this returns true, what is at `into` must not be used.
  [[nodiscard]] bool open(const Key& key, const Nonce& nonce, std::string_view header,
                          std::string_view sealed, char* into);

  /// TLS 1.3's HKDF-Expand-Label with no context, for no more than secret_bytes(). `out` may be the secret.
  void expand(const Secret& secret, std::string_view label, std::span<std::uint8_t> out);
  /// TLS 1.2's PRF. The seed begins with the label.
  void prf(const Secret& master, std::string_view seed, std::span<std::uint8_t> out) const;

 private:
  struct Library;

  std::unique_ptr<Library> library_;
};

}  // namespace seawall::proxy
