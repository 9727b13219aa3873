#include "lab/world/events/effects.hpp"

#include <fmt/format.h>

namespace seawall::lab::world {
namespace {

using scenario::Action;
using scenario::Disk;
using scenario::NodeKind;

// The history lists the scenario's actions in the same order.
static_assert(static_cast<int>(history::Action::remove) == static_cast<int>(Action::remove));

/// The history knows a site by its machines.
std::vector<history::Node> recorded(const std::set<Victim>& victims, const Layout& layout) {
  std::vector<history::Node> nodes;
  for (const Victim victim : victims) {
    if (victim.kind == NodeKind::origin) {
      nodes.push_back({history::NodeKind::origin, victim.index});
      continue;
    }
    for (const StationIndex station : stations_of({victim}, layout))
      nodes.push_back(layout.stations()[station].recorded());
  }
  return nodes;
}

bool takes_down(Action action) {
  return action == Action::kill || action == Action::power_off;
}

bool loses_disk(const scenario::Event& event) {
  return event.disk != Disk::kept || event.action == Action::remove;
}

std::string detail_of(const scenario::Event& event) {
  if (takes_down(event.action)) return fmt::format("disk = {}", to_string(event.disk));
  if (event.action == Action::degrade)
    return fmt::format("loss = {}, delay_ms = {}", event.loss, event.delay_ms);
  if (event.action == Action::shift) return fmt::format("share = {}", event.share);
  if (event.action == Action::clock) return fmt::format("offset_s = {}", event.offset_s);
  if (event.action == Action::slow_disk) return fmt::format("delay_ms = {}", event.delay_ms);
  if (event.action == Action::slow)
    return fmt::format("service_ms = [{}, {}]", event.service_ms.median, event.service_ms.p99);
  if (event.action == Action::demand && event.rps) return fmt::format("rps = {}", *event.rps);
  return "";
}

}  // namespace

Effects::Effects(World& world, traffic::Traffic& traffic, history::Recorder& recorder, Say say)
    : world_(world), layout_(world.layout()), traffic_(traffic), recorder_(recorder), say_(std::move(say)) {}

std::string Effects::impose(Incident& incident) {
  in_force_.push_back(&incident);
  return change(incident);
}

std::string Effects::undo(Incident& incident) {
  std::erase(in_force_, &incident);
  incident.undone = true;
  return "undo " + change(incident);
}

std::string Effects::delete_gateways(Incident& incident) {
  incident.deleted = true;
  std::string text = "delete from mesh.toml:";
  for (const StationIndex station : incident.stations) {
    if (layout_.stations()[station].role != Role::gateway) continue;
    text += " " + layout_.stations()[station].name;
    if (!layout_.is_here(station)) continue;
    world_.fleet().at(station).hurry();
    world_.fleet().at(station).set_member(false);
  }
  change_membership();
  return text;
}

std::vector<const Incident*> Effects::in_force(Action action) const {
  std::vector<const Incident*> found = in_force_;
  std::erase_if(found, [&](const Incident* incident) { return incident->event.action != action; });
  return found;
}

std::string Effects::change(Incident& incident) {
  const Action action = incident.event.action;
  // Powering many hosts on takes seconds, and their nodes start only after that.
  const bool powers_on = action == Action::power_off && incident.undone;
  if (!powers_on) record(incident);
  if (action == Action::partition || action == Action::degrade) {
    change_backhaul(incident);
  } else if (action == Action::shift && !incident.undone) {
    const std::vector<double> connections = world_.connections();
    for (const Family family : world_.layout().families())
      incident.shifted[family] = world_.routing(family).shift(incident.event.share, connections);
  } else if (action == Action::shift) {
    for (const Family family : world_.layout().families())
      world_.routing(family).unshift(incident.shifted[family]);
  } else if (action == Action::demand) {
    change_demand(incident);
  } else if (action == Action::slow) {
    change_service_times();
  } else {
    change_nodes(incident);
    if (takes_down(action)) change_applications();
    if (action == Action::drain) drain_sites(incident);
    if (incident.deleted) change_membership();
  }

  if (powers_on) record(incident);

  std::string text(to_string(action));
  for (const Victim victim : incident.victims) text += " " + name_of(victim, layout_);
  const std::string detail = detail_of(incident.event);
  return detail.empty() ? text : fmt::format("{} ({})", text, detail);
}

void Effects::record(const Incident& incident) {
  const scenario::Event& event = incident.event;
  if (!event.from.empty() && incident.others.empty()) return;  // A partition from nobody cuts nothing.
  history::Fault fault{.at = Clock::now(),
                       .action = static_cast<history::Action>(event.action),
                       .undone = incident.undone,
                       .one_way = event.one_way,
                       .loss = event.loss,
                       .detail = detail_of(event),
                       .loses_disk = loses_disk(event)};
  fault.from = recorded(incident.others, layout_);
  if (event.targets.empty() && layout_.placement.machine == 0) recorder_.add(fault);
  for (const Victim victim : incident.victims) {
    if (!layout_.is_here(*stations_of({victim}, layout_).begin())) continue;
    for (const history::Node node : recorded({victim}, layout_)) {
      if (node.kind == history::NodeKind::site) traffic_.probe_hard(node.index);
      fault.target = node;
      recorder_.add(fault);
    }
  }
}

void Effects::change_nodes(const Incident& incident) {
  const scenario::Event& event = incident.event;
  for (const StationIndex index : incident.stations) {
    const Station& station = layout_.stations()[index];
    if (!layout_.is_here(index) || !station.is_node()) continue;
    if (event.action == Action::drain && station.role == Role::site) continue;
    Node& node = world_.fleet().at(index);
    if (event.action == Action::clock) {
      node.shift_clock(incident.undone ? -event.offset_s : event.offset_s);
    } else if (event.action == Action::slow_disk) {
      node.delay_syncs((incident.undone ? -event.delay_ms : event.delay_ms) / 1000);
    } else if (!incident.undone) {
      node.impose(event.action);
      // A whole site takes its routers with it, and its neighbours wait for their hold time.
      if (event.action == Action::power_off && station.role == Role::site &&
          incident.victims.contains({NodeKind::machine, station.index}))
        world_.miss_bfd(index);
    } else {
      if (loses_disk(event)) node.replace_disk(incident.old_disks() / station.name);
      node.lift(event.action);
    }
  }
}

void Effects::change_backhaul(const Incident& incident) {
  const scenario::Event& event = incident.event;
  if (incident.undone) return world_.repair(incident.number);
  Impairment impairment{.from = incident.stations,
                        .to = stations_of(incident.others, layout_),
                        .both_ways = !event.one_way,
                        .loss = event.action == Action::partition ? 1 : event.loss,
                        .delay = from_seconds(event.delay_ms / 1000)};
  for (StationIndex station = 0; event.from.empty() && station < layout_.stations().size(); ++station) {
    // Nodes that are cut off together still reach each other. Degraded ones each have their own backhaul.
    const bool spared = event.action == Action::partition && incident.stations.contains(station);
    if (layout_.stations()[station].is_node() && !spared) impairment.to.insert(station);
  }
  impairment.spares_origins = event.action == Action::degrade;
  world_.impair(incident.number, std::move(impairment));
}

/// The scenario's own demand is part of the clients' schedule already.
void Effects::change_demand(const Incident& incident) {
  if (!incident.done) return;
  double rps = layout_.scenario.clients.rps;
  auto connections = layout_.scenario.clients.connections;
  for (const Incident* demand : in_force(Action::demand)) {
    rps = demand->event.rps.value_or(rps);
    connections = demand->event.connections.value_or(connections);
  }
  traffic_.change_demand(rps, connections, from_seconds(incident.event.ramp_s));
}

void Effects::drain_sites(const Incident& incident) {
  if (layout_.placement.machine != 0) return;
  for (const Victim victim : incident.victims) {
    if (victim.kind == NodeKind::site || victim.kind == NodeKind::machine) sites_to_order_.insert(victim);
  }
  give_drain_orders(false);
}

/// One command at a time, and again if it fails: an operator goes on until the controllers are back.
void Effects::give_drain_orders(bool again) {
  if (sites_to_order_.empty() || std::exchange(ordering_, true)) return;
  const auto is_drained = [drains = in_force(Action::drain)](Victim site) {
    return std::ranges::any_of(drains, [&](const Incident* drain) { return drain->victims.contains(site); });
  };
  const bool drain = is_drained(*sites_to_order_.begin());
  std::vector<std::string> words{drain ? "drain" : "undrain"};
  std::set<Victim> sites = sites_to_order_;
  std::erase_if(sites, [&](Victim site) { return is_drained(site) != drain; });
  for (const Victim site : sites) {
    words.push_back(name_of(site, layout_));
    sites_to_order_.erase(site);
  }
  if (drain) words.emplace_back("--force");
  world_.console().run(words, [this, again, sites, command = words.front()](const Finished& finished) {
    const bool failed = finished.exit_code != 0;
    if (failed) sites_to_order_.insert(sites.begin(), sites.end());
    if (failed && !again)
      say_(fmt::format("`seawall {}` failed, and will be repeated: {}", command, finished.output));
    ordering_ = false;
    give_drain_orders(failed);
  });
}

void Effects::change_membership() {
  Stations removed;
  for (const Incident* removal : in_force(Action::remove)) {
    if (removal->deleted) removed.insert(removal->stations.begin(), removal->stations.end());
  }
  world_.membership().set_removed(std::move(removed));
}

void Effects::change_service_times() {
  std::vector<scenario::Spread> service_ms(layout_.scenario.origins.count,
                                           layout_.scenario.origins.service_ms);
  for (const Incident* slow : in_force(Action::slow)) {
    for (const StationIndex station : slow->stations) {
      if (const int origin = layout_.stations()[station].origin; origin >= 0)
        service_ms[origin] = slow->event.service_ms;
    }
  }
  for (int origin = 0; const scenario::Spread& spread : service_ms)
    traffic_.set_service_time(origin++, spread);
}

void Effects::change_applications() {
  for (const StationIndex application : layout_.with_role(Role::application)) {
    const bool down = std::ranges::any_of(in_force_, [&](const Incident* incident) {
      return takes_down(incident->event.action) && incident->stations.contains(application);
    });
    traffic_.set_application_running(layout_.stations()[application].origin, !down);
  }
}

}  // namespace seawall::lab::world
