#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace seawall::ipc {

constexpr size_t kMostShards = 254;

/// One start of one shard's process, within a run of its gateway.
struct ShardId {
  std::uint32_t index = 0;
  std::uint32_t generation =
      0;  ///< 1 for the first process with this index, and one more for each successor.

  auto operator<=>(const ShardId&) const = default;
};

}  // namespace seawall::ipc
