// The paths between sites, origins and controllers, and the faults that are on them. Faults add up.
#pragma once

#include <map>
#include <set>

#include "lab/world/wire/conditions.hpp"

namespace seawall::lab::world {

using Stations = std::set<StationIndex>;

/// Loss and delay on every path from one group of stations to another.
struct Impairment {
  Stations from;
  Stations to;
  bool both_ways = true;
  double loss = 0;
  Duration delay{};
  bool spares_origins = false;  ///< Leaves alone the paths inside an origin, which are no backhaul.
};

/// By the number of the event that caused each.
using Impairments = std::map<int, Impairment>;

Backhaul make_backhaul(const Layout& layout, const Impairments& impairments);

}  // namespace seawall::lab::world
