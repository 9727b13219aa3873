// This folder's library is loaded into a node with LD_PRELOAD. The lab sets it through the file $LAB_DIALS,
// which is mapped, so that a change takes effect at once.
#pragma once

#include <atomic>
#include <cstdint>

namespace seawall::lab::preload {

struct Dials {
  std::atomic<std::int64_t> clock_shift_ns;
  std::atomic<std::int64_t> sync_delay_ns;
};

/// All zeros without the file.
const Dials& dials();

}  // namespace seawall::lab::preload
