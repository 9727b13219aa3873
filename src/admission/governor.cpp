#include "admission/governor.hpp"

#include <algorithm>

namespace seawall::admission {
namespace {

constexpr double kHeadroom = 1.15;
constexpr double kBorrowAboveLoad = 0.75;
constexpr double kRecallPerSecond = 0.03;  // of the home share

}  // namespace

Governor::Governor(NodeId self, const config::MeshConfig& config, Instant now)
    : self_(self), last_tick_(now) {
  reconfigure(config, now);
}

void Governor::reconfigure(const config::MeshConfig& config, Instant now) {
  peers_.clear();
  for (size_t index = 0; index < config.origins.size(); ++index) {
    for (const config::Gateway& gateway : config.origins[index].gateways) {
      (gateway.id == self_ ? origin_ : peers_[gateway.id].origin) = index;
    }
  }
  share_.set_home(home_share(config.origins[origin_], self_), now);
}

void Governor::advance(Instant now) {
  pool_.advance(now);
  share_.advance(now);
}

void Governor::decide(const OnPermit& on_permit, bool granted) {
  if (granted) pool_.take();
  ++decisions_;
  ++(granted ? counters_.granted : counters_.refused);
  on_permit(granted);
}

void Governor::request(const IpAddress& source, Standing standing, OnPermit on_permit, Instant now) {
  advance(now);
  const bool suspect = standing == Standing::suspect;
  ++arrivals_of(standing);
  if (!suspect && waiting_.count() == 0 && share_.allows_another(pool_)) return decide(on_permit, true);
  if (!waiting_.enter(source, standing, on_permit, share_.total(), door_.outlook(), now))
    return decide(on_permit, false);
  ++counters_.waited;
}

Relief Governor::relieve(Duration lag) {
  const Relief relief = strain_.relieve(lag);
  counters_.shed += relief.refuse ? 1 : 0;
  counters_.moved += relief.close ? 1 : 0;
  return relief;
}

bool Governor::should_move_client() {
  moves_owed_ += door_.moving_share();
  if (moves_owed_ < 1) return false;
  --moves_owed_;
  ++counters_.moved;
  return true;
}

// Permits taken in a bunch come free in a bunch a second later, for as long as there is a queue. In between,
// even the first in line would find none. So the queue is served at an even pace, a little above the share.
// But a permit that waits for the pace is lost to the cap, so a bunch whose gap makes nobody late, as after a
// stall, is spread only a little each second.
Instant Governor::next_turn() const {
  const bool has_rested = pool_.held() + pool_.resting() < share_.total();
  return std::max(bunch_pace_.next, has_rested ? Instant() : std::min(queue_pace_.next, pool_.next_rested()));
}

OnPermit Governor::pop_next(Instant now) {
  if (!share_.allows_another(pool_)) return {};
  const double share = share_.total();
  if (waiting_.count() > 0) {
    if (now < next_turn()) return {};
    if (now >= queue_pace_.next) queue_pace_.step(kHeadroom * share, now);
    bunch_pace_.step(kHeadroom * share, now);
    return waiting_.pop_next(door_.outlook(), now);
  }
  if (waiting_.suspect_count() == 0 || now < suspect_pace_.next) return {};
  const double spare = share - kHeadroom * std::max(demand_.value, steady_demand_.value);
  suspect_pace_.step(std::max({spare, share / 50, 1.0}), now);
  return waiting_.pop_suspect();
}

bool Governor::serve_one(Instant now) {
  advance(now);
  OnPermit next = pop_next(now);
  const bool granted = static_cast<bool>(next);
  if (!granted) next = waiting_.pop_overdue(door_.outlook(), now);
  if (!next) return false;
  decide(next, granted);
  return true;
}

std::optional<Instant> Governor::next_wake() const {
  const auto overdue = waiting_.next_overdue(door_.outlook());
  if (!overdue) return std::nullopt;
  if (share_.allows_another(pool_))
    return std::min(*overdue, waiting_.count() > 0 ? next_turn() : suspect_pace_.next);
  return std::min(*overdue, pool_.next_free().value_or(*overdue));
}

Tick Governor::measure(Duration elapsed) {
  const auto take_rate = [seconds = std::max(to_seconds(elapsed), 1e-3)](std::uint32_t& count) {
    return std::exchange(count, 0) / seconds;
  };
  strain_.tick();
  const Tick tick{.elapsed = elapsed,
                  .share = static_cast<double>(share_.total()),
                  .established_demand = take_rate(arrivals_of(Standing::established)) + pool_.in_flight(),
                  .fresh_demand = take_rate(arrivals_of(Standing::fresh)),
                  .widest_opening = strain_.opening()};
  demand_.add(tick.established_demand + tick.fresh_demand, elapsed);
  steady_demand_.add(tick.established_demand + tick.fresh_demand, elapsed);
  established_demand_.add(tick.established_demand, elapsed);
  suspect_demand_.add(take_rate(arrivals_of(Standing::suspect)), elapsed);
  decided_.add(take_rate(decisions_) + pool_.in_flight(), elapsed);
  in_flight_.add(pool_.in_flight(), elapsed);
  settled_connections_.add(connections_, elapsed);
  return tick;
}

Report Governor::own_report(Instant now) const {
  Report report;
  report.set_format(kFormat);
  report.set_sent_at_ns(now.time_since_epoch().count());
  report.set_home(share_.home());
  report.set_demand(demand_.value);
  report.set_established_demand(established_demand_.value);
  report.set_has_room(door_.room().wanted > 0 && !door_.closed() && !withdrawn_);
  report.set_withdrawn(withdrawn_);
  report.set_waiting(waiting_.count());
  report.set_in_flight(in_flight_.value);
  report.set_decided(decided_.value);
  report.set_steady_demand(steady_demand_.value);
  report.set_connections(connections_);
  report.set_new_connections(std::max(0.0, connections_ - settled_connections_.value));
  return report;
}

Surroundings Governor::survey(const Report& own, Instant now) const {
  Surroundings loads;
  loads.gateway.add(own);
  std::map<size_t, Load> origins{{origin_, loads.gateway}};
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live(now)) origins[peer.origin].add(peer.report);
  }
  std::erase_if(origins,
                [this](const auto& item) { return item.first != origin_ && !item.second.takes_clients; });
  for (const auto& [index, origin] : origins) loads.mesh.add_origin(origin);
  loads.origin = origins.at(origin_);
  loads.live_origins = static_cast<int>(origins.size());
  return loads;
}

