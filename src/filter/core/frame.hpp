// A received frame, and checked access to the headers in it.
#pragma once

#include "filter/core/layout.hpp"

namespace seawall::filter {

struct Frame {
  uint8_t* begin;
  uint8_t* end;  ///< Of the first buffer, which holds every header. A jumbo frame goes on in others.

  [[nodiscard]] uint32_t first_bytes() const { return opaque(static_cast<uint64_t>(end - begin)); }

  /// Null unless the whole header is there.
  template <class Header>
  [[nodiscard]] Header* at(uint64_t offset) const {
#ifdef __bpf__
    // The verifier follows only a comparison of pointers, which C++ forbids past the end.
    uint8_t* start = opaque(begin + offset);
    if (opaque(start + sizeof(Header)) > end) return nullptr;
    start = opaque(start);
#else
    if (offset + sizeof(Header) > first_bytes()) return nullptr;
    uint8_t* start = begin + offset;
#endif
    __builtin_assume(start != nullptr);
    return reinterpret_cast<Header*>(start);
  }
};

/// An offset into the headers that came from memory, in a form that the verifier knows to be small.
inline uint64_t header_offset(uint64_t offset) {
  return opaque(offset) & 0xff;
}

/// Eight bytes of a frame, of which the first six are a MAC address.
struct SEAWALL_ON_THE_WIRE MacWord {
  uint64_t bits;
};

/// The link that a frame came in on.
inline uint32_t link_of(const Links& links, const Frame& frame, uint32_t interface) {
  const auto* sender = frame.at<const MacWord>(sizeof(packet::Mac));
  if (sender == nullptr) return links.other;
  const LinkEntry* link = links.known.find([&](const LinkEntry& entry) {
    return entry.interface == interface && entry.sender.matches(sender->bits);
  });
  return link == nullptr ? links.other : link->index;
}

/// A bond, or a virtual card with a real one beneath it, puts its program on its members, and XDP names the
/// member. Such a frame's link is known by the MAC address that it was sent to.
inline uint32_t link_by_receiver(const Links& links, const Frame& frame) {
  const auto* receiver = frame.at<const MacWord>(0);
  const auto* sender = frame.at<const MacWord>(sizeof(packet::Mac));
  if (receiver == nullptr || sender == nullptr) return links.other;
  const LinkEntry* link = links.known.find([&](const LinkEntry& entry) {
    return entry.receiver == (receiver->bits & kMacMask) && entry.sender.matches(sender->bits);
  });
  return link == nullptr ? links.other : link->index;
}

}  // namespace seawall::filter
