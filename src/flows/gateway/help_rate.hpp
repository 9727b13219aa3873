// How many probes and nudges a second a shard may send. They answer loss, but enough of them cause it: at 4
// million connections the most that helps is ten times all other traffic. So the rate is congestion
// controlled, as TCP's is. It rises while it is all used, and falls while sites or the paths to them are
// queueing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "mesh/mesh.hpp"

namespace seawall::flows {

class HelpRate {
 public:
  /// Call for each reachable site, before each adjust().
  void note_site(const mesh::Peer& site, bool is_short_of_cpu);
  /// Call five times a second.
  void adjust(size_t flows, bool is_all_used);
  [[nodiscard]] double packets_per_s(size_t flows) const;

 private:
  absl::flat_hash_map<mesh::NodeId, Duration> unloaded_round_trips_;
  size_t sites_ = 0;
  size_t congested_sites_ = 0;
  double allowed_ = 0;
};

}  // namespace seawall::flows
