// Finds what a system carries, by offering it more and more.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace seawall::bench {

struct Tally {
  std::uint64_t right = 0;
  std::uint64_t refused = 0;  ///< At the SYN, or with 503.
  std::uint64_t broken = 0;   ///< The connection ended before the answer did.
  std::uint64_t wrong = 0;    ///< Any other answer.
  double seconds = 0;
  double wait_p50_ms = 0;  ///< Of the requests that were sent. Like the next, 5 s at most.
  double wait_p99_ms = 0;
  size_t connections = 0;  ///< Open at the end.

  [[nodiscard]] double rate() const { return static_cast<double>(right) / seconds; }
};

struct Measured {
  Tally tally;
  std::map<std::string, double> cpu_us;  ///< For each right answer, by kind of process.
};

struct Step : Measured {
  bool is_carried = false;  ///< It was kept up with, and nearly all was answered within a second.
};

/// Offers the rates in turn until one is not carried, and returns the one before. If even the first is too
/// much, it returns that one, with what was answered of it.
inline Step climb(const std::vector<double>& rates, const std::function<Measured(double)>& offer) {
  Step best;
  for (const double rate : rates) {
    Step step{offer(rate)};
    const Tally& tally = step.tally;
    step.is_carried =
        tally.refused + tally.broken == 0 && tally.rate() >= 0.97 * rate && tally.wait_p99_ms <= 1000;
    if (!step.is_carried) return best.is_carried ? best : step;
    best = std::move(step);
  }
  return best;
}

}  // namespace seawall::bench
