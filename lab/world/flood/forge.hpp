// Makes the packets of one attack. All of them are addressed to the lab's own anycast address, which is a
// constant: nothing here takes a target. Wherever an attacker could, they look like the clean clients'
// packets.
#pragma once

#include "lab/internet/attack.hpp"
#include "lab/internet/weighted.hpp"
#include "lab/traffic/population.hpp"
#include "lab/world/layout.hpp"
#include "packet/packet.hpp"

namespace seawall::lab::world {

constexpr std::uint32_t kMarkMultiplier = 0x9e3779b1;

/// The sequence number of a flood segment. It looks random, and lets the lab know its own packets again.
constexpr std::uint32_t marked_sequence(const packet::Address& source, std::uint16_t source_port) {
  return (source.v4() ^ source_port) * kMarkMultiplier;
}

/// Any thread may use it, with a generator of its own.
class Forge {
 public:
  /// The layout and the population must outlive this.
  Forge(const Layout& layout, const traffic::Population& population, const scenario::Attack& attack);

  /// An IP packet from that network.
  [[nodiscard]] Bytes make(const internet::AttackSource& source, Random& random,
                           Family family = internet::kIpv4) const;

 private:
  [[nodiscard]] std::uint32_t address_in(NetworkIndex network, Random& random) const;
  [[nodiscard]] packet::Address source_address(const internet::AttackSource& source, Random& random,
                                               Family family) const;
  [[nodiscard]] size_t packet_bytes(scenario::Vector vector, Random& random) const;
  [[nodiscard]] packet::TcpPacket segment(const packet::Ip& ip, std::uint8_t flags, Random& random) const;
  [[nodiscard]] Bytes tcp(const packet::Ip& ip, std::uint8_t flags, size_t bytes, Random& random) const;
  [[nodiscard]] Bytes malformed(const packet::Ip& ip, size_t bytes, Random& random) const;
  [[nodiscard]] ByteView filler(size_t packet_bytes, size_t header_bytes) const;

  const Layout& layout_;
  const traffic::Population& population_;
  scenario::Attack attack_;
  internet::Weighted vectors_;
  std::vector<NetworkIndex> forged_networks_;  // Drawn as clients are, so an even pick has their skew.
  std::array<std::vector<packet::Address>, internet::kFamilyCount> clients_;
  internet::PacketSizes sizes_;
  Bytes filler_;
};

}  // namespace seawall::lab::world
