// Classifies 64 bytes of a text at once. Each answer has a bit for each byte, and the first is the lowest.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace seawall::proxy {

class Lanes {
 public:
  static constexpr size_t kCount = 64;

  /// Null bytes follow a shorter text.
  explicit Lanes(std::string_view text) {
    static_assert(std::endian::native == std::endian::little);
    if (text.size() >= kCount) {
      std::memcpy(&bytes_, text.data(), kCount);
    } else {
      text.copy(reinterpret_cast<char*>(&bytes_), kCount);
    }
  }

  [[nodiscard]] std::uint64_t within(std::uint8_t first, std::uint8_t last) const {
    return __builtin_bit_cast(
        std::uint64_t,
        __builtin_convertvector(bytes_ - first <= static_cast<std::uint8_t>(last - first), Bits));
  }
  [[nodiscard]] std::uint64_t is(std::uint8_t byte) const { return within(byte, byte); }

 private:
  using Vector = std::uint8_t __attribute__((vector_size(kCount)));
  using Bits = bool __attribute__((ext_vector_type(kCount)));

  Vector bytes_{};
};

}  // namespace seawall::proxy
