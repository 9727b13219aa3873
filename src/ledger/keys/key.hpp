#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.hpp"

namespace seawall::ledger {

/// A keyed hash of service, account and Idempotency-Key.
using Key = std::array<std::uint8_t, 16>;

inline std::optional<Key> parse_key(std::string_view bytes) {
  Key key;
  if (bytes.size() != key.size()) return std::nullopt;
  std::ranges::copy(bytes, key.begin());
  return key;
}

/// It is stored. A voter has only some of the ranges, so the key's own first bytes would not spread.
inline std::uint64_t hash_of(const Key& key) {
  const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(key);
  const __uint128_t product = __uint128_t{low ^ (high * 0x9e3779b97f4a7c15)} * 0xbf58476d1ce4e5b9;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

/// Keys are assigned to voters in ranges, by their first byte.
using Range = size_t;
constexpr size_t kRangeCount = 256;
using RangeSet = std::bitset<kRangeCount>;
template <class Value>
using ByRange = std::array<Value, kRangeCount>;

inline Range range_of(const Key& key) {
  return key.front();
}

/// In order.
inline std::vector<Range> ranges_in(const RangeSet& set) {
  std::vector<Range> ranges;
  for (Range range = 0; range < kRangeCount; ++range) {
    if (set[range]) ranges.push_back(range);
  }
  return ranges;
}

/// A bit for each range.
inline std::string encode_ranges(const RangeSet& set) {
  std::string bytes(kRangeCount / 8, '\0');
  for (Range range = 0; range < kRangeCount; ++range) bytes[range / 8] |= set[range] ? 1 << range % 8 : 0;
  return bytes;
}

inline RangeSet decode_ranges(std::string_view bytes) {
  RangeSet set;
  for (Range range = 0; range < std::min(kRangeCount, 8 * bytes.size()); ++range)
    set[range] = (bytes[range / 8] >> range % 8 & 1) != 0;
  return set;
}

}  // namespace seawall::ledger
