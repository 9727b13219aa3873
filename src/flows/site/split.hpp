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
  for (size_t offset = 0; offset < segment.payload.size(); offset += room) {
    const ByteView rest = segment.payload.subspan(offset);
    Bytes& piece = pieces.emplace_back(headers.begin(), headers.end());
    std::ranges::copy(rest.first(std::min(room, rest.size())), std::back_inserter(piece));
    auto& ip_header = *reinterpret_cast<packet::Ipv4Header*>(piece.data());
    auto& tcp_header = *reinterpret_cast<packet::TcpHeader*>(&piece[ip_header.header_bytes()]);
    ip_header.total_bytes = piece.size();
    tcp_header.sequence = segment.sequence + offset;
    if (rest.size() > room) tcp_header.flags &= ~packet::kFin;
    packet::set_checksums(piece);
  }
  return pieces;
}

}  // namespace seawall::flows
