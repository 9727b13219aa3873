// What the sites announced, and what was done to the mesh.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>

#include "lab/checks/checks.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::checks {
namespace {

using history::Announcement;

/// One site's announcement to one neighbour.
struct Link {
  int length = 0;  ///< Its prepends; a withdrawal is longer than any.
  int direction = 0;
  int reversals = 0;
};

constexpr int kWithdrawn = 1000;

/// What a site does on failing and on coming back is not steering.
bool is_steering(const Run& run, const Announcement& change) {
  return run.second_of(change.at) &&
         run.health.sites.at(change.site).working.covers(change.at - 1s, change.at);
}

int length_of(const Announcement& change) {
  return change.announced ? change.prepend : kWithdrawn;
}

/// The changes that go beyond a site's routers, which pass on the shortest path that any machine announces.
/// Each keeps the machine that caused it.
std::vector<Announcement> changes_passed_on(const Run& run) {
  std::map<std::pair<int, int>, std::vector<int>> lengths;
  std::vector<Announcement> changes;
  for (Announcement change : run.all<Announcement>()) {
    std::vector<int>& held =
        lengths.try_emplace({run.site_of(change.site), change.neighbour}, run.setup.site_size, kWithdrawn)
            .first->second;
    const int before = std::ranges::min(held);
    held.at(change.site % run.setup.site_size) = length_of(change);
    const int after = std::ranges::min(held);
    change.announced = after != kWithdrawn;
    change.prepend = after;
    if (after != before) changes.push_back(change);
  }
  return changes;
}

void count_changes(const Run& run, const std::vector<Announcement>& changes, report::Report& report) {
  std::map<std::pair<int, int>, Link> links;
  for (const Announcement& change : changes) {
    const int site = run.site_of(change.site);
    Link& link = links.try_emplace({site, change.neighbour}, Link{kWithdrawn}).first->second;
    const int length = length_of(change);
    const int direction = length > std::exchange(link.length, length) ? 1 : -1;
    if (run.second_of(change.at)) {
      const std::string what = !change.announced ? "withdrawn"
                               : length == 0     ? "announced"
                                                 : fmt::format("prepended {} times", length);
      report.timeline.changes.push_back(
          {run.seconds(change.at), site, fmt::format("neighbour {}: {}", change.neighbour, what)});
    }
    if (!is_steering(run, change)) continue;
    ++report.steering.changes;
    link.reversals += std::exchange(link.direction, direction) == -direction ? 1 : 0;
    report.steering.max_reversals = std::max(report.steering.max_reversals, link.reversals);
  }
}

void count_dark_sites(const Run& run, report::Report& report) {
  std::vector<Spans> dark(run.setup.sites.size());
  std::vector<Spans> announcing(dark.size());
  for (int index = 0; const SiteHealth& machine : run.health.sites) {
    const int site = run.site_of(index++);
    dark[site] |= machine.working & ~machine.drained.extended(Health::kRejoin);
    announcing[site] |= machine.announcing;
  }
  for (size_t site = 0; site < dark.size(); ++site) dark[site] = dark[site] & ~announcing[site];
  int& most = report.steering.max_dark_sites;
  while (Spans::at_least(most + 1, dark).touches(run.zero, run.end)) ++most;
}

void add_announced_series(const Run& run, const std::vector<Announcement>& changes, report::Report& report) {
  std::vector<std::map<int, bool>> held(run.setup.sites.size());
  for (const Announcement& change : changes) held.at(run.site_of(change.site))[change.neighbour] = false;
  auto next = changes.begin();
  for (size_t second = 0; second < run.length_s; ++second) {
    for (; next != changes.end() && run.seconds(next->at) < second + 0.5; ++next) {
      held[run.site_of(next->site)][next->neighbour] = next->announced;
    }
    for (size_t site = 0; site < held.size(); ++site) {
      const double announced =
          std::ranges::count_if(held[site], [](const auto& entry) { return entry.second; });
      report.timeline.sites[site].announced.push_back(announced / std::max<size_t>(held[site].size(), 1));
    }
  }
}

std::string name_of(const Run& run, history::Node node) {
  if (node.kind == history::NodeKind::site) return run.site_name(node.index);
  if (node.kind == history::NodeKind::origin) return run.setup.origins.at(node.index).name;
  return node.kind == history::NodeKind::none ? ""
                                              : fmt::format("{} {}", history::name_of(node.kind), node.index);
}

/// The faults of one event, at several nodes, become one entry.
void add_events(const Run& run, report::Report& report) {
  const std::vector<Outage>& outages = run.health.outages;
  for (auto first = outages.begin(); first != outages.end();) {
    std::vector<std::string> names;
    auto last = first;
    for (; last != outages.end() && last->fault->action == first->fault->action &&
           last->span.from - first->span.from < 500ms;
         ++last) {
      names.push_back(name_of(run, last->fault->target));
    }
    report::Event& event =
        report.timeline.events.emplace_back(report::Event{.at_s = run.seconds(first->span.from)});
    if (first->span.until != kNever) event.until_s = run.seconds(first->span.until);
    event.text = fmt::format("{} {}", history::name_of(first->fault->action), absl::StrJoin(names, ", "));
    if (!first->fault->detail.empty()) event.text += fmt::format(" ({})", first->fault->detail);
    first = last;
  }
}

}  // namespace

void add_steering_figures(const Run& run, report::Report& report) {
  for (const history::SiteSetup& site : run.setup.sites) report.timeline.sites.push_back({site.name});
  const std::vector<Announcement> changes = changes_passed_on(run);
  count_changes(run, changes, report);
  count_dark_sites(run, report);
  add_announced_series(run, changes, report);
  add_events(run, report);
  for (const history::InternetState& state : run.all<history::InternetState>()) {
    report.steering.damped_networks = std::max(report.steering.damped_networks, state.damped_networks);
    report.steering.networks_without_route =
        std::max(report.steering.networks_without_route, state.unrouted_networks);
  }
}

}  // namespace seawall::lab::checks
