// The few TCP segments that Seawall makes without a socket.
#pragma once

#include "base/address.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

inline Bytes segment_to_client(const packet::Flow& flow, std::uint8_t flags, std::uint32_t sequence,
                               std::uint32_t acknowledgement) {
  constexpr std::uint16_t kSomeWindow = 512;
  return packet::build_tcp({.ip = {.source = flow.service, .destination = flow.client},
                            .source_port = flow.service_port,
                            .destination_port = flow.client_port,
                            .sequence = sequence,
                            .acknowledgement = acknowledgement,
                            .flags = flags,
                            .window = kSomeWindow});
}

/// A client accepts a reset only at the exact number that it last acknowledged (RFC 5961). This one
/// acknowledges nothing.
inline Bytes reset_to_client(const packet::Flow& flow, std::uint32_t clients_acknowledgement) {
  return segment_to_client(flow, packet::kRst, clients_acknowledgement, 0);
}

/// Lies just below the start of the stream. A client with the connection open answers with a plain ACK, and
/// one without answers with a reset whose sequence number is `acknowledgement`.
inline Bytes probe_to_client(const packet::Flow& flow, std::uint32_t cookie, std::uint32_t acknowledgement) {
  return segment_to_client(flow, packet::kAck, cookie, acknowledgement);
}

/// Ends the gateway's own socket, as if the client had.
inline Bytes reset_from_client(const packet::Flow& flow, std::uint32_t sequence) {
  return packet::build_tcp({.ip = {.source = flow.client, .destination = flow.service},
                            .source_port = flow.client_port,
                            .destination_port = flow.service_port,
                            .sequence = sequence,
                            .flags = packet::kRst});
}

inline Endpoint service_of(const packet::Flow& flow) {
  return {IpAddress::from_v4(flow.service), flow.service_port};
}

inline Endpoint client_of(const packet::Flow& flow) {
  return {IpAddress::from_v4(flow.client), flow.client_port};
}

}  // namespace seawall::flows
