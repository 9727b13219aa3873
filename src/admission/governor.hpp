// A supervisor and its only shard, on one thread.
#pragma once

#include "admission/shard.hpp"
#include "admission/supervisor.hpp"

namespace seawall::admission {

struct Governor {
  Governor(NodeId self, const config::MeshConfig& config, std::uint64_t seed, Instant now)
      : supervisor(self, config, 1, seed, now), shard(supervisor.sources(), seed + 1) {}
  Governor(const Governor&) = delete;
  Governor& operator=(const Governor&) = delete;

  /// Call it every kTickPeriod, and carry out the rest of the orders.
  Supervisor::Orders tick(Instant now) {
    supervisor.handle_summary(0, shard.summarize(now), now);
    Supervisor::Orders orders = supervisor.tick(now);
    if (auto& allowance = orders.allowances.front()) shard.allow(std::move(*allowance));
    return orders;
  }

  Supervisor supervisor;
  Shard shard;
};

}  // namespace seawall::admission
