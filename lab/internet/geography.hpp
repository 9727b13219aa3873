// The seven regions, the places in them, and the delay between two places.
#pragma once

#include <array>

#include "base/random.hpp"
#include "lab/internet/topology.hpp"

namespace seawall::internet {

struct RegionFacts {
  Location centre;
  double network_share;
  int sites_in_60;
};

/// In the order of scenario::Region.
constexpr std::array<RegionFacts, scenario::kRegionCount> kRegions{{{{40, -95}, 0.24, 14},
                                                                    {{-18, -60}, 0.10, 6},
                                                                    {{50, 10}, 0.27, 16},
                                                                    {{-5, 20}, 0.05, 3},
                                                                    {{27, 48}, 0.04, 3},
                                                                    {{22, 110}, 0.25, 15},
                                                                    {{-30, 145}, 0.05, 3}}};

constexpr const RegionFacts& facts(Region region) {
  return kRegions[static_cast<size_t>(region)];
}

Region random_region(Random& random);
Presence random_presence(Region region, Random& random);
bool is_present(const Network& network, Region region);

/// Where origins and controllers of that region are.
Location region_centre(Region region);

/// Light in fibre, on a path a quarter longer than the great circle, plus 1 ms.
Duration one_way_delay(Location from, Location to);

}  // namespace seawall::internet
