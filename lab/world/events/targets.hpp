// Which nodes an event's targets mean at this moment.
#pragma once

#include "base/random.hpp"
#include "lab/world/wire/backhaul.hpp"

namespace seawall::lab::world {

/// One thing that a target can name. An origin is its gateways and its application, and a site its machines.
struct Victim {
  scenario::NodeKind kind = scenario::NodeKind::site;
  int index = 0;

  auto operator<=>(const Victim&) const = default;
};

/// What the picks `busiest`, `hottest` and `leader` go by.
struct Standings {
  std::vector<double> connections;  ///< By station, as is the next.
  std::vector<double> flood;
  int leader = 0;
};

std::set<Victim> pick_victims(const std::vector<scenario::Target>& targets, const Layout& layout,
                              const Standings& standings, Random& random);

/// All that those targets might mean later, with the same generator.
std::set<Victim> possible_victims(std::vector<scenario::Target> targets, const Layout& layout, Random random);

Stations stations_of(const std::set<Victim>& victims, const Layout& layout);
std::string name_of(Victim victim, const Layout& layout);

}  // namespace seawall::lab::world
