// What a site asks one neighbour to do to our traffic before it reaches the link. It names no destination,
// protocol or port: the site takes those from its own config, so no order can cover another's address or a
// service outright.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"

namespace seawall::announce {

struct UpstreamFilter {
  /// Drop what can never be clean, which is all but the declared services and ICMP "too big".
  bool drop_junk = false;
  /// Sources that are not policed, in order. Empty unless the rest are.
  std::vector<Prefix> known_clients;
  /// What all other sources may send together. Never zero.
  std::optional<double> rest_bps;

  bool operator==(const UpstreamFilter&) const = default;
};

using FiltersByNeighbour = std::map<std::string, UpstreamFilter>;

}  // namespace seawall::announce
