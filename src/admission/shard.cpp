#include "admission/shard.hpp"

#include "admission/load.hpp"

namespace seawall::admission {
namespace {

using Kind = Decision::Kind;

/// A wait that is worth a trip to another origin. The claim of a key passes some of it.
constexpr Duration kDetourWait = 300ms;
/// For excess demand. A longer queue would serve no more requests, and make them all late.
constexpr Duration kShortWait = 600ms;
/// A detour takes a round trip and a new claim, so none begins with less than this left of the long wait.
constexpr Duration kDetourTime = 600ms;

// Permits taken in a bunch come free in a bunch, with a gap in which even the lightest request would wait. So
// heavy sources take them at an even pace.
constexpr double kPace = 1.15;  // of the permits, a second
constexpr Duration kBunch = 200ms;

/// Where lighter requests alone would fill the mesh, a heavier one runs only below this share of the permits.
constexpr double kLull = 0.75;

/// Requests that may last leave the rest of the places in flight to those that will not. So too with the
/// permits, which a long-poll holds throughout if its application does not say when it has read it.
constexpr double kLastingShare = 0.75;
/// Nor can one route hold all, whatever its method: its requests may stay unread for each permit that others
/// have left.
constexpr std::uint32_t kUnreadForEachLeft = 3;
/// Of its service's part it may take more, since a quick request is unread only for a moment.
constexpr double kUnreadForEachLeftToItsService = 7;
constexpr double kUploadShare = 0.25;  // of the permits
constexpr double kFewUploads = 4;
/// An answer up to this size is always stored. Larger ones together may add as much for each permit.
constexpr double kUsualAnswerBytes = 32 << 10;
/// In one summary. Heavy sources come early in each tick, so they are among them.
constexpr size_t kMostSources = 4096;

/// A client that never pauses would send more if it were answered sooner. Waiting must not make it light.
float cost_of(const Request& request) {
  return request.eager ? 6 : 1;
}

}  // namespace

double reserve_for(double permits) {
  return std::max(2 * std::sqrt(permits) + permits / 10, std::min(8.0, permits));
}

Usage& Shard::usage_of(SourceId source) {
  return usage_.size() < kMostSources || usage_.contains(source) ? usage_[source] : unlisted_ = {};
}

Weight Shard::charge(SourceId source, Resource resource, float cost, Instant now) {
  Usage& usage = usage_of(source);
  usage.add(resource, cost, 0);
  return sources_.weigh(source, resource, usage.asked[index_of(resource)], now);
}

const Allowance::Service& Shard::terms(size_t service) const {
  static const Allowance::Service unknown;
  const auto found = allowance_.services.find(service);
  return found == allowance_.services.end() ? unknown : found->second;
}

size_t Shard::hosts() const {
  size_t fewest = allowance_.services.empty() ? 0 : SIZE_MAX;
  for (const auto& [number, service] : allowance_.services) fewest = std::min(fewest, service.detours.size());
  return fewest;
}

size_t Shard::waiting() const {
  size_t count = queue_.size() + overdue_.size();
  for (const auto& [route, line] : held_back_) count += line.size();
  return count;
}

Shard::ServiceState& Shard::state(size_t service) {
  if (service >= services_.size()) services_.resize(service + 1);
  return services_[service];
}

bool Shard::admit_connection(SourceId source, bool exempt, Instant now) {
  if (exempt) return true;
  usage_of(source).add(Resource::handshakes, 1, 0);
  const Weight weight = sources_.weigh(source, Resource::requests, 0, now);
  // Eight connections too many in a few seconds. A client that retries opens fewer.
  const bool fills_tables = allowance_.short_of_flows && weight >= kChurner + 3;
  if (fills_tables || sources_.is_banned(source, now) || !strain_.admit_handshake(weight, now)) return false;
  usage_of(source).add(Resource::handshakes, 0, 1);
  return true;
}

Decision Shard::screen(const Request& request, Duration lag, Instant now) {
  pool_.advance(now);
  Weight weight = std::min(request.guest.value_or(0), kFlooder);
  if (!request.guest && !request.exempt) {
    weight = charge(request.source, Resource::requests, cost_of(request), now);
    summary_.first_requests += request.first && weight == 0 ? 1 : 0;
    if (request.first && allowance_.overloaded) weight = std::max(weight, kNewcomer);
    usage_of(request.source).repeats += request.first ? 0 : 1;
    usage_of(request.source).eager += request.eager ? 1 : 0;
    usage_of(request.source).ignored += request.eager && request.follows_refusal ? 1 : 0;
  }
  ++summary_.asked.by_weight[weight];
  summary_.guests += request.guest ? 1 : 0;

  const Strain::Relief relief = strain_.relieve(lag, weight);
  counters_.moved += relief.close ? 1 : 0;
  counters_.shed += relief.refuse ? 1 : 0;
  Decision decision{.weight = weight};
  if (weight == kFlooder && allowance_.refuse_flooders) {
    decision = refuse(request, weight, Kind::slow_down);
  } else if (relief.refuse) {
    decision = refuse(request, weight, relief.close ? Kind::busy : Kind::over_cap);
  } else if (const auto refusal = reason_to_turn_away(request, weight, now)) {
    decision = turn_away(request, weight, *refusal);
  }
  decision.move_client |= relief.close;
  decision.screened = now;
  decision.deadline = now + kLongWait - request.spent;
  return decision;
}

void Shard::request(const Request& request, Decision screened, OnDecision on_decision, Instant now) {
  pool_.advance(now);
  if (screened.move_client) {
    on_decision = [on_decision = std::move(on_decision)](Decision decision) {
      decision.move_client = true;
      on_decision(decision);
    };
  }
  const Weight weight = screened.weight;
  if (overdue_.empty() && queue_.ahead_of(weight) == 0 && turn_of(weight, now) <= now)
    return serve({request, weight, screened.deadline, now, std::move(on_decision)}, now);
  ++counters_.waited;
  if (screened.deadline <= now && !is_excess(request, weight)) {
    overdue_.push_back({request, weight, now + kLongWait, now, std::move(on_decision)});
  } else {
    queue_.push({request, weight, screened.deadline, now, std::move(on_decision)});
  }
}

std::uint32_t Shard::permits(Instant now) const {
  return now < allowance_.until ? allowance_.permits : allowance_.own;
}

std::uint32_t Shard::permits_for(Weight weight, Instant now) const {
  return permits(now) - (weight >= kChurner ? std::min(allowance_.headroom, permits(now)) : 0);
}

// Borrowed permits never raise the number unread, so a shard that freezes in mid-send, and wakes after the
// loans have lapsed, still fits in its own part.
Instant Shard::turn_of(Weight weight, Instant now) const {
  if (pool_.held() >= permits_for(weight, now) || pool_.unread() >= allowance_.own) return Instant::max();
  return weight < kHeavy ? now : paced_until_ - kBunch;
}

// One service's frozen application must not come to hold the permits of all.
double Shard::most_unread() const {
  return allowance_.services.size() > 1 ? std::max(allowance_.own / 2.0, 8.0) : HUGE_VAL;
}

std::optional<Kind> Shard::obstacle(const Request& request) {
  const ServiceState& service = state(request.service);
  if (service.unread > most_unread() || request.found_no_application ||
      (!terms(request.service).healthy && request.may_detour && !terms(request.service).detours.empty()))
    return Kind::no_application;
  const double places = terms(request.service).max_in_flight;
  if (!service.in_flight.has_room(request.source,
                                  request.kind == Request::Kind::brief ? places : kLastingShare * places))
    return Kind::busy;
  if (request.kind == Request::Kind::upload &&
      !uploads_.has_room(request.source, std::max(kUploadShare * allowance_.own, 1.0)))
    return Kind::busy;
  return std::nullopt;
}

bool Shard::is_excess(const Request& request, Weight weight) const {
  // The door keeps newcomers to those that fit, and one that it has let in should have its answer.
  return weight != kNewcomer && weight >= terms(request.service).excess_from;
}

std::optional<Kind> Shard::reason_to_turn_away(const Request& request, Weight weight, Instant now) {
  constexpr double kWhileStarting = 256;
  if (const auto refusal = obstacle(request)) return refusal;
  if (weight >= terms(request.service).hopeless_from && pool_.held() >= kLull * permits(now))
    return Kind::over_cap;
  const size_t ahead = overdue_.size() + queue_.ahead_of(weight);
  const std::uint32_t usable = permits_for(weight, now);
  if (ahead + pool_.held() < usable) return std::nullopt;
  const bool is_slow = pool_.next_free(ahead + pool_.held() - usable) > now + kDetourWait;
  const double longest = is_excess(request, weight) ? reserve_for(permits(now)) * (weight < kHeavy ? 1.5 : 1)
                                                    : to_seconds(kLongWait) * permits(now) + kWhileStarting;
  if (ahead >= longest || (is_slow && find_detour(request, weight, 0))) return Kind::over_cap;
  return std::nullopt;
}

Instant Shard::deadline(const Queue::Waiter& waiter, Instant now) const {
  if (is_excess(waiter.request, waiter.weight)) return std::min(waiter.deadline, waiter.since + kShortWait);
  const Instant leaves = std::min(waiter.deadline - kDetourTime - kTickPeriod, waiter.since + kShortWait);
  const bool can_leave = now < waiter.deadline - kDetourTime && find_detour(waiter.request, waiter.weight, 0);
  return can_leave ? leaves : waiter.deadline;
}

// In proportion to their room, so that the shards of all gateways do not fall on one.
std::optional<NodeId> Shard::find_detour(const Request& request, Weight weight, double draw) const {
  // A source that keeps connecting is spread by the sites already, and need not be led to the last free
  // permits.
  const Allowance::Service& service = terms(request.service);
  if (!request.may_detour || weight >= (weight >= kChurner ? service.excess_from : service.hopeless_from))
    return std::nullopt;
  if (request.spent > kLongWait - kDetourTime && service.healthy && !request.found_no_application)
    return std::nullopt;
  const auto room = [&](const Detour& detour) {
    if (detour.gateway == request.refused_by) return 0.0;
    if (detour.is_draining && request.kind != Request::Kind::brief) return 0.0;
    return std::max(0.0, detour.capacity - detour.demand.below(weight + 1));
  };
  const auto choose = [&](const std::vector<Detour>& hosts) -> std::optional<NodeId> {
    double all = 0;
    for (const Detour& detour : hosts) all += room(detour);
    double left = draw * all;
    for (const Detour& detour : hosts) {
      left -= room(detour);
      if (left < 0) return detour.gateway;
    }
    return std::nullopt;
  };
  if (const auto host = choose(service.detours)) return host;
  // Siblings lend their permits, but only they can have more unread.
  const bool is_full_of_unread =
      pool_.unread() >= allowance_.own || is_route_full(request) ||
      (request.kind != Request::Kind::brief && unread_lasting_.count() >= kLastingShare * allowance_.own);
  return is_full_of_unread && service.healthy && !request.found_no_application ? choose(service.siblings)
                                                                               : std::nullopt;
}

bool Shard::crowd_out(std::uint32_t unread, size_t service) const {
  return unread >= kUnreadForEachLeftToItsService * (most_unread() - services_.at(service).unread);
}

bool Shard::is_route_full(const Request& request) const {
  const auto found = unread_by_route_.find(Line(request.service, request.route));
  if (found == unread_by_route_.end()) return false;
  const std::uint32_t left = allowance_.own - std::min(allowance_.own, pool_.unread());
  return found->second >= kUnreadForEachLeft * left || crowd_out(found->second, request.service);
}

bool Shard::is_one_upload_too_many(const Request& request) const {
  return request.kind == Request::Kind::upload && !request.exempt &&
         unfinished_uploads_.held_by(request.source) >=
             std::max((1 - kBusyLoad) * allowance_.own, kFewUploads);
}

bool Shard::leaves_permits(const Request& request) const {
  if (is_route_full(request) || is_one_upload_too_many(request)) return false;
  return request.kind == Request::Kind::brief ||
         (unread_lasting_.has_room(request.source, std::max(kLastingShare * allowance_.own, 1.0)) &&
          !crowd_out(services_.at(request.service).unread_lasting, request.service));
}

void Shard::serve(Queue::Waiter waiter, Instant now) {
  const Request& request = waiter.request;
  if (state(request.service).unread <= most_unread() && !leaves_permits(request)) {
    if (waiter.deadline - now > kDetourTime && find_detour(request, waiter.weight, 0))
      return waiter.on_decision(turn_away(request, waiter.weight, Kind::busy));
    if (waiter.deadline <= now && !is_excess(request, waiter.weight)) waiter.deadline = now + kLongWait;
    Line line(request.service, std::nullopt);
    if (is_route_full(request)) line.second = request.route;
    if (is_one_upload_too_many(request)) line.second = request.source.value;
    return held_back_[line].push_back(std::move(waiter));
  }
  waiter.on_decision(grant(waiter.request, waiter.weight, now));
}

Decision Shard::grant(const Request& request, Weight weight, Instant now) {
  if (const auto refusal = obstacle(request)) return turn_away(request, weight, *refusal);
  ServiceState& service = state(request.service);
  const double max_rps = terms(request.service).max_rps;
  if (max_rps > 0 && !service.rate.take(1, weight, max_rps, now))
    return turn_away(request, weight, Kind::over_cap);
  take_permit(request);
  paced_until_ =
      std::min(std::max(paced_until_, now) + from_seconds(1 / (kPace * permits(now))), now + 2 * kBunch);
  service.in_flight.take(request.source);
  if (request.kind == Request::Kind::upload) {
    uploads_.take(request.source);
    unfinished_uploads_.take(request.source);
  }
  ++counters_.granted;
  return {.weight = weight, .move_client = !request.guest && count_served(request)};
}

bool Shard::count_served(const Request& request) {
  if (!request.exempt)
    usage_of(request.source).add(Resource::requests, 0, request.follows_refusal ? 0 : cost_of(request));
  const bool moves = !request.first && random_.chance(allowance_.moving_share);
  counters_.moved += moves ? 1 : 0;
  return moves;
}

Decision Shard::turn_away(const Request& request, Weight weight, Kind refusal) {
  const auto gateway = find_detour(request, weight, random_.uniform());
  if (!gateway) {
    ++counters_.refused;
    Decision decision = refuse(request, weight, refusal);
    decision.move_client = !is_excess(request, weight);
    return decision;
  }
  --summary_.asked.by_weight[weight];
  ++summary_.detours;
  ++counters_.detoured;
  return {Kind::detour, weight, *gateway, count_served(request)};
}

Decision Shard::refuse(const Request& request, Weight weight, Kind refusal) {
  if (!request.guest && !request.exempt) ++usage_of(request.source).refused;
  return {refusal, weight};
}

void Shard::take_permit(const Request& request) {
  pool_.take();
  ++state(request.service).unread;
  ++unread_by_route_[Line(request.service, request.route)];
  if (request.kind == Request::Kind::brief) return;
  unread_lasting_.take(request.source);
  ++state(request.service).unread_lasting;
}

void Shard::count_as_read(const Request& request) {
  --state(request.service).unread;
  if (const Line route(request.service, request.route); --unread_by_route_[route] == 0)
    unread_by_route_.erase(route);
  if (request.kind == Request::Kind::brief) return;
  unread_lasting_.give_back(request.source);
  --state(request.service).unread_lasting;
}

void Shard::mark_read(const Request& request, Instant now) {
  pool_.mark_read(now);
  count_as_read(request);
}

void Shard::return_unused(const Request& request) {
  pool_.return_unused();
  count_as_read(request);
}

void Shard::mark_uploaded(Request& request) {
  if (request.kind == Request::Kind::upload && !std::exchange(request.is_uploaded, true))
    unfinished_uploads_.give_back(request.source);
}

void Shard::finish(const Request& request) {
  state(request.service).in_flight.give_back(request.source);
  if (request.kind != Request::Kind::upload) return;
  uploads_.give_back(request.source);
  if (!request.is_uploaded) unfinished_uploads_.give_back(request.source);
}

bool Shard::may_store(SourceId source, size_t bytes, Instant now) {
  const double cost = bytes / kUsualAnswerBytes;
  if (cost <= 1) return true;
  if (!ledger_.take(cost, charge(source, Resource::ledger, cost, now), allowance_.own, now)) return false;
  usage_of(source).add(Resource::ledger, 0, cost);
  return true;
}

// The lightest go first. But a request that fits the mesh must not be refused for standing in the wrong
// queue.
std::pair<Weight, Instant> Shard::next_turn(Instant now) const {
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1)) {
    const Queue::Waiter& waiter = queue_.front(weight);
    if (weight < terms(waiter.request.service).excess_from && waiter.deadline - now < kDetourTime)
      return {weight, turn_of(0, now)};
  }
  return {queue_.lightest(), turn_of(queue_.lightest(), now)};
}

