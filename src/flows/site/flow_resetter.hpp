// Tells the clients of a gateway that is gone, without waiting for their next packet.
//
// A client that sent something while the verdict was pending is reset at once, because its backoff may be
// long. The others are idle, or wait for an answer, and no site knows the number at which they would accept a
// reset. They are probed instead, and the ACK that comes back draws a reset from whichever site it reaches.
#pragma once

#include <map>

#include "flows/site/roster.hpp"

namespace seawall::flows {

class FlowResetter {
 public:
  FlowResetter(NodeId self, const config::MeshConfig& config, const Directory& directory,
               const Roster& roster, Edge& edge)
      : self_(self), config_(config), directory_(directory), roster_(roster), edge_(edge) {}

  /// Call ten times a second.
  void tick(Instant now);

 private:
  struct Case {
    Instant next_round;
    size_t rounds = 0;
    std::vector<std::pair<packet::Flow, std::uint32_t>> to_probe;
  };

  void begin_round(const Directory::Run& run, Case& open_case, Instant now) const;

  NodeId self_;
  const config::MeshConfig& config_;
  const Directory& directory_;
  const Roster& roster_;
  Edge& edge_;
  std::map<RunId, Case> cases_;
};

}  // namespace seawall::flows
