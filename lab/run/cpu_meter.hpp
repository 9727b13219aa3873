// Who uses this machine's cores: every thread in the lab, as the scheduler has counted it, by role.
#pragma once

#include "lab/world/wire/lane.hpp"

namespace seawall::lab::run {

/// Totals at one moment.
struct CpuReading {
  struct Thread {
    history::Role role = history::Role::other;
    Duration running{};
    Duration waiting{};  ///< For a core.
  };

  Instant at;
  int cores = 0;
  double idle_s = 0;
  double stolen_s = 0;  ///< By the hypervisor.
  std::map<Path, Thread> threads;
  world::BorrowedCpu borrowed;
};

/// `hosts` gives the role of all that runs on a node's host, by world::process_tree_of().
CpuReading read_cpu(const std::map<Path, history::Role>& hosts, world::BorrowedCpu borrowed);

/// A thread that ended in between is left out.
history::CpuUsage usage_between(const CpuReading& before, const CpuReading& after);

/// Anything under /proc or on a node's disk may vanish while it is being read.
template <class Iterator = std::filesystem::directory_iterator>
std::vector<Path> list(const Path& directory) {
  std::vector<Path> paths;
  std::error_code gone;
  for (Iterator entry(directory, gone); entry != Iterator(); entry.increment(gone)) paths.push_back(*entry);
  return paths;
}

}  // namespace seawall::lab::run
