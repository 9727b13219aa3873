// The sources whose SYNs pass a closed door, as a Bloom filter of prefixes. With 50,000 of them, about one
// stranger in 2,000 passes too, for each length of prefix.
#pragma once

#include "filter/core/layout.hpp"

namespace seawall::filter {

struct RegularMark {
  uint32_t word;
  uint64_t bits;
};

inline RegularMark mark_of_regular(const State& state, uint32_t address, uint32_t length) {
  const uint64_t prefix = (uint64_t{1} << 32 | address) >> (32 - length);
  const uint64_t hash = scatter(state.geometry.secret, prefix);
  const auto bit = [hash](int shift) { return uint64_t{1} << (hash >> shift & 63); };
  return {static_cast<uint32_t>(hash >> (64 - Regulars::kWordBits)), bit(24) | bit(30) | bit(36) | bit(42)};
}

inline bool is_regular(const State& state, uint32_t address) {
  const auto is_marked = [&](uint8_t length) {
    const RegularMark mark = mark_of_regular(state, address, length);
    return (state.regulars.words[mark.word] & mark.bits) == mark.bits;
  };
  return state.regulars.lengths.find(is_marked) != nullptr;
}

}  // namespace seawall::filter
