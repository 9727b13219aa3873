// Arithmetic on TCP sequence numbers, which wrap.
#pragma once

#include "packet/packet.hpp"

namespace seawall::flows {

inline bool is_between(std::uint32_t number, std::uint32_t first, std::uint32_t last) {
  return number - first <= last - first;
}

inline bool is_near(std::uint32_t number, std::uint32_t mark, std::uint32_t distance) {
  return is_between(number, mark - distance, mark + distance);
}

inline bool is_after(std::uint32_t number, std::uint32_t mark) {
  return static_cast<std::int32_t>(number - mark) > 0;
}

inline void advance(std::uint32_t& mark, std::uint32_t number) {
  if (is_after(number, mark)) mark = number;
}

/// The number that acknowledges the whole segment.
inline std::uint32_t end_of(const packet::TcpPacket& segment) {
  return segment.sequence + segment.payload.size() + ((segment.flags & packet::kFin) != 0 ? 1 : 0);
}

/// It has neither data nor a FIN, so it is never acknowledged or sent again.
inline bool is_bare(const packet::TcpPacket& segment) {
  return end_of(segment) == segment.sequence;
}

}  // namespace seawall::flows
