// A rule as the controllers keep it: in a named list, perhaps with an expiry. Several lists may hold a rule
// for one Match, so that syncing one feed never removes another's entry. Sites get only the strongest of
// them.
#pragma once

#include <cstdint>

#include "rules/request_key.hpp"
#include "rules/rule.hpp"

namespace seawall::rules {

using ListId = Tagged<struct ListIdTag, std::uint16_t>;

/// Seconds for which the log has had a leader. A jump of the wall clock therefore expires nothing.
using LogTime = std::uint32_t;

struct Record : Change {
  ListId list;
  LogTime expires = 0;  ///< Zero for never. In an Edit it is a lifetime instead.
  Version since;        ///< The version that wrote it.
  RequestKey
      request;  ///< If set, gateways enforce it. Its Match is the default, and its rate is of requests.

  bool operator==(const Record&) const = default;
};

/// Orders records by identity, as pages and merges need.
inline std::strong_ordering compare_keys(const Record& a, const Record& b) {
  const auto by_match = a.rule.match <=> b.rule.match;
  if (by_match != 0) return by_match;
  const auto by_request = a.request <=> b.request;
  return by_request != 0 ? by_request : a.list <=> b.list;
}

}  // namespace seawall::rules