// A lender keeps enough to be no more loaded than its origin as a whole. One that takes no more clients needs
// nothing in hand.
double Governor::permits_to_keep(const Load& origin) const {
  const double origin_load = std::clamp(origin.steady_demand / origin.home, kBorrowAboveLoad, 0.97);
  if (withdrawn_) return need(std::min(demand_.value, steady_demand_.value)) / origin_load;
  const double wanted = need(steady_demand_.value);
  // A brief loan ties a permit up for longer than the borrower has it, so a full gateway lends out no lull.
  const double margin = door_.closed() ? std::sqrt(wanted) / 2 : 0;
  return std::max(wanted / origin_load + margin, share_.home() / 10.0);
}

// What a lender can spare goes to its siblings in proportion to what they ask. Nobody can use a permit for a
// second after its loan ends, so what siblings are queueing for is called in slowly, unless a second's work
// waits here.
void Governor::add_loans(std::vector<std::pair<NodeId, Report>>& reports, const Load& origin, Instant now) {
  const double home = share_.home();
  if (home == 0) return;
  double spare = std::max(0.0, home - std::max(permits_to_keep(origin), 1.0));
  if (origin.waiting > waiting_.count() && waiting_.count() < home)
    spare = std::max(spare, on_loan_ - kRecallPerSecond * home * to_seconds(kTickPeriod));
  const double wants = std::max(0.0, need(steady_demand_.value) / kBorrowAboveLoad - home);

  double asked = 0;
  for (const auto& [id, peer] : peers_) {
    if (peer.origin == origin_ && peer.is_live(now)) asked += peer.report.wants();
  }
  double lent = 0;
  for (auto& [id, report] : reports) {
    const Peer& peer = peers_.at(id);
    if (peer.origin != origin_) continue;
    report.set_wants(std::lround(wants));
    if (!peer.is_live(now) || asked == 0) continue;
    const auto offer = static_cast<std::uint32_t>(peer.report.wants() * std::min(1.0, spare / asked));
    report.set_loan(share_.lend(id, offer, pool_.held(), now));
    report.set_loan_since_ns(peer.report.sent_at_ns());
    lent += report.loan() + 1;  // rounding must not speed up the recall
  }
  on_loan_ = std::min(spare, lent);
}

std::vector<std::pair<NodeId, Report>> Governor::tick(Instant now) {
  advance(now);
  const Tick tick = measure(now - std::exchange(last_tick_, now));
  const Report own = own_report(now);
  const Surroundings loads = survey(own, now);
  door_.update(loads, tick);

  std::vector<std::pair<NodeId, Report>> reports;
  reports.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) reports.emplace_back(id, own);
  add_loans(reports, loads.origin, now);
  return reports;
}

void Governor::handle_report(NodeId from, const Report& report, Instant now) {
  const auto peer = peers_.find(from);
  const bool sane = std::isfinite(report.demand() + report.decided() + report.established_demand() +
                                  report.steady_demand() + report.new_connections() + report.in_flight());
  if (peer == peers_.end() || report.format() != kFormat || !sane) return;
  peer->second.report = report;
  peer->second.heard = now;
  const Instant since{Duration(report.loan_since_ns())};
  if (peer->second.origin == origin_ && since <= now) share_.borrow(from, report.loan(), since);
}

}  // namespace seawall::admission
