// Builds and reads whole IP packets, for every program but the filter itself. Numbers are in host order.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "packet/headers.hpp"

namespace seawall::packet {

Address address_of(const IpAddress& address);
IpAddress ip_address_of(const Address& address);

/// The size of an IP header without options, in that address's family.
constexpr size_t ip_header_bytes(const Address& address) {
  return address.is_v4() ? sizeof(Ipv4Header) : sizeof(Ipv6Header);
}

/// A header of the destination's family.
struct Ip {
  Address source;
  Address destination;
  uint8_t ttl = 64;
  uint16_t id = 0;
  uint16_t fragment = kDontFragment;  ///< The flags and the offset, as IPv4 has them.
  /// A multiple of 4 bytes. In IPv6 they are whole extension headers, each of which names what follows it.
  ByteView options;
  uint8_t first_extension = kDestinationOptions;

  [[nodiscard]] bool is_v4() const { return destination.is_v4(); }
  [[nodiscard]] uint8_t icmp_protocol() const { return is_v4() ? kIcmp : kIcmpv6; }
};

struct Timestamps {
  uint32_t value = 0;
  uint32_t echo = 0;

  bool operator==(const Timestamps&) const = default;
};

/// Sequence numbers from `first` up to, and not including, `end`.
struct SequenceRange {
  uint32_t first = 0;
  uint32_t end = 0;

  bool operator==(const SequenceRange&) const = default;
};

struct TcpOptions {
  std::optional<uint16_t> mss;
  std::optional<uint8_t> window_scale;
  bool sack_permitted = false;
  std::optional<Timestamps> timestamps;
  std::array<SequenceRange, 4> sack{};  ///< Read, and never written. Unused blocks are empty.

  bool operator==(const TcpOptions&) const = default;
};

struct TcpPacket {
  Ip ip;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  uint8_t flags = 0;
  uint16_t window = 65535;
  TcpOptions options;  ///< Written as Linux orders them, or without timestamps as Windows does.
  ByteView payload;

  /// The connection, if a client sent this.
  [[nodiscard]] Flow inbound_flow() const {
    return {ip.source, ip.destination, source_port, destination_port};
  }
  /// The connection, if a service sent this.
  [[nodiscard]] Flow outbound_flow() const {
    return {ip.destination, ip.source, destination_port, source_port};
  }
};

struct IpPacket {
  Ip ip;
  uint8_t protocol = 0;
  ByteView payload;
};

/// An ICMP "fragmentation needed" or ICMPv6 "packet too big" error about a packet that a service sent.
struct TooBig {
  Ip ip;
  uint16_t mtu = 0;
  Flow flow;
  uint32_t sequence = 0;  ///< Of the quoted segment.
};

struct Ethernet {
  Mac destination{};
  Mac source{};
  std::vector<uint16_t> vlans;  ///< The outermost first.
  uint16_t type = 0;            ///< Zero means that of the payload's IP version.
};

/// Each of these fills in lengths and checksums.
Bytes build_ip(const Ip& ip, uint8_t protocol, ByteView payload);
Bytes build_tcp(const TcpPacket& tcp);
Bytes build_udp(const Ip& ip, uint16_t source_port, uint16_t destination_port, ByteView payload);
/// ICMP or ICMPv6. `rest` is the second word of the header: the MTU of a "too big" error, or an echo's id and
/// number.
Bytes build_icmp(const Ip& ip, uint8_t type, uint8_t code, uint32_t rest, ByteView payload);
/// Quotes the header of `offending`, an IP packet, and the 8 bytes after it.
Bytes build_too_big(const Ip& ip, uint16_t mtu, ByteView offending);
/// The soft error on which Linux shortens its wait to retransmit. It quotes the same.
Bytes build_unreachable(const Ip& ip, ByteView offending);
Bytes build_frame(const Ethernet& ethernet, ByteView payload);

/// Each takes an IP packet, ignores padding after it, and returns views into it. None looks at checksums.
std::optional<IpPacket> parse_ip(ByteView packet);
std::optional<TcpPacket> parse_tcp(ByteView packet);
std::optional<TooBig> parse_too_big(ByteView packet);

/// What follows the Ethernet header and any VLAN tags, if that is IP. Otherwise empty.
ByteView ip_of_frame(ByteView frame);

/// Whether the checksums of an IP packet are right: its header's, and that of its TCP, UDP or ICMP.
bool checksums_hold(ByteView packet);
/// Recomputes those checksums after an edit. It leaves a malformed packet alone.
void set_checksums(std::span<uint8_t> packet);

}  // namespace seawall::packet
