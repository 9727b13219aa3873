// What is publicly known about the internet. Either half may be empty, and both are partly wrong.
#pragma once

#include "asmap/graph.hpp"

namespace seawall::steering {

/// A network that sends us traffic: an AS number or, above 2^32, a block of addresses that the atlas lacks.
using SourceId = std::uint64_t;
/// Plus an AS number: that network's IPv6, which may take other routes than its IPv4.
constexpr SourceId kIpv6OfNetwork = SourceId{3} << 32;

/// Where a client is.
struct Source {
  SourceId id = 0;
  Prefix prefix;  ///< As it is routed.
};

struct Atlas {
  asmap::Graph graph{{}};
  asmap::PrefixTable prefixes;

  /// An address of no known AS counts under its /16, or for IPv6 its /32.
  [[nodiscard]] Source source_of(const IpAddress& address) const {
    if (const auto found = prefixes.match(address))
      return {found->second + (address.is_v4() ? 0 : kIpv6OfNetwork), found->first};
    SourceId block = address.is_v4() ? 1 << 16 : 2;
    for (const std::uint8_t byte : address.bytes().first(address.is_v4() ? 2 : 4)) block = block << 8 | byte;
    return {block, Prefix(address, address.is_v4() ? 16 : 32)};
  }
};

}  // namespace seawall::steering
