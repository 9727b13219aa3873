// The gateway daemon. docs/gateway.md follows a request through it.
#pragma once

#include "node/node.hpp"

namespace seawall::gateway {

/// The hidden command of `seawall` that is one worker process.
constexpr const char* kWorkerCommand = "gateway-worker";

/// Returns after a drain.
void run(const node::Directories& directories);

}  // namespace seawall::gateway
