#include "lab/traffic/schedule.hpp"

#include <utility>

namespace seawall::lab::traffic {
namespace {

constexpr double kStepSeconds = 0.001;
constexpr double kLeastGapSeconds = 1;

std::optional<double> scaled(std::optional<double> value, double scale) {
  return value ? std::optional(*value / scale) : std::nullopt;
}

/// Demand goes back to what the latest event that is still in force asks for. If that one began after
/// `ending`, it has had its way already.
DemandChange end_of(const scenario::Event& ending, const scenario::Scenario& scenario, double scale) {
  DemandChange change{ending.at_s + *ending.for_s, ending.ramp_s};
  std::optional<double> rps = scenario.clients.rps;
  std::optional<double> connections = scenario.clients.connections;
  for (const scenario::Event& other : scenario.events) {
    const bool later = &other > &ending;
    if (other.for_s && other.at_s + *other.for_s <= change.at_s) continue;
    if (later && other.at_s >= change.at_s) break;
    if (other.rps) rps = later ? std::nullopt : other.rps;
    if (other.connections) connections = later ? std::nullopt : other.connections;
  }
  if (ending.rps) change.rps = scaled(rps, scale);
  if (ending.connections) change.connections = scaled(connections, scale);
  return change;
}

std::vector<DemandChange> demand_changes(const scenario::Scenario& scenario, double scale) {
  std::vector<DemandChange> changes;
  for (const scenario::Event& event : scenario.events) {
    if (event.action != scenario::Action::demand) continue;
    changes.push_back({event.at_s, event.ramp_s, scaled(event.rps, scale), scaled(event.connections, scale)});
    if (event.for_s) changes.push_back(end_of(event, scenario, scale));
  }
  return changes;
}

}  // namespace

size_t initial_connections(const scenario::Scenario& scenario, double scale) {
  return std::ceil(scenario.clients.connections / scale);
}

size_t peak_connections(const scenario::Scenario& scenario, double scale) {
  size_t peak = initial_connections(scenario, scale);
  for (const DemandChange& change : demand_changes(scenario, scale)) {
    peak = std::max<size_t>(peak, std::ceil(change.connections.value_or(0)));
  }
  return peak;
}

double Schedule::Ramp::at(double time_s) const {
  return time_s >= start_s + length_s ? to : std::lerp(from, to, (time_s - start_s) / length_s);
}

Schedule::Schedule(const scenario::Scenario& scenario, double scale, Part part)
    : clients_(scenario.clients),
      part_(part),
      random_(scenario.seed + (part.index << 32), "schedule"),
      peak_((peak_connections(scenario, scale) + part.count - 1) / part.count),
      slots_(2 * peak_),
      live_(own_share(initial_connections(scenario, scale))) {
  rps_.to = clients_.rps / scale;
  connections_.to = initial_connections(scenario, scale);
  for (size_t rank = 0; rank < slots_.size(); ++rank) {
    slot_weights_.add(rank, std::pow(rank * part.count + part.index + 1, -clients_.connection_skew));
    slots_[rank].pipelines = random_.chance(clients_.pipelining_share);
  }
  until_request_ = random_.exponential(1);
  until_renewal_ = random_.exponential(1);
  for (const DemandChange& change : demand_changes(scenario, scale)) change_demand(change);
}

void Schedule::change_demand(const DemandChange& change) {
  changes_.insert(std::ranges::lower_bound(changes_, change.at_s, std::greater(), &DemandChange::at_s),
                  change);
}

std::vector<Arrival> Schedule::advance(double until_s) {
  std::vector<Arrival> arrivals;
  for (; steps_ * kStepSeconds < until_s; ++steps_) {
    follow_demand(steps_ * kStepSeconds);
    step(steps_ * kStepSeconds, arrivals);
  }
  return arrivals;
}

size_t Schedule::own_share(double connections) const {
  return (static_cast<size_t>(std::ceil(connections)) + part_.count - 1 - part_.index) / part_.count;
}

void Schedule::follow_demand(double now_s) {
  for (; !changes_.empty() && changes_.back().at_s <= now_s; changes_.pop_back()) {
    const DemandChange& change = changes_.back();
    if (change.rps) rps_ = {rps_.at(now_s), *change.rps, now_s, change.ramp_s};
    if (change.connections)
      connections_ = {connections_.at(now_s), *change.connections, now_s, change.ramp_s};
  }
}

// A client connects because it has a request, so new connections use up requests and never add to the rate.
void Schedule::step(double now_s, std::vector<Arrival>& arrivals) {
  const size_t wanted = std::min(own_share(connections_.at(now_s)), slots_.size());
  while (live_ > wanted) arrivals.push_back({.at_s = now_s, .slot = --live_, .retires_connection = true});

  const double rps = rps_.at(now_s) / part_.count;
  until_request_ -= rps * kStepSeconds;
  until_renewal_ -= std::min(live_ / clients_.lifetime_s, rps) * kStepSeconds;
  while (until_request_ < 0) {
    if (live_ < wanted) {
      arrivals.push_back(arrive(now_s, live_++, true));
    } else if (live_ > 0 && until_renewal_ < 0) {
      until_renewal_ += random_.exponential(1);
      arrivals.push_back(arrive(now_s, random_.below(live_), true));
    } else if (const std::optional<size_t> slot = pick_slot(now_s)) {
      arrivals.push_back(arrive(now_s, *slot, false));
    } else {
      until_request_ += random_.exponential(1);
    }
  }
}

// The busiest connections are full at one request a second, and what they cannot take goes to the others.
// Under a steep skew nearly every draw is full, so then the search widens from the top by itself.
std::optional<size_t> Schedule::pick_slot(double now_s) {
  constexpr int kSkewedTries = 32;
  size_t reach = 1;
  for (int tries = 0; live_ > 0 && tries < 8 * kSkewedTries; ++tries) {
    if (tries >= kSkewedTries) reach = std::min(live_, reach + reach / 4 + 1);
    const size_t slot = tries < kSkewedTries ? slot_weights_.draw(random_) : random_.below(reach);
    if (slot < live_ && now_s - slots_[slot].last_due_s >= kLeastGapSeconds) return slot;
  }
  return std::nullopt;
}

Arrival Schedule::arrive(double now_s, size_t index, bool renew) {
  Slot& slot = slots_[index];
  slot.last_due_s = now_s;
  slot.generation += renew ? 1 : 0;
  const int requests = slot.pipelines ? 2 + random_.below(3) : 1;
  for (int request = 0; request < requests; ++request) until_request_ += random_.exponential(1);
  const size_t host = (index + slot.generation % 2 * peak_) % slots_.size();
  return {now_s, index, host, renew, std::exchange(next_request_, next_request_ + requests), requests};
}

}  // namespace seawall::lab::traffic
