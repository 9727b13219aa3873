#include "flows/site/flow_resetter.hpp"

#include <spdlog/spdlog.h>

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Each round, a flow falls to another site, and each gap is a little longer, for 80 s in all. So a dead
/// site, a full link or a route that is still settling only delays the reset.
constexpr size_t kRounds = 16;
constexpr Duration kFirstGap = 2s;
constexpr Duration kGapGrowth = 500ms;
/// A gateway that was only paused gets this long to wake before its idle connections are ended.
constexpr Duration kGraceForTheDead = 2s;
/// Paces the reconnections too.
constexpr size_t kProbesInATick = 200;

}  // namespace

void FlowResetter::tick(Instant now) {
  std::erase_if(cases_, [this](const auto& entry) {
    return directory_.find_run(entry.first) == nullptr || !is_gone(roster_.fate(entry.first));
  });
  for (const auto& [id, run] : directory_.runs()) {
    const Fate fate = roster_.fate(id);
    if (!is_gone(fate)) continue;
    const auto [entry, is_new] =
        cases_.try_emplace(id, Case{fate == Fate::dead ? now + kGraceForTheDead : now});
    Case& open_case = entry->second;
    if (is_new) {
      const config::Gateway* gateway = config_.find_gateway(run.gateway);
      spdlog::warn(
          "{} {}; resetting its {} connections", gateway != nullptr ? gateway->name : "a former gateway",
          fate == Fate::dead ? "is silent to a quorum" : "has restarted or retired", run.flows.size());
      edge_.reset_recent(id);
    }
    if (open_case.to_probe.empty() && open_case.rounds < kRounds && now >= open_case.next_round) {
      begin_round(run, open_case, now);
    }
    for (size_t count = 0; count < kProbesInATick && !open_case.to_probe.empty(); ++count) {
      const auto [flow, cookie] = open_case.to_probe.back();
      open_case.to_probe.pop_back();
      if (run.flows.contains(flow)) edge_.send(flow, probe_to_client(flow, cookie, 0), kAnyLink);
    }
  }
}

void FlowResetter::begin_round(const Directory::Run& run, Case& open_case, Instant now) const {
  const std::vector<const config::Machine*> machines = config_.machines();
  const size_t position = std::ranges::find(machines, self_, &config::Machine::id) - machines.begin();
  run.flows.for_each([&](const packet::Flow& flow, std::uint32_t cookie) {
    if ((cookie + open_case.rounds) % machines.size() == position)
      open_case.to_probe.emplace_back(flow, cookie);
  });
  open_case.next_round = now + kFirstGap + kGapGrowth * static_cast<int>(open_case.rounds++);
}

}  // namespace seawall::flows
