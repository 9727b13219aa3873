// How bodies are compared. A claim is made before the end of a long body has come, so it covers only the
// start. What is known of the rest, the tail, is stored with the answer.
#pragma once

#include <openssl/sha.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

std::string digest_of(std::string_view bytes);

/// Both are empty without trailers.
struct TrailersDigest {
  std::string digest;
  std::string earlier_digest;  ///< Up to 0.4.0, names were hashed in the case in which they came.

  static TrailersDigest of(std::vector<Field> trailers);
};

/// An application may answer before the body has ended, so this may cover only a part of the tail.
struct TailDigest {
  std::string digest;
  std::uint64_t covered_bytes = 0;
  std::optional<std::uint64_t> whole_bytes;
  std::string earlier_digest;  ///< As in TrailersDigest. It is not stored.

  /// `repeat` is of a whole tail, hashed as far as this one.
  [[nodiscard]] bool fits(const TailDigest& repeat) const {
    return (digest == repeat.digest || digest == repeat.earlier_digest) &&
           (!whole_bytes || whole_bytes == repeat.whole_bytes);
  }
};

class TailHasher {
 public:
  /// Bytes beyond the limit are only counted.
  explicit TailHasher(std::uint64_t limit = std::numeric_limits<std::uint64_t>::max());

  void add(std::string_view bytes);
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  /// Call once.
  TailDigest finish(std::optional<std::uint64_t> whole_bytes, const TrailersDigest& trailers = {});

 private:
  [[nodiscard]] std::string_view covered_part(std::string_view bytes) const;
  [[nodiscard]] std::string digest_with(std::string_view end) const;

  SHA256_CTX hash_{};
  std::uint64_t limit_;
  std::uint64_t bytes_ = 0;
};

}  // namespace seawall::proxy
