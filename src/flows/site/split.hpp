// Cuts a TCP segment into shorter ones that mean the same.
#pragma once

#include <vector>

#include "packet/packet.hpp"

namespace seawall::flows {

/// `segment` is `ip`, parsed. Each piece has its options, and fresh checksums, so a damaged one gives none.
inline std::vector<Bytes> split_segment(ByteView ip, const packet::TcpPacket& segment, size_t max_bytes) {
  std::vector<Bytes> pieces;
  if (!packet::checksums_hold(ip)) return pieces;
  const ByteView headers = ip.first(segment.payload.data() - ip.data());
  const size_t room = max_bytes - headers.size();
  const ByteView tcp =
      headers.subspan(packet::ip_header_bytes(segment.ip.source) + segment.ip.options.size());
  for (size_t offset = 0; offset < segment.payload.size(); offset += room) {
    const ByteView rest = segment.payload.subspan(offset);
    Bytes piece(tcp.begin(), tcp.end());
    std::ranges::copy(rest.first(std::min(room, rest.size())), std::back_inserter(piece));
    auto& tcp_header = *reinterpret_cast<packet::TcpHeader*>(piece.data());
    tcp_header.sequence = segment.sequence + offset;
    if (rest.size() > room) tcp_header.flags &= ~packet::kFin;
    pieces.push_back(packet::build_ip(segment.ip, packet::kTcp, piece));
  }
  return pieces;
}

}  // namespace seawall::flows
