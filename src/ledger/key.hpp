#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace seawall::ledger {

/// A keyed hash of service, account and Idempotency-Key.
using Key = std::array<std::uint8_t, 16>;

/// Keys are assigned to voters by their first byte.
using Shard = std::uint8_t;
constexpr size_t kShardCount = 256;

inline std::optional<Key> parse_key(std::string_view bytes) {
  Key key;
  if (bytes.size() != key.size()) return std::nullopt;
  std::ranges::copy(bytes, key.begin());
  return key;
}

}  // namespace seawall::ledger
