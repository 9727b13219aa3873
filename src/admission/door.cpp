#include "admission/door.hpp"

#include <algorithm>

namespace seawall::admission {
namespace {

constexpr double kComfortableLoad = 0.8;  // below it, the nearest origin takes everything
constexpr double kBalancingBand = 0.08;
constexpr double kNeverRefuseLoad = 0.9;
constexpr double kFullLoad = 0.975;
constexpr double kMaxOvershoot = 0.025;  // bounds how long the door stays shut after demand has fallen
constexpr double kMoveAboveLoad = 0.92;
constexpr double kMaxMovingShare = 0.2;
constexpr double kReportSpanS = 0.5;

/// A connection should be placed well before its requests show. So as far as the mesh's connections are new,
/// they are taken to be all alike, and just busy enough to load it comfortably.
double expected_load(const Load& part, const Load& mesh) {
  const double connections = std::max(mesh.connections, 100.0);
  const double unseen_demand = kComfortableLoad * mesh.home * mesh.new_connections / connections;
  return (part.steady_demand + unseen_demand * part.connections / connections) / part.home;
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
  fresh_demand += report.fresh_demand();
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

// Refused clients keep knocking, so a door that was either open or shut would let in a crowd each time it
// opened. How many are knocking follows from how many came in, and how far the door was open when they did.
double Door::share_that_fits(const Load& origin, Duration elapsed) {
  constexpr double kAjar = 0.01;  // behind a door long shut, assume a whole cap's worth
  past_opening_[0].add(room_.bearable, elapsed);
  past_opening_[1].add(past_opening_[0].value, elapsed);
  fresh_demand_.add(origin.fresh_demand, elapsed);
  const double knocking = (fresh_demand_.value + kAjar * origin.home) / (past_opening_[1].value + kAjar);

  // A small cap is left unused in lulls unless its mean demand is a little higher.
  const double target = kFullLoad + 0.3 / std::sqrt(origin.home);
  established_load_.add((origin.demand - origin.fresh_demand) / origin.home, elapsed);
  established_load_.value = std::min(established_load_.value, target + 0.01);
  return std::clamp((target - established_load_.value) * origin.home / knocking, 0.0, 1.0);
}

void Door::update(const Surroundings& loads, Duration elapsed) {
  earlier_connections_.add(loads.mesh.connections, elapsed);
  if (loads.gateway.home == 0) {
    // While every gateway is starting, a short wait is better than a refusal.
    room_ = {.bearable = loads.mesh.home == 0 ? 1.0 : 0.0};
    return;
  }
  const double fits = share_that_fits(loads.origin, elapsed);
  rationing_ = (is_full(loads, elapsed) || rationing_) && fits < 1;
  const double growth = std::max(1.0, loads.mesh.connections / (earlier_connections_.value + 1));
  room_ = rationing_ ? flows::Room{0, fits} : flows::Room{wanted_share(loads, growth), 1};

  // Connections last for minutes, so an origin that filled up while another was away would stay full that
  // long.
  const double mesh_load = loads.mesh.steady_demand / loads.mesh.home;
  mesh_is_busy_ = mesh_load > kNeverRefuseLoad;
  lasting_load_.add(loads.origin.demand / loads.origin.home, elapsed);
  const double excess = std::min(lasting_load_.value, loads.origin.steady_demand / loads.origin.home) -
                        std::max(kMoveAboveLoad, mesh_load + kBalancingBand);
  moving_share_ = mesh_load < kFullLoad ? std::clamp(2 * excess, 0.0, kMaxMovingShare) : 0;
  if (moving_share_ > 0) room_.wanted = 0;
}

}  // namespace seawall::admission
