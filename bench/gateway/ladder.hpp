// Finds what a system carries, by offering it more and more.
#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <string>

namespace seawall::bench {

struct Tally {
  std::uint64_t right = 0;
  std::uint64_t refused = 0;  ///< At the SYN, or with 503.
  std::uint64_t broken = 0;   ///< The connection ended before the answer did, or that was 502 or 504.
  std::uint64_t wrong = 0;    ///< Any other answer.
  double seconds = 0;
  double wait_p50_ms = 0;  ///< Of the requests that were sent. Like the next, 5 s at most.
  double wait_p99_ms = 0;
  size_t connections = 0;      ///< Open at the end.
  std::uint64_t offered = 0;   ///< Fewer than were due, if the clients were short of CPU.
  std::uint64_t shut_out = 0;  ///< Those of the refused that got no connection.
  std::uint64_t reset = 0;     ///< Those of these whose SYN had been answered.
  std::uint64_t opened = 0;    ///< Connections.

  [[nodiscard]] double rate() const { return static_cast<double>(right) / seconds; }
};

struct Measured {
  Tally tally;
  std::map<std::string, double> cpu_us;  ///< For each right answer, by kind of process.
};

struct Step : Measured {
  bool is_carried = false;  ///< It was kept up with, and nearly all was answered within a second.
};

inline Step judge(double rate, Measured measured) {
  Step step{std::move(measured)};
  const Tally& tally = step.tally;
  step.is_carried =
      tally.refused + tally.broken == 0 && tally.rate() >= 0.97 * rate && tally.wait_p99_ms <= 1000;
  return step;
}

/// Raises the rate by half at each step until one is not carried, and then narrows the gap to 5%. Returns the
/// best step that was carried. If even the first is too much, it returns that one, with what was answered of
/// it.
inline Step climb(double first_rate, const std::function<Measured(double)>& offer) {
  constexpr double kRise = 1.5;
  constexpr double kPrecision = 1.06;
  Step best = judge(first_rate, offer(first_rate));
  double carried = first_rate;
  for (double too_much = INFINITY; best.is_carried && too_much > carried * kPrecision;) {
    const double rate = std::min(carried * kRise, std::sqrt(carried * too_much));
    Step step = judge(rate, offer(rate));
    (step.is_carried ? carried : too_much) = rate;
    if (step.is_carried) best = std::move(step);
  }
  return best;
}

}  // namespace seawall::bench
