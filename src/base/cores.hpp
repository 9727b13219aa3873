#pragma once

#include <sched.h>

#include <cstddef>

namespace seawall {

/// Those that the calling thread may run on.
inline size_t usable_cores() {
  cpu_set_t allowed;
  // The call fails only on a machine with more than the set can hold.
  return ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

}  // namespace seawall
