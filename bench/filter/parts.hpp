// The parts of bench-filter. Each checks what became of the frames that it timed, and throws if that is
// wrong.
#pragma once

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "bench/figures.hpp"
#include "bench/filter/workload.hpp"

namespace seawall::bench {

/// Program costs in XDP, beside the peers.
void measure_programs(Workload& workload, Figures& figures);
/// The whole filter in XDP on IPv6, beside the same on IPv4.
void measure_families(Workload& workload, Figures& figures);
/// What memory alone costs an XDP program on this machine. It has no target.
void measure_roofline(Workload& workload, Figures& figures);
/// The native filter on frames in memory.
void measure_native(Workload& workload, Figures& figures);
/// Fixed tables and limits under the largest flood, on virtual time.
void measure_budgets(Workload& workload, Figures& figures);
/// Loading and changing rules.
void measure_rule_writes(Workload& workload, Figures& figures);
/// XDP against AF_XDP, on a TAP device as in the lab.
void measure_transports(Workload& workload, Figures& figures);

struct Contender {
  std::string name;
  std::function<double()> measure;
};

/// Lets the contenders take turns, so that they share the machine's moods. Prints each one's range, and
/// returns their medians.
inline std::vector<double> compare(const std::vector<Contender>& contenders, std::string_view unit,
                                   int rounds = 5) {
  std::vector<std::vector<double>> results(contenders.size());
  for (int round = 0; round < rounds; ++round) {
    for (size_t i = 0; i < contenders.size(); ++i) results[i].push_back(contenders[i].measure());
  }
  std::vector<double> medians;
  for (size_t i = 0; i < contenders.size(); ++i) {
    std::ranges::sort(results[i]);
    medians.push_back(results[i][rounds / 2]);
    fmt::print(stderr, "  {}: {:.1f} {} ({:.1f} to {:.1f})\n", contenders[i].name, medians.back(), unit,
               results[i].front(), results[i].back());
  }
  return medians;
}

/// In millions a second of this thread's processor time.
inline double rate_of(double count, const std::function<void()>& work) {
  const double before = thread_cpu_seconds();
  work();
  return count / (thread_cpu_seconds() - before) / 1e6;
}

inline void expect_count(std::string_view what, uint64_t counted, uint64_t expected) {
  if (counted != expected)
    throw Error("wrong answers: {} {}, and there should be {}", counted, what, expected);
}

}  // namespace seawall::bench
