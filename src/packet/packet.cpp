#include "packet/packet.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstddef>

#include "packet/checksum.hpp"
#include "packet/extensions.hpp"

namespace seawall::packet {
namespace {

constexpr size_t kQuotedTransportBytes = 8;
constexpr uint8_t kOptionSack = 5;

template <class Header>
const Header* header_of(ByteView bytes) {
  return bytes.size() < sizeof(Header) ? nullptr : reinterpret_cast<const Header*>(bytes.data());
}

/// The new header is zeroed, and the reference is good until `out` grows again.
template <class Header>
Header& append(Bytes& out) {
  out.resize(out.size() + sizeof(Header));
  return *reinterpret_cast<Header*>(&out[out.size() - sizeof(Header)]);
}

void append(Bytes& out, std::initializer_list<uint8_t> bytes) {
  out.insert(out.end(), bytes);
}

bool is_fragment(const Ip& ip) {
  return (ip.fragment & (kMoreFragments | kFragmentOffset)) != 0;
}

bool is_ipv6(ByteView packet) {
  return !packet.empty() && packet[0] >> 4 == 6;
}

void append_ipv4(Bytes& out, const Ip& ip, uint8_t protocol) {
  auto& header = append<Ipv4Header>(out);
  header.version_and_words = 0x45 + ip.options.size() / 4;
  header.id = ip.id;
  header.fragment = ip.fragment;
  header.ttl = ip.ttl;
  header.protocol = protocol;
  header.source = ip.source.v4();
  header.destination = ip.destination.v4();
  out.insert(out.end(), ip.options.begin(), ip.options.end());
}

void append_ipv6(Bytes& out, const Ip& ip, uint8_t protocol) {
  auto& header = append<Ipv6Header>(out);
  header.version_class_and_label = 6U << 28;
  header.next_header = !ip.options.empty() ? ip.first_extension
                       : is_fragment(ip)   ? kFragmentHeader
                                           : protocol;
  header.hop_limit = ip.ttl;
  header.source = ip.source;
  header.destination = ip.destination;
  out.insert(out.end(), ip.options.begin(), ip.options.end());
  if (!is_fragment(ip)) return;
  auto& fragment = append<FragmentHeader>(out);
  fragment.next_header = protocol;
  fragment.offset_and_more = ip.fragment << 3 | ((ip.fragment & kMoreFragments) != 0 ? 1 : 0);
  fragment.id = ip.id;
}

Bytes begin_packet(const Ip& ip, uint8_t protocol, size_t payload_bytes) {
  constexpr size_t kMostHeaderBytes = 120;
  Bytes out;
  out.reserve(kMostHeaderBytes + payload_bytes);
  (ip.is_v4() ? append_ipv4 : append_ipv6)(out, ip, protocol);
  return out;
}

Bytes finish_packet(Bytes out, ByteView payload) {
  out.insert(out.end(), payload.begin(), payload.end());
  if (is_ipv6(out)) {
    reinterpret_cast<Ipv6Header*>(out.data())->payload_bytes = out.size() - sizeof(Ipv6Header);
  } else {
    reinterpret_cast<Ipv4Header*>(out.data())->total_bytes = out.size();
  }
  set_checksums(out);
  return out;
}

/// The headers of a packet that may be cut short, as in an ICMP error. The payload is all that follows them.
std::optional<IpPacket> parse_ipv4_headers(ByteView packet) {
  const auto* header = header_of<Ipv4Header>(packet);
  if (header == nullptr || header->version() != 4) return std::nullopt;
  const size_t header_bytes = header->header_bytes();
  if (header_bytes < sizeof(Ipv4Header) || header_bytes > packet.size()) return std::nullopt;
  return IpPacket{.ip = {.source = uint32_t{header->source},
                         .destination = uint32_t{header->destination},
                         .ttl = header->ttl,
                         .id = header->id,
                         .fragment = header->fragment,
                         .options = packet.first(header_bytes).subspan(sizeof(Ipv4Header))},
                  .protocol = header->protocol,
                  .payload = packet.subspan(header_bytes)};
}

std::optional<IpPacket> parse_ipv6_headers(ByteView packet) {
  const auto* header = header_of<Ipv6Header>(packet);
  if (header == nullptr) return std::nullopt;
  const ByteView rest = packet.subspan(sizeof(Ipv6Header));
  const Extensions passed = walk_extensions(header->next_header, [&](size_t offset) {
    return header_of<ExtensionHeader>(rest.subspan(std::min(offset, rest.size())));
  });
  Ip ip = {.source = header->source, .destination = header->destination, .ttl = header->hop_limit};
  if (passed.bytes > rest.size() || ip.source.is_v4() || ip.destination.is_v4()) return std::nullopt;
  ip.options = rest.first(passed.bytes);
  ip.first_extension = header->next_header;
  const ByteView payload = rest.subspan(passed.bytes);
  const auto* fragment = passed.protocol == kFragmentHeader ? header_of<FragmentHeader>(payload) : nullptr;
  if (fragment == nullptr) return IpPacket{ip, static_cast<uint8_t>(passed.protocol), payload};
  ip.id = fragment->id;
  ip.fragment = fragment->offset_and_more >> 3 | ((fragment->offset_and_more & 1) != 0 ? kMoreFragments : 0);
  return IpPacket{ip, fragment->next_header, payload.subspan(sizeof(FragmentHeader))};
}

std::optional<IpPacket> parse_headers(ByteView packet) {
  return is_ipv6(packet) ? parse_ipv6_headers(packet) : parse_ipv4_headers(packet);
}

ByteView quote_of(ByteView offending) {
  const auto parsed = parse_headers(offending);
  if (!parsed) return {};
  const size_t header_bytes = offending.size() - parsed->payload.size();
  return offending.first(std::min(header_bytes + kQuotedTransportBytes, offending.size()));
}

void append_options(Bytes& out, const TcpOptions& options) {
  if (options.mss) {
    append(out, {kOptionMss, 4});
    append<Be16>(out) = *options.mss;
  }
  if (options.timestamps) {
    if (options.sack_permitted) {
      append(out, {kOptionSackPermitted, 2, kOptionTimestamps, 10});
    } else {
      append(out, {kOptionNop, kOptionNop, kOptionTimestamps, 10});
    }
    append<Be32>(out) = options.timestamps->value;
    append<Be32>(out) = options.timestamps->echo;
  }
  if (options.window_scale) append(out, {kOptionNop, kOptionWindowScale, 3, *options.window_scale});
  if (options.sack_permitted && !options.timestamps) {
    append(out, {kOptionNop, kOptionNop, kOptionSackPermitted, 2});
  }
}

/// As in Linux, a malformed option ends the list and keeps what came before it.
TcpOptions parse_options(ByteView bytes) {
  TcpOptions options;
  while (bytes.size() >= 2 && bytes[0] != kOptionEnd) {
    const uint8_t kind = bytes[0];
    const size_t size = kind == kOptionNop ? 1 : bytes[1];
    if (kind != kOptionNop && (size < 2 || size > bytes.size())) break;
    if (kind == kOptionMss && size == 4) options.mss = *header_of<Be16>(bytes.subspan(2));
    if (kind == kOptionWindowScale && size == 3) options.window_scale = bytes[2];
    if (kind == kOptionSackPermitted && size == 2) options.sack_permitted = true;
    if (kind == kOptionTimestamps && size == 10) {
      options.timestamps = {*header_of<Be32>(bytes.subspan(2)), *header_of<Be32>(bytes.subspan(6))};
    }
    for (size_t block = 0; kind == kOptionSack && block < (size - 2) / 8; ++block) {
      const ByteView edges = bytes.subspan(2 + 8 * block);
      options.sack.at(block) = {*header_of<Be32>(edges), *header_of<Be32>(edges.subspan(4))};
    }
    bytes = bytes.subspan(size);
  }
  return options;
}

/// Where the payload holds its checksum, if it has one.
std::optional<size_t> transport_checksum_offset(const IpPacket& packet) {
  std::optional<size_t> offset;
  if (packet.protocol == kTcp) offset = offsetof(TcpHeader, checksum);
  if (packet.protocol == kUdp) offset = offsetof(UdpHeader, checksum);
  if (packet.protocol == packet.ip.icmp_protocol()) offset = offsetof(IcmpHeader, checksum);
  return offset && !is_fragment(packet.ip) && *offset + 2 <= packet.payload.size() ? offset : std::nullopt;
}

uint16_t transport_sum(const IpPacket& packet) {
  Checksum sum;
  if (packet.protocol != kIcmp) {
    sum.add_pseudo_header(packet.ip.source, packet.ip.destination, packet.protocol, packet.payload.size());
  }
  // The sum is the same in either byte order (RFC 1071, 2), so words are added as they lie.
  const ByteView bytes = packet.payload;
  const size_t in_words = bytes.size() & ~size_t{3};
  Checksum swapped;
  for (size_t at = 0; at < in_words; at += 4) swapped.add(boost::endian::load_little_u32(&bytes[at]));
  sum.add(boost::endian::endian_reverse(static_cast<uint16_t>(~swapped.finish())));
  return sum.add_bytes(bytes.data() + in_words, bytes.size() - in_words).finish();
}

uint16_t header_sum(ByteView packet) {
  return Checksum().add_bytes(packet.data(), header_of<Ipv4Header>(packet)->header_bytes()).finish();
}

}  // namespace

Address address_of(const IpAddress& address) {
  return address.is_v4() ? Address(address.v4()) : *header_of<Be128>(address.bytes());
}

IpAddress ip_address_of(const Address& address) {
  if (address.is_v4()) return IpAddress::from_v4(address.v4());
  Be128 wire{};
  wire = address;
  return IpAddress::from_bytes({reinterpret_cast<const uint8_t*>(&wire), sizeof(wire)});
}

Bytes build_ip(const Ip& ip, uint8_t protocol, ByteView payload) {
  return finish_packet(begin_packet(ip, protocol, payload.size()), payload);
}

Bytes build_tcp(const TcpPacket& tcp) {
  Bytes out = begin_packet(tcp.ip, kTcp, tcp.payload.size());
  const size_t start = out.size();
  auto& header = append<TcpHeader>(out);
  header.source_port = tcp.source_port;
  header.destination_port = tcp.destination_port;
  header.sequence = tcp.sequence;
  header.acknowledgement = tcp.acknowledgement;
  header.flags = tcp.flags;
  header.window = tcp.window;
  append_options(out, tcp.options);
  out[start + offsetof(TcpHeader, words)] = (out.size() - start) / 4 << 4;
  return finish_packet(std::move(out), tcp.payload);
}

Bytes build_udp(const Ip& ip, uint16_t source_port, uint16_t destination_port, ByteView payload) {
  Bytes out = begin_packet(ip, kUdp, payload.size());
  auto& header = append<UdpHeader>(out);
  header.source_port = source_port;
  header.destination_port = destination_port;
  header.total_bytes = sizeof(UdpHeader) + payload.size();
  return finish_packet(std::move(out), payload);
}

Bytes build_icmp(const Ip& ip, uint8_t type, uint8_t code, uint32_t rest, ByteView payload) {
  Bytes out = begin_packet(ip, ip.icmp_protocol(), payload.size());
  append(out, {type, code, 0, 0});
  append<Be32>(out) = rest;
  return finish_packet(std::move(out), payload);
}

Bytes build_too_big(const Ip& ip, uint16_t mtu, ByteView offending) {
  return ip.is_v4() ? build_icmp(ip, kIcmpUnreachable, kIcmpTooBigCode, mtu, quote_of(offending))
                    : build_icmp(ip, kIcmpv6TooBig, 0, mtu, quote_of(offending));
}

Bytes build_unreachable(const Ip& ip, ByteView offending) {
  constexpr uint8_t kHostUnreachable = 1;
  constexpr uint8_t kNoRoute = 0;
  return ip.is_v4() ? build_icmp(ip, kIcmpUnreachable, kHostUnreachable, 0, quote_of(offending))
                    : build_icmp(ip, kIcmpv6Unreachable, kNoRoute, 0, quote_of(offending));
}

Bytes build_frame(const Ethernet& ethernet, ByteView payload) {
  Bytes out;
  out.reserve(sizeof(EthernetHeader) + ethernet.vlans.size() * sizeof(VlanTag) + payload.size());
  append<Mac>(out) = ethernet.destination;
  append<Mac>(out) = ethernet.source;
  for (size_t i = 0; i < ethernet.vlans.size(); ++i) {
    append<Be16>(out) = i + 1 < ethernet.vlans.size() ? kEtherOuterVlan : kEtherVlan;
    append<Be16>(out) = ethernet.vlans[i];
  }
  append<Be16>(out) = ethernet.type != 0 ? ethernet.type : is_ipv6(payload) ? kEtherIpv6 : kEtherIpv4;
  out.insert(out.end(), payload.begin(), payload.end());
  return out;
}

std::optional<IpPacket> parse_ip(ByteView packet) {
  if (packet.size() < sizeof(Ipv4Header)) return std::nullopt;
  const size_t total_bytes =
      is_ipv6(packet)
          ? sizeof(Ipv6Header) + *header_of<Be16>(packet.subspan(offsetof(Ipv6Header, payload_bytes)))
          : header_of<Ipv4Header>(packet)->total_bytes;
  return total_bytes > packet.size() ? std::nullopt : parse_headers(packet.first(total_bytes));
}

std::optional<TcpPacket> parse_tcp(ByteView packet) {
  const auto outer = parse_ip(packet);
  if (!outer || outer->protocol != kTcp || is_fragment(outer->ip)) return std::nullopt;
  const auto* header = header_of<TcpHeader>(outer->payload);
  if (header == nullptr) return std::nullopt;
  const size_t header_bytes = header->header_bytes();
  if (header_bytes < sizeof(TcpHeader) || header_bytes > outer->payload.size()) return std::nullopt;
  return TcpPacket{.ip = outer->ip,
                   .source_port = header->source_port,
                   .destination_port = header->destination_port,
                   .sequence = header->sequence,
                   .acknowledgement = header->acknowledgement,
                   .flags = header->flags,
                   .window = header->window,
                   .options = parse_options(outer->payload.first(header_bytes).subspan(sizeof(TcpHeader))),
                   .payload = outer->payload.subspan(header_bytes)};
}

std::optional<TooBig> parse_too_big(ByteView packet) {
  const auto outer = parse_ip(packet);
  if (!outer || outer->protocol != outer->ip.icmp_protocol() || is_fragment(outer->ip)) return std::nullopt;
  const bool is_v4 = outer->ip.is_v4();
  const auto* icmp = header_of<IcmpHeader>(outer->payload);
  if (icmp == nullptr || (is_v4 ? icmp->type != kIcmpUnreachable || icmp->code != kIcmpTooBigCode
                                : icmp->type != kIcmpv6TooBig)) {
    return std::nullopt;
  }
  const auto quoted = parse_headers(outer->payload.subspan(sizeof(IcmpHeader)));
  if (!quoted || quoted->ip.is_v4() != is_v4 || quoted->protocol != kTcp ||
      quoted->payload.size() < kQuotedTransportBytes) {
    return std::nullopt;
  }
  const auto* ports = header_of<Ports>(quoted->payload);
  return TooBig{.ip = outer->ip,
                .mtu = is_v4 || icmp->unused == 0 ? uint16_t{icmp->mtu} : uint16_t{0xffff},
                .flow = {quoted->ip.destination, quoted->ip.source, ports->destination, ports->source},
                .sequence = *header_of<Be32>(quoted->payload.subspan(sizeof(Ports)))};
}

ByteView ip_of_frame(ByteView frame) {
  for (size_t at = offsetof(EthernetHeader, type); at + 2 <= frame.size(); at += sizeof(VlanTag)) {
    const uint16_t type = *header_of<Be16>(frame.subspan(at));
    if (type == kEtherIpv4 || type == kEtherIpv6) return frame.subspan(at + 2);
    if (type != kEtherVlan && type != kEtherOuterVlan) break;
  }
  return {};
}

bool checksums_hold(ByteView packet) {
  const auto parsed = parse_ip(packet);
  if (!parsed || (parsed->ip.is_v4() && header_sum(packet) != 0)) return false;
  const auto offset = transport_checksum_offset(*parsed);
  if (!offset) return true;
  const bool omitted = parsed->ip.is_v4() && parsed->protocol == kUdp &&
                       *header_of<Be16>(parsed->payload.subspan(*offset)) == 0;
  return omitted || transport_sum(*parsed) == 0;
}

void set_checksums(std::span<uint8_t> packet) {
  const auto parsed = parse_ip(packet);
  if (!parsed) return;
  if (parsed->ip.is_v4()) {
    auto& header = *reinterpret_cast<Ipv4Header*>(packet.data());
    header.checksum = 0;
    header.checksum = header_sum(packet);
  }
  if (const auto offset = transport_checksum_offset(*parsed)) {
    auto& field = *reinterpret_cast<Be16*>(&packet[parsed->payload.data() - packet.data() + *offset]);
    field = 0;
    const uint16_t sum = transport_sum(*parsed);
    field = sum == 0 && parsed->protocol == kUdp ? 0xffff : sum;
  }
}

}  // namespace seawall::packet
