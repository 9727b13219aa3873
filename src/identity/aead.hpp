// Authenticated encryption under one key, for the mesh's packets and for TLS records.
//
// It calls Intel's IPsec library, because OpenSSL 3 spends longer on finding a call's parameters than on
// encrypting a packet (journal/decisions/mesh/one-aead.md).
#pragma once

#include <array>

#include "base/bytes.hpp"

namespace seawall::identity {

class Aead {
 public:
  enum class Algorithm : std::uint8_t { aes_128_gcm, aes_256_gcm, chacha20_poly1305 };
  using Key = std::array<std::uint8_t, 32>;  ///< A shorter one leaves the end unused.
  using Nonce = std::array<std::uint8_t, 12>;
  static constexpr size_t kTagBytes = 16;

  static constexpr size_t key_bytes(Algorithm algorithm) {
    return algorithm == Algorithm::aes_128_gcm ? 16 : 32;
  }
  /// Throws if the processor lacks the instructions. So does the constructor.
  static void check_processor();

  /// Allocates nothing, and is cheap enough to do for each message.
  Aead(Algorithm algorithm, const Key& key);
  Aead(const Aead&) = delete;
  Aead& operator=(const Aead&) = delete;
  ~Aead();

  /// Encrypts `body` in place, but for its last kTagBytes, which receive the tag.
  void seal(const Nonce& nonce, ByteView header, std::span<std::uint8_t> body) const;
  /// `sealed` ends with its tag. Unless this returns true, what is at `into` must not be used.
  [[nodiscard]] bool open(const Nonce& nonce, ByteView header, ByteView sealed, std::uint8_t* into) const;
  /// For a key that is seldom in the cache. The cipher would wait for its lines one by one.
  void prefetch() const {
    constexpr size_t kBytesAlwaysRead = 384;  // the round keys, and eight powers of the hash key
    __builtin_prefetch(&algorithm_);
    for (size_t offset = 0; offset < kBytesAlwaysRead; offset += 64) __builtin_prefetch(&schedule_[offset]);
  }

 private:
  void run(bool encrypts, const Nonce& nonce, ByteView header, ByteView text, std::uint8_t* into,
           std::uint8_t* tag) const;

  alignas(
      64) std::array<std::uint8_t, 1024> schedule_;  ///< The library's expanded key, or ChaCha20's as it is.
  Algorithm algorithm_;
};

}  // namespace seawall::identity
