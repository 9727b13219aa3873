#include "lab/world/events/director.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "lab/world/host/sandbox.hpp"

namespace seawall::lab::world {
namespace {

using scenario::Action;
using scenario::Disk;
using scenario::NodeKind;

constexpr Duration kOldDiskAge = from_seconds(scenario::kOldDiskAgeS);

history::Node recorded(Victim victim) {
  return {static_cast<history::NodeKind>(1 + static_cast<int>(victim.kind)), victim.index};
}

history::Node recorded(const Station& node) {
  using Kind = history::NodeKind;
  return {node.role == Role::site      ? Kind::site
          : node.role == Role::gateway ? Kind::gateway
                                       : Kind::controller,
          node.index};
}

bool takes_down(Action action) {
  return action == Action::kill || action == Action::power_off;
}

bool needs_leader(const scenario::Event& event) {
  const auto is_leader = [](const scenario::Target& target) { return target.pick == scenario::Pick::leader; };
  return std::ranges::any_of(event.targets, is_leader) || std::ranges::any_of(event.from, is_leader);
}

std::string detail_of(const scenario::Event& event) {
  if (takes_down(event.action)) return fmt::format("disk = {}", to_string(event.disk));
  if (event.action == Action::degrade)
    return fmt::format("loss = {}, delay_ms = {}", event.loss, event.delay_ms);
  if (event.action == Action::shift) return fmt::format("share = {}", event.share);
  if (event.action == Action::clock) return fmt::format("offset_s = {}", event.offset_s);
  if (event.action == Action::slow)
    return fmt::format("service_ms = [{}, {}]", event.service_ms.median, event.service_ms.p99);
  if (event.action == Action::demand && event.rps) return fmt::format("rps = {}", *event.rps);
  return "";
}

Path copies_of(int incident) {
  return inside("disks") / fmt::format("before-event-{}", incident);
}

/// A gateway holds a descriptor for each connection.
double descriptors_on(const Host* host) {
  double count = 0;
  for (const pid_t process : host != nullptr ? host->processes() : std::vector<pid_t>()) {
    std::error_code gone;
    count +=
        std::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process), gone), {});
  }
  return count;
}

}  // namespace

Director::Director(World& world, traffic::Traffic& traffic, history::Recorder& recorder, Say say)
    : world_(world), layout_(world.layout()), traffic_(traffic), recorder_(recorder), say_(std::move(say)) {
  for (const scenario::Event& event : layout_.scenario.events) add(event);
}

Director::Incident& Director::add(const scenario::Event& event, Say done) {
  return incidents_.emplace_back(Incident{static_cast<int>(incidents_.size()), event, std::move(done)});
}

void Director::prepare() {
  for (const Incident& incident : incidents_) {
    if (!incident.done && incident.event.at_s < scenario::kOldDiskAgeS) copy_disks(incident);
  }
}

void Director::play(Instant zero) {
  for (Incident& incident : incidents_) {
    if (incident.done) continue;
    const Instant at = zero + from_seconds(incident.event.at_s);
    if (at + 1s < Clock::now()) continue;  // This machine has rejoined a run.
    if (at - kOldDiskAge >= zero)
      agenda_.emplace(at - kOldDiskAge, [this, &incident] { copy_disks(incident); });
    schedule(incident, at);
  }
}

void Director::improvise(const scenario::Event& event, Say done) {
  Incident& incident = add(event, std::move(done));
  copy_disks(incident);
  schedule(incident, Clock::now() + (event.disk == Disk::old ? kOldDiskAge : Duration()));
}

void Director::schedule(Incident& incident, Instant at) {
  agenda_.emplace(at, [this, &incident] {
    if (!needs_leader(incident.event)) return begin(incident, 0);
    find_leader([this, &incident](int leader) { begin(incident, leader); });
  });
}

void Director::tick(Instant now) {
  while (!agenda_.empty() && agenda_.begin()->first <= now) agenda_.extract(agenda_.begin()).mapped()();
  supervise(now);
}

Random Director::random_for(const Incident& incident) const {
  return Random(layout_.scenario.seed, fmt::format("event {}", incident.number));
}

void Director::copy_disks(const Incident& incident) {
  if (incident.event.disk != Disk::old) return;
  std::filesystem::create_directory(copies_of(incident.number));
  const auto victims = possible_victims(incident.event.targets, layout_, random_for(incident));
  for (const StationIndex station : stations_of(victims, layout_)) {
    if (!layout_.is_here(station)) continue;
    world_.fleet().at(station).copy_disk(copies_of(incident.number) / layout_.stations()[station].name);
  }
}

