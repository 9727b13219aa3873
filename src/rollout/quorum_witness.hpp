// The controller quorum's answers to sites and gateways. A leader may have been deposed without knowing, so
// it does not speak from memory: it reads the store, and answers the questions that had arrived before the
// read began.
#pragma once

#include <map>

#include "rollout/lineage.hpp"
#include "rollout/log_store.hpp"
#include "rollout/subscriber.hpp"

namespace seawall::rollout {

class QuorumWitness {
 public:
  QuorumWitness(mesh::Mesh& mesh, store::Store& store) : mesh_(mesh), store_(store) {}

  void handle_ask(NodeId from, const wire::Ask& ask) { waiting_[from] = vouch_for(ask); }
  /// Call while this controller has a term. A store that may have lost rules vouches for nothing.
  void tick(store::Term term, const Claims& claims, Instant now);

 private:
  mesh::Mesh& mesh_;
  store::Store& store_;
  std::map<NodeId, wire::Answer> waiting_;
  Instant now_;
  Instant next_read_;
  Duration last_read_took_{};
  int reads_in_flight_ = 0;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout
