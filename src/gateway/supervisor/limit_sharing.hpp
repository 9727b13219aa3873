// Makes limits hold across the mesh, and across restarts. A gateway tells the others what its clients spend,
// tells all that it has counted to any that may have missed some, and leaves that to its own next process.
#pragma once

#include <map>

#include "gateway/request_rules.pb.h"
#include "gateway/rule_meters.hpp"
#include "node/node.hpp"

namespace seawall::gateway {

class LimitSharing {
 public:
  LimitSharing(node::Node& node, RuleMeters& meters);
  LimitSharing(const LimitSharing&) = delete;
  LimitSharing& operator=(const LimitSharing&) = delete;
  ~LimitSharing();

  void tell(Instant now);
  void hear(ByteView message, Instant now);

 private:
  void tell_spending();
  [[nodiscard]] bool can_tell(const mesh::Peer& peer) const;
  /// The meters of the sets from `next_set` on, which it advances, until it has `enough`.
  wire::Spending describe(size_t& next_set, int enough, Instant now) const;
  void catch_up(const wire::Spending& spending, Instant described);

  mesh::Mesh& mesh_;
  RuleMeters& meters_;
  Path file_;
  std::map<mesh::NodeId, size_t> next_sets_;  // for each gateway that has yet to hear of some
};

}  // namespace seawall::gateway
