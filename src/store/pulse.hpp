// Tells a process that hangs from one that is slow, which a deadline cannot: a slow one still runs.
#pragma once

#include <ctime>

#include "base/process.hpp"

namespace seawall::store {

class Pulse {
 public:
  /// Call ten times a second. Calls are counted, not time, so that a pause of the whole machine proves
  /// nothing. Each verdict doubles the patience, in case the process was only waiting for a slow disk.
  [[nodiscard]] bool has_stopped(const Process& process) {
    clockid_t clock{};
    timespec used{};
    if (::clock_getcpuclockid(process.pid(), &clock) != 0 || ::clock_gettime(clock, &used) != 0) return false;
    if (used.tv_sec != used_.tv_sec || used.tv_nsec != used_.tv_nsec) idle_calls_ = 0;
    used_ = used;
    if (++idle_calls_ < patience_) return false;
    idle_calls_ = 0;
    patience_ *= 2;
    return true;
  }

 private:
  timespec used_{};
  size_t idle_calls_ = 0;
  size_t patience_ = 30;
};

}  // namespace seawall::store
