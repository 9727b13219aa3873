// The controller quorum's answers to sites and gateways. A leader may have been deposed without knowing, so
// it does not speak from memory: it reads the store, and answers the questions that had arrived before the
// read began.
#pragma once

#include <map>

#include "rollout/log_store.hpp"
#include "rollout/subscriber.hpp"

namespace seawall::rollout {

class QuorumWitness {
 public:
  QuorumWitness(mesh::Mesh& mesh, store::Store& store) : mesh_(mesh), store_(store) {}

  void handle_ask(NodeId from, const wire::Ask& ask) { waiting_[from] = vouch_for(ask); }
  /// `seen` is a version that nodes are known to have. A store that lacks it has lost data, and proves
  /// nothing.
  void tick(Version seen, Instant now);

 private:
  mesh::Mesh& mesh_;
  store::Store& store_;
  std::map<NodeId, wire::Answer> waiting_;
  Instant next_read_;
  int reads_in_flight_ = 0;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout
