#pragma once

#include "filter/preflight.hpp"

namespace seawall::cli {

/// What the ledger may use: free space and what it has already, and all of the memory.
struct LedgerRoom {
  double disk_bytes = 0;
  double memory_bytes = 0;
};

LedgerRoom measure_ledger_room(const Path& state_directory);
/// Whether that is enough for the caps. Nothing for a node with no seat.
std::vector<filter::Finding> check_ledger(const config::MeshConfig& mesh, config::NodeId node,
                                          LedgerRoom room);

}  // namespace seawall::cli
