// The gateway daemon. docs/internals/gateway.md follows a request through it.
#pragma once

#include "node/node.hpp"

namespace seawall::gateway {

/// The hidden command of `seawall` that is one shard.
constexpr const char* kShardCommand = "gateway-shard";

/// The whole life of a shard's process.
void run_shard();

/// The hidden command that runs one of handover/socket_store.hpp.
constexpr const char* kSocketStoreCommand = "gateway-socket-store";
void run_socket_store();

/// The hidden command by which a gateway asks the installed program whether it could take over.
constexpr const char* kSuccessorCommand = "gateway-successor";

/// Throws if this program could not read a legacy of that format, or not start with this profile.
void check_as_successor(const node::Directories& directories, int format);

/// Returns after a drain.
void run(const node::Directories& directories);

}  // namespace seawall::gateway