void Director::find_leader(const std::function<void(int leader)>& then) {
  world_.console().run({"status", "--json"}, [this, then](const Finished& status) {
    const auto json = nlohmann::json::parse(status.output, nullptr, false);
    for (const StationIndex controller : layout_.with_role(Role::controller)) {
      const Station& station = layout_.stations()[controller];
      if (json.contains("leader") && json["leader"] == station.name) return then(station.index);
    }
    say_("no controller leads, so controller:leader is the first one");
    then(0);
  });
}

Standings Director::standings(int leader) const {
  Standings standings{world_.by_site(world_.connections()), {}, leader};
  for (SiteIndex site = 0; site < layout_.topology.sites.size(); ++site) {
    standings.flood.push_back(world_.congestion().flood_pps(site));
  }
  // No flood should reach the other nodes, so the hottest of them is the busiest.
  for (StationIndex station = standings.flood.size(); station < layout_.stations().size(); ++station) {
    const bool known = layout_.placement.machines == 1 && layout_.stations()[station].is_node();
    standings.connections.push_back(known ? descriptors_on(world_.fleet().at(station).host()) : 0);
    standings.flood.push_back(standings.connections.back());
  }
  return standings;
}

void Director::begin(Incident& incident, int leader) {
  if (ended_) return;
  Random random = random_for(incident);
  const Standings now = standings(leader);
  incident.victims = pick_victims(incident.event.targets, layout_, now, random);
  incident.others = pick_victims(incident.event.from, layout_, now, random);
  incident.stations = stations_of(incident.victims, layout_);
  incident.began = Clock::now();
  if (incident.event.for_s) {
    agenda_.emplace(*incident.began + from_seconds(*incident.event.for_s), [this, &incident] {
      incident.undone = true;
      change(incident);
    });
  }
  change(incident);
}

/// Does or undoes it.
void Director::change(Incident& incident) {
  record(incident);
  const Action action = incident.event.action;
  if (action == Action::partition || action == Action::degrade) {
    change_backhaul(incident);
  } else if (action == Action::shift && !incident.undone) {
    incident.shifted = world_.routing().shift(incident.event.share, world_.connections());
  } else if (action == Action::shift) {
    world_.routing().unshift(incident.shifted);
  } else if (action == Action::demand) {
    change_demand(incident);
  } else {
    change_nodes(incident);
    change_applications(incident);
    if (action == Action::drain) drain_sites(incident);
  }

  std::string text = fmt::format("{}{}", incident.undone ? "undo " : "", to_string(action));
  for (const Victim victim : incident.victims) text += " " + name_of(victim, layout_);
  if (const auto detail = detail_of(incident.event); !detail.empty()) text += fmt::format(" ({})", detail);
  say_(text);
  if (incident.done && !incident.undone) incident.done(text);
}

void Director::record(const Incident& incident) {
  const scenario::Event& event = incident.event;
  history::Fault fault{.at = Clock::now(),
                       .action = static_cast<history::Action>(event.action),
                       .undone = incident.undone,
                       .one_way = event.one_way,
                       .loss = event.loss,
                       .detail = detail_of(event)};
  for (const Victim other : incident.others) fault.from.push_back(recorded(other));
  if (event.targets.empty() && layout_.placement.machine == 0) recorder_.add(fault);
  for (const Victim victim : incident.victims) {
    if (!layout_.is_here(*stations_of({victim}, layout_).begin())) continue;
    if (victim.kind == NodeKind::site) traffic_.probe_hard(victim.index);
    fault.target = recorded(victim);
    recorder_.add(fault);
  }
}

void Director::change_nodes(const Incident& incident) {
  const scenario::Event& event = incident.event;
  for (const StationIndex index : incident.stations) {
    const Station& station = layout_.stations()[index];
    if (!layout_.is_here(index) || !station.is_node() || event.action == Action::slow) continue;
    if (event.action == Action::drain && station.role == Role::site) continue;
    Node& node = world_.fleet().at(index);
    if (event.action == Action::clock) {
      node.shift_clock(incident.undone ? -event.offset_s : event.offset_s);
    } else if (!incident.undone) {
      node.impose(event.action);
    } else {
      if (event.disk != Disk::kept) node.replace_disk(copies_of(incident.number) / station.name);
      node.lift(event.action);
    }
  }
}

