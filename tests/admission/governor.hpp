// A supervisor and its only shard, on one thread.
#pragma once

#include <memory>

#include "admission/shard.hpp"
#include "admission/supervisor.hpp"

namespace seawall::admission {

/// What a gateway's processes would share, on the heap.
struct PrivateMemory {
  PrivateMemory(NodeId self, const config::MeshConfig& config)
      : bytes(Supervisor::bytes_for_histories(self, config)) {}

  /// Most of it is never touched, and calloc() leaves that unmapped.
  std::unique_ptr<Counts, void (*)(void*)> counts{static_cast<Counts*>(std::calloc(1, sizeof(Counts))),
                                                  std::free};
  Bytes bytes;
  Histories histories{bytes};
};

struct Governor {
  Governor(NodeId self, const config::MeshConfig& config, std::uint64_t seed, Instant now)
      : memory(self, config),
        supervisor(self, config, *memory.counts, memory.histories, seed, now),
        shard(0, *memory.counts, memory.histories, seed + 1) {}

  /// Call it every kTickPeriod, and carry out the rest of the orders.
  Supervisor::Orders tick(Instant now) {
    Supervisor::Orders orders = supervisor.tick(now);
    if (const auto summary = shard.allow(orders.allowance, now)) supervisor.handle_summary(0, *summary, now);
    return orders;
  }

  PrivateMemory memory;
  Supervisor supervisor;
  Shard shard;
};

}  // namespace seawall::admission
