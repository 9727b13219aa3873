// What ties the lab's main process to its workers: a plan for each, and shared memory for its orders and
// their running totals.
#pragma once

#include <array>
#include <atomic>
#include <boost/interprocess/mapped_region.hpp>

#include "base/files.hpp"
#include "base/process.hpp"
#include "base/time.hpp"
#include "lab/traffic/schedule.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

/// A time of zero has not come yet.
struct Board {
  std::atomic<Instant> zero;
  std::atomic<Instant> end;
  std::atomic<size_t> demand_change_count;
  std::array<DemandChange, 256> demand_changes;  ///< A ring, of those that are not in the scenario.

  std::atomic<std::uint64_t> connections;
  std::atomic<std::uint64_t> openings_left;
  std::atomic<std::uint64_t> due;
  std::atomic<std::uint64_t> on_time;
};

/// Makes the file, of zeros, if there is none.
boost::interprocess::mapped_region map_shared(const Path& file, size_t bytes);

template <class Memory>
class Shared {
 public:
  explicit Shared(const Path& file) : region_(map_shared(file, sizeof(Memory))) {}

  Memory& operator*() const { return *static_cast<Memory*>(region_.get_address()); }
  Memory* operator->() const { return &**this; }

 private:
  boost::interprocess::mapped_region region_;
};

/// Writes `plan` to `file`, and starts a worker process on it.
Process start_worker(const Stage& stage, const Path& file, std::string_view plan);
Path workers_log(const Stage& stage);

}  // namespace seawall::lab::traffic
