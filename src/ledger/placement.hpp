// How the leading controller moves each range to the nodes that should have it: those of mesh.toml that are
// up, in their present runs. An edit of the file, a retirement, a death and a restart are all the same to it.
//
// Only force can make this unsafe. Any term may be opened or dropped at any time, and the worst that follows
// is that a range refuses claims.
#pragma once

#include <map>

#include "ledger/roster.hpp"

namespace seawall::ledger {

/// What the nodes that are up have lately said.
using Healths = std::map<NodeId, Health>;

struct Placement {
  std::optional<Roster> next;  ///< With its version, if anything changes.
  std::string obstacle;        ///< What the ledger is waiting for, in words for an operator.
  size_t stuck_ranges = 0;     ///< They refuse claims until some node returns.
  size_t moving_ranges = 0;    ///< A voter is still copying them.
  size_t waived_ranges = 0;    ///< In `next` they go on without keys that they may have had.
};

struct PlacementInputs {
  Roster wish;
  Healths healths;
  std::map<std::string, bool> retirements;  ///< Origins to retire or reinstate now.
  bool force = false;                       ///< Do without the nodes that are down, whatever only they know.
  std::uint64_t new_ledger = 1;             ///< Random.
  std::optional<KeyRecord> key_record;      ///< To take the place of the roster's.
};

Placement place_ranges(const Roster& current, const PlacementInputs& inputs);

}  // namespace seawall::ledger
