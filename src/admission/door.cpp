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
constexpr double kStrainedMovingShare = 0.01;  // each costs another gateway a handshake
constexpr double kReportSpanS = 0.5;
constexpr double kMostDemand = 1.1;  // like kMaxOvershoot
/// Longer than a newcomer takes from the door's opening to its first request, or the backlog would swing.
constexpr double kRefillS = 1.5;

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
  established_demand += report.established_demand();
  has_room |= report.has_room();
  decided += report.decided();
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

// A permit that nobody is waiting for is lost for good. So the door aims not at a rate, which chance
// undercuts half of the time, but at a backlog: one deep enough to last until the next newcomers arrive.
//
// Refused clients keep knocking, so a door that was either open or shut would let in a crowd each time it
// opened. How many are knocking follows from how many came in, and how far the door was open when they did.
double Door::share_that_fits(const Load& origin, const Tick& tick) {
  constexpr double kAjar = 0.01;  // behind a door long shut, assume a whole share's worth
  past_opening_[0].add(room_.bearable, tick.elapsed);
  past_opening_[1].add(past_opening_[0].value, tick.elapsed);
  fresh_demand_.add(tick.fresh_demand, tick.elapsed);
  const double knocking = (fresh_demand_.value + kAjar * (tick.share + 1)) / (past_opening_[1].value + kAjar);

  established_demand_.add(tick.established_demand, tick.elapsed);
  established_demand_.value = std::min(established_demand_.value, kMostDemand * tick.share);
  // Two deviations of a second's arrivals, and a little for demand that is falling.
  const double reserve = 2 * std::sqrt(tick.share) + tick.share / 10;
  const double fits_here = tick.share - established_demand_.value + (reserve - tick.backlog) / kRefillS;
  // What a sibling's established clients need is lent to it, and not given to newcomers.
  const double fits_at_origin = origin.home - origin.established_demand + reserve / kRefillS;
  // Few come in while the door is nearly shut, so the count of those outside is then a poor guess.
  const double widest = std::min(1.0, 2 * past_opening_[0].value + 0.2);
  return std::clamp(std::min(fits_here, fits_at_origin) / knocking, 0.0, widest);
}

// Connections last for minutes, so an origin that filled up while another was away would stay full that long.
double Door::share_to_move(const Surroundings& loads, const Tick& tick) {
  const double mesh_load = loads.mesh.steady_demand / loads.mesh.home;
  lasting_load_.add(loads.origin.demand / loads.origin.home, tick.elapsed);
  if (!mesh_is_busy_ && loads.live_origins > 1 && tick.backlog > tick.share) return 1;
  const double excess = std::min(lasting_load_.value, loads.origin.steady_demand / loads.origin.home) -
                        std::max(kMoveAboveLoad, mesh_load + kBalancingBand);
  return mesh_load < kFullLoad ? std::clamp(2 * excess, 0.0, kMaxMovingShare) : 0;
}

void Door::update(const Surroundings& loads, const Tick& tick) {
  earlier_connections_.add(loads.mesh.connections, tick.elapsed);
  if (loads.gateway.home == 0) {
    // While every gateway is starting, a short wait is better than a refusal.
    room_ = {.bearable = loads.mesh.home == 0 ? 1.0 : 0.0};
    return;
  }
  const double fits = share_that_fits(loads.origin, tick);
  const bool still_busy = loads.origin.decided > kNeverRefuseLoad * loads.origin.home;
  rationing_ = (is_full(loads, tick.elapsed) || (rationing_ && still_busy)) && fits < 1;
  const double growth = std::max(1.0, loads.mesh.connections / (earlier_connections_.value + 1));
  room_ = rationing_ ? flows::Room{0, fits} : flows::Room{wanted_share(loads, growth), 1};

  mesh_is_busy_ = loads.mesh.decided > kNeverRefuseLoad * loads.mesh.home;
  moving_share_ = share_to_move(loads, tick);
  if (moving_share_ > 0) room_.wanted = 0;
  room_ = {std::min(room_.wanted, tick.widest_opening), std::min(room_.bearable, tick.widest_opening)};
  if (tick.widest_opening == 0 && loads.mesh.has_room)
    moving_share_ = std::max(moving_share_, kStrainedMovingShare);
}

}  // namespace seawall::admission
