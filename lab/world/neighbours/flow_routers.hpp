// Which Flowspec routes are in force on each link. Every neighbour accepts them, but only some transits
// enforce them, each after its own delay.
#pragma once

#include <mutex>

#include "lab/world/layout.hpp"
#include "lab/world/neighbours/ecmp.hpp"

namespace seawall::lab::world {

/// Any thread may use it.
class FlowRouters {
 public:
  /// The layout must outlive this.
  explicit FlowRouters(const Layout& layout) : layout_(layout), in_force_(layout.topology.links.size()) {}

  /// What the link's router now holds from each machine. From one that sends too many it keeps none.
  void hear(LinkIndex link, std::span<const Adjacency> machines, Instant at);
  /// By link, with null where there are none.
  std::vector<SharedFlowRoutes> in_force(Instant now);

 private:
  const Layout& layout_;
  std::mutex mutex_;
  std::multimap<Instant, std::pair<LinkIndex, SharedFlowRoutes>> pending_;
  std::vector<SharedFlowRoutes> in_force_;
};

}  // namespace seawall::lab::world
