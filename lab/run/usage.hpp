// What the nodes and the lab itself take of the machine, as /proc and the disks show it.
#pragma once

#include <future>

#include "lab/run/cpu_meter.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::run {

/// Records each node's usage, and each role's CPU time, every few seconds, on a thread of its own.
class UsageMeter {
 public:
  explicit UsageMeter(history::Recorder& recorder) : recorder_(recorder) {}

  void tick(world::World& world, Instant now);

 private:
  void record_cpu(CpuReading reading, int machine);

  history::Recorder& recorder_;
  std::optional<CpuReading> last_cpu_;
  Instant next_;
  std::future<void> reading_;
};

/// Logs the CPU time and memory of the lab's own threads, and of each kind of process in it.
void log_resources();

}  // namespace seawall::lab::run
