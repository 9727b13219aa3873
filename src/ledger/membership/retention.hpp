// Nodes may differ in their retention_s, after a missed reload or a wrong file. So the roster has the longest
// of the gateways', and no node forgets anything sooner.
#pragma once

#include "ledger/membership/placement.hpp"

namespace seawall::ledger {

/// For the next roster. It falls only when every gateway that is not retired has reported a shorter one.
inline std::uint32_t longest_retention_s(const Roster& roster, const Healths& healths) {
  std::uint32_t longest = 0;
  for (const auto& [node, health] : healths) longest = std::max(longest, health.retention_s());
  for (const Roster::Origin& origin : roster.origins()) {
    for (const Roster::Node& gateway : origin.gateways()) {
      if (!origin.retired() && !healths.contains({gateway.id()}))
        return std::max(longest, roster.retention_s());
    }
  }
  return longest;
}

}  // namespace seawall::ledger
