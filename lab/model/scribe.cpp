#include "lab/model/scribe.hpp"

#include <fmt/format.h>

#include "lab/model/mesh.hpp"

namespace seawall::model {

namespace report = lab::report;

Scribe::Scribe(const scenario::Scenario& scenario, const internet::Topology& topology,
               const internet::Routing& routing)
    : scenario_(scenario),
      topology_(topology),
      routing_(routing),
      report_{.scenario = scenario.name, .modelled = true, .seed = scenario.seed},
      directions_(topology.links.size()),
      reversals_(topology.links.size()) {
  for (const internet::Site& site : topology.sites) report_.timeline.sites.push_back({site.name});
  for (const scenario::Event& event : scenario.events) {
    std::string text(to_string(event.action));
    for (const scenario::Target& target : event.targets) text += " " + to_string(target);
    report_.timeline.events.push_back(
        {event.at_s, event.for_s ? report::Figure(event.at_s + *event.for_s) : std::nullopt, text});
  }
}

void Scribe::note_change(double now_s, internet::LinkIndex link, internet::Announcement to) {
  const int direction = to_action(to) > to_action(routing_.announcements()[link]) ? 1 : -1;
  reversals_[link] += std::exchange(directions_[link], direction) == -direction;
  ++report_.steering.changes;
  report_.steering.max_reversals = std::max(report_.steering.max_reversals, reversals_[link]);
  report_.timeline.changes.push_back(
      {now_s, static_cast<int>(topology_.links[link].site),
       fmt::format("{}: {}", topology_.links[link].name, to_string(to_action(to)))});
}

void Scribe::note_second(const Health& health, const internet::Links& links, report::Second second,
                         double flood_pps, double moved_connections) {
  seconds_.push_back(second);
  report_.timeline.flood_pps.push_back(flood_pps);
  report_.timeline.moves.push_back(moved_connections);

  int dark_sites = 0;
  for (size_t site = 0; site < topology_.sites.size(); ++site) {
    const std::vector<internet::LinkIndex>& own = topology_.sites[site].links;
    const auto announced =
        std::ranges::count_if(own, [&](auto link) { return routing_.announcements()[link].has_value(); });
    dark_sites += announced == 0 && health.sites[site].serves && !health.sites[site].drained;
    report_.timeline.sites[site].load.push_back(links.utilisation[site]);
    report_.timeline.sites[site].announced.push_back(static_cast<double>(announced) /
                                                     static_cast<double>(own.size()));
  }
  int unrouted = 0;
  for (size_t network = 0; network < topology_.networks.size(); ++network) {
    unrouted += routing_.route(network).link == internet::kNoLink;
  }
  report_.steering.max_dark_sites = std::max(report_.steering.max_dark_sites, dark_sites);
  report_.steering.networks_without_route = std::max(report_.steering.networks_without_route, unrouted);

  if (flood_pps == 0) return;
  ++flood_seconds_;
  double dropped_pps = 0;
  for (size_t link = 0; link < links.pass.size(); ++link)
    dropped_pps += links.offered[link].packets_per_s * (1 - links.pass[link]);
  report_.flood.offered_pps += flood_pps;
  report_.flood.filtered_pps += std::max(0.0, flood_pps - dropped_pps);
}

std::optional<report::Trouble> Scribe::trouble() const {
  std::optional<report::Trouble> all;
  const auto add = [&](double from_s, double until_s) {
    if (from_s >= scenario_.duration_s) return;
    all = all ? report::Trouble{std::min(all->from_s, from_s), std::max(all->until_s, until_s)}
              : report::Trouble{from_s, until_s};
  };
  for (const scenario::Attack& attack : scenario_.attacks) add(attack.start_s, attack.end_s);
  for (const scenario::Event& event : scenario_.events) add(event.at_s, event.at_s + event.for_s.value_or(0));
  return all;
}

report::Report Scribe::finish() const {
  report::Report finished = report_;
  finished.steering.damped_networks = static_cast<int>(routing_.damped_networks());
  finished.flood.offered_pps /= std::max(1, flood_seconds_);
  finished.flood.filtered_pps /= std::max(1, flood_seconds_);
  set_score(finished, seconds_, trouble());
  return finished;
}

}  // namespace seawall::model
