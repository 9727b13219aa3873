#include "admission/shard.hpp"

#include "admission/load.hpp"

namespace seawall::admission {
namespace {

using Kind = Decision::Kind;

/// A wait that is worth a trip to another origin. Twice that, if the others are full
/// too.
constexpr Duration kDetourWait = 150ms;
/// For excess demand. A longer queue would serve no more requests, and make them all late.
constexpr Duration kShortWait = 600ms;
/// But light requests are what fills a lull, when the door is nearly shut.
constexpr Duration kLightWait = 800ms;
/// While light demand leaves room, a request that fits the mesh lets lighter ones pass for so long.
constexpr Duration kFairWait = 350ms;
/// A detour takes a round trip and a new claim, so none begins with less than this left of the long wait.
constexpr Duration kDetourTime = 600ms;
/// For a stream's permit, however long it has waited for its turn.
constexpr Duration kLeastWait = 200ms;

// Permits taken in a bunch come free in a bunch, with a gap in which even the lightest request would wait. So
// heavy sources, and all under excess demand, take them at an even pace.
constexpr double kPace = 1.15;  // of the permits, a second

/// A queue of so many reserves is paced even before the supervisor has found its demand to be excess.
constexpr double kVeryLongQueue = 2.5;

/// How far ahead of the pace chance may take them.
Duration bunch_for(int permits, double most_permits = HUGE_VAL) {
  permits = std::max(permits, 1);
  return 5ms + from_seconds(std::min(1.5 * std::sqrt(permits), most_permits) / permits);
}

/// Where lighter requests alone would fill the mesh, a heavier one runs only below this share of the permits.
constexpr double kLull = 0.75;

/// Longer than a thousandth of the longest wait.
using Round = std::chrono::duration<Duration::rep, std::ratio<2, 1000>>;

bool is_from_regular(const Request& request) {
  return request.exempt || request.standing >= Standing::regular;
}

/// Whether the door had a say in its coming.
bool is_newcomer(const Request& request, Weight weight) {
  return request.first && !request.guest && weight < kHeavy && !is_from_regular(request);
}

Weight demand_weight(const Request& request, Weight weight) {
  return request.first ? std::max(weight, kNewcomer) : weight;
}

}  // namespace

Shard::Shard(ShardIndex index, Counts& counts, const Histories& histories, std::uint64_t seed)
    : index_(index),
      counts_(counts),
      weigher_(histories),
      random_(seed),
      limits_(index, counts, allowance_),
      queue_(index, counts),
      overdue_(index, counts),
      held_back_(index, counts, limits_),
      counters_(counts.counters[index]) {}

size_t Shard::hosts() const {
  size_t fewest = allowance_.services.empty() ? 0 : SIZE_MAX;
  for (const auto& [number, service] : allowance_.services) fewest = std::min(fewest, service.detours.size());
  return fewest;
}

bool Shard::must_leave_room(SourceId source, double max_connections) const {
  constexpr double kHeldForEachFree = 3;
  const int open = counts_[Counts::kConnections];
  if (!allowance_.crowded_by_flows && open <= kVeryCrowded * max_connections) return false;
  return std::ranges::count(allowance_.evicted, source) > 0 ||
         counts_[counts_.part_of(Counts::kConnections, source.value)] >
             kHeldForEachFree * std::max(max_connections - open, 0.0);
}

void Shard::open(std::uint64_t connection, const IpAddress& client, Instant now, bool can_evict) {
  const SourceId source = connections_[connection] = source_for(client, now);
  counts_.add(index_, Counts::kConnections, source.value, 1);
  summary_.opened.push_back(
      {connection, client, can_evict, static_cast<std::uint8_t>(prefix_of(source).length())});
}

void Shard::close(std::uint64_t connection) {
  const auto closed = connections_.extract(connection);
  if (!closed) return;
  counts_.add(index_, Counts::kConnections, closed.mapped().value, -1);
  summary_.closed.push_back(connection);
}

bool Shard::admit_connection(SourceId source, bool exempt, Instant now) {
  if (exempt) return true;
  const auto judged = weigher_.weigh_connection(source, now);
  if (!judged) return false;
  // Eight connections too many in a few seconds. A client that retries opens fewer.
  const bool fills_tables = (allowance_.short_of_flows && judged->weight >= kChurner + 3) ||
                            (allowance_.short_of_connections && judged->gave_way);
  // No trait shows before the handshake, so a source's next request is taken to be like its last ones.
  const Weight weight = judged->gave_way ? std::max(judged->weight, kChurner) : judged->weight;
  if (!fills_tables && strain_.admit_handshake(weight, judged->standing >= Standing::regular)) return true;
  weigher_.count_reset(source);
  return false;
}

bool Shard::watch_for_flood(const Request& request, Instant now) {
  const size_t service = request.service;
  if (allowance_.services.size() < 2) return false;
  const Portion& rate = terms(service).rate;
  Counts::Service& state = counts_.services[service];
  const bool is_surplus =
      (rate.whole > 0 && !state.asked.take(1, 0, rate.usable + rate.spare, now)) ||
      counts_[Counts::in_flight_for(service)] >= limits_.places_for(request, now) ||
      (terms(service).in_flight.whole > 0 && limits_.row(Limit::in_flight, request, now).is_reached);
  if (is_surplus && !state.surplus.take(1, 0, (1 - kBusyLoad) * counts_.limit.own, now))
    state.flooded_until = now + kLongWait;
  return now < state.flooded_until.load();
}

// What a service's own limits refuse competes with no other service for permits, so it must not shut the door
// on their clients. Flooders stay in the demand, where they shut nothing, so that they are refused as such.
void Shard::count_demand(const Request& request, Weight weight, int change) {
  if (request.is_in_flood) return;
  summary_.asked.by_weight[demand_weight(request, weight)] += change;
  if (is_newcomer(request, weight)) summary_.first_requests += change;
}

Decision Shard::screen(Request request, Duration lag, Instant now, const TraitTexts* texts) {
  counts_.pool.advance(now);
  Weight weight = weigher_.weigh(request, allowance_, random_, now);
  if (allowance_.overloaded && is_newcomer(request, weight)) weight = kNewcomer;
  if (texts != nullptr) weigher_.name(request, *texts, allowance_.unnamed);
  request.is_in_flood = weight < kFlooder && watch_for_flood(request, now);
  count_demand(request, weight, 1);
  summary_.guests += request.guest ? 1 : 0;

  const bool lacks_room = request.is_multiplexed && lacks_room_for_streams(request, weight, now);
  const Duration least_left = kLeastWait + (lacks_room || request.follows_shortage ? 0s : kDetourTime);
  request.spent =
      std::max(request.spent, std::min(request.spent + request.waited_for_turn, kLongWait - least_left));

  const Strain::Relief relief = strain_.relieve(lag, weight, !request.is_multiplexed && !request.guest);
  counters_.moved += relief.close ? 1 : 0;
  counters_.shed += relief.refuse ? 1 : 0;
  Decision decision{.weight = weight};
  if (weight == kFlooder && allowance_.is_mesh_busy) {
    decision = refuse(request, weight, Kind::slow_down, is_cap_full(request, weight));
  } else if (relief.refuse) {
    // A flood of one service is kept out of the demand, so it fills the gateway without filling the cap.
    decision = refuse(request, weight, relief.close ? Kind::busy : Kind::over_cap,
                      request.is_in_flood || is_cap_full(request, weight));
  } else if (lacks_application(request)) {
    decision = bar(request, weight, Kind::no_application);
  } else if (const auto limit = held_back_.obstacle(request, weight, now);
             limit && gives_up_at(*limit, request, weight)) {
    decision = bar(request, weight, limit->refusal);
  } else if (const auto refusal = reason_to_turn_away(request, weight, now)) {
    decision = turn_away(request, weight, *refusal);
  }
  decision.move_client |= relief.close || request.loses_connection;
  decision.is_from_bot = request.is_from_bot;
  decision.is_in_flood = request.is_in_flood;
  decision.lacks_room = lacks_room || decision.is_refusal();
  decision.screened = now;
  decision.standing = request.standing;
  decision.deadline = now + kLongWait - request.spent;
  decision.not_before = std::min(request.probed_until, decision.deadline);
  return decision;
}

bool Shard::count_blocked(Request request, Instant now, const TraitTexts& texts) {
  weigher_.count_blocked(request, now);
  weigher_.name(request, texts, allowance_.unnamed);
  return request.loses_connection;
}

void Shard::request(Request request, Decision screened, OnDecision on_decision, Instant now) {
  request.is_in_flood = screened.is_in_flood;
  request.standing = screened.standing;
  counts_.pool.advance(now);
  if (screened.move_client) {
    on_decision = [on_decision = std::move(on_decision)](Decision decision) {
      decision.move_client = true;
      on_decision(decision);
    };
  }
  const Weight weight = screened.weight;
  if (counts_[Counts::waiting_with(weight)] == 0 && turn_of(weight, now) <= now) {
    if (const auto limit = held_back_.obstacle(request, weight, now))
      return hold_back(*limit, {request, weight, screened.deadline, now, std::move(on_decision)}, now);
    if (try_take_permit(request, weight, now))
      return grant({request, weight, screened.deadline, now, std::move(on_decision)}, now);
  }
  // While nobody gets a permit its service's limit is not reached, and a whole flood would join the queue.
  if (request.is_in_flood && !request.exempt &&
      counts_.waiting_below(weight + 1) >= reserve_for(counts_.permits(now)))
    return on_decision(turn_away(request, weight, Kind::over_cap, true));
  ++counters_.waited;
  if (screened.deadline <= now && !is_excess(request, weight)) {
    overdue_.push({request, 0, now + kLongWait, now, std::move(on_decision)});
  } else if (goes_first(request, weight, now)) {
    overdue_.push({request, 0, screened.deadline, now, std::move(on_decision)});
  } else {
    queue_.push({request, weight, screened.deadline, now, std::move(on_decision)});
  }
}

void Shard::withdraw(Request request, const Decision& screened) {
  request.is_in_flood = screened.is_in_flood;
  request.standing = screened.standing;
  if (screened.weight < kFlooder) count_demand(request, screened.weight, -1);
}

int Shard::spared_by(Weight weight) const {
  return counts_.waiting_below(weight) + (weight >= allowance_.headroom_from ? allowance_.headroom : 0);
}

Instant Shard::turn_of(Weight weight, Instant now) const {
  if (counts_.pool.held() + spared_by(weight) >= counts_.permits(now) ||
      counts_[Counts::kUnread] >= counts_.most_unread())
    return Instant::max();
  if (weight < paced_from_ && counts_[Counts::kWaiting] == 0) return now;
  const int permits = counts_.permits(now);
  const double reserves = counts_.waiting_below(weight + 1) / reserve_for(std::max(permits, 1));
  if (weight < paced_from_ && reserves < kVeryLongQueue) return now;
  // Light ones may run further ahead, or small caps would lose much after each stall.
  constexpr double kLightLead = 8;  // permits
  // A standing queue would take its whole lead at once after each gap, and so keep the gap open.
  constexpr double kLeadOfAQueue = 12;
  return counts_.paced_until.load() - bunch_for(permits, reserves > 1 ? kLeadOfAQueue : HUGE_VAL) -
         from_seconds(weight < kHeavy ? kLightLead / std::max(permits, 1) : 0);
}

void Shard::take_permit(const Request& request) {
  counts_.pool.take();
  limits_.count_unread(request, 1);
}

// Borrowed permits never raise the number unread, so a shard that freezes in mid-send, and wakes after the
// loans and the lease have lapsed, still fits in what its gateway has kept.
bool Shard::try_take_permit(const Request& request, Weight weight, Instant now) {
  take_permit(request);
  if (counts_[Counts::kUnread] <= counts_.most_unread() &&
      counts_.pool.held() + spared_by(weight) <= counts_.permits(now))
    return true;
  return_unused(request);
  return false;
}

void Shard::mark_read(const Request& request, Instant now) {
  counts_.lease.note_time(now);
  limits_.count_unread(request, -1);
  limits_.note_arrival(request, now);
  counts_.pool.cool(now);
}

void Shard::return_unused(const Request& request) {
  limits_.count_unread(request, -1);
  counts_.pool.give_back();
}

bool Shard::lacks_application(const Request& request) const {
  const Allowance::Service& service = terms(request.service);
  return request.found_no_application || (!service.healthy && request.may_detour && !service.detours.empty());
}

bool Shard::is_excess(const Request& request, Weight weight) const {
  // The door keeps newcomers to those that fit, and one that it has let in should have its answer.
  return (weight != kNewcomer || !request.first) && weight >= terms(request.service).excess_from;
}

bool Shard::lacks_room_for_streams(const Request& request, Weight weight, Instant now) const {
  if (allowance_.is_mesh_busy || is_crowded(request.service, weight)) return true;
  if (counts_[Counts::waiting_with(weight)] == 0 && turn_of(weight, now) <= now) return false;
  double room = 0;
  for (const Detour& detour : terms(request.service).detours) room += detour.room_for(weight);
  return room <= request.streams_behind;
}

// If regulars alone are too many, their own line would make them all late.
bool Shard::goes_first(const Request& request, Weight weight, Instant now) const {
  return weight == 0 && is_from_regular(request) && is_excess(request, weight) &&
         (overdue_.size() == 0 || now - overdue_.front(0).since < kShortWait);
}

bool Shard::is_hopeless(const Request& request, Weight weight) const {
  return weight > std::max(terms(request.service).excess_from, kHeavy) + 1;
}

std::optional<Kind> Shard::reason_to_turn_away(const Request& request, Weight weight, Instant now) const {
  constexpr double kWhileStarting = 256;
  const int permits = counts_.permits(now);
  const int held = counts_.pool.held();
  if (is_hopeless(request, weight) && held >= kLull * permits) return Kind::over_cap;
  const int ahead = counts_.waiting_below(weight + 1);
  const int missing = held + spared_by(weight) + counts_[Counts::waiting_with(weight)] + 1 - permits;
  if (missing <= 0) return std::nullopt;
  const bool is_slow =
      counts_.pool.free_at(missing + request.streams_behind,
                           now + (allowance_.overloaded ? 2 : 1) * kDetourWait) == Instant::max();
  const double longest = is_excess(request, weight) ? 1.5 * reserve_for(permits)
                                                    : to_seconds(kLongWait) * permits + kWhileStarting;
  if (is_slow && may_leave(request, weight, now)) return Kind::detour;
  if (ahead >= longest && !goes_first(request, weight, now)) return Kind::over_cap;
  return std::nullopt;
}

// Reports come too late to tell that a burst has taken the hosts' room. The rest of it is better off here.
bool Shard::may_leave(const Request& request, Weight weight, Instant now) const {
  return find_detour(request, weight, 0) &&
         (counts_[Counts::kUnread] > counts_.limit.own / 2 ||
          counts_.detours.take(1, 0, terms(request.service).most_detours_per_s, now));
}

Instant Shard::deadline(const Queue::Waiter& waiter, Instant now) const {
  if (is_excess(waiter.request, waiter.weight))
    return std::min(waiter.deadline, waiter.since + (waiter.weight < kHeavy ? kLightWait : kShortWait));
  const Instant leaves = std::min(waiter.deadline - kDetourTime - kTickPeriod, waiter.since + kShortWait);
  const bool can_leave = now < waiter.deadline - kDetourTime && find_detour(waiter.request, waiter.weight, 0);
  return can_leave ? leaves : waiter.deadline;
}

// In proportion to their room, so that the shards of all gateways do not fall on one.
// While most permits are unread, one burst takes the rest for a whole second. A light request that waits
// alone for one of those makes nobody late.
Instant Shard::deadline_of_first(Weight weight, Instant now) const {
  const bool is_alone =
      weight < kHeavy && counts_[Counts::kWaiting] == 1 && counts_[Counts::kUnread] > counts_.limit.own / 2;
  const Queue::Waiter& first = queue_.front(weight);
  return is_alone && is_excess(first.request, weight) ? first.deadline : deadline(first, now);
}

std::optional<NodeId> Shard::find_detour(const Request& request, Weight weight, double draw,
                                         const IsUsable& is_usable) const {
  // A source that keeps connecting is spread by the sites already, and need not be led to the last permits.
  const Allowance::Service& service = terms(request.service);
  if (!request.may_detour || request.stays_home || is_hopeless(request, weight) ||
      weight >= std::max(kChurner, service.excess_from))
    return std::nullopt;
  if (request.spent > kLongWait - kDetourTime && service.healthy && !request.found_no_application)
    return std::nullopt;
  const auto room = [&](const Detour& detour) {
    if (detour.gateway == request.refused_by || (is_usable && !is_usable(detour.gateway))) return 0.0;
    return detour.is_draining && request.kind != Request::Kind::brief ? 0.0 : detour.room_for(weight);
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
  const bool needs_sibling =
      limits_.needs_sibling(request) && service.healthy && !request.found_no_application;
  return needs_sibling ? choose(service.siblings) : std::nullopt;
}

bool Shard::gives_up_at(const Limits::Row& limit, const Request& request, Weight weight) const {
  return !held_back_.is_worth_joining(limit, request, weight) || find_detour(request, weight, 0);
}

void Shard::hold_back(const Limits::Row& limit, Queue::Waiter waiter, Instant now) {
  Request& request = waiter.request;
  request.spent = std::max(request.spent, kLongWait - (waiter.deadline - now));
  if (gives_up_at(limit, request, waiter.weight))
    return waiter.on_decision(bar(request, waiter.weight, limit.refusal));
  if (waiter.deadline <= waiter.since && !is_excess(request, waiter.weight))
    waiter.deadline = now + kLongWait;
  held_back_.push(limit.line, std::move(waiter), now);
}

void Shard::grant(Queue::Waiter waiter, Instant now) {
  Request& request = waiter.request;
  const Weight weight = waiter.weight;
  if (const bool lacks = lacks_application(request); lacks || !limits_.try_enter(request, now)) {
    return_unused(request);
    if (lacks) return waiter.on_decision(bar(request, weight, Kind::no_application));
    const Line line{Limit::in_flight, request.service};  // another shard was quicker
    return held_back_.push(line, std::move(waiter), now);
  }
  const Duration pace = from_seconds(1 / (kPace * std::max(counts_.permits(now), 1)));
  counts_.paced_until =
      std::min(std::max(counts_.paced_until.load(), now) + pace, now + 3 * bunch_for(counts_.permits(now)));
  if (std::exchange(request.is_in_flood, false)) count_demand(request, weight, 1);
  ++counters_.granted;
  waiter.on_decision(
      {.weight = weight, .move_client = !request.guest && count_served(request, weight), .granted = now});
}

bool Shard::count_served(const Request& request, Weight weight) {
  if (!request.eager || !request.follows_refusal) weigher_.count(request, weight, {.served = 1});
  const bool moves = !request.first && random_.chance(allowance_.moving_share);
  counters_.moved += moves ? 1 : 0;
  return moves;
}

Decision Shard::turn_away(const Request& request, Weight weight, Kind refusal, bool is_barred) {
  const auto gateway = refusal == Kind::over_cap && !is_barred
                           ? std::nullopt
                           : find_detour(request, weight, random_.uniform());
  if (!gateway) {
    ++counters_.refused;
    Decision decision = refuse(request, weight, refusal, !is_barred && is_cap_full(request, weight));
    decision.move_client = refusal != Kind::over_cap;  // it may fare better at another gateway
    if (decision.move_client) weigher_.count_moved(request);
    return decision;
  }
  if (!request.is_in_flood) --summary_.asked.by_weight[demand_weight(request, weight)];
  ++summary_.detours;
  ++counters_.detoured;
  return {Kind::detour, weight, *gateway, count_served(request, weight)};
}

Decision Shard::bar(const Request& request, Weight weight, Kind refusal) {
  const Decision decision = turn_away(request, weight, refusal, true);
  if (decision.is_refusal() && allowance_.services.size() > 1 && weight < kFlooder)
    count_demand(request, weight, -1);
  return decision;
}

bool Shard::is_cap_full(const Request& request, Weight weight) const {
  return counts_.limit.permits > 0 && (allowance_.is_mesh_busy || is_crowded(request.service, weight));
}

Decision Shard::refuse(const Request& request, Weight weight, Kind refusal, bool may_count) {
  weigher_.count(request, weight, {.refused = 1, .excused = may_count && weight >= kHeavy ? 0.0F : 1.0F});
  return {refusal, weight};
}

void Shard::mark_answered(Request& request) {
  if (request.kind != Request::Kind::upload) return;
  mark_uploaded(request);
  counts_.add(index_, Counts::kUploads, request.source.value, -1);
  request.kind = Request::Kind::lasting;
}

void Shard::mark_uploaded(Request& request) {
  if (request.kind == Request::Kind::upload && !std::exchange(request.is_uploaded, true))
    counts_.add(index_, Counts::kUnfinishedUploads, request.source.value, -1);
}

void Shard::count_rejected(Request request, const Decision& screened) {
  request.standing = screened.standing;
  weigher_.count(request, screened.weight, {.rejected = 1});
}

void Shard::finish(const Request& request) {
  limits_.count_in_flight(request, -1);
}

// The lightest go first. But a request that fits the mesh must not be refused for standing in the wrong
// queue.
Shard::Turn Shard::next_turn(Instant now) const {
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1)) {
    const Queue::Waiter& waiter = queue_.front(weight);
    const Weight excess_from = terms(waiter.request.service).excess_from;
    const Duration left = waiter.deadline - now;
    if (weight < excess_from && left < (excess_from > kHeavy ? kLongWait - kFairWait : kDetourTime))
      return {weight, 0, false};
  }
  // When some must be refused in any case, the newest go first, and are on time. The others fill the lulls.
  const Weight weight = queue_.lightest();
  return {weight, weight, weight >= terms(queue_.front(weight).request.service).excess_from};
}

