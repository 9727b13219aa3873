// A node whose mesh.toml no longer has this gateway says so before it shuts it out. The gateway then sends
// its clients elsewhere.
#pragma once

#include <map>

#include "node/node.hpp"

namespace seawall::gateway {

class Dismissal {
 public:
  explicit Dismissal(node::Node& node);

  /// Whether any notice still holds. A reload of this gateway ends them all.
  bool is_in_force(Instant now);

 private:
  mesh::Mesh& mesh_;
  std::map<config::NodeId, Instant> notices_;  // by sender
};

}  // namespace seawall::gateway
