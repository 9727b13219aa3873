// The lab's IPv6 addresses. Each of its IPv4 addresses has a twin, the /48 that 6to4 gives it (RFC 3056). So
// a network of a /16 has a /32, and the twins of reserved addresses lead nowhere either.
#pragma once

#include "base/random.hpp"
#include "packet/packet.hpp"

namespace seawall::internet {

/// Indexes what the lab keeps for each family.
using Family = size_t;
constexpr Family kIpv4 = 0;
constexpr Family kIpv6 = 1;
constexpr size_t kFamilyCount = 2;

inline Family family_of(ByteView ip_packet) {
  return !ip_packet.empty() && ip_packet[0] >> 4 == 6 ? kIpv6 : kIpv4;
}

constexpr std::uint64_t kTwinPrefix = 0x2002;

/// The usual address in the twin, 2002:V4::1.
constexpr packet::Address twin_of(std::uint32_t ipv4) {
  return {kTwinPrefix << 48 | std::uint64_t{ipv4} << 16, 1};
}

/// Any address in any of the twin's /64s.
inline packet::Address anywhere_in_twin(std::uint32_t ipv4, Random& random) {
  return {twin_of(ipv4).high | random.below(1 << 16), random()};
}

inline IpAddress twin_of(const IpAddress& ipv4) {
  return packet::ip_address_of(twin_of(ipv4.v4()));
}

inline Prefix twin_of(const Prefix& ipv4) {
  return {twin_of(ipv4.address()), 16 + ipv4.length()};
}

inline Endpoint in_family_of(const IpAddress& peer, const Endpoint& ipv4) {
  return peer.is_v4() ? ipv4 : Endpoint{twin_of(ipv4.address), ipv4.port};
}

/// The IPv4 address that this is, or is the twin of. Otherwise 0.
constexpr std::uint32_t ipv4_of(const packet::Address& address) {
  return address.is_v4() ? address.v4() : address.high >> 48 == kTwinPrefix ? address.high >> 16 : 0;
}

inline std::uint32_t ipv4_of(const IpAddress& address) {
  return ipv4_of(packet::address_of(address));
}

}  // namespace seawall::internet
