// Asks the kernel whether a stranger's packet answers something that the host itself has sent.
#pragma once

#include "filter/xdp/memory.hpp"

namespace seawall::filter {

/// A socket that is not connected does not say whom it asked, so only DNS and NTP servers may reach it, and
/// only on a port that Linux picks for clients. One that is bound to an address, as the mesh's is, stays
/// shut.
inline bool is_reply_to_a_client(const packet::Ports& ports) {
  constexpr uint16_t kDns = 53;
  constexpr uint16_t kNtp = 123;
  constexpr uint16_t kFirstEphemeral = 32768;
  return (ports.source == kDns || ports.source == kNtp) && ports.destination >= kFirstEphemeral;
}

template <long kLookup>
[[gnu::always_inline]] inline bool finds_socket(xdp_md* context, const bpf_sock_tuple& tuple,
                                                uint64_t tuple_bytes, bool is_reply) {
  auto* socket =
      bpf::call<kLookup, bpf_sock*>(context, &tuple, tuple_bytes, int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  if (socket == nullptr) return false;
  const bool is_connected = load(socket->dst_port) != 0;
  const bool has_no_address = load(socket->src_ip4) == 0;  // Linux sets it for a bound IPv6 socket too
  bpf::call<BPF_FUNC_sk_release>(socket);
  return is_connected || (is_reply && has_no_address);
}

/// Both kinds of tuple are laid out as on the wire: two addresses, and then two ports.
template <class Header, class Tuple>
[[gnu::always_inline]] inline bool reaches_socket(xdp_md* context, const Header& ip, uint32_t protocol,
                                                  const packet::Ports& ports) {
  bpf_sock_tuple tuple;
  auto* bytes = reinterpret_cast<uint8_t*>(&tuple);
  __builtin_memcpy(bytes, &ip.source, sizeof(Tuple) - sizeof(ports));
  __builtin_memcpy(bytes + sizeof(Tuple) - sizeof(ports), &ports, sizeof(ports));
  if (protocol == packet::kTcp)
    return finds_socket<BPF_FUNC_sk_lookup_tcp>(context, tuple, sizeof(Tuple), false);
  return protocol == packet::kUdp &&
         finds_socket<BPF_FUNC_sk_lookup_udp>(context, tuple, sizeof(Tuple), is_reply_to_a_client(ports));
}

/// For a frame that is well-formed IP.
[[gnu::always_inline]] inline bool is_awaited(xdp_md* context, uint64_t ip_offset,
                                              uint64_t transport_offset) {
  using namespace packet;
  const Frame frame = first_buffer(context);
  const auto* ports = frame.at<const Ports>(transport_offset);
  const auto* ip = frame.at<const Ipv4Header>(ip_offset);
  if (ports == nullptr || ip == nullptr) return false;
  if (ip->version() == 4) {
    return !ip->is_fragment() &&
           reaches_socket<Ipv4Header, decltype(bpf_sock_tuple::ipv4)>(context, *ip, ip->protocol, *ports);
  }
  const auto* ip6 = frame.at<const Ipv6Header>(ip_offset);
  return ip6 != nullptr &&
         reaches_socket<Ipv6Header, decltype(bpf_sock_tuple::ipv6)>(context, *ip6, ip6->next_header, *ports);
}

}  // namespace seawall::filter
