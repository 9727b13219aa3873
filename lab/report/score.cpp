#include "lab/report/score.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::lab::report {
namespace {

constexpr double kAftermathSeconds = 30;
constexpr size_t kWindowSeconds = 5;
constexpr size_t kLastSeconds = 60;
constexpr double kRecovered = 0.99;

Figure share(std::span<const Second> seconds) {
  Second sum;
  for (const Second& second : seconds) {
    sum.due += second.due;
    sum.on_time += second.on_time;
  }
  return sum.due > 0 ? Figure(sum.on_time / sum.due) : std::nullopt;
}

}  // namespace

Trouble scored_window(double length_s, std::optional<Trouble> trouble) {
  if (!trouble) return {0, length_s};
  const double from_s = std::clamp(std::floor(trouble->from_s), 0.0, length_s);
  return {from_s, std::clamp(std::ceil(trouble->until_s) + kAftermathSeconds, from_s, length_s)};
}

void set_score(Report& report, std::span<const Second> seconds, std::optional<Trouble> trouble) {
  const Trouble limits = scored_window(seconds.size(), trouble);
  report.scored_from_s = limits.from_s;
  report.scored_until_s = limits.until_s;
  const auto scored = seconds.subspan(report.scored_from_s, report.scored_until_s - report.scored_from_s);

  report.on_time = share(scored);
  report.on_time_last_60s = share(scored.last(std::min(scored.size(), kLastSeconds)));
  report.on_time_worst_5s = report.on_time;
  report.recovery_s = 0;
  for (size_t from = 0; from + kWindowSeconds <= scored.size(); ++from) {
    const Figure window = share(scored.subspan(from, kWindowSeconds));
    if (!window) continue;
    report.on_time_worst_5s = std::min(report.on_time_worst_5s, window);
    if (*window >= kRecovered) continue;
    // Trouble lasts until the last bad second of the last bad window.
    size_t until = from + kWindowSeconds;
    while (share(scored.subspan(until - 1, 1)).value_or(1) >= kRecovered) --until;
    report.recovery_s = until;
  }

  report.timeline.on_time.clear();
  for (const Second& second : seconds) report.timeline.on_time.push_back(share({&second, 1}).value_or(NAN));
}

}  // namespace seawall::lab::report
