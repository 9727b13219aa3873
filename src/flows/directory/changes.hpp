// Opened and closed flows as they travel and are stored: 17 bytes each for IPv4 and 41 for IPv6, in network
// order.
//
//   | 1 if opened, plus 2 for IPv6 | client | service | client's port | service's port | cookie |
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "packet/address.hpp"

namespace seawall::flows {

struct Change {
  bool opened = false;
  packet::Flow flow;
  std::uint32_t cookie = 0;  ///< Tells this connection from others on the same ports.
};

void append_change(std::string& changes, bool opened, const packet::Flow& flow, std::uint32_t cookie);
/// Stops at a change that is cut short or malformed.
std::vector<Change> read_changes(std::string_view changes);

}  // namespace seawall::flows