Lines::Due Shard::turn_of_held_back(const Instant& now) const {
  return [this, &now](const Queue::Waiter& waiter, bool may_pass) {
    const Instant turn = may_pass ? turn_of(waiter.weight, now) : Instant::max();
    return std::min({turn, deadline(waiter, now), waiter.since + kLongWait});
  };
}

bool Shard::serve_one(Instant now) {
  counts_.pool.advance(now);
  return serve_overdue(now) || serve_held_back(now) || serve_queue(now);
}

bool Shard::serve_overdue(Instant now) {
  if (overdue_.size() == 0) return false;
  const auto limit = turn_of(0, now) == Instant::max()
                         ? std::nullopt
                         : held_back_.obstacle(overdue_.front(0).request, 0, now);
  const bool has_permit = !limit && try_take_permit(overdue_.front(0).request, 0, now);
  if (!limit && !has_permit && now < overdue_.front(0).deadline) return false;
  Queue::Waiter waiter = overdue_.pop(0);
  waiter.request.spent = kLongWait;
  if (limit) {
    hold_back(*limit, std::move(waiter), now);
  } else if (has_permit) {
    grant(std::move(waiter), now);
  } else {
    waiter.on_decision(turn_away(waiter.request, 0, Kind::over_cap));
  }
  return true;
}