void Director::change_backhaul(const Incident& incident) {
  const scenario::Event& event = incident.event;
  if (incident.undone) return world_.repair(incident.number);
  Impairment impairment{.from = incident.stations,
                        .to = stations_of(incident.others, layout_),
                        .both_ways = !event.one_way,
                        .loss = event.action == Action::partition ? 1 : event.loss,
                        .delay = from_seconds(event.delay_ms / 1000)};
  for (StationIndex station = 0; event.from.empty() && station < layout_.stations().size(); ++station) {
    // Nodes that are cut off together still reach each other. Degraded ones each have a backhaul of their
    // own.
    const bool spared = event.action == Action::partition && incident.stations.contains(station);
    if (layout_.stations()[station].is_node() && !spared) impairment.to.insert(station);
  }
  impairment.spares_origins = event.action == Action::degrade;
  world_.impair(incident.number, std::move(impairment));
}

std::vector<const Director::Incident*> Director::in_force(Action action) const {
  std::vector<const Incident*> found;
  for (const Incident& incident : incidents_) {
    if (incident.event.action == action && incident.began && !incident.undone) found.push_back(&incident);
  }
  std::ranges::sort(found, {}, &Incident::began);
  return found;
}

void Director::change_applications(const Incident& incident) {
  for (const StationIndex index : incident.stations) {
    const Station& station = layout_.stations()[index];
    const auto last = [&](Action action) -> const Incident* {
      const Incident* found = nullptr;
      for (const Incident* other : in_force(action)) {
        const auto& hit = other->stations;
        const bool hits =
            action == Action::slow
                ? std::ranges::any_of(
                      hit,
                      [&](StationIndex each) { return layout_.stations()[each].origin == station.origin; })
                : hit.contains(index);
        if (hits) found = other;
      }
      return found;
    };
    if (station.origin < 0 || !layout_.is_here(index)) continue;
    if (incident.event.action == Action::slow) {
      const Incident* slow = last(Action::slow);
      const auto spread = slow != nullptr ? slow->event.service_ms : layout_.scenario.origins.service_ms;
      traffic_.set_service_time(station.origin, spread.median, spread.p99);
    } else if (takes_down(incident.event.action) && station.role == Role::application) {
      traffic_.set_application_running(station.origin, !last(Action::kill) && !last(Action::power_off));
    }
  }
}

/// The scenario's own demand is part of the clients' schedule already.
void Director::change_demand(const Incident& incident) {
  if (!incident.done) return;
  double rps = layout_.scenario.clients.rps;
  auto connections = layout_.scenario.clients.connections;
  for (const Incident* demand : in_force(Action::demand)) {
    rps = demand->event.rps.value_or(rps);
    connections = demand->event.connections.value_or(connections);
  }
  traffic_.change_demand(rps, connections, from_seconds(incident.event.ramp_s));
}

void Director::drain_sites(const Incident& incident) {
  std::vector<std::string> names;
  for (const Victim victim : incident.victims) {
    const auto still_drains = [&](const Incident* other) { return other->victims.contains(victim); };
    if (incident.undone && std::ranges::any_of(in_force(Action::drain), still_drains)) continue;
    if (victim.kind == NodeKind::site) names.push_back(name_of(victim, layout_));
  }
  if (names.empty() || layout_.placement.machine != 0) return;
  names.insert(names.begin(), incident.undone ? "undrain" : "drain");
  if (!incident.undone) names.emplace_back("--force");
  world_.console().run(names, [this, command = names.front()](const Finished& finished) {
    if (finished.exit_code != 0) say_(fmt::format("`seawall {}` failed: {}", command, finished.output));
  });
}

void Director::throw_if_crashing() const {
  for (const auto& [station, crashes] : crashes_) {
    if (crashes < 3) continue;
    const std::string log = read_file(world_.fleet().at(station).log());
    throw Error("{} cannot start. Its log ends:\n{}", layout_.stations()[station].name,
                log.substr(log.size() - std::min<size_t>(log.size(), 1000)));
  }
}

void Director::supervise(Instant now) {
  for (auto& [index, node] : world_.fleet()) {
    const Station& station = layout_.stations()[index];
    const auto record_crash = [&](bool undone, std::string detail) {
      if (station.role == Role::site) traffic_.probe_hard(station.index);
      recorder_.add(history::Fault{.at = now,
                                   .action = history::Action::crash,
                                   .undone = undone,
                                   .target = recorded(station),
                                   .detail = std::move(detail)});
    };
    if (const auto exit_code = node.supervise(now)) {
      record_crash(false, fmt::format("exit code {}", *exit_code));
      say_(fmt::format("{} ended by itself with exit code {}; see {}", station.name, *exit_code,
                       node.log().string()));
      crashed_.insert(index);
      ++crashes_[index];
    } else if (node.is_running() && crashed_.erase(index) > 0) {
      record_crash(true, "");
    }
  }
}

}  // namespace seawall::lab::world
