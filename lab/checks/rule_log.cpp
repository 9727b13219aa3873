#include "lab/checks/rule_log.hpp"

#include <algorithm>

namespace seawall::lab::checks {

RuleLog::RuleLog(const Run& run) {
  for (const history::RuleWrite& write : run.all<history::RuleWrite>()) {
    if (write.acknowledged && write.version > acknowledged_by(write.at))
      acknowledged_.emplace_back(write.at, write.version);
    for (const history::MarkerChange& change : write.markers)
      steps_[change.marker].push_back({&write, &change});
  }
  for (auto& [marker, steps] : steps_)
    std::ranges::sort(steps, {}, [](const Step& step) { return step.write->version - 1; });
}

std::uint64_t RuleLog::acknowledged_by(Instant at) const {
  const auto after =
      std::ranges::upper_bound(acknowledged_, at, {}, [](const auto& entry) { return entry.first; });
  return after == acknowledged_.begin() ? 0 : std::prev(after)->second;
}

Expectation RuleLog::expect(const IpAddress& marker, std::uint64_t version, Instant at) const {
  Expectation expected;
  const auto found = steps_.find(marker);
  if (found == steps_.end()) return expected;
  for (const auto& [write, change] : found->second) {
    if (write->version != 0 && write->version <= version) {
      expected = {write, change->edit, !change->drops, change->drops};
    } else if (write->submitted <= at) {
      if (!change->drops && !expected.may_pass) expected.freeing = write;
      (change->drops ? expected.may_drop : expected.may_pass) = true;
    }
  }
  return expected;
}

}  // namespace seawall::lab::checks
