#include "lab/world/neighbours/ecmp.hpp"

#include <netinet/in.h>

#include <bit>

#include "base/random.hpp"
#include "packet/headers.hpp"

namespace seawall::lab::world {

Multipath::Multipath(std::span<const Adjacency> machines) {
  for (const Adjacency& machine : machines) {
    if (machine.announcement && (!best || *machine.announcement < *best)) best = machine.announcement;
  }
  for (size_t place = 0; place < machines.size(); ++place) {
    if (machines[place].connected && machines[place].announcement == best) next_hops |= 1U << place;
  }
  if (next_hops == 0) next_hops = (1U << machines.size()) - 1;
}

unsigned pick_next_hop(MachineSet next_hops, ByteView ip_packet) {
  if (std::has_single_bit(next_hops)) return std::countr_zero(next_hops);
  constexpr size_t kSource = offsetof(packet::Ipv4Header, source);
  const std::uint8_t protocol = ip_packet[offsetof(packet::Ipv4Header, protocol)];
  const bool has_ports = protocol == IPPROTO_TCP || protocol == IPPROTO_UDP;
  const ByteView key =
      ip_packet.subspan(kSource, std::min<size_t>(has_ports ? 12 : 8, ip_packet.size() - kSource));
  for (auto skip = (stable_hash(as_text(key)) >> 20) % std::popcount(next_hops); skip > 0; --skip)
    next_hops &= next_hops - 1;
  return std::countr_zero(next_hops);
}

}  // namespace seawall::lab::world
