// One small site with one service on both families and one gateway, and the frames that its clients send.
#pragma once

#include "base/time.hpp"
#include "config/mesh_config.hpp"
#include "filter/door.hpp"
#include "packet/packet.hpp"

namespace seawall::filter::example {

constexpr uint32_t kService = 0xcb007101;    // 203.0.113.1
constexpr uint32_t kClient = 0xc6336407;     // 198.51.100.7
constexpr uint32_t kHost = 0xc0000201;       // 192.0.2.1
constexpr uint32_t kNeighbour = 0xc0000202;  // 192.0.2.2
constexpr uint32_t kGateway = 0x0a000005;    // 10.0.0.5
constexpr packet::Flow kFlow = {kClient, kService, 40000, 443};
constexpr packet::Address kService6 = {0x20010db8ffff0000, 1};
constexpr packet::Address kClient6 = {0x3fff000100020003, 7};
constexpr packet::Flow kFlow6 = {kClient6, kService6, 40000, 443};
constexpr packet::Mac kHostMac = {{2, 0, 0, 0, 0, 1}};
constexpr packet::Mac kNeighbourMac = {{2, 0, 0, 0, 0, 2}};
constexpr size_t kMaxPacketBytes = 1380;
constexpr uint32_t kIsn = 1000;
constexpr GatewaySlot kSlot = 3;
constexpr CookieKeys kKeys = {.keys = {{11, 12}, {13, 14}}, .signing = 1};
constexpr packet::TcpOptions kLinuxOptions = {1460, 7, true, packet::Timestamps{555, 0}};
constexpr packet::TcpOptions kWindowsOptions = {1460, 8, true};

inline Endpoint service() {
  return {IpAddress::from_v4(kService), 443};
}

inline Endpoint service6() {
  return {ip_address_of(kService6), 443};
}

inline config::MeshConfig mesh() {
  config::MeshConfig mesh;
  mesh.prefixes = {*Prefix::parse("203.0.113.0/24"), *Prefix::parse("2001:db8:ffff::/48")};
  mesh.services = {{.name = "api", .endpoint = service(), .second_address = service6().address}};
  mesh.sites.emplace_back().machines.emplace_back().neighbours = {
      {.name = "transit", .address = IpAddress::from_v4(kNeighbour), .interface = "up0"}};
  mesh.origins.emplace_back().gateways.emplace_back().address = IpAddress::from_v4(kGateway);
  mesh.filter.flows = 1000;
  return mesh;
}

/// Opens the door and the gate of a Tables or a Dataplane.
template <class Filter>
void open(Filter& filter) {
  filter.set_keys(kSlot, kKeys);
  for (const Endpoint& endpoint : {service(), service6()})
    filter.set_doors(endpoint, std::array{Door{kSlot, 1}}, 0);
  filter.serve_until(Instant::max());
}

inline Bytes framed(ByteView ip, std::vector<uint16_t> vlans = {}, uint16_t type = 0) {
  return packet::build_frame({kHostMac, kNeighbourMac, std::move(vlans), type}, ip);
}

inline Bytes framed(const packet::TcpPacket& tcp) {
  return framed(packet::build_tcp(tcp));
}

inline packet::TcpPacket segment(const packet::Flow& flow, uint8_t flags = packet::kAck) {
  return {.ip = {flow.client, flow.service},
          .source_port = flow.client_port,
          .destination_port = flow.service_port,
          .sequence = kIsn,
          .acknowledgement = 12345,
          .flags = flags};
}

inline packet::TcpPacket syn(const packet::Flow& flow = kFlow,
                             const packet::TcpOptions& options = kLinuxOptions) {
  packet::TcpPacket tcp = segment(flow, packet::kSyn);
  tcp.options = options;
  return tcp;
}

/// The ACK that completes the handshake of syn(flow).
inline packet::TcpPacket final_ack(const packet::Flow& flow = kFlow) {
  packet::TcpPacket tcp = segment(flow);
  tcp.sequence = kIsn + 1;
  tcp.acknowledgement = Cookie::draft(kSlot, 1, {1460, 7, true}).sign(kKeys.keys[1], flow, kIsn).value() + 1;
  return tcp;
}

inline Bytes too_big_about(const packet::Flow& flow) {
  const Bytes reply = packet::build_tcp({.ip = {flow.service, flow.client},
                                         .source_port = flow.service_port,
                                         .destination_port = flow.client_port});
  const packet::Address router = flow.service.is_v4() ? 0x64400001 : packet::Address(0x3fff000900000000, 1);
  return framed(packet::build_too_big({.source = router, .destination = flow.service}, 1280, reply));
}

}  // namespace seawall::filter::example
