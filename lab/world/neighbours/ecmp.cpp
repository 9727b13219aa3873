#include "lab/world/neighbours/ecmp.hpp"

#include <netinet/in.h>

#include <bit>

#include "base/random.hpp"
#include "packet/headers.hpp"

namespace seawall::lab::world {

Multipath::Multipath(std::span<const Adjacency> machines, internet::Family family) {
  for (const Adjacency& machine : machines) {
    if (const auto route = machine.of(family); route && (!best || *route < *best)) best = route;
  }
  for (size_t place = 0; place < machines.size(); ++place) {
    if (machines[place].connected && machines[place].of(family) == best) next_hops |= 1U << place;
  }
  if (next_hops == 0) next_hops = (1U << machines.size()) - 1;
}

unsigned pick_next_hop(MachineSet next_hops, ByteView ip_packet) {
  if (std::has_single_bit(next_hops)) return std::countr_zero(next_hops);
  using packet::Ipv4Header;
  using packet::Ipv6Header;
  const bool is_v4 = internet::family_of(ip_packet) == internet::kIpv4;
  const size_t source = is_v4 ? offsetof(Ipv4Header, source) : offsetof(Ipv6Header, source);
  const size_t ports = is_v4 ? sizeof(Ipv4Header) : sizeof(Ipv6Header);
  const std::uint8_t protocol =
      ip_packet[is_v4 ? offsetof(Ipv4Header, protocol) : offsetof(Ipv6Header, next_header)];
  const bool has_ports = protocol == IPPROTO_TCP || protocol == IPPROTO_UDP;
  const ByteView key =
      ip_packet.first(std::min<size_t>(ports + (has_ports ? 4 : 0), ip_packet.size())).subspan(source);
  for (auto skip = (stable_hash(as_text(key)) >> 20) % std::popcount(next_hops); skip > 0; --skip)
    next_hops &= next_hops - 1;
  return std::countr_zero(next_hops);
}

}  // namespace seawall::lab::world
