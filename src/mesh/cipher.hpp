// One direction of a channel's encryption. The packet counter is the nonce, and it also picks the key: each
// 2^24 packets use a key of their own, derived from the channel's secret, so keys rotate without a message.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "identity/aead.hpp"

namespace seawall::mesh {

using Secret = std::array<std::uint8_t, 32>;

/// HMAC-SHA-256.
Secret keyed_hash(ByteView key, ByteView message);

class Cipher {
 public:
  static constexpr int kCounterBitsPerKey = 24;

  explicit Cipher(const Secret& secret) : secret_(secret) {}

  /// Encrypts `body` in place, but for its last 16 bytes, which receive the tag.
  void seal(std::uint64_t counter, ByteView header, std::span<std::uint8_t> body);

  /// Decrypts `body` into `out`, and returns the plain bytes if the packet is authentic.
  std::optional<ByteView> open(std::uint64_t counter, ByteView header, ByteView body,
                               std::span<std::uint8_t> out);

  /// Fetches the key that was used last.
  void prefetch() const {
    if (latest_ != nullptr) latest_->prefetch();
  }

 private:
  const identity::Aead& key_for(std::uint64_t counter);

  struct EpochKey {
    std::uint64_t epoch = 0;
    std::unique_ptr<identity::Aead> aead;
  };

  const identity::Aead* latest_ = nullptr;  // one of keys_
  std::uint64_t latest_epoch_ = 0;
  std::uint64_t newest_epoch_ = 0;  // of an authentic packet
  std::array<EpochKey, 3> keys_;    // the previous, the present and the next
  Secret secret_;
};

}  // namespace seawall::mesh
