// Which owners of attempts are still running, and where. An owner is one start of one shard, or a gateway's
// supervisor, and its run is its gateway's run plus a number that says which.
//
// Deaths are announced, and an owner of a gateway with a session counts as alive until then. So news that is
// late can only keep a key "running" for longer.
#pragma once

#include <map>

#include "ipc/shard_id.hpp"
#include "ledger/ledger.pb.h"
#include "mesh/mesh.hpp"

namespace seawall::ledger {

/// Without a shard, it is the supervisor's.
std::uint64_t owner_run(mesh::RunId gateway_run, std::optional<ipc::ShardId> shard);

class LiveOwners {
 public:
  explicit LiveOwners(const mesh::Mesh& mesh) : mesh_(mesh) {}

  void learn(const Owners::Gateway& gateway) { announced_[{gateway.id()}] = gateway; }
  /// All that it has learnt.
  [[nodiscard]] Owners announcement() const;

  /// Nothing if it has ended.
  [[nodiscard]] std::optional<mesh::Address> locate(std::uint64_t run) const;
  /// Those that have been announced, and the supervisors.
  [[nodiscard]] std::vector<std::uint64_t> runs() const;

 private:
  /// Those with a session, and this one.
  [[nodiscard]] std::vector<std::pair<mesh::NodeId, mesh::RunId>> gateways() const;
  [[nodiscard]] const Owners::Gateway* find(mesh::NodeId id, mesh::RunId run) const;

  const mesh::Mesh& mesh_;
  std::map<mesh::NodeId, Owners::Gateway> announced_;
};

}  // namespace seawall::ledger
