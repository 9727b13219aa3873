#include "lab/model/faults.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "lab/internet/picks.hpp"

namespace seawall::model {
namespace {

using scenario::Action;
using scenario::NodeKind;
using scenario::Pick;

constexpr double kWithdrawnAfterS = 2;
constexpr double kElectionS = 3;

/// The share of a log-normal service time that is over a second.
double too_slow_share(scenario::Spread service_ms) {
  constexpr double kSigmasAtP99 = 2.326;
  if (service_ms.median <= 0 || service_ms.p99 <= service_ms.median) return service_ms.median >= 1000 ? 1 : 0;
  const double sigma = std::log(service_ms.p99 / service_ms.median) / kSigmasAtP99;
  return std::erfc(std::log(1000 / service_ms.median) / sigma / std::numbers::sqrt2) / 2;
}

}  // namespace

Faults::Faults(const scenario::Scenario& scenario, const internet::Topology& topology,
               internet::Routing& routing)
    : scenario_(scenario), topology_(topology), routing_(routing) {}

Health Faults::advance(double now_s, const Standings& standings) {
  for (; next_event_ < scenario_.events.size() && scenario_.events[next_event_].at_s <= now_s;
       ++next_event_) {
    const scenario::Event& event = scenario_.events[next_event_];
    Random random = internet::random_for_event(scenario_.seed, next_event_);
    Incident incident{&event, pick_all(event.targets, standings, random),
                      pick_all(event.from, standings, random)};
    if (event.action == Action::shift)
      incident.shifted = routing_.shift(event.share, standings.connections_by_network);
    incidents_.push_back(std::move(incident));
  }
  const auto is_over = [&](const Incident& incident) {
    return incident.event->for_s && incident.event->at_s + *incident.event->for_s <= now_s;
  };
  for (const Incident& incident : incidents_) {
    if (is_over(incident) && !incident.shifted.empty()) routing_.unshift(incident.shifted);
  }
  std::erase_if(incidents_, is_over);

  Health health{.rps = demand(now_s)};
  health.served_share = served_share(now_s, health.rps);
  elect(now_s);
  health.leader_reaches_gateways = !controllers_lack_gateways();
  for (int site = 0; site < scenario_.sites.count; ++site) health.sites.push_back(site_health(site, now_s));
  if (now_s >= leads_from_s_) health.leader = leader_;
  return health;
}

std::set<Faults::Node> Faults::pick_all(const std::vector<scenario::Target>& targets,
                                        const Standings& standings, Random& random) const {
  std::set<Node> nodes;
  const int gateways = scenario_.origins.gateways;
  const int machines = scenario_.sites.machines;
  for (const scenario::Target& target : targets) {
    const auto& by_site =
        target.pick == Pick::busiest ? standings.connections_by_site : standings.flood_by_site;
    const auto score = [&](int index) {
      if (target.kind == NodeKind::machine) return by_site[index / machines];
      return target.kind == NodeKind::site ? by_site[index] : 0;
    };
    const auto [kind, parts] = target.kind == NodeKind::origin ? std::pair(NodeKind::gateway, gateways)
                               : target.kind == NodeKind::site ? std::pair(NodeKind::machine, machines)
                                                               : std::pair(target.kind, 1);
    for (const int index : internet::pick_nodes(target, scenario_, topology_, leader_, score, random)) {
      for (int part = 0; part < parts; ++part) nodes.emplace(kind, index * parts + part);
    }
  }
  return nodes;
}

std::optional<double> Faults::down_for(Node node, double now_s) const {
  for (const Incident& incident : incidents_) {
    const Action action = incident.event->action;
    const bool stops = action == Action::kill || action == Action::power_off || action == Action::pause ||
                       action == Action::remove;
    const bool isolates = action == Action::partition && incident.event->from.empty();
    if ((stops || isolates) && incident.targets.contains(node)) return now_s - incident.event->at_s;
  }
  return std::nullopt;
}

bool Faults::cut_from_all(Node node, NodeKind kind) const {
  for (int index = 0; index < scenario_.count_of(kind); ++index) {
    const Node other{kind, index};
    const auto cuts = [&](const Incident& incident) {
      return (incident.targets.contains(node) && incident.others.contains(other)) ||
             (incident.targets.contains(other) && incident.others.contains(node));
    };
    if (std::ranges::none_of(incidents_, cuts)) return false;
  }
  return true;
}

bool Faults::controllers_lack_gateways() const {
  return std::ranges::all_of(std::views::iota(0, scenario::kControllerCount), [&](int index) {
    return cut_from_all({NodeKind::controller, index}, NodeKind::gateway);
  });
}

/// While any machine is in service the site is, and BFD spares it the others.
SiteHealth Faults::site_health(int site, double now_s) const {
  const int machines = scenario_.sites.machines;
  std::vector<SiteHealth> serving;
  for (int place = 0; place < machines; ++place) {
    const SiteHealth machine = machine_health(site * machines + place, now_s);
    if (machine.serves && !machine.drained) serving.push_back(machine);
  }
  if (serving.empty()) return machine_health(site * machines, now_s);
  SiteHealth health{.reports = false, .machine_share = static_cast<double>(serving.size()) / machines};
  for (const SiteHealth& machine : serving) {
    health.reports |= machine.reports;
    health.backhaul_loss += machine.backhaul_loss / serving.size();
    health.delay_s += machine.delay_s / serving.size();
  }
  return health;
}

/// The mesh relays round a partition, through any gateway or controller that both ends reach.
SiteHealth Faults::machine_health(int machine, double now_s) const {
  const Node node{NodeKind::machine, machine};
  SiteHealth health{.backhaul_loss = scenario_.sites.backhaul_loss};
  if (const auto down_s = down_for(node, now_s)) {
    health = {.serves = false, .announces = *down_s < kWithdrawnAfterS, .reports = false};
  } else if (cut_from_all(node, NodeKind::gateway) && cut_from_all(node, NodeKind::controller)) {
    health = {.serves = false, .announces = false, .reports = false};
  } else if (cut_from_all(node, NodeKind::controller) && controllers_lack_gateways()) {
    health.reports = false;
  }
  for (const Incident& incident : incidents_) {
    if (!incident.targets.contains(node)) continue;
    health.drained = health.drained || incident.event->action == Action::drain;
    if (incident.event->action != Action::degrade) continue;
    health.backhaul_loss = 1 - (1 - health.backhaul_loss) * (1 - incident.event->loss);
    health.delay_s += incident.event->delay_ms / 1000;
  }
  return health;
}

double Faults::demand(double now_s) const {
  double rps = scenario_.clients.rps;
  for (const scenario::Event& event : scenario_.events) {
    if (event.action != Action::demand || !event.rps) continue;
    const auto ramp_from = [&](double start_s) {
      if (now_s < start_s) return 0.0;
      return event.ramp_s > 0 ? std::min(1.0, (now_s - start_s) / event.ramp_s) : 1;
    };
    const double undone = event.for_s ? ramp_from(event.at_s + *event.for_s) : 0;
    rps = std::lerp(rps, *event.rps, ramp_from(event.at_s) * (1 - undone));
  }
  for (const scenario::Merchants& merchants : scenario_.merchants)
    rps += now_s >= merchants.start_s ? merchants.count * merchants.rps : 0;
  return rps;
}

double Faults::served_share(double now_s, double rps) const {
  const scenario::Origins& origins = scenario_.origins;
  int live_origins = 0;
  double in_time = 0;
  for (int origin = 0; origin < origins.count; ++origin) {
    bool live = false;
    for (int gateway = 0; gateway < origins.gateways; ++gateway) {
      live = live || !down_for({NodeKind::gateway, origin * origins.gateways + gateway}, now_s);
    }
    scenario::Spread service_ms = origins.service_ms;
    for (const Incident& incident : incidents_) {
      const bool hit = incident.targets.contains({NodeKind::gateway, origin * origins.gateways});
      if (hit && incident.event->action == Action::slow) service_ms = incident.event->service_ms;
    }
    live_origins += live;
    in_time += live ? 1 - too_slow_share(service_ms) : 0;
  }
  if (live_origins == 0) return 0;
  const double ledger_allows = 2 * live_origins > origins.count ? 1 : 1 - scenario_.clients.keyed_share;
  // A declined attempt uses up the cap, and its retry is late. At best first attempts go before retries.
  return std::min(ledger_allows, live_origins * origins.cap_rps / std::max(1.0, rps)) * in_time /
         live_origins * (1 - origins.declined_share);
}

void Faults::elect(double now_s) {
  std::vector<int> live;
  for (int index = 0; index < scenario::kControllerCount; ++index) {
    if (!down_for({NodeKind::controller, index}, now_s)) live.push_back(index);
  }
  const bool quorum = 2 * live.size() > scenario::kControllerCount;
  if (quorum && std::ranges::find(live, leader_) != live.end()) return;
  leads_from_s_ = now_s + kElectionS;
  if (quorum) leader_ = live.front();
}

}  // namespace seawall::model
