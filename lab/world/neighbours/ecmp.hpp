// What a neighbour's router makes of the sessions that it has with a site's machines.
#pragma once

#include <span>

#include "base/bytes.hpp"
#include "lab/internet/policy.hpp"
#include "lab/world/neighbours/flow_filter.hpp"

namespace seawall::lab::world {

/// A bit for each machine of a site.
using MachineSet = std::uint32_t;

struct Adjacency {
  bool connected = false;
  internet::Announcement announcement;
  SharedFlowRoutes flows;

  bool operator==(const Adjacency&) const = default;
};

/// The route that the router passes on, and whom it sends to.
struct Multipath {
  /// Only the shortest paths share the load. Packets that come while nobody announces go to all that have a
  /// session, or else to all.
  explicit Multipath(std::span<const Adjacency> machines);

  internet::Announcement best;
  MachineSet next_hops = 0;
};

/// By a hash of addresses and ports, modulo the number of next hops. So any change of them moves most flows,
/// and an ICMP error does not follow the flow that it quotes.
unsigned pick_next_hop(MachineSet next_hops, ByteView ip_packet);

}  // namespace seawall::lab::world
