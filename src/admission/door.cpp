#include "admission/door.hpp"

#include "admission/shard.hpp"

namespace seawall::admission {
namespace {

constexpr double kComfortableLoad = 0.8;  // below it, the nearest origin takes everything
constexpr double kBalancingBand = 0.1;
/// Wider, since what one gateway turns down goes to its siblings, and they would take turns at being swamped.
constexpr double kSiblingBand = 0.3;
/// Longer than a newcomer takes from the door's opening to its first request, or the backlog would swing.
constexpr double kRefillS = 1.5;
/// Of the reserve. Newcomers at the bottom of a deeper one would get 503, in place of a reset.
constexpr double kBacklog = 0.3;
/// A client that moves costs a handshake, which is several requests' work. So no more move in a second than
/// this much of the gateway's share, and a few.
constexpr double kMovedShare = 0.02;
constexpr double kFewMoves = 100;

/// Falls from 1 to 0 as `load` rises through the `band` above `level`.
double taper(double load, double level, double band) {
  return std::clamp(1 - (load - level) / band, 0.0, 1.0);
}

double light_load(const Load& load) {
  return load.asked(kHeavy) / load.home;
}

// It falls as this origin rises above both a comfortable load and the mesh's mean. Some origin is always at
// or below the mean, so some gateway always wants a connection.
double share_wanted(const Surroundings& loads) {
  // A connection should be placed well before its requests show. So as far as the mesh's connections are new,
  // they are taken to be all alike, and just busy enough to load it comfortably.
  const Load& mesh = loads.mesh;
  const double connections = std::max(mesh.connections, 100.0);
  const double unseen = kComfortableLoad * mesh.home * mesh.new_connections / connections;
  const auto expected = [&, level = mesh.level()](const Load& part) {
    return (part.asked(level) + unseen * part.connections / connections) / part.home;
  };
  const double level = std::max(kComfortableLoad, expected(mesh));
  return std::min(taper(expected(loads.origin), level, kBalancingBand),
                  taper(expected(loads.gateway), level, kSiblingBand));
}

}  // namespace

// A permit that nobody is waiting for is lost for good. So the door aims not at a rate, which chance
// undercuts half of the time, but at a backlog: one deep enough to last until the next newcomers arrive.
//
// Refused clients keep knocking, so a door that was either open or shut would let in a crowd each time it
// opened. How many are knocking follows from how many came in, and how far the door was open when they did.
double Door::share_that_fits(const Surroundings& loads, const Tick& tick) {
  constexpr double kAjar = 0.01;  // behind a door long shut, assume a whole share's worth
  recent_opening_.add(room_.bearable, tick.elapsed);
  past_opening_.add(recent_opening_.value, tick.elapsed);
  first_requests_.add(tick.first_requests, tick.elapsed);
  const double knocking = (first_requests_.value + kAjar * (tick.share + 1)) / (past_opening_.value + kAjar);

  // One gateway's demand is mostly chance, and a door that followed it would let in those who do not fit.
  const Load& all = loads.origin.takes_clients ? loads.mesh : loads.origin;
  const double aim = kBacklog * reserve_for(tick.share);
  // Empty queues show sooner than any average that open connections no longer ask for too much.
  const bool is_lull = all.waiting * tick.share < 0.5 * aim * all.home;
  const double spare = tick.share * (1 - std::min(all.staying / all.home, is_lull ? 1 : HUGE_VAL));
  const double missing = aim - loads.gateway.waiting;
  return std::clamp((spare + missing / kRefillS) / knocking, 0.0, 1.0);
}

// Connections last for minutes, so an origin that filled up while another was away would stay full that long.
// A slight excess must last to count, and a backlog that chance does not explain counts at once.
double Door::share_to_move(const Surroundings& loads, const Tick& tick) {
  const double level = loads.mesh.level();
  const double tolerated =
      std::max(kBusyLoad, loads.mesh.asked(level) / loads.mesh.home + kBalancingBand / 2);
  const double excess = loads.origin.asked(level) / loads.origin.home - tolerated;
  lasting_excess_.add(excess, tick.elapsed);
  if (rationing_ || tick.is_behind || light_load(loads.mesh) > kFullLoad) return 0;
  const bool backlog = loads.gateway.waiting > 3 * std::sqrt(tick.share);
  const double most = std::min(backlog ? 1 : 0.2, kMovedShare + kFewMoves / std::max(tick.share, 1.0));
  return std::clamp(2 * std::min(excess, backlog ? excess : lasting_excess_.value), 0.0, most);
}

void Door::update(const Surroundings& loads, const Tick& tick) {
  if (loads.gateway.home == 0) {
    // While every gateway is starting, a short wait is better than a refusal.
    room_ = {.bearable = loads.mesh.home == 0 ? 1.0 : 0.0};
    return;
  }
  const double fits = share_that_fits(loads, tick);
  const double wanted = share_wanted(loads);
  // Once it is rationing, a lull at one origin must not let in all who are knocking.
  rationing_ = fits < 1 && (rationing_ || light_load(loads.origin) > kFullLoad) &&
               loads.mesh.demand.below(kHeavy) > (rationing_ ? kBusyLoad : kFullLoad) * loads.mesh.home;
  moving_share_ = share_to_move(loads, tick);
  room_ = rationing_ ? flows::Room{0, fits} : flows::Room{moving_share_ > 0 ? 0 : wanted, 1};
  // A gateway that has withdrawn has lent its share, and the newcomers that fit are its siblings' to take.
  if (!rationing_ && !loads.gateway.takes_clients && loads.origin.takes_clients &&
      light_load(loads.origin) > kComfortableLoad)
    room_ = {};
  room_ = {std::min(room_.wanted, tick.widest_opening), std::min(room_.bearable, tick.widest_opening)};
}

}  // namespace seawall::admission
