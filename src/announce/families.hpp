// Sets of address families. A neighbour may take our prefixes of one family and not those of the other.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/address.hpp"

namespace seawall::announce {

using Families = std::uint8_t;
constexpr Families kIpv4 = 1;
constexpr Families kIpv6 = 2;
constexpr std::array kFamilies = {kIpv4, kIpv6};

inline Families family_of(const IpAddress& address) {
  return address.is_v4() ? kIpv4 : kIpv6;
}

inline Families families_of(std::span<const Prefix> prefixes) {
  Families families = 0;
  for (const Prefix& prefix : prefixes) families |= family_of(prefix.address());
  return families;
}

/// As in BIRD, the status and the metrics.
constexpr std::string_view name_of_family(Families family) {
  return family == kIpv4 ? "ipv4" : "ipv6";
}

}  // namespace seawall::announce