Instant Shard::turn_of_held_back(const Queue::Waiter& waiter, Instant now) const {
  const Instant turn = leaves_permits(waiter.request) ? turn_of(waiter.weight, now) : Instant::max();
  return std::min({turn, deadline(waiter, now), waiter.since + kLongWait});
}

bool Shard::serve_one(Instant now) {
  pool_.advance(now);
  if (const bool has_turn = turn_of(0, now) <= now;
      !overdue_.empty() && (has_turn || overdue_.front().deadline <= now)) {
    Queue::Waiter waiter = std::move(overdue_.front());
    overdue_.pop_front();
    waiter.request.spent = kLongWait;
    has_turn ? serve(std::move(waiter), now)
             : waiter.on_decision(turn_away(waiter.request, waiter.weight, Kind::over_cap));
    return true;
  }
  for (auto line = held_back_.begin(); line != held_back_.end(); ++line) {
    if (turn_of_held_back(line->second.front(), now) > now) continue;
    Queue::Waiter waiter = std::move(line->second.front());
    line->second.pop_front();
    if (line->second.empty()) held_back_.erase(line);
    waiter.request.spent = kLongWait - (waiter.deadline - now);
    const bool may_go = leaves_permits(waiter.request) && turn_of(waiter.weight, now) <= now;
    waiter.on_decision(may_go ? grant(waiter.request, waiter.weight, now)
                              : turn_away(waiter.request, waiter.weight, Kind::busy));
    return true;
  }
  if (queue_.size() == 0) return false;
  if (const auto [weight, turn] = next_turn(now); turn <= now) {
    // When some must be refused in any case, the newest go first, and are on time. The others fill the lulls.
    serve(queue_.pop(weight, weight >= terms(queue_.front(weight).request.service).excess_from), now);
    return true;
  }
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1)) {
    if (deadline(queue_.front(weight), now) > now) continue;
    Queue::Waiter waiter = queue_.pop(weight);
    waiter.request.spent = kLongWait - (waiter.deadline - now);
    waiter.on_decision(turn_away(waiter.request, weight, Kind::over_cap));
    return true;
  }
  return false;
}