bool Shard::serve_held_back(Instant now) {
  std::optional<Queue::Waiter> waiter = held_back_.pop(turn_of_held_back(now), now);
  if (!waiter) return false;
  Request& request = waiter->request;
  const Weight weight = waiter->weight;
  const auto limit = held_back_.obstacle(request, weight, now);
  if (!limit && turn_of(weight, now) <= now && try_take_permit(request, weight, now)) {
    grant(std::move(*waiter), now);
  } else if (now >= turn_of_held_back(now)(*waiter, false)) {
    request.spent = kLongWait - (waiter->deadline - now);
    waiter->on_decision(bar(request, weight, limit ? limit->refusal : Kind::busy));
  } else if (limit) {
    held_back_.push(limit->line, std::move(*waiter), now);
  } else {
    queue_.push(std::move(*waiter));  // another shard was quicker
  }
  return true;
}

bool Shard::serve_queue(Instant now) {
  if (queue_.size() == 0) return false;
  if (const auto [weight, rank, newest] = next_turn(now); turn_of(rank, now) <= now) {
    const Request& request = (newest ? queue_.back(weight) : queue_.front(weight)).request;
    if (const auto limit = held_back_.obstacle(request, weight, now)) {
      hold_back(*limit, queue_.pop(weight, newest), now);
      return true;
    }
    if (try_take_permit(request, rank, now)) {
      grant(queue_.pop(weight, newest), now);
      return true;
    }
  }
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1)) {
    if (deadline_of_first(weight, now) > now) continue;
    Queue::Waiter waiter = queue_.pop(weight);
    waiter.request.spent = kLongWait - (waiter.deadline - now);
    const bool leaves = may_leave(waiter.request, weight, now);
    if (!leaves && now < waiter.deadline && !is_excess(waiter.request, weight)) {
      waiter.request.may_detour = false;
      queue_.push(std::move(waiter));
    } else {
      waiter.on_decision(turn_away(waiter.request, weight, leaves ? Kind::detour : Kind::over_cap));
    }
    return true;
  }
  return false;
}

