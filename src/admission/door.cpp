#include "admission/door.hpp"

#include <algorithm>

namespace seawall::admission {
namespace {

constexpr double kComfortableLoad = 0.8;  // below it, the nearest origin takes everything
constexpr double kBalancingBand = 0.08;
constexpr double kNeverRefuseLoad = 0.9;
constexpr double kFullLoad = 0.975;
constexpr double kMaxOvershoot = 0.025;  // bounds how long the door stays shut after demand has fallen
constexpr double kReportSpanS = 0.5;

/// A connection stays where it began, so it must be placed well before its requests show. New ones are taken
/// to be just busy enough to load the whole mesh comfortably.
double expected_load(const Load& part, const Load& mesh) {
  const double demand_each = kComfortableLoad * mesh.home / std::max(mesh.connections, 100.0);
  return (part.steady_demand + part.new_connections * demand_each) / part.home;
}

/// Falls from 1 to 0 as this gateway rises above both a comfortable load and the mesh's mean. Some gateway is
/// always at or below the mean, so some gateway always wants a connection. `growth` makes up for
/// the age of the others' reports: in a rush, each gateway would otherwise think itself the fullest.
double wanted_share(const Surroundings& loads, double growth) {
  const double level = std::max(kComfortableLoad, expected_load(loads.mesh, loads.mesh)) * growth;
  return std::clamp(1 - (expected_load(loads.gateway, loads.mesh) - level) / kBalancingBand, 0.0, 1.0);
}

}  // namespace

void Load::add(const Report& report) {
  home += report.home();
  demand += report.demand();
  steady_demand += report.steady_demand();
  connections += report.connections();
  new_connections += report.new_connections();
}

// With a cap of 120, demand at 90% passes 100% in one second out of eight by chance alone. So the load is
// averaged over three spans, and each must lie further above 90% than chance explains: a surge shows at once
// in the short one, and a slight excess soon in the long one. A client is refused only if every origin's door
// is shut, so each may be more hasty when there are more of them.
bool Door::is_full(const Surroundings& loads, Duration elapsed) {
  const double deviations = 4.5 / std::sqrt(loads.live_origins);
  bool full = false;
  for (Average& load : origin_load_) {
    const double noise = 1 / std::sqrt(2 * (load.span_s + kReportSpanS) * loads.origin.home);
    const double threshold = std::max(kFullLoad, kNeverRefuseLoad + deviations * noise);
    load.add(loads.origin.demand / loads.origin.home, elapsed);
    load.value = std::min(load.value, threshold + kMaxOvershoot);
    full |= load.value > threshold;
  }
  return full;
}

void Door::update(const Surroundings& loads, Duration elapsed) {
  earlier_connections_.add(loads.mesh.connections, elapsed);
  const double growth = std::max(1.0, loads.mesh.connections / (earlier_connections_.value + 1));
  if (loads.gateway.home == 0 || is_full(loads, elapsed)) {
    room_ = {};
  } else {
    room_ = {.wanted = wanted_share(loads, growth), .bearable = 1};
  }
}

}  // namespace seawall::admission
