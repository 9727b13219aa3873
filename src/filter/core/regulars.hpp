// The sources whose SYNs pass a closed door, as a Bloom filter of prefixes. With 50,000 of them, about one
// stranger in 2,000 passes too, for each length of prefix.
#pragma once

#include "filter/core/layout.hpp"

namespace seawall::filter {

struct RegularMark {
  uint32_t word;
  uint64_t bits;
};

inline RegularMark mark_of_prefix(const State& state, uint64_t prefix) {
  const uint64_t hash = scatter(state.geometry.secret, prefix);
  const auto bit = [hash](int shift) { return uint64_t{1} << (hash >> shift & 63); };
  return {static_cast<uint32_t>(hash >> (64 - Regulars::kWordBits)), bit(24) | bit(30) | bit(36) | bit(42)};
}

inline RegularMark mark_of_regular(const State& state, uint32_t address, uint32_t length) {
  return mark_of_prefix(state, (uint64_t{1} << 32 | address) >> (32 - length));
}

/// `length` is at most 64.
inline RegularMark mark_of_regular(const State& state, const Address& address, uint32_t length) {
  const uint64_t network = length == 0 ? 0 : address.high >> (64 - length);
  return mark_of_prefix(state, scatter(state.geometry.secret, network) + length);
}

template <class AnyAddress>
bool is_regular(const State& state, const AnyAddress& address) {
  const auto is_marked = [&](uint8_t length) {
    const RegularMark mark = mark_of_regular(state, address, length);
    return (state.regulars.words[mark.word] & mark.bits) == mark.bits;
  };
  if constexpr (kIsIpv6<AnyAddress>) return state.regulars.ipv6_lengths.find(is_marked) != nullptr;
  return state.regulars.lengths.find(is_marked) != nullptr;
}

}  // namespace seawall::filter
