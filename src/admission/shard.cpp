#include "admission/shard.hpp"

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
/// A detour takes a round trip and a new claim, so none begins with less than this left of the long wait.
constexpr Duration kDetourTime = 600ms;

// Permits taken in a bunch come free in a bunch, with a gap in which even the lightest request would wait. So
// heavy sources, and all under excess demand, take them at an even pace.
constexpr double kPace = 1.15;  // of the permits, a second

/// How far ahead of the pace chance may take them.
Duration bunch_for(int permits) {
  return 5ms + from_seconds(1.5 / std::sqrt(std::max(permits, 1)));
}

/// Where lighter requests alone would fill the mesh, a heavier one runs only below this share of the permits.
constexpr double kLull = 0.75;

constexpr Duration kLookAgain = 10ms;

/// Requests that may last leave the rest of the places in flight to those that will not.
constexpr double kLastingShare = 0.75;
constexpr double kUploadShare = 0.25;  // of the permits
/// An answer up to this size is always stored. Larger ones together may add as much for each permit.
constexpr double kUsualAnswerBytes = 32 << 10;
/// In one summary. Heavy sources come early in each tick, so they are among them.
constexpr size_t kMostSources = 4096;

/// A client that never pauses would send more if it were answered sooner. Waiting must not make it light.
float cost_of(const Request& request) {
  return request.eager ? 6 : 1;
}

Weight demand_weight(const Request& request, Weight weight) {
  return request.first ? std::max(weight, kNewcomer) : weight;
}

}  // namespace

double reserve_for(double permits) {
  return std::max(2 * std::sqrt(permits) + permits / 10, std::min(8.0, permits));
}

Shard::Shard(ShardIndex index, Counts& counts, const Sources& sources, std::uint64_t seed)
    : index_(index),
      counts_(counts),
      sources_(sources),
      random_(seed),
      permits_(index, counts),
      queue_(index, counts),
      overdue_(index, counts) {}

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
  return service < allowance_.services.size() ? allowance_.services[service] : unknown;
}

size_t Shard::hosts() const {
  size_t fewest = terms(0).detours.size();
  for (const Allowance::Service& service : allowance_.services)
    fewest = std::min(fewest, service.detours.size());
  return fewest;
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
  permits_.advance(now);
  Weight weight = std::min(request.guest.value_or(0), kFlooder);
  if (!request.guest && !request.exempt) {
    weight = charge(request.source, Resource::requests, cost_of(request), now);
    summary_.first_requests += request.first && weight == 0 ? 1 : 0;
    if (allowance_.overloaded) weight = demand_weight(request, weight);
    usage_of(request.source).repeats += request.first ? 0 : 1;
    usage_of(request.source).eager += request.eager ? 1 : 0;
    usage_of(request.source).ignored += request.eager && request.follows_refusal ? 1 : 0;
  }
  ++summary_.asked.by_weight[demand_weight(request, weight)];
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
  permits_.advance(now);
  if (screened.move_client) {
    on_decision = [on_decision = std::move(on_decision)](Decision decision) {
      decision.move_client = true;
      on_decision(decision);
    };
  }
  const Weight weight = screened.weight;
  if (counts_[Counts::waiting_with(weight)] == 0 && turn_of(weight, now) <= now) {
    if (const auto permit = take_permit(request, weight, now))
      return on_decision(grant(request, weight, *permit, now));
  }
  ++counters_.waited;
  if (screened.deadline <= now && !is_excess(request, weight)) {
    overdue_.push({request, 0, now + kLongWait, now, std::move(on_decision)});
  } else {
    queue_.push({request, weight, screened.deadline, now, std::move(on_decision)});
  }
}

int Shard::spared_by(Weight weight) const {
  return counts_.waiting_below(weight) + (weight >= allowance_.headroom_from ? allowance_.headroom : 0);
}

