// Where the CPU went, Seawall's apart from the lab's, and which of the two ran out of it.
#include <algorithm>
#include <map>
#include <set>

#include "lab/checks/checks.hpp"
#include "lab/checks/demand.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::checks {
namespace {

using history::CpuUsage;
using history::Role;
using history::RoleCpu;

/// A thread or a machine that is this busy has queues that grow at every burst.
constexpr double kFull = 0.9;
/// Of the run. A shorter squeeze is no limit.
constexpr double kLeastLimitShare = 0.1;

bool is_seawall(Role role) {
  return role <= Role::controller;
}

const char* owner_of(Role role) {
  return is_seawall(role) ? "seawall" : "lab";
}

/// A full machine is put down to the side that used more of it, and to that side's largest role.
std::optional<Role> role_that_fills(const CpuUsage& usage) {
  if (usage.roles.empty() || usage.idle_s > (1 - kFull) * usage.cores * to_seconds(usage.span))
    return std::nullopt;
  double seawall_lead = 0;
  for (const RoleCpu& used : usage.roles) seawall_lead += is_seawall(used.role) ? used.cpu_s : -used.cpu_s;
  const auto weight = [&](const RoleCpu& used) {
    return std::pair(is_seawall(used.role) == (seawall_lead > 0), used.cpu_s);
  };
  return std::ranges::max(usage.roles, {}, weight).role;
}

void add_limits(const Run& run, const std::vector<const CpuUsage*>& samples, report::Cpu& cpu) {
  std::map<std::tuple<Role, int, std::string_view>, double> full_s;
  for (const CpuUsage* usage : samples) {
    const double span_s = to_seconds(usage->span);
    if (const auto role = role_that_fills(*usage)) full_s[{*role, usage->machine, "cores"}] += span_s;
    for (const RoleCpu& used : usage->roles) {
      if (used.busiest_thread_s >= kFull * span_s)
        full_s[{used.role, usage->machine, "one thread"}] += span_s;
    }
  }
  std::set<std::string> owners;
  for (const auto& [what, seconds] : full_s) {
    const auto [role, machine, resource] = what;
    if (seconds < kLeastLimitShare * run.length_s) continue;
    cpu.limits.push_back({owner_of(role), history::name_of(role), machine, std::string(resource), seconds});
    owners.insert(owner_of(role));
  }
  std::ranges::sort(cpu.limits, std::greater(), &report::CpuLimit::full_s);
  cpu.limit = owners.empty() ? "neither" : owners.size() == 1 ? *owners.begin() : "both";
}

}  // namespace

void add_cpu_figures(const Run& run, report::Report& report) {
  std::vector<const CpuUsage*> samples;
  std::map<int, double> measured_s;  // by machine
  for (const CpuUsage& usage : run.all<CpuUsage>()) {
    if (usage.span <= Duration() || usage.cores == 0 || !run.second_of(usage.at - usage.span / 2)) continue;
    samples.push_back(&usage);
    measured_s[usage.machine] += to_seconds(usage.span);
  }
  if (samples.empty()) return;

  std::map<Role, report::RoleCost> roles;
  std::map<int, report::MachineLoad> machines;
  for (const CpuUsage* usage : samples) {
    const double seconds = measured_s[usage->machine];
    report::MachineLoad& machine =
        machines.try_emplace(usage->machine, report::MachineLoad{usage->machine, usage->cores}).first->second;
    machine.idle_cores += usage->idle_s / seconds;
    for (const RoleCpu& used : usage->roles) {
      report::RoleCost& role =
          roles.try_emplace(used.role, report::RoleCost{owner_of(used.role), history::name_of(used.role)})
              .first->second;
      role.cores += used.cpu_s / seconds;
      role.waiting_cores += used.waiting_s / seconds;
      role.busiest_thread = std::max(role.busiest_thread, used.busiest_thread_s / to_seconds(usage->span));
      (is_seawall(used.role) ? machine.seawall_cores : machine.lab_cores) += used.cpu_s / seconds;
    }
  }

  report::Cpu& cpu = report.cpu.emplace();
  for (const Tally& received : Demand(run.all<history::Demand>(), run.setup.origins.size()).received)
    cpu.requests_per_s += received.between(run.zero, run.end) / run.seconds(run.end);
  for (auto& [role, cost] : roles) {
    if (cpu.requests_per_s > 0) cost.us_per_request = 1e6 * cost.cores / cpu.requests_per_s;
    if (role != Role::flood)
      (is_seawall(role) ? cpu.seawall_us_per_request : cpu.lab_us_per_request) += cost.us_per_request;
    cpu.roles.push_back(cost);
  }
  for (const auto& [number, machine] : machines) cpu.machines.push_back(machine);
  add_limits(run, samples, cpu);
}

}  // namespace seawall::lab::checks