std::optional<Instant> Shard::next_wake(Instant now) const {
  if (waiting() == 0) return std::nullopt;
  Instant turn = overdue_.empty() ? Instant::max() : turn_of(0, now);
  if (overdue_.empty() && queue_.size() > 0) turn = next_turn(now).second;
  Instant wake = turn == Instant::max() ? pool_.next_free() : turn;
  for (const auto& [route, line] : held_back_) wake = std::min(wake, turn_of_held_back(line.front(), now));
  if (!overdue_.empty()) wake = std::min(wake, overdue_.front().deadline);
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1))
    wake = std::min(wake, deadline(queue_.front(weight), now));
  return wake;
}

Summary Shard::summarize(Instant now) {
  pool_.advance(now);
  strain_.tick(kTickPeriod);
  Summary summary = std::exchange(summary_, {});
  summary.allowance = allowance_.number;
  summary.held = pool_.held();
  summary.unread = pool_.unread();
  summary.waiting = waiting();
  summary.waiting_light = overdue_.size() + queue_.ahead_of(kNewcomer);
  for (const ServiceState& service : services_) summary.in_flight.push_back(service.in_flight.count());
  summary.opening = strain_.opening();
  summary.sheds = strain_.sheds();
  summary.usage.assign(usage_.begin(), usage_.end());
  usage_.clear();
  return summary;
}

void Shard::allow(Allowance allowance) {
  allowance_ = std::move(allowance);
}

}  // namespace seawall::admission
