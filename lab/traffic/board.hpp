// Memory that the lab's main process shares with its workers: its orders, and their running totals.
#pragma once

#include <array>
#include <atomic>
#include <boost/interprocess/mapped_region.hpp>

#include "base/files.hpp"
#include "base/time.hpp"
#include "lab/traffic/schedule.hpp"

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

class SharedBoard {
 public:
  /// Makes the file if there is none.
  explicit SharedBoard(const Path& file);

  Board& operator*() const { return *static_cast<Board*>(region_.get_address()); }
  Board* operator->() const { return &**this; }

 private:
  boost::interprocess::mapped_region region_;
};

}  // namespace seawall::lab::traffic