std::optional<Instant> Shard::next_wake(Instant now) const {
  if (waiting() == 0) return std::nullopt;
  const Instant wake = held_back_.next_due(turn_of_held_back(now), now);
  if (waiting() == held_back_.size()) return wake;
  Instant earliest = overdue_.size() > 0 ? overdue_.front(0).deadline : Instant::max();
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1))
    earliest = std::min(earliest, deadline_of_first(weight, now));
  Instant turn = turn_of(overdue_.size() > 0 ? 0 : next_turn(now).rank, now);
  // Other shards free permits without telling.
  if (turn == Instant::max()) turn = std::min(counts_.pool.free_at(1, now + kLookAgain), now + kLookAgain);
  // Shards that compete wake in rounds, and in each round the one whose turn it is wakes first.
  if (std::cmp_greater(counts_[Counts::kWaiting], waiting()) && overdue_.size() == 0) {
    const Turn next = next_turn(now);
    const Duration rank =
        next.newest ? now - queue_.back(next.weight).since : deadline(queue_.front(next.weight), now) - now;
    turn = std::chrono::ceil<Round>(std::max(turn, now)) + rank / 1000;
  }
  return std::min({wake, earliest, turn});
}

std::optional<Summary> Shard::allow(Allowance allowance, Instant now) {
  counts_.pool.advance(now);
  allowance_ = std::move(allowance);
  paced_from_ = std::min(kHeavy, allowance_.excess_from());
  strain_.tick(connections_.size());
  Summary summary = std::exchange(summary_, {});
  summary.opening = strain_.opening();
  summary.sheds = strain_.sheds();
  summary.holds_regulars = strain_.holds_regulars();
  summary.is_behind = strain_.is_behind();
  weigher_.summarize(summary);
  const bool is_idle = summary.asked.below(kWeights) == 0 && summary.detours == 0 && summary.usage.empty() &&
                       summary.opened.empty() && summary.closed.empty() && !summary.sheds;
  // The first idle one is sent, to replace the opening that the supervisor has.
  if (std::exchange(was_idle_, is_idle) && is_idle) return std::nullopt;
  return summary;
}

}  // namespace seawall::admission
