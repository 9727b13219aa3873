// How many rule changes were acknowledged, and how long the timed ones took to be enforced at every site.
#include <algorithm>
#include <cmath>
#include <map>

#include "lab/checks/checks.hpp"

namespace seawall::lab::checks {
namespace {

using history::RuleWrite;

/// The least value that at least this share of the values do not exceed. It reorders them.
double percentile(std::vector<double>& values, double share) {
  if (values.empty()) return 0;
  const auto place = values.begin() + std::max<std::ptrdiff_t>(std::ceil(share * values.size()) - 1, 0);
  std::ranges::nth_element(values, place);
  return *place;
}

/// For one timed write, by site.
struct Chase {
  const RuleWrite* write = nullptr;
  std::map<int, Instant> first_passed;
  std::map<int, Instant> last_dropped;
};

std::vector<Chase> follow_timed_writes(const Run& run) {
  std::vector<Chase> chases;
  absl::flat_hash_map<IpAddress, std::vector<size_t>> by_marker;
  for (const RuleWrite& write : run.all<RuleWrite>()) {
    const auto freed = std::ranges::find(write.markers, false, &history::MarkerChange::drops);
    if (!write.timed || !write.acknowledged || freed == write.markers.end()) continue;
    by_marker[freed->marker].push_back(chases.size());
    chases.push_back({&write});
  }
  for (const history::ProbeRound& round : run.all<history::ProbeRound>()) {
    for (const history::Probe& probe : round.probes) {
      const auto found = by_marker.find(probe.marker);
      if (found == by_marker.end()) continue;
      for (const size_t index : found->second) {
        Chase& chase = chases[index];
        if (round.at < chase.write->submitted || round.at > chase.write->at + 5s ||
            chase.first_passed.contains(round.site))
          continue;
        (probe.answered == Instant() ? chase.last_dropped : chase.first_passed)[round.site] = round.sent;
      }
    }
  }
  return chases;
}

/// Sites that were out of order meanwhile are left out. One that never showed the write counts with its last
/// probe.
std::optional<Duration> lag_of(const Run& run, const Chase& chase) {
  std::map<int, Instant> enforced = chase.first_passed;
  enforced.insert(chase.last_dropped.begin(), chase.last_dropped.end());
  std::optional<Duration> lag;
  for (const auto& [site, at] : enforced) {
    if (!run.health.sites.at(site).working.covers(chase.write->submitted, at)) continue;
    lag = std::max(lag.value_or(Duration()), at - chase.write->submitted);
  }
  return lag;
}

}  // namespace

void add_rule_figures(const Run& run, report::Report& report) {
  report::Rules& rules = report.rules.emplace();
  std::vector<double> acknowledgements_ms;
  for (const RuleWrite& write : run.all<RuleWrite>()) {
    if (!write.acknowledged || !run.second_of(write.submitted)) continue;
    rules.acked_per_s += static_cast<double>(write.changes) / run.length_s;
    acknowledgements_ms.push_back(to_milliseconds(write.at - write.submitted));
  }
  rules.acked_ms_p99 = percentile(acknowledgements_ms, 0.99);

  std::vector<double> lags_ms;
  report.timeline.rule_lag_ms.assign(run.length_s, NAN);
  for (const Chase& chase : follow_timed_writes(run)) {
    const std::optional<Duration> lag = lag_of(run, chase);
    const std::optional<size_t> second = run.second_of(chase.write->submitted);
    if (!lag || !second || chase.write->at > run.end) continue;  // the probing stopped at the end
    lags_ms.push_back(to_milliseconds(*lag));
    report.timeline.rule_lag_ms[*second] = std::fmax(report.timeline.rule_lag_ms[*second], lags_ms.back());
  }
  rules.enforced_everywhere_ms_p99 = percentile(lags_ms, 0.99);
  rules.enforced_everywhere_ms_max = percentile(lags_ms, 1);
}

}  // namespace seawall::lab::checks
