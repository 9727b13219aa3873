// Who votes on which key.
//
// Each key has one voter in each seat, and a claim needs a majority of seats. With three origins or more,
// each origin is a seat and its gateways divide the keys. Smaller meshes still get three seats where they
// can, so that one may fail: two origins and the controllers, or the gateways of one origin, with the
// controllers if there are only two of those.
#pragma once

#include <set>
#include <vector>

#include "config/mesh_config.hpp"
#include "ledger/key.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

using config::NodeId;

class Layout {
 public:
  explicit Layout(const Roster& roster);

  /// Nodes work together only while they agree on this.
  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] size_t seat_count() const { return seats_.size(); }
  [[nodiscard]] size_t majority() const { return seats_.size() / 2 + 1; }
  [[nodiscard]] NodeId voter(size_t seat, Shard shard) const {
    return seats_[seat][shard % seats_[seat].size()];
  }
  [[nodiscard]] bool votes_on(NodeId node, Shard shard) const;
  /// All that may hold claims: the voters, and any whose seat has only just gone.
  [[nodiscard]] const std::set<NodeId>& members() const { return members_; }

 private:
  std::vector<std::vector<NodeId>> seats_;
  std::set<NodeId> members_;
  std::uint64_t id_ = 0;
};

}  // namespace seawall::ledger
