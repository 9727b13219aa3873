// What travels between a site and a gateway: one IP packet in each sealed datagram, behind two bytes.
//
//   | format version (4 bits) | kind (4 bits) | link (8 bits) | IP packet ... |
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "mesh/mesh.hpp"

namespace seawall::flows {

/// The longest IP packet in a tunnel, which makes the MSS 1,340.
constexpr size_t kMaxPacketBytes = 1380;

/// An index into a site's neighbours. The gateway echoes it, so a reply leaves the way its request came.
using Link = std::uint8_t;
constexpr Link kAnyLink = 0xff;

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
  };
  static constexpr std::uint8_t kVersion = 1;
  static constexpr size_t kHeaderBytes = 2;

  Kind kind = Kind::segment;
  Link link = kAnyLink;
  ByteView ip;
};
static_assert(Frame::kHeaderBytes + kMaxPacketBytes <= mesh::kMaxDatagramBytes);

inline std::optional<Frame> parse_frame(ByteView payload) {
  if (payload.size() < Frame::kHeaderBytes || payload[0] >> 4 != Frame::kVersion) return std::nullopt;
  const auto kind = static_cast<Frame::Kind>(payload[0] & 15);
  if (kind > Frame::Kind::dead_end) return std::nullopt;
  return Frame{kind, payload[1], payload.subspan(Frame::kHeaderBytes)};
}

/// Drops a packet that is too long.
inline void send_frame(mesh::Mesh& mesh, mesh::NodeId to, const Frame& frame) {
  if (frame.ip.size() > kMaxPacketBytes) return;
  std::array<std::uint8_t, Frame::kHeaderBytes + kMaxPacketBytes> buffer;
  buffer[0] = Frame::kVersion << 4 | static_cast<std::uint8_t>(frame.kind);
  buffer[1] = frame.link;
  std::ranges::copy(frame.ip, buffer.begin() + Frame::kHeaderBytes);
  mesh.send_datagram(to, mesh::Topic::tunnel, ByteView(buffer).first(Frame::kHeaderBytes + frame.ip.size()));
}

inline bool is_reachable(const mesh::Mesh& mesh, mesh::NodeId id) {
  const mesh::Peer* peer = mesh.find_peer(id);
  return peer != nullptr && peer->reachable;
}

}  // namespace seawall::flows