Instant Shard::turn_of(Weight weight, Instant now) const {
  if (counts_.pool.held() + spared_by(weight) >= counts_.permits(now) ||
      counts_[Counts::kUnread] >= counts_.limit.own)
    return Instant::max();
  const bool is_paced = weight >= kHeavy || weight >= terms(0).excess_from;
  if (!is_paced) return now;
  // Light ones may run further ahead, or small caps would lose much after each stall.
  constexpr double kLightLead = 8;  // permits
  const int permits = counts_.permits(now);
  return counts_.paced_until.load() - bunch_for(permits) -
         from_seconds(weight < kHeavy ? kLightLead / std::max(permits, 1) : 0);
}

std::optional<PermitId> Shard::take_permit(const Request& request, Weight weight, Instant now) {
  return permits_.take(request, spared_by(weight), now);
}

// The more places a source holds, the more it must leave free. Its connections are spread over the shards.
bool Shard::has_place(Counts::Gauge gauge, SourceId source, double places) const {
  constexpr int kHeldForEachFree = 8;
  const auto found = places_.find(std::pair(gauge, source));
  const int held = found == places_.end() ? 0 : found->second * static_cast<int>(allowance_.shards);
  const int left_free = held / kHeldForEachFree;
  return counts_[gauge] + 1 + left_free <= std::ceil(places);
}

void Shard::count_place(Counts::Gauge gauge, SourceId source, int change) {
  counts_.add(index_, gauge, change);
  places_[{gauge, source}] += change;
  if (places_[{gauge, source}] == 0) places_.erase(std::pair(gauge, source));
}

std::optional<Kind> Shard::obstacle(const Request& request) const {
  // One service's frozen application must not come to hold the permits of all. A burst is unread too, but
  // new.
  const int own = counts_.limit.own;
  const int unread = counts_[Counts::unread_for(request.service)];
  const bool hogs = allowance_.services.size() > 1 && unread > std::max(own / 2, 8) &&
                    4 * counts_[Counts::stuck_for(request.service)] > unread;
  if (hogs || request.found_no_application ||
      (!terms(request.service).healthy && request.may_detour && !terms(request.service).detours.empty()))
    return Kind::no_application;
  const double places = terms(request.service).max_in_flight;
  if (!has_place(Counts::in_flight_for(request.service), request.source,
                 request.kind == Request::Kind::brief ? places : kLastingShare * places))
    return Kind::busy;
  if (request.kind == Request::Kind::upload &&
      !has_place(Counts::kUploads, request.source, std::max(kUploadShare * own, 1.0)))
    return Kind::busy;
  return std::nullopt;
}

bool Shard::is_excess(const Request& request, Weight weight) const {
  // The door keeps newcomers to those that fit, and one that it has let in should have its answer.
  return weight != kNewcomer && weight >= terms(request.service).excess_from;
}

bool Shard::is_hopeless(const Request& request, Weight weight) const {
  return weight > std::max(terms(request.service).excess_from, kHeavy) + 1;
}

std::optional<Kind> Shard::reason_to_turn_away(const Request& request, Weight weight, Instant now) const {
  constexpr double kWhileStarting = 256;
  if (const auto refusal = obstacle(request)) return refusal;
  const int permits = counts_.permits(now);
  const int held = counts_.pool.held();
  if (is_hopeless(request, weight) && held >= kLull * permits) return Kind::over_cap;
  const int ahead = counts_.waiting_below(weight + 1);
  const int missing = held + spared_by(weight) + counts_[Counts::waiting_with(weight)] + 1 - permits;
  if (missing <= 0) return std::nullopt;
  const bool is_slow =
      counts_.pool.free_at(missing, now + (allowance_.overloaded ? 2 : 1) * kDetourWait) == Instant::max();
  const double longest = is_excess(request, weight) ? 1.5 * reserve_for(permits)
                                                    : to_seconds(kLongWait) * permits + kWhileStarting;
  if (is_slow && may_leave(request, weight, now)) return Kind::detour;
  if (ahead >= longest) return Kind::over_cap;
  return std::nullopt;
}

