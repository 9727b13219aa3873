// The walk over IPv6's extension headers, which the filter and the parsers share. Freestanding.
#pragma once

#include "packet/headers.hpp"

namespace seawall::packet {

constexpr uint32_t kMaxExtensions = 4;
constexpr uint32_t kMaxExtensionBytes = 64;

struct Extensions {
  uint32_t bytes = 0;     ///< Of the headers that were passed.
  uint32_t protocol = 0;  ///< Of what follows them.
};

constexpr bool holds_options(uint32_t protocol) {
  return protocol == kHopByHop || protocol == kDestinationOptions;
}

/// Passes headers of options, and no others. It ends at one of those only if that is cut short or past a
/// limit. `header_at(offset)` is the ExtensionHeader so far behind the fixed header, or null.
template <class HeaderAt>
constexpr Extensions walk_extensions(uint8_t next_header, HeaderAt header_at) {
  Extensions passed = {.protocol = next_header};
  for (uint32_t i = 0; i < kMaxExtensions && holds_options(passed.protocol); ++i) {
    const ExtensionHeader* header = header_at(passed.bytes);
    if (header == nullptr || passed.bytes + header->bytes() > kMaxExtensionBytes) break;
    passed = {passed.bytes + header->bytes(), header->next_header};
  }
  return passed;
}

}  // namespace seawall::packet
