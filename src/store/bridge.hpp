// Carries etcd's connections between controllers through the mesh.
//
// So etcd needs no port and no certificates, it keeps its pace on a lossy path, and a controller that freezes
// takes its member out of the quorum with it, instead of leaving it to lead.
#pragma once

#include <memory>

#include "node/node.hpp"
#include "store/epoch.hpp"

namespace seawall::store {

namespace wire {
class Chunk;
}

class Bridge {
 public:
  Bridge(node::Node& node, const Path& socket_folder);
  ~Bridge();

  /// Ends all connections. From now on it carries only those of this epoch.
  void enter(Epoch epoch);
  void receive(config::NodeId from, const wire::Chunk& chunk);

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace seawall::store
