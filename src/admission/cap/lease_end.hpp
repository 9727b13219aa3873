// Gives a gateway's Lease and Inheritance their datagrams.
#pragma once

#include "admission/cap/inheritance.hpp"
#include "admission/cap/lease.hpp"
#include "admission/supervisor.hpp"
#include "node/node.hpp"

namespace seawall::admission {

class LeaseEnd {
 public:
  /// It also makes the node a registry.
  LeaseEnd(node::Node& node, Counts& counts);

  /// Call it every tick. `may_inherit` is false while the gateways' reservations are in dispute.
  void tick(Supervisor& supervisor, bool may_inherit, Instant now);
  [[nodiscard]] Witness& witness() const { return *witness_; }
  Lease& lease() { return lease_; }

 private:
  node::Node& node_;
  std::shared_ptr<Witness> witness_;
  Lease lease_;
  Inheritance inheritance_;
  Instant next_round_;
};

}  // namespace seawall::admission