// Reports come too late to tell that a burst has taken the hosts' room. The rest of it is better off here.
bool Shard::may_leave(const Request& request, Weight weight, Instant now) const {
  return find_detour(request, weight, 0) &&
         (counts_[Counts::kStuck] > counts_.limit.own / 2 ||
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
std::optional<NodeId> Shard::find_detour(const Request& request, Weight weight, double draw) const {
  // A source that keeps connecting is spread by the sites already, and need not be led to the last permits.
  const Allowance::Service& service = terms(request.service);
  if (!request.may_detour || is_hopeless(request, weight) ||
      weight >= std::max(kChurner, service.excess_from))
    return std::nullopt;
  if (request.spent > kLongWait - kDetourTime && service.healthy && !request.found_no_application)
    return std::nullopt;
  const auto room = [&](const Detour& detour) {
    return detour.gateway == request.refused_by ? 0 : detour.room_for(weight);
  };
  double all = 0;
  for (const Detour& detour : terms(request.service).detours) all += room(detour);
  draw *= all;
  for (const Detour& detour : terms(request.service).detours) {
    draw -= room(detour);
    if (draw < 0) return detour.gateway;
  }
  return std::nullopt;
}

Decision Shard::grant(const Request& request, Weight weight, PermitId permit, Instant now) {
  std::optional<Kind> refusal = obstacle(request);
  const double max_rps = terms(request.service).max_rps;
  if (!refusal && max_rps > 0 &&
      !counts_.rates[request.service % Counts::kServices].take(1, weight, max_rps, now))
    refusal = find_detour(request, weight, 0) ? Kind::detour : Kind::over_cap;
  if (refusal) {
    permits_.return_unused(permit);
    return turn_away(request, weight, *refusal);
  }
  const Duration pace = from_seconds(1 / (kPace * std::max(counts_.permits(now), 1)));
  counts_.paced_until =
      std::min(std::max(counts_.paced_until.load(), now) + pace, now + 3 * bunch_for(counts_.permits(now)));
  count_place(Counts::in_flight_for(request.service), request.source, 1);
  if (request.kind == Request::Kind::upload) count_place(Counts::kUploads, request.source, 1);
  ++counters_.granted;
  return {.weight = weight, .move_client = !request.guest && count_served(request), .permit = permit};
}

bool Shard::count_served(const Request& request) {
  if (!request.exempt)
    usage_of(request.source).add(Resource::requests, 0, request.follows_refusal ? 0 : cost_of(request));
  const bool moves = !request.first && random_.chance(allowance_.moving_share);
  counters_.moved += moves ? 1 : 0;
  return moves;
}

Decision Shard::turn_away(const Request& request, Weight weight, Kind refusal) {
  const auto gateway =
      refusal == Kind::over_cap ? std::nullopt : find_detour(request, weight, random_.uniform());
  if (!gateway) {
    ++counters_.refused;
    Decision decision = refuse(request, weight, refusal);
    decision.move_client = refusal != Kind::over_cap;  // it may fare better at another gateway
    return decision;
  }
  --summary_.asked.by_weight[demand_weight(request, weight)];
  ++summary_.detours;
  ++counters_.detoured;
  return {Kind::detour, weight, *gateway, count_served(request)};
}

Decision Shard::refuse(const Request& request, Weight weight, Kind refusal) {
  if (!request.guest && !request.exempt) ++usage_of(request.source).refused;
  return {refusal, weight};
}

void Shard::finish(const Request& request) {
  count_place(Counts::in_flight_for(request.service), request.source, -1);
  if (request.kind == Request::Kind::upload) count_place(Counts::kUploads, request.source, -1);
}

void Shard::renumber(Request& request, size_t service) {
  count_place(Counts::in_flight_for(std::exchange(request.service, service)), request.source, -1);
  count_place(Counts::in_flight_for(service), request.source, 1);
}

bool Shard::may_store(SourceId source, size_t bytes, Instant now) {
  const double cost = bytes / kUsualAnswerBytes;
  if (cost <= 1) return true;
  if (!counts_.ledger.take(cost, charge(source, Resource::ledger, cost, now), counts_.limit.own, now))
    return false;
  usage_of(source).add(Resource::ledger, 0, cost);
  return true;
}

// The lightest go first. But a request that fits the mesh must not be refused for standing in the wrong
// queue.
Shard::Turn Shard::next_turn(Instant now) const {
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1)) {
    const Queue::Waiter& waiter = queue_.front(weight);
    if (weight < terms(waiter.request.service).excess_from && waiter.deadline - now < kDetourTime)
      return {weight, 0, false};
  }
  // When some must be refused in any case, the newest go first, and are on time. The others fill the lulls.
  const Weight weight = queue_.lightest();
  return {weight, weight, weight >= terms(queue_.front(weight).request.service).excess_from};
}

