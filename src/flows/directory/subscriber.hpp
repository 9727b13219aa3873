// Keeps a node's copy of the directory in step with the gateways.
//
// A run's flows come from the run itself. If it is gone, they come from any node that offers a later copy,
// so that a site which started afterwards, or was cut off, can still reset the run's clients.
#pragma once

#include <map>

#include "flows/directory/directory.hpp"

namespace seawall::flows {

class Subscriber {
 public:
  Subscriber(mesh::Mesh& mesh, const config::MeshConfig& config, Directory& directory)
      : mesh_(mesh), config_(config), directory_(directory) {}

  void handle_session(const mesh::Peer& peer, Instant now);
  void handle(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now);
  /// Call a few times a second.
  void tick(Instant now);

 private:
  void take_copy(NodeId holder, const Update& update, Instant now);
  /// `known` is our copy so far, if the holder may build on it.
  void subscribe(NodeId holder, RunId run, const Directory::Run* known);
  [[nodiscard]] bool is_running(RunId run) const;

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  Directory& directory_;
  std::map<RunId, NodeId> copy_sources_;  // whom each copy was asked of
};

}  // namespace seawall::flows
