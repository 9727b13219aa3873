// After a run on several machines, each sends the others the records that they need to judge their parts.
#pragma once

#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/time.hpp"

namespace seawall::lab::history {

/// Where the records that a machine has for a part lie, before the exchange and after it.
Path part_folder(const Path& folder, int part);
Path part_file(const Path& folder, int part, int machine);

struct Exchange {
  std::vector<Endpoint> machines;
  int own = 0;
  int parts = 1;          ///< The first so many machines each judge the part with their own number.
  std::uint64_t run = 0;  ///< The same on each machine, and in no other run.
  Path folder;
  Duration patience{};
};

/// Sends this machine's files to the other parts, over TCP, and takes in those for its own part. It starts no
/// thread. Returns the machines that it was not done with when its patience ran out.
std::vector<int> exchange_parts(const Exchange& exchange);

}  // namespace seawall::lab::history
