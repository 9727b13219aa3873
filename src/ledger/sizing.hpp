// What a node's share of the ledger comes to when every origin runs at its cap, and every request has a key.
#pragma once

#include "config/mesh_config.hpp"

namespace seawall::ledger {

struct Sizing {
  /// What an answer is taken to need, compressed, with its share of the journal.
  static constexpr double kAnswerBytes = 1000;

  double keys_per_s = 0;
  double key_bytes = 0;  ///< Of disk. Without them it refuses new keys.
  double answer_bytes = 0;
  double memory_bytes = 0;
};

/// All zero for a node with no seat. It allows for one other node of its seat being down.
Sizing sizing_of(const config::MeshConfig& mesh, config::NodeId node);

}  // namespace seawall::ledger
