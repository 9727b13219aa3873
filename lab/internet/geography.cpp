#include "lab/internet/geography.hpp"

#include <algorithm>

namespace seawall::internet {

Region random_region(Random& random) {
  double left = random.uniform();
  size_t region = 0;
  for (; region + 1 < kRegions.size() && left >= kRegions[region].network_share; ++region) {
    left -= kRegions[region].network_share;
  }
  return static_cast<Region>(region);
}

Presence random_presence(Region region, Random& random) {
  const Location centre = region_centre(region);
  return {region, {centre.latitude + random.uniform(-10, 10), centre.longitude + random.uniform(-15, 15)}};
}

bool is_present(const Network& network, Region region) {
  return std::ranges::any_of(network.presences, [&](const Presence& at) { return at.region == region; });
}

Location region_centre(Region region) {
  return facts(region).centre;
}

Duration one_way_delay(Location from, Location to) {
  constexpr double kKmPerSecond = 200'000 / 1.25;
  return 1ms + from_seconds(distance_km(from, to) / kKmPerSecond);
}

}  // namespace seawall::internet
