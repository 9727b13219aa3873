// The few packets that Seawall makes without a socket.
#pragma once

#include "base/address.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

inline Bytes segment_to_client(const packet::Flow& flow, std::uint8_t flags, std::uint32_t sequence,
                               std::uint32_t acknowledgement, ByteView payload = {}) {
  constexpr std::uint16_t kSomeWindow = 512;
  return packet::build_tcp({.ip = {.source = flow.service, .destination = flow.client},
                            .source_port = flow.service_port,
                            .destination_port = flow.client_port,
                            .sequence = sequence,
                            .acknowledgement = acknowledgement,
                            .flags = flags,
                            .window = kSomeWindow,
                            .payload = payload});
}

/// A client accepts a reset only at the exact number that it last acknowledged (RFC 5961). This one
/// acknowledges nothing.
inline Bytes reset_to_client(const packet::Flow& flow, std::uint32_t clients_acknowledgement) {
  return segment_to_client(flow, packet::kRst, clients_acknowledgement, 0);
}

/// `old_sequence` is one that the client has already acknowledged, such as the cookie. A client with the
/// connection open answers with a plain ACK, and one without answers with a reset whose sequence number is
/// `acknowledgement`.
inline Bytes probe_to_client(const packet::Flow& flow, std::uint32_t old_sequence,
                             std::uint32_t acknowledgement) {
  return segment_to_client(flow, packet::kAck, old_sequence, acknowledgement);
}

/// Linux answers two bare probes a second, and every one that repeats a byte (RFC 1122, 4.2.3.6).
inline Bytes probe_with_a_byte(const packet::Flow& flow, std::uint32_t old_sequence,
                               std::uint32_t acknowledgement) {
  constexpr std::array<std::uint8_t, 1> kByte{};
  return segment_to_client(flow, packet::kAck, old_sequence, acknowledgement, kByte);
}

inline Bytes segment_from_client(const packet::Flow& flow, std::uint8_t flags, std::uint32_t sequence) {
  return packet::build_tcp({.ip = {.source = flow.client, .destination = flow.service},
                            .source_port = flow.client_port,
                            .destination_port = flow.service_port,
                            .sequence = sequence,
                            .flags = flags});
}

inline Bytes closed_window_from_client(const packet::Flow& flow, std::uint32_t sequence,
                                       std::uint32_t acknowledgement) {
  return packet::build_tcp({.ip = {.source = flow.client, .destination = flow.service},
                            .source_port = flow.client_port,
                            .destination_port = flow.service_port,
                            .sequence = sequence,
                            .acknowledgement = acknowledgement,
                            .flags = packet::kAck,
                            .window = 0});
}

/// Ends the gateway's own socket, as if the client had.
inline Bytes reset_from_client(const packet::Flow& flow, std::uint32_t sequence) {
  return segment_from_client(flow, packet::kRst, sequence);
}

/// An ICMP "host unreachable" to the sender of `lost`, a segment made above. It is a soft error, which ends
/// no connection (RFC 1122). If it names the oldest byte that Linux is retransmitting, Linux halves its wait.
inline Bytes nudge_about(ByteView lost) {
  const packet::Ip ip = packet::parse_ip(lost).value().ip;
  return packet::build_unreachable({.source = ip.destination, .destination = ip.source}, lost);
}

inline Endpoint service_of(const packet::Flow& flow) {
  return {ip_address_of(flow.service), flow.service_port};
}

inline Endpoint client_of(const packet::Flow& flow) {
  return {ip_address_of(flow.client), flow.client_port};
}

}  // namespace seawall::flows
