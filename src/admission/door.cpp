#include "admission/door.hpp"

#include <algorithm>

namespace seawall::admission {
namespace {

constexpr double kComfortableLoad = 0.8;  // below it, the nearest origin takes everything
constexpr double kBalancingBand = 0.08;
/// Wider, since what one gateway turns down goes to its siblings, and they would take turns at being swamped.
constexpr double kSiblingBand = 0.3;
constexpr double kNeverRefuseLoad = 0.9;
constexpr double kFullLoad = 0.975;
constexpr double kSpareAgain = 0.06;     // a full mesh stays full until this much of it is spare
constexpr double kMaxOvershoot = 0.025;  // bounds how long the door stays shut after demand has fallen
constexpr double kMoveAboveLoad = 0.92;
constexpr double kMaxMovingShare = 0.2;
constexpr double kStrainedMovingShare = 0.01;  // each costs another gateway a handshake
constexpr double kReportSpanS = 0.5;
constexpr double kMostDemand = 1.1;  // like kMaxOvershoot
/// Longer than a newcomer takes from the door's opening to its first request, or the backlog would swing.
constexpr double kRefillS = 1.5;

/// Whether 90% of the cap is being granted or refused. An application that answers within 60 ms holds permits
/// too, but leaves room for that many requests.
bool is_busy(const Load& load) {
  return load.decided - std::min(load.in_flight, 0.06 * load.home) > kNeverRefuseLoad * load.home;
}

/// The permits that are asked for at this moment, and those that would clear the backlog in two seconds.
double pressing_demand(const Load& load) {
  return load.demand + load.waiting / 2;
}

/// Falls from 1 to 0 as `load` rises through the `band` above `level`.
double taper(double load, double level, double band) {
  return std::clamp(1 - (load - level) / band, 0.0, 1.0);
}

/// A connection should be placed well before its requests show. So as far as the mesh's connections are new,
/// they are taken to be all alike, and just busy enough to load it comfortably.
double expected_load(const Load& part, const Load& mesh) {
  const double connections = std::max(mesh.connections, 100.0);
  const double unseen_demand = kComfortableLoad * mesh.home * mesh.new_connections / connections;
  return (part.steady_demand + unseen_demand * part.connections / connections) / part.home;
}

/// Falls as this origin rises above both a comfortable load and the mesh's mean. Some origin is always at or
/// below the mean, so some gateway always wants a connection. `growth` makes up for the age of the others'
/// reports: in a rush, each would otherwise think itself the fullest.
double wanted_share(const Surroundings& loads, double growth) {
  const double level = std::max(kComfortableLoad, expected_load(loads.mesh, loads.mesh)) * growth;
  // Clients that others have asked to move are the busiest ones, and fill an origin before its averages know.
  const double pressed_level =
      std::clamp(pressing_demand(loads.mesh) / loads.mesh.home, kNeverRefuseLoad, 1.0) +
      1 / std::sqrt(loads.origin.home);
  return std::min({taper(expected_load(loads.origin, loads.mesh), level, kBalancingBand),
                   taper(expected_load(loads.gateway, loads.mesh), level, kSiblingBand),
                   taper(pressing_demand(loads.origin) / loads.origin.home, pressed_level, kBalancingBand)});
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
  waiting += report.waiting();
  in_flight += report.in_flight();
  takes_clients |= !report.withdrawn();
}

void Load::add_origin(const Load& origin) {
  for (double Load::* sum :
       {&Load::home, &Load::demand, &Load::established_demand, &Load::decided, &Load::steady_demand,
        &Load::connections, &Load::new_connections, &Load::waiting, &Load::in_flight})
    this->*sum += origin.*sum;
  has_room |= origin.has_room;
  spare += std::max(0.0, origin.home - origin.steady_demand - origin.waiting);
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
double Door::share_that_fits(const Surroundings& loads, const Tick& tick) {
  constexpr double kAjar = 0.01;  // behind a door long shut, assume a whole share's worth
  past_opening_[0].add(room_.bearable, tick.elapsed);
  past_opening_[1].add(past_opening_[0].value, tick.elapsed);
  fresh_demand_.add(tick.fresh_demand, tick.elapsed);
  const double knocking = (fresh_demand_.value + kAjar * (tick.share + 1)) / (past_opening_[1].value + kAjar);

  established_demand_.add(tick.established_demand, tick.elapsed);
  established_demand_.value = std::min(established_demand_.value, kMostDemand * tick.share);
  // Two deviations of a second's arrivals, and a little for demand that is falling. That rule of thumb is too
  // short for a handful of arrivals.
  const double reserve = std::max(2 * std::sqrt(tick.share) + tick.share / 10, std::min(8.0, 2 * tick.share));
  const double fits_here =
      tick.share - established_demand_.value + (reserve - loads.gateway.waiting) / kRefillS;
  // What a sibling's established clients need is lent to it, and not given to newcomers.
  const double fits_at_origin = loads.origin.home - loads.origin.established_demand + reserve / kRefillS;
  // Few come in while the door is nearly shut, so the count of those outside is then a poor guess.
  const double widest = std::min(1.0, 2 * past_opening_[0].value + 0.2);
  return std::clamp(std::min(fits_here, fits_at_origin) / knocking, 0.0, widest);
}

// Connections last for minutes, so an origin that filled up while another was away would stay full that long.
// The averages that show a slight excess take seconds, so a backlog that chance does not explain acts at
// once.
double Door::share_to_move(const Surroundings& loads, const Tick& tick) {
  lasting_load_.add(loads.origin.demand / loads.origin.home, tick.elapsed);
  if (mesh_is_full_ || loads.live_origins == 1) return 0;
  const auto above_mesh = [&](double load, double mesh_demand) {
    return load - std::max(kMoveAboveLoad, mesh_demand / loads.mesh.home + kBalancingBand);
  };
  const double load = std::min(lasting_load_.value, loads.origin.steady_demand / loads.origin.home);
  const double gently = std::clamp(2 * above_mesh(load, loads.mesh.steady_demand), 0.0, kMaxMovingShare);
  if (loads.gateway.waiting <= 3 * std::sqrt(tick.share)) return gently;
  const double pressure = pressing_demand(loads.gateway) / std::max(tick.share, 1.0);
  return std::clamp(above_mesh(pressure, pressing_demand(loads.mesh)), gently, 1.0);
}

Outlook::Queue Door::foresee_queue(const Surroundings& loads) const {
  if (mesh_is_full_) return closed() ? Outlook::Queue::overloaded : Outlook::Queue::uncertain;
  // Clients leave only with an answer, so behind a stuck application a refusal is their quickest way out.
  const bool answering = loads.gateway.in_flight < loads.gateway.home / 2;
  return loads.live_origins > 1 && answering ? Outlook::Queue::passing : Outlook::Queue::uncertain;
}

void Door::update(const Surroundings& loads, const Tick& tick) {
  earlier_connections_.add(loads.mesh.connections, tick.elapsed);
  if (loads.gateway.home == 0) {
    // While every gateway is starting, a short wait is better than a refusal.
    room_ = {.bearable = loads.mesh.home == 0 ? 1.0 : 0.0};
    outlook_.queue = Outlook::Queue::uncertain;
    return;
  }
  const double fits = share_that_fits(loads, tick);
  rationing_ = (is_full(loads, tick.elapsed) || (rationing_ && is_busy(loads.origin))) && fits < 1;
  const double growth = std::max(1.0, loads.mesh.connections / (earlier_connections_.value + 1));
  room_ = rationing_ ? flows::Room{0, fits} : flows::Room{wanted_share(loads, growth), 1};

  const bool mesh_is_busy = is_busy(loads.mesh);
  const double least_spare = mesh_is_full_ ? kSpareAgain : 1 - kFullLoad;
  mesh_is_full_ = mesh_is_busy && loads.mesh.spare < least_spare * loads.mesh.home;
  moving_share_ = share_to_move(loads, tick);
  if (moving_share_ > 0) room_.wanted = 0;
  // A gateway that has withdrawn has lent its share, and the newcomers that fit are its siblings' to take.
  if (!loads.gateway.takes_clients && loads.origin.takes_clients && is_busy(loads.origin)) room_ = {};
  room_ = {std::min(room_.wanted, tick.widest_opening), std::min(room_.bearable, tick.widest_opening)};
  if (tick.widest_opening == 0 && loads.mesh.has_room)
    moving_share_ = std::max(moving_share_, kStrainedMovingShare);
  outlook_ = {foresee_queue(loads), mesh_is_busy};
}

}  // namespace seawall::admission
