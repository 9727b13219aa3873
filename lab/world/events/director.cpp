#include "lab/world/events/director.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "lab/internet/picks.hpp"

namespace seawall::lab::world {
namespace {

using scenario::Disk;

constexpr Duration kOldDiskAge = from_seconds(scenario::kOldDiskAgeS);
/// A gateway whose clients seldom speak drains for minutes, which is longer than a scenario lasts.
constexpr Duration kLongestDrain = 30s;

bool needs_leader(const scenario::Event& event) {
  const auto is_leader = [](const scenario::Target& target) { return target.pick == scenario::Pick::leader; };
  return std::ranges::any_of(event.targets, is_leader) || std::ranges::any_of(event.from, is_leader);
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
    : world_(world), layout_(world.layout()), say_(std::move(say)), effects_(world, traffic, recorder, say_) {
  for (const scenario::Event& event : layout_.scenario.events) add(event);
}

Incident& Director::add(const scenario::Event& event, Say done) {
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
}

Random Director::random_for(const Incident& incident) const {
  return internet::random_for_event(layout_.scenario.seed, incident.number);
}

void Director::copy_disks(const Incident& incident) {
  if (incident.event.disk != Disk::old) return;
  const Instant began = Clock::now();
  std::filesystem::create_directory(incident.old_disks());
  const auto victims = possible_victims(incident.event.targets, layout_, random_for(incident));
  for (const StationIndex station : stations_of(victims, layout_)) {
    if (!layout_.is_here(station)) continue;
    world_.fleet().at(station).copy_disk(incident.old_disks() / layout_.stations()[station].name);
  }
  spdlog::info("copying the disks for event {} took {:.0f} ms", incident.number,
               to_milliseconds(Clock::now() - began));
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
  Standings standings{.leader = leader};
  const std::vector<double> connections = world_.by_site(world_.connections());
  for (const StationIndex machine : layout_.with_role(Role::site)) {
    standings.connections.push_back(connections[layout_.site_of(machine)]);
    standings.flood.push_back(world_.congestion().flood_pps(layout_.site_of(machine)));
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
  if (incident.event.for_s) {
    agenda_.emplace(Clock::now() + from_seconds(*incident.event.for_s),
                    [this, &incident] { say_(effects_.undo(incident)); });
  }
  if (incident.event.action == scenario::Action::remove) {
    const auto& for_s = incident.event.for_s;
    const Duration drain = for_s ? std::min(kLongestDrain, from_seconds(*for_s / 2)) : kLongestDrain;
    agenda_.emplace(Clock::now() + drain, [this, &incident] {
      if (!incident.undone) say_(effects_.delete_gateways(incident));
    });
  }
  const std::string text = effects_.impose(incident);
  say_(text);
  if (incident.done) incident.done(text);
}

}  // namespace seawall::lab::world
