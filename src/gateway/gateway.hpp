// The gateway daemon. docs/gateway.md follows a request through it.
#pragma once

#include "node/node.hpp"

namespace seawall::gateway {

/// The hidden command of `seawall` that is one shard.
constexpr const char* kShardCommand = "gateway-shard";

/// The whole life of a shard's process.
void run_shard();

/// Returns after a drain.
void run(const node::Directories& directories);

}  // namespace seawall::gateway
