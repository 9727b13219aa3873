// What a neighbour's router makes of the sessions that it has with a site's machines.
#pragma once

#include <span>

#include "base/bytes.hpp"
#include "lab/internet/policy.hpp"
#include "lab/internet/twins.hpp"
#include "lab/world/neighbours/flow_filter.hpp"

namespace seawall::lab::world {

/// A bit for each machine of a site.
using MachineSet = std::uint32_t;

struct Adjacency {
  bool connected = false;
  internet::Announcement announcement;
  SharedFlowRoutes flows;
  internet::Announcement ipv6_announcement;

  [[nodiscard]] internet::Announcement of(internet::Family family) const {
    return family == internet::kIpv4 ? announcement : ipv6_announcement;
  }
  /// The better of the two.
  [[nodiscard]] internet::Announcement of_either() const {
    return announcement && ipv6_announcement ? std::min(announcement, ipv6_announcement)
                                             : std::max(announcement, ipv6_announcement);
  }
  bool operator==(const Adjacency&) const = default;
};

/// The route that the router passes on, and whom it sends to.
struct Multipath {
  /// Only the shortest paths share the load. Packets that come while nobody announces go to all that have a
  /// session, or else to all.
  explicit Multipath(std::span<const Adjacency> machines, internet::Family family = internet::kIpv4);

  internet::Announcement best;
  MachineSet next_hops = 0;
};

/// By a hash of addresses and ports, modulo the number of next hops. So any change of them moves most flows,
/// and an ICMP error does not follow the flow that it quotes.
unsigned pick_next_hop(MachineSet next_hops, ByteView ip_packet);

}  // namespace seawall::lab::world
