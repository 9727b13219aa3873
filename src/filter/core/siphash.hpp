// SipHash of a message of whole words less a byte. With 15 bytes it takes only two compressions.
#pragma once

#include <stdint.h>

namespace seawall::filter {

/// `Word` is uint64_t, or a vector of them. `low` and `high` hold the last 15 bytes, little-endian, and
/// `before` any that precede them.
template <int kCompressionRounds = 1, int kFinalRounds = 3, class Word, class... Words>
[[gnu::always_inline]] constexpr void siphash15(const Word& key0, const Word& key1, const Word& low,
                                                const Word& high, Word& out, const Words&... before) {
  Word v0 = key0 ^ 0x736f6d6570736575;
  Word v1 = key1 ^ 0x646f72616e646f6d;
  Word v2 = key0 ^ 0x6c7967656e657261;
  Word v3 = key1 ^ 0x7465646279746573;
  const auto rotate = [](Word& word, int bits) { word = word << bits | word >> (64 - bits); };
  const auto mix = [&](Word& sum, Word& other, int bits) {
    sum += other;
    rotate(other, bits);
    other ^= sum;
  };
  const auto rounds = [&](int count) {
#pragma unroll 4
    for (int i = 0; i < count; ++i) {
      mix(v0, v1, 13);
      rotate(v0, 32);
      mix(v2, v3, 16);
      mix(v0, v3, 21);
      mix(v2, v1, 17);
      rotate(v2, 32);
    }
  };
  const auto absorb = [&](const Word& word) {
    v3 ^= word;
    rounds(kCompressionRounds);
    v0 ^= word;
  };
  (absorb(before), ...);
  absorb(low);
  absorb(high | uint64_t{15 + 8 * sizeof...(before)} << 56);
  v2 ^= 0xff;
  rounds(kFinalRounds);
  out = v0 ^ v1 ^ v2 ^ v3;
}

}  // namespace seawall::filter
