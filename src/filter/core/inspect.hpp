// The first stage: all that can be said about a frame from its headers and the configuration alone.
#pragma once

#include "filter/core/frame.hpp"
#include "filter/core/ipv6_rule_lookup.hpp"
#include "packet/extensions.hpp"

namespace seawall::filter {

template <class AnyAddress>
struct Inspection {
  /// A drop is final. Any other verdict is what the frame gets if the later stages have no objection.
  Verdict verdict = Verdict::malformed;
  bool is_protected = false;     ///< It is well-formed IP, addressed to one of our prefixes.
  bool is_awaited = false;       ///< It is a stranger's answer to one of the host's sockets.
  bool is_other_family = false;  ///< It is IPv6, and needs an Inspection<Address> instead.
  uint8_t ip_offset = 0;
  uint8_t transport_offset = 0;
  uint8_t option_bytes = 0;
  uint8_t tcp_flags = 0;
  uint8_t next_header = 0;  ///< Of IPv6: what lies at `transport_offset`.
  uint16_t ip_bytes = 0;
  AnyAddress source{};
  uint32_t frame_bytes = 0;
  packet::BasicFlow<AnyAddress> flow;
  uint32_t service_index = 0;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  uint64_t stranger = 0;  ///< For Verdict::host: the network to charge, or zero if the sender is trusted.
};

namespace inspection {

using namespace packet;

constexpr uint64_t stranger_in(uint64_t source) {
  return source >> 8 | uint64_t{1} << 63;
}

/// What the host takes from anyone: TCP to its open ports, and ICMP errors.
template <class Seen>
Verdict for_host(const Policy& policy, const Frame& frame, uint64_t source, uint32_t protocol, Seen& out) {
  const auto has_sender = [&](const auto& network) { return network.matches(out.source); };
  if (policy.family_of(out.source).trusted.find(has_sender) != nullptr) return Verdict::host;
  out.stranger = stranger_in(source);
  const auto* ports = frame.at<const Ports>(header_offset(out.transport_offset));
  if (ports == nullptr) return Verdict::not_for_us;
  if (protocol == kIcmp) return ports->source >> 8 == kIcmpUnreachable ? Verdict::host : Verdict::not_for_us;
  if (protocol == kIcmpv6) return Verdict::host;
  const uint16_t port = ports->destination;
  const bool is_open =
      protocol == kTcp && policy.host_ports.find([&](uint16_t open) { return open == port; }) != nullptr;
  return is_open ? Verdict::host : Verdict::not_for_us;
}

template <class Seen>
bool find_service(const Policy& policy, Seen& out) {
  const auto* service = policy.family_of(out.source).services.find([&](const auto& entry) {
    return entry.port == out.flow.service_port && entry.address == out.flow.service;
  });
  if (service == nullptr) return false;
  out.service_index = service->index % kMaxEndpoints;
  return service->index < kMaxEndpoints || (out.tcp_flags & kSyn) == 0;
}

template <class Seen>
Verdict of_tcp(const Policy& policy, const Frame& frame, uint32_t transport_bytes, Seen& out) {
  const auto* tcp = frame.at<const TcpHeader>(header_offset(out.transport_offset));
  if (tcp == nullptr || tcp->header_bytes() < sizeof(TcpHeader) || tcp->header_bytes() > transport_bytes) {
    return Verdict::malformed;
  }
  out.flow.client_port = tcp->source_port;
  out.flow.service_port = tcp->destination_port;
  out.sequence = tcp->sequence;
  out.acknowledgement = tcp->acknowledgement;
  out.tcp_flags = tcp->flags;
  out.option_bytes = tcp->header_bytes() - sizeof(TcpHeader);
  if (!find_service(policy, out)) return Verdict::closed_port;
  const uint32_t control = out.tcp_flags & (kSyn | kAck | kRst | kFin);
  if (control == kSyn) return Verdict::syn_answered;
  return (control & kSyn) == 0 && (control & (kAck | kRst)) != 0 ? Verdict::established : Verdict::bad_flags;
}

constexpr bool is_too_big(const IcmpHeader& icmp, uint32_t /*family*/) {
  return icmp.type == kIcmpUnreachable && icmp.code == kIcmpTooBigCode;
}
constexpr bool is_too_big(const IcmpHeader& icmp, const Address& /*family*/) {
  return icmp.type == kIcmpv6TooBig;
}

template <class AnyAddress>
struct Quote {
  uint32_t header_bytes = 0;  ///< Zero if it is malformed.
  uint32_t protocol = 0;
  AnyAddress source{};
  AnyAddress destination{};
};

inline Quote<uint32_t> quote_at(const Frame& frame, uint64_t offset, uint32_t /*family*/) {
  const auto* ip = frame.at<const Ipv4Header>(offset);
  if (ip == nullptr || ip->version() != 4) return {};
  return {ip->header_bytes(), ip->protocol, ip->source, ip->destination};
}
/// No reply of ours has extension headers.
inline Quote<Address> quote_at(const Frame& frame, uint64_t offset, const Address& /*family*/) {
  const auto* ip = frame.at<const Ipv6Header>(offset);
  if (ip == nullptr || ip->version() != 6) return {};
  return {sizeof(Ipv6Header), ip->next_header, ip->source, ip->destination};
}

/// Only "too big" is of use. It comes from some router, so it belongs to the flow that it quotes, of which a
/// router need quote no more than 8 bytes of TCP.
template <class Seen>
Verdict of_icmp(const Policy& policy, const Frame& frame, uint32_t transport_bytes, Seen& out) {
  const auto* icmp = frame.at<const IcmpHeader>(header_offset(out.transport_offset));
  if (icmp == nullptr || transport_bytes < sizeof(IcmpHeader)) return Verdict::malformed;
  if (!is_too_big(*icmp, out.source)) return Verdict::wrong_protocol;
  const uint64_t quote_offset = header_offset(out.transport_offset) + sizeof(IcmpHeader);
  const auto quoted = quote_at(frame, quote_offset, out.source);
  const auto* ports = frame.at<const Ports>(quote_offset + quoted.header_bytes);
  if (ports == nullptr || quoted.header_bytes < sizeof(Ipv4Header) ||
      sizeof(IcmpHeader) + quoted.header_bytes + 8 > transport_bytes) {
    return Verdict::malformed;
  }
  if (quoted.protocol != kTcp || quoted.source != out.flow.service) return Verdict::unknown_flow;
  out.flow.client = quoted.destination;
  out.flow.client_port = ports->destination;
  out.flow.service_port = ports->source;
  return find_service(policy, out) ? Verdict::too_big : Verdict::unknown_flow;
}

template <class AnyAddress>
bool is_ours(const Policy& policy, const AnyAddress& address) {
  return policy.family_of(address).prefixes.find(
             [&](const auto& prefix) { return prefix.matches(address); }) != nullptr;
}

/// No client has an address of "this network", loopback, multicast, broadcast or our own.
inline bool is_impossible_source(const Policy& policy, uint32_t source) {
  const uint32_t first = source >> 24;
  return first == 0 || first == 127 || first >> 4 == 14 || source == 0xffffffff || is_ours(policy, source);
}

template <class Memory>
Verdict of_ip(const Memory& memory, const Frame& frame, Inspection<uint32_t>& out) {
  const Policy& policy = memory.state().policy;
  const auto* ip = frame.at<const Ipv4Header>(out.ip_offset);
  if (ip == nullptr || ip->version() != 4) return Verdict::malformed;
  const uint32_t header_bytes = ip->header_bytes();
  out.transport_offset = out.ip_offset + header_bytes;
  out.ip_bytes = ip->total_bytes;
  out.source = ip->source;
  const uint32_t ip_end = out.ip_offset + out.ip_bytes;
  if (ip_end > out.frame_bytes) out.frame_bytes = memory.all_bytes(frame);
  if (header_bytes < sizeof(Ipv4Header) || out.ip_bytes < header_bytes || ip_end > out.frame_bytes) {
    return Verdict::malformed;
  }
  if (!is_ours<uint32_t>(policy, ip->destination)) {
    return for_host(policy, frame, kMappedIpv4 | out.source, ip->is_fragment() ? 0 : ip->protocol, out);
  }
  out.is_protected = true;
  if (ip->is_fragment()) return Verdict::fragment;
  if (ip->protocol != kTcp && ip->protocol != kIcmp) return Verdict::wrong_protocol;
  if (is_impossible_source(policy, out.source)) return Verdict::bad_source;
  out.flow.client = out.source;
  out.flow.service = ip->destination;
  const uint32_t transport_bytes = out.ip_bytes - header_bytes;
  return ip->protocol == kTcp ? of_tcp(policy, frame, transport_bytes, out)
                              : of_icmp(policy, frame, transport_bytes, out);
}

constexpr uint64_t kLinkLocal = uint64_t{0xfe80} << 48;

constexpr bool is_link_local(const Address& address) {
  return address.high >> 54 == kLinkLocal >> 54;
}

/// ::/64 has loopback and the mapped IPv4 addresses. A router may send an error from a link-local one.
inline bool is_impossible_source(const Policy& policy, const Address& source, uint32_t protocol) {
  return source.high == 0 || source.high >> 56 == 0xff || (protocol == kTcp && is_link_local(source)) ||
         is_ours(policy, source);
}

/// A stranger counts under its /48. No router passes on a hop limit of 255, so neighbour discovery counts as
/// link-local whatever its source, and no flood from afar shuts it out.
inline Verdict for_ipv6_host(const Policy& policy, const Frame& frame, const Ipv6Header& ip,
                             Inspection<Address>& out) {
  const Verdict verdict = for_host(policy, frame, out.source.high, out.next_header, out);
  const bool is_on_link = out.next_header == kIcmpv6 && ip.hop_limit == 255;
  if (out.stranger != 0) out.stranger = stranger_in(is_on_link ? kLinkLocal : out.source.high >> 16 << 16);
  return verdict;
}

template <class Memory>
Verdict of_ip(const Memory& memory, const Frame& frame, Inspection<Address>& out) {
  const Policy& policy = memory.state().policy;
  const uint64_t fixed_end = header_offset(out.ip_offset) + sizeof(Ipv6Header);
  const auto* ip = frame.at<const Ipv6Header>(header_offset(out.ip_offset));
  if (ip == nullptr || ip->version() != 6) return Verdict::malformed;
  const uint32_t payload_bytes = ip->payload_bytes;
  const Extensions passed = walk_extensions(ip->next_header, [&](uint64_t offset) {
    return frame.at<const ExtensionHeader>(header_offset(fixed_end + offset));
  });
  out.transport_offset = fixed_end + passed.bytes;
  out.next_header = passed.protocol;
  out.ip_bytes = sizeof(Ipv6Header) + payload_bytes;
  out.source = ip->source;
  out.flow.service = ip->destination;
  keep_in_memory(out);
  if (fixed_end + payload_bytes > out.frame_bytes) out.frame_bytes = memory.all_bytes(frame);
  const uint32_t ip_end = out.ip_offset + out.ip_bytes;
  if (out.transport_offset > ip_end || ip_end > out.frame_bytes) return Verdict::malformed;
  if (!is_ours(policy, out.flow.service)) return for_ipv6_host(policy, frame, *ip, out);
  out.is_protected = true;
  const uint32_t protocol = out.next_header;
  if (protocol == kFragmentHeader) return Verdict::fragment;
  if (protocol == kRoutingHeader || holds_options(protocol)) return Verdict::extension_header;
  if (protocol != kTcp && protocol != kIcmpv6) return Verdict::wrong_protocol;
  if (is_impossible_source(policy, out.source, protocol)) return Verdict::bad_source;
  out.flow.client = out.source;
  const uint32_t transport_bytes = ip_end - out.transport_offset;
  return protocol == kTcp ? of_tcp(policy, frame, transport_bytes, out)
                          : of_icmp(policy, frame, transport_bytes, out);
}

template <class Memory>
Verdict of_frame(const Memory& memory, const Frame& frame, Inspection<uint32_t>& out) {
  constexpr int kMaxVlanTags = 2;
  const auto* ethernet = frame.at<const EthernetHeader>(0);
  if (ethernet == nullptr) return Verdict::malformed;
  uint32_t type = ethernet->type;
  out.ip_offset = sizeof(EthernetHeader);
  for (int i = 0; i < kMaxVlanTags && (type == kEtherVlan || type == kEtherOuterVlan); ++i) {
    const auto* tag = frame.at<const VlanTag>(out.ip_offset);
    if (tag == nullptr) return Verdict::malformed;
    type = tag->type;
    out.ip_offset += sizeof(VlanTag);
  }
  if (type == kEtherIpv4) return of_ip(memory, frame, out);
  out.is_other_family = type == kEtherIpv6;
  return type == kEtherArp || type == kEtherLacp || type == kEtherLldp ? Verdict::host : Verdict::not_for_us;
}

}  // namespace inspection

/// Begins every frame. `result` must be fresh.
template <class Memory>
void inspect(const Memory& memory, const Frame& frame, Inspection<uint32_t>& result) {
  keep_in_memory(result);
  result.frame_bytes = frame.first_bytes();
  result.verdict = inspection::of_frame(memory, frame, result);
  keep_in_memory(result);
}

/// Goes on with a frame of the other family, whose header is at `ip_offset`.
template <class Memory>
void inspect(const Memory& memory, const Frame& frame, uint8_t ip_offset, Inspection<Address>& result) {
  result = {.ip_offset = ip_offset, .frame_bytes = frame.first_bytes()};
  result.verdict = inspection::of_ip(memory, frame, result);
  keep_in_memory(result);
}

/// `offset` is that of the transport header, of a whole packet or a first fragment.
template <class AnyAddress>
void add_transport_facts(const Frame& frame, const Inspection<AnyAddress>& seen, uint64_t offset,
                         Facts& facts) {
  using namespace packet;
  const uint64_t ip_end = seen.ip_offset + seen.ip_bytes;
  const auto* tcp = frame.at<const TcpHeader>(offset);
  if (tcp != nullptr && facts.protocol == kTcp && offset + sizeof(TcpHeader) <= ip_end) {
    facts.tcp_flags = tcp->flags;
    facts.traits |= kHasTcpFlags | kHasPorts;
  }
  if (facts.protocol == kUdp && offset + sizeof(UdpHeader) <= ip_end) facts.traits |= kHasPorts;
  if (const auto* ports = frame.at<const Ports>(offset)) {
    facts.source_port = ports->source;
    facts.destination_port = ports->destination;
  }
}

/// For a frame that is protected.
inline Facts facts_of(const Frame& frame, const Inspection<uint32_t>& seen) {
  using namespace packet;
  Facts facts{};
  const auto* ip = frame.at<const Ipv4Header>(header_offset(seen.ip_offset));
  if (ip == nullptr) return facts;
  facts.length = ip->total_bytes;
  facts.protocol = ip->protocol;
  facts.ttl = ip->ttl;
  facts.traits = ip->is_fragment() ? kIsFragment : kIsWhole;
  if ((ip->fragment & kFragmentOffset) == 0)
    add_transport_facts(frame, seen, header_offset(seen.transport_offset), facts);
  return facts;
}

inline Facts facts_of(const Frame& frame, const Inspection<Address>& seen) {
  using namespace packet;
  Facts facts = {.length = seen.ip_bytes, .protocol = seen.next_header, .traits = kIsWhole};
  if (const auto* ip = frame.at<const Ipv6Header>(header_offset(seen.ip_offset))) facts.ttl = ip->hop_limit;
  uint64_t offset = header_offset(seen.transport_offset);
  if (seen.next_header == kFragmentHeader) {
    facts.traits = kIsFragment;
    const auto* fragment = frame.at<const FragmentHeader>(offset);
    if (fragment == nullptr) return facts;
    facts.protocol = fragment->next_header;
    if (fragment->offset_and_more >> 3 != 0) return facts;
    offset += sizeof(FragmentHeader);
  }
  add_transport_facts(frame, seen, header_offset(offset), facts);
  return facts;
}

}  // namespace seawall::filter
