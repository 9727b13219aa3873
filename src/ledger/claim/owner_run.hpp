// An owner of attempts is a gateway's supervisor, or one start of one of its shards. A shard's run is its
// gateway's with a number added to the random part, so it shows both that run and its node (mesh/run_id.hpp).
#pragma once

#include <optional>
#include <span>

#include "ipc/shard_id.hpp"
#include "mesh/mesh.hpp"

namespace seawall::ledger {

/// Without a shard, it is the supervisor's.
std::uint64_t owner_run(mesh::NodeId gateway, mesh::RunId gateway_run, std::optional<ipc::ShardId> shard);

struct OwnerPlace {
  mesh::LaneId lane;
  bool has_ended = false;
};

/// Nothing if `run` is no owner in that run of the gateway. `generations` are its shards' latest that are
/// known, if any. News of them that is late can only make an owner seem to live longer.
std::optional<OwnerPlace> find_owner(std::uint64_t run, mesh::NodeId gateway, mesh::RunId gateway_run,
                                     std::span<const std::uint32_t> generations);

}  // namespace seawall::ledger
