// After a run on several machines, each sends the others the records that they need to judge their parts.
#pragma once

#include <functional>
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
  Duration patience =
      45s;  ///< With a machine that takes no connections. One that does gets ten times as long.
};

/// Has `make_files` write this machine's files, sends them to the other parts over TCP, and takes in those
/// for its own part. It starts no thread. Returns the machines that it gave up on.
std::vector<int> exchange_parts(const Exchange& exchange, const std::function<void()>& make_files);

}  // namespace seawall::lab::history
