#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace seawall::ipc {

constexpr size_t kMostShards = 254;

/// One start of one shard's process, within a run of its gateway.
struct ShardId {
  std::uint32_t index = 0;
  std::uint32_t generation =
      0;  ///< 1 for the first process with this index, and one more for each successor.

  auto operator<=>(const ShardId&) const = default;
};

/// How long a shard may outlive its supervisor, to finish its requests. Peers end their sessions by then.
constexpr Duration kLongestOrphanhood = 10s;

}  // namespace seawall::ipc
