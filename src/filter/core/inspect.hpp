// The first stage: all that can be said about a frame from its headers and the configuration alone.
#pragma once

#include "filter/core/frame.hpp"
#include "filter/core/rule_lookup.hpp"

namespace seawall::filter {

struct Inspection {
  /// A drop is final. Any other verdict is what the frame gets if the later stages have no objection.
  Verdict verdict = Verdict::malformed;
  bool is_protected = false;  ///< It is well-formed IPv4, addressed to one of our prefixes.
  bool is_awaited = false;    ///< It is a stranger's answer to one of the host's sockets.
  uint8_t ip_offset = 0;
  uint8_t transport_offset = 0;
  uint8_t option_bytes = 0;
  uint8_t tcp_flags = 0;
  uint16_t ip_bytes = 0;
  uint32_t source = 0;
  uint32_t frame_bytes = 0;
  packet::Ipv4Flow flow;
  uint32_t service_index = 0;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  uint64_t stranger = 0;  ///< For Verdict::host: the network to charge, or zero if the sender is trusted.
};

namespace inspection {

using namespace packet;

/// What the host takes from anyone: TCP to its open ports, and ICMP errors.
inline Verdict for_host(const Policy& policy, const Frame& frame, uint64_t source, uint32_t protocol,
                        Inspection& out) {
  if (policy.trusted.find([&](const auto& network) { return network.matches(source); }) != nullptr) {
    return Verdict::host;
  }
  out.stranger = source >> 8 | uint64_t{1} << 63;
  const auto* ports = frame.at<const Ports>(header_offset(out.transport_offset));
  if (ports == nullptr) return Verdict::not_for_us;
  if (protocol == kIcmp) return ports->source >> 8 == kIcmpUnreachable ? Verdict::host : Verdict::not_for_us;
  if (protocol == kIcmpv6) return Verdict::host;
  const uint16_t port = ports->destination;
  const bool is_open =
      protocol == kTcp && policy.host_ports.find([&](uint16_t open) { return open == port; }) != nullptr;
  return is_open ? Verdict::host : Verdict::not_for_us;
}

inline Verdict of_ipv6(const Policy& policy, const Frame& frame, Inspection& out) {
  const auto* ip = frame.at<const Ipv6Header>(out.ip_offset);
  if (ip == nullptr) return Verdict::malformed;
  out.transport_offset = out.ip_offset + sizeof(Ipv6Header);
  return for_host(policy, frame, ip->source.high, ip->next_header, out);
}

inline bool find_service(const Policy& policy, Inspection& out) {
  const ServiceEntry* service = policy.services.find([&](const ServiceEntry& entry) {
    return entry.port == out.flow.service_port && entry.address == out.flow.service;
  });
  if (service == nullptr) return false;
  out.service_index = service->index % kMaxServices;
  return service->index < kMaxServices || (out.tcp_flags & kSyn) == 0;
}

inline Verdict of_tcp(const Policy& policy, const Frame& frame, uint32_t transport_bytes, Inspection& out) {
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

/// Only "too big" is of use. It comes from some router, so it belongs to the flow that it quotes, of which a
/// router need quote no more than 8 bytes of TCP.
inline Verdict of_icmp(const Policy& policy, const Frame& frame, uint32_t transport_bytes, Inspection& out) {
  const auto* icmp = frame.at<const IcmpHeader>(header_offset(out.transport_offset));
  if (icmp == nullptr || transport_bytes < sizeof(IcmpHeader)) return Verdict::malformed;
  if (icmp->type != kIcmpUnreachable || icmp->code != kIcmpTooBigCode) return Verdict::wrong_protocol;
  const uint64_t quote_offset = header_offset(out.transport_offset) + sizeof(IcmpHeader);
  const auto* quoted = frame.at<const Ipv4Header>(quote_offset);
  if (quoted == nullptr) return Verdict::malformed;
  const uint32_t quoted_header_bytes = quoted->header_bytes();
  const auto* ports = frame.at<const Ports>(quote_offset + quoted_header_bytes);
  if (ports == nullptr || quoted_header_bytes < sizeof(Ipv4Header) ||
      sizeof(IcmpHeader) + quoted_header_bytes + 8 > transport_bytes) {
    return Verdict::malformed;
  }
  if (quoted->protocol != kTcp || quoted->source != out.flow.service) return Verdict::unknown_flow;
  out.flow.client = quoted->destination;
  out.flow.client_port = ports->destination;
  out.flow.service_port = ports->source;
  return find_service(policy, out) ? Verdict::too_big : Verdict::unknown_flow;
}

inline bool is_ours(const Policy& policy, uint32_t address) {
  return policy.prefixes.find([&](const auto& prefix) { return prefix.matches(address); }) != nullptr;
}

/// No client has an address of "this network", loopback, multicast, broadcast or our own.
inline bool is_impossible_source(const Policy& policy, uint32_t source) {
  const uint32_t first = source >> 24;
  return first == 0 || first == 127 || first >> 4 == 14 || source == 0xffffffff || is_ours(policy, source);
}

template <class Memory>
Verdict of_ipv4(const Memory& memory, const Frame& frame, Inspection& out) {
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
  if (!is_ours(policy, ip->destination)) {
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

template <class Memory>
Verdict of_frame(const Memory& memory, const Frame& frame, Inspection& out) {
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
  if (type == kEtherIpv4) return of_ipv4(memory, frame, out);
  if (type == kEtherIpv6) return of_ipv6(memory.state().policy, frame, out);
  return type == kEtherArp || type == kEtherLacp || type == kEtherLldp ? Verdict::host : Verdict::not_for_us;
}

}  // namespace inspection

/// `result` must be fresh.
template <class Memory>
void inspect(const Memory& memory, const Frame& frame, Inspection& result) {
  keep_in_memory(result);
  result.frame_bytes = frame.first_bytes();
  result.verdict = inspection::of_frame(memory, frame, result);
  keep_in_memory(result);
}

/// For a frame that is protected.
inline Facts facts_of(const Frame& frame, const Inspection& seen) {
  using namespace packet;
  Facts facts{};
  const auto* ip = frame.at<const Ipv4Header>(header_offset(seen.ip_offset));
  if (ip == nullptr) return facts;
  facts.length = ip->total_bytes;
  facts.protocol = ip->protocol;
  facts.ttl = ip->ttl;
  facts.traits = ip->is_fragment() ? kIsFragment : kIsWhole;
  if ((ip->fragment & kFragmentOffset) != 0) return facts;

  const uint32_t transport_bytes = facts.length - ip->header_bytes();
  const uint64_t offset = header_offset(seen.transport_offset);
  const auto* tcp = frame.at<const TcpHeader>(offset);
  if (tcp != nullptr && facts.protocol == kTcp && transport_bytes >= sizeof(TcpHeader)) {
    facts.tcp_flags = tcp->flags;
    facts.traits |= kHasTcpFlags | kHasPorts;
  }
  if (facts.protocol == kUdp && transport_bytes >= sizeof(UdpHeader)) facts.traits |= kHasPorts;
  if (const auto* ports = frame.at<const Ports>(offset)) {
    facts.source_port = ports->source;
    facts.destination_port = ports->destination;
  }
  return facts;
}

}  // namespace seawall::filter
