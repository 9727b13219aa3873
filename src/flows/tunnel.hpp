// What travels between a site and a gateway: one IP packet in each sealed datagram, behind two bytes.
//
//   | kind (8 bits) | link (8 bits) | IP packet ... |
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "announce/families.hpp"
#include "mesh/mesh.hpp"
#include "packet/flow_hash.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

using mesh::NodeId;

/// The longest IP packet in a tunnel, which makes the MSS 1,340 on IPv4 and 1,320 on IPv6.
constexpr size_t kMaxPacketBytes = 1380;

/// Lowers a cookie's MSS to what the tunnel carries in the flow's family.
constexpr std::uint16_t fit_mss(std::uint16_t mss, const packet::Flow& flow) {
  return std::min<size_t>(
      mss, kMaxPacketBytes - packet::ip_header_bytes(flow.service) - sizeof(packet::TcpHeader));
}

/// An index into a site's neighbours. The gateway echoes it, so a reply leaves the way its request came.
using Link = std::uint8_t;
constexpr Link kAnyLink = 0xff;

/// The families whose replies a site can send out by a link. Those of kAnyLink get out whatever link a reply
/// names, so the other links need not repeat them.
struct Exit {
  Link link = kAnyLink;
  announce::Families families = 0;
};

struct ExitBody {
  announce::Families families = 0;
  packet::Be32 prefixes;  ///< The digest_of() those in the site's config. It sends from no other.
};

inline std::uint32_t digest_of(std::span<const Prefix> prefixes) {
  std::uint32_t digest = 0;
  for (const Prefix& prefix : prefixes)
    digest += stable_hash(as_text(prefix.address().bytes())) + prefix.length();
  return digest;
}

struct Frame {
  enum class Kind : std::uint8_t {
    segment,     ///< To a gateway: from a client with a known flow.
    handshake,   ///< To a gateway: from a client, with a valid cookie.
    too_big,     ///< To a gateway: an ICMP error about one of its replies.
    reply,       ///< To a site: for a client.
    disowned,    ///< To a site: a handshake with another gateway, on the ports of an older flow of this one.
    nudge,       ///< To a site: the headers of a client's segment that has not arrived.
    summons,     ///< To a gateway, with no packet: the sender now carries its site's traffic.
    unrecorded,  ///< To a gateway: a handshake that the site has no room for, which it must refuse.
    rivalled,  ///< To a gateway, before the segment itself: its headers, since its ports have another claim.
    dead_end,  ///< To a gateway, with no packet, twice a second: a reply for this link may not get out.
    short_of_cpu,  ///< To a gateway, with no packet, while it lasts: spare the sender probes and nudges.
    exit,          ///< To a gateway, twice a second: an Exit, with an ExitBody in place of a packet.
    throttle,  ///< To a site: the headers of a reply, whose flow gets a flood of junk. Older sites ignore it.
  };
  static constexpr size_t kHeaderBytes = 2;

  Kind kind = Kind::segment;
  Link link = kAnyLink;
  ByteView ip;
};
static_assert(Frame::kHeaderBytes + kMaxPacketBytes <= mesh::kMaxDatagramBytes);

inline std::optional<Frame> parse_frame(ByteView payload) {
  if (payload.size() < Frame::kHeaderBytes) return std::nullopt;
  const auto kind = static_cast<Frame::Kind>(payload[0]);
  if (kind > Frame::Kind::throttle) return std::nullopt;
  return Frame{kind, payload[1], payload.subspan(Frame::kHeaderBytes)};
}

/// The shard of a gateway, or the thread of a site, that carries a flow.
inline mesh::Address lane_of(const mesh::Mesh& mesh, mesh::NodeId node, const packet::Flow& flow) {
  const mesh::Peer* peer = mesh.find_lane(node);
  if (peer == nullptr || peer->packet_lanes == 0) return node;
  return {node,
          mesh::packet_lane(packet::range_of(packet::hash_flow(flow, mesh.hash_seed()), peer->packet_lanes))};
}

/// Each shard's part of `max_connections`.
inline double connections_of_shard(const mesh::Mesh& mesh, const config::MeshConfig& config) {
  return static_cast<double>(config.gateway.max_connections) / mesh.find_lane(mesh.self())->packet_lanes;
}

/// Drops a packet that is too long.
inline void send_frame(mesh::Mesh& mesh, mesh::Address to, const Frame& frame) {
  if (frame.ip.size() > kMaxPacketBytes) return;
  std::array<std::uint8_t, Frame::kHeaderBytes + kMaxPacketBytes> buffer;
  buffer[0] = static_cast<std::uint8_t>(frame.kind);
  buffer[1] = frame.link;
  std::ranges::copy(frame.ip, buffer.begin() + Frame::kHeaderBytes);
  mesh.send_datagram(to, mesh::Topic::tunnel, ByteView(buffer).first(Frame::kHeaderBytes + frame.ip.size()));
}

inline bool is_reachable(const mesh::Mesh& mesh, mesh::NodeId id) {
  const mesh::Peer* peer = mesh.find_peer(id);
  return peer != nullptr && peer->reachable;
}

}  // namespace seawall::flows
