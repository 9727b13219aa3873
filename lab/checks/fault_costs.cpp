// What each fault cost the clients.
#include <algorithm>
#include <cmath>

#include "lab/checks/checks.hpp"

namespace seawall::lab::checks {
namespace {

constexpr double kNoticeableShare = 0.02;
/// A fault also hits the requests that are under way. Faults that are closer than this count as one.
constexpr double kUnderWaySeconds = 1;

}  // namespace

void add_fault_costs(const Summary& sum, report::Report& report) {
  std::vector<report::FaultCost>& costs = report.fault_costs;
  for (const report::Event& event : report.timeline.events) {
    if (!costs.empty() && event.at_s - costs.back().at_s < kUnderWaySeconds) {
      costs.back().fault += "; " + event.text;
    } else {
      costs.push_back({event.at_s, event.text});
    }
  }
  const Counts& counts = sum.counts;
  for (size_t second = 0; second < std::min(counts.seconds.size(), counts.lost_outcomes.size()); ++second) {
    const auto next =
        std::ranges::lower_bound(costs, second + 1 + kUnderWaySeconds, {}, &report::FaultCost::at_s);
    if (next == costs.begin()) continue;
    report::FaultCost& cost = *std::prev(next);
    const auto& [requests, waits] = counts.seconds[second];
    const double missed = requests.due - requests.on_time;
    cost.impact_s += missed > kNoticeableShare * requests.due;
    cost.missed += std::llround(missed);
    cost.failed += std::llround(requests.due - waits.count());
    cost.lost_outcomes += counts.lost_outcomes[second];
  }
}

}  // namespace seawall::lab::checks
