#include "lab/world/events/targets.hpp"

#include "lab/internet/picks.hpp"

namespace seawall::lab::world {
namespace {

using scenario::NodeKind;
using scenario::Pick;

bool belongs_to(const Station& station, Victim victim, const Layout& layout) {
  if (victim.kind == NodeKind::origin) return station.origin == victim.index;
  if (victim.kind == NodeKind::site)
    return station.role == Role::site && std::cmp_equal(layout.site_of(station.index), victim.index);
  const Role role = victim.kind == NodeKind::machine   ? Role::site
                    : victim.kind == NodeKind::gateway ? Role::gateway
                                                       : Role::controller;
  return station.role == role && station.index == victim.index;
}

const Station& first_station(Victim victim, const Layout& layout) {
  return layout.stations()[*stations_of({victim}, layout).begin()];
}

std::vector<int> pick(const scenario::Target& target, const Layout& layout, const Standings& standings,
                      Random& random) {
  const auto score = [&](int index) {
    const std::vector<double>& by_station =
        target.pick == Pick::busiest ? standings.connections : standings.flood;
    double sum = 0;
    for (const StationIndex station : stations_of({{target.kind, index}}, layout)) sum += by_station[station];
    return sum;
  };
  return internet::pick_nodes(target, layout.scenario, layout.topology, standings.leader, score, random);
}

}  // namespace

std::set<Victim> pick_victims(const std::vector<scenario::Target>& targets, const Layout& layout,
                              const Standings& standings, Random& random) {
  std::set<Victim> victims;
  for (const scenario::Target& target : targets) {
    for (const int index : pick(target, layout, standings, random)) victims.insert({target.kind, index});
  }
  return victims;
}

std::set<Victim> possible_victims(std::vector<scenario::Target> targets, const Layout& layout,
                                  Random random) {
  for (scenario::Target& target : targets) {
    if (target.pick == Pick::busiest || target.pick == Pick::hottest || target.pick == Pick::leader) {
      target.pick = Pick::all;
    }
  }
  return pick_victims(targets, layout, {}, random);
}

Stations stations_of(const std::set<Victim>& victims, const Layout& layout) {
  Stations stations;
  for (StationIndex station = 0; station < layout.stations().size(); ++station) {
    for (const Victim victim : victims) {
      if (belongs_to(layout.stations()[station], victim, layout)) stations.insert(station);
    }
  }
  return stations;
}

std::string name_of(Victim victim, const Layout& layout) {
  if (victim.kind == NodeKind::site) return layout.topology.sites[victim.index].name;
  return victim.kind == NodeKind::origin ? origin_name(victim.index) : first_station(victim, layout).name;
}

}  // namespace seawall::lab::world