bool Shard::serve_one(Instant now) {
  permits_.advance(now);
  if (overdue_.size() > 0) {
    const auto permit = take_permit(overdue_.front(0).request, 0, now);
    if (permit || overdue_.front(0).deadline <= now) {
      Queue::Waiter waiter = overdue_.pop(0);
      waiter.request.spent = kLongWait;
      waiter.on_decision(permit ? grant(waiter.request, 0, *permit, now)
                                : turn_away(waiter.request, 0, Kind::over_cap));
      return true;
    }
  }
  if (queue_.size() == 0) return false;
  if (const auto [weight, rank, newest] = next_turn(now); turn_of(rank, now) <= now) {
    if (const auto permit =
            take_permit((newest ? queue_.back(weight) : queue_.front(weight)).request, rank, now)) {
      const Queue::Waiter waiter = queue_.pop(weight, newest);
      waiter.on_decision(grant(waiter.request, weight, *permit, now));
      return true;
    }
  }
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1)) {
    if (deadline(queue_.front(weight), now) > now) continue;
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
  Instant wake = permits_.next_review();
  if (waiting() == 0) return wake == Instant::max() ? std::nullopt : std::optional(wake);
  Instant earliest = overdue_.size() > 0 ? overdue_.front(0).deadline : Instant::max();
  for (Weight weight = queue_.lightest(); weight < kWeights; weight = queue_.lightest(weight + 1))
    earliest = std::min(earliest, deadline(queue_.front(weight), now));
  Instant turn = turn_of(overdue_.size() > 0 ? 0 : next_turn(now).rank, now);
  if (turn == Instant::max()) {
    // Other shards free permits without telling. Of those that wait for one, the one whose turn it is wakes
    // first.
    turn = std::min(counts_.pool.free_at(1, now + kLookAgain), now + kLookAgain);
    if (allowance_.shards > 1 && overdue_.size() == 0) {
      const Turn next = next_turn(now);
      turn += (next.newest ? now - queue_.back(next.weight).since : earliest - now) / 1000;
    }
  }
  return std::min({wake, earliest, turn});
}

std::optional<Summary> Shard::allow(Allowance allowance, Instant now) {
  allowance_ = std::move(allowance);
  permits_.handle(allowance_.readings, now);
  strain_.tick(kTickPeriod);
  Summary summary = std::exchange(summary_, {});
  summary.opening = strain_.opening();
  summary.sheds = strain_.sheds();
  summary.times = permits_.take_times();
  for (const auto& [source, usage] : usage_) summary.usage.push_back({source, usage});
  usage_.clear();
  const bool is_idle = summary.asked.below(kWeights) == 0 && summary.detours == 0 && summary.usage.empty() &&
                       summary.times.empty() && summary.opened.empty() && summary.closed.empty() &&
                       summary.opening == 1;
  // The first idle one is sent, to replace the opening that the supervisor has.
  if (std::exchange(was_idle_, is_idle) && is_idle) return std::nullopt;
  return summary;
}

}  // namespace seawall::admission
