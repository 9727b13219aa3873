#include "admission/supervisor.hpp"

#include <fmt/format.h>

#include "admission/shard.hpp"
#include "mesh/lane.hpp"

#include "config/renames.hpp"
#include "identity/former_names.hpp"

namespace seawall::admission {
namespace {

constexpr double kBorrowAboveLoad = 0.75;
constexpr double kSwampingLoad = 1.5;

// Shares of the sockets, or of the flow entries.
constexpr double kFilling = 0.91;  // above it, connections that ask for nothing go
constexpr double kCrowded = 0.94;  // above it, heavy sources lose connections
constexpr double kNearlyFull = 0.98;
/// About how long a connection keeps its flow entry after it has closed.
constexpr double kLingerS = 2;

/// Each change wakes every connection.
constexpr Duration kFillingLasts = 1min;

constexpr Duration kShortageLasts = 5s;

constexpr size_t kFloodersInAReport = 100;
constexpr size_t kMostFloodersToTell = 100 * kFloodersInAReport;

/// A guest arrives with part of its time spent, so a burst of them can use only this many seconds of room.
constexpr double kRoomInABurst = 0.7;
constexpr double kLongBacklogS = 0.15;

constexpr int kShardBits = 8 * sizeof(ShardIndex);

bool is_sane(const Report& report) {
  const auto is_rate = [](float rate) { return std::abs(rate) < 1e9; };
  return report.demand_size() == kWeights && std::ranges::all_of(report.demand(), is_rate) &&
         is_rate(report.detours()) && is_rate(report.later_requests()) && is_rate(report.guests()) &&
         is_rate(report.new_connections());
}

}  // namespace

// Room for every source of its connections, but no more than its cap could make notable.
size_t Supervisor::bytes_for_histories(NodeId self, const config::MeshConfig& config) {
  size_t cap = 0;
  for (const config::Origin& origin : config.origins) {
    if (std::ranges::count(origin.gateways, self, &config::Gateway::id) > 0) cap = origin.cap_rps;
  }
  return Histories::bytes_for(std::clamp<size_t>(4 * cap, 1U << 16, 1U << 19));
}

Supervisor::Supervisor(NodeId self, const config::MeshConfig& config, Counts& counts,
                       const Histories& histories, std::uint64_t seed, Instant now)
    : self_(self),
      random_(seed),
      counts_(counts),
      histories_(histories),
      sockets_(random_()),
      last_tick_(now) {
  sources().set_seed(counts_.seed = random_());
  histories_.baseline.set_seed(counts_.seed);
  histories_.rotations.set_seed(counts_.seed);
  reconfigure(config, now);
}

void Supervisor::reconfigure(const config::MeshConfig& config, Instant now) {
  const std::map<NodeId, Peer> known = std::exchange(peers_, {});
  for (size_t index = 0; index < config.origins.size(); ++index) {
    for (const config::Gateway& gateway : config.origins[index].gateways) {
      (gateway.id == self_ ? origin_ : peers_[gateway.id].origin) = index;
    }
  }
  // Or it would take its even part of each limit, whatever its siblings hold.
  for (auto& [id, peer] : peers_) {
    const auto old = known.find(id);
    if (old == known.end()) continue;
    peer.report = old->second.report;
    peer.silence = old->second.silence;
  }
  const config::Origin& origin = config.origins[origin_];
  share_.set_home(home_share(origin, self_), now);
  take_services(config);
  max_connections_ = config.gateway.max_connections;
  max_flows_ = config.filter.flows;
  counts_only_ = config.filter.count_only;
}

// A renamed service keeps its number, and so its counts.
void Supervisor::take_services(const config::MeshConfig& config) {
  const std::vector<Service> before = std::exchange(services_, {});
  identity::FormerNames renames = identity::follow_renames({}, std::exchange(config_, config), config);
  for (const config::Service& declared : config.services) {
    const std::vector<std::string>& former = renames[declared.name];
    auto old = std::ranges::find(before, stable_hash(declared.name), &Service::hash);
    const bool is_new_name = old == before.end();
    if (is_new_name && !former.empty()) {
      old = std::ranges::find(before, stable_hash(former.back()), &Service::hash);
      if (std::ranges::count(services_, old->number, &Service::number) > 0) old = before.end();
    }
    size_t number = old != before.end() ? old->number : counts_.number_of(declared.name);
    if (old == before.end() && std::ranges::count(before, number, &Service::number) +
                                       std::ranges::count(services_, number, &Service::number) >
                                   0)
      number = counts_.number_of(fmt::format("{} after {}", declared.name, random_()));
    counts_.assign(declared.name, number);

    Service& service = services_.emplace_back(stable_hash(declared.name), number);
    service.former_hash = stable_hash(config::name_before_rename(config, declared));
    service.is_passthrough = declared.protocol == config::Protocol::tcp;
    const auto settings = config.gateway.services.find(declared.name);
    if (settings == config.gateway.services.end()) continue;
    const auto set = [&](OwnLimit Service::* which, std::string_view kind, std::uint32_t whole) {
      const auto key_of = [&](const config::Service& one) -> std::uint32_t {
        return stable_hash(fmt::format("{} {}", one.name, kind));
      };
      OwnLimit& limit = service.*which;
      limit.key = limit.former_key = key_of(declared);
      limit.whole = static_cast<int>(whole);
      limit.home = static_cast<int>(std::max(part_of(whole, config.origins[origin_], self_), 1U));
      if (old == before.end()) return;
      const OwnLimit& earlier = (*old).*which;
      limit.division = earlier.division;
      const std::uint32_t key = is_new_name ? earlier.key : earlier.former_key;
      if (key != 0 && std::ranges::count(config.services, key, key_of) == 0) limit.former_key = key;
    };
    set(&Service::in_flight, "in flight", settings->second.max_in_flight);
    set(&Service::lasting, "lasting",
        service.is_passthrough ? 0 : std::lround(std::ceil(kLastingShare * settings->second.max_in_flight)));
    set(&Service::rate, "rate", settings->second.max_rps);
    service.in_flight.outlasts_silence = service.lasting.outlasts_silence = mesh::kSessionTimeout;
  }
}

void Supervisor::handle_summary(ShardIndex shard, const Summary& summary, Instant now) {
  if (shard != kSupervisorsShard) openings_[shard] = summary.opening;
  for (const auto& [connection, client, can_evict, source_bits] : summary.opened) {
    sockets_.open(connection << kShardBits | shard, client, can_evict, source_bits);
    rotations_.on_opened(client, now);
  }
  since_tick_.asked += summary.asked;
  since_tick_.first_requests += summary.first_requests;
  since_tick_.sheds |= summary.sheds;
  if (summary.holds_regulars) regulars_held_until_ = now + 5 * kTickPeriod;
  if (summary.is_behind) behind_until_ = now + 5 * kTickPeriod;
  since_tick_.detours += summary.detours;
  since_tick_.guests += summary.guests;
  for (const auto& [source, usage] : summary.usage) {
    gossip_.add(source, usage.requests);
    if (usage.requests.refused > 0) short_until_ = now + kShortageLasts;
    Usage counted = usage;
    if (counts_only_) counted.ignored = 0;
    const std::uint32_t pool = sockets_.pool_of(source);
    if (sources().is_crowd(source, pool, now)) {
      sources().record_crowd(source, now);
      gossip_.add_crowd(source);
    }
    rotations_.on_usage(source, usage, now);
    const Sources::Finding finding = sources().record(source, counted, pool, now);
    if (finding == Sources::Finding::ban) {
      bans_.push_back({source});
      histories_.rotations.record_ban(source, now);
    }
    if (usage.requests.refused + usage.resets + usage.blocked > 0 && limits_sources()) {
      if (const auto limit = sources().limit_for(source, pool, now)) bans_.push_back({source, limit});
    }
    if (finding != Sources::Finding::none && flooders_.size() < kMostFloodersToTell)
      flooders_.push_back(source);
  }
  record_traits(summary, now);
  for (const std::uint64_t connection : summary.closed) sockets_.close(connection << kShardBits | shard);
}

// Clients whose connections a gateway closes or turns away look like churners for no fault of their own.
bool Supervisor::limits_sources() const {
  return !counts_only_ && !door_.closed() && !conditions_.withdrawn && !is_short_of_connections();
}

bool Supervisor::has_stand_in(Instant now) const {
  return std::ranges::any_of(peers_, [now](const auto& entry) {
    return entry.second.is_live(now) && !entry.second.report.withdrawn();
  });
}

void Supervisor::record_traits(const Summary& summary, Instant now) {
  Tallies<TraitValue, Activity> sums;
  const auto record = [&](TraitValue value, const Activity& activity) {
    histories_.baseline.record(value, activity, now);
    gossip_.add(value, activity);
  };
  for (const auto& [value, activity] : summary.traits) {
    if (const auto pool = histories_.baseline.pool_of(value, now)) sums[*pool] += activity;
    if (const auto total = Baseline::total_of(value)) sums[*total] += activity;
  }
  for (const auto& [sum, activity] : sums) record(sum, activity);
  for (const auto& [value, activity] : summary.traits) record(value, activity);
  for (const auto& [value, text] : summary.texts) traits_.name(value, {text.begin(), text.end()});
}

void Supervisor::count_time(const Load& mesh, bool sheds, Duration elapsed) {
  // Behind a closed door the demand fits, but only because the rest of it is not seen.
  const bool had_room = !sheds && !door_.closed() && mesh.demand.below() < mesh.capacity();
  sources().count_time(elapsed, had_room);
  histories_.rotations.count_time(elapsed, had_room && !is_short_of_connections());
  // Time before the first clients would make all their traits look new.
  const bool is_asked = histories_.baseline.rates(Baseline::kAll, last_tick_).now > 1 / kRecentS;
  histories_.baseline.count_time(is_asked ? elapsed : 0s, had_room);
  if (!had_room || mesh.demand.below(kWeights) > kBusyLoad * mesh.home)
    short_until_ = last_tick_ + kShortageLasts;
}

void Supervisor::share_histories(Orders& orders, Instant now) {
  orders.news = gossip_.take(sources(), peers_.size(), now);
  if (orders.news) traits_.review(*orders.news, now);
  for (auto& [id, peer] : peers_) {
    if (!peer.is_fresh(now) || now < peer.next_bequest ||
        !should_inherit(peer.report.baseline_age_s(), histories_.baseline.age_s()))
      continue;
    peer.next_bequest = now + 5s;
    orders.heirs.push_back(id);
  }
}

void Supervisor::spare(ShardIndex shard, std::uint64_t connection, Instant until) {
  sockets_.spare(connection << kShardBits | shard, until);
}

void Supervisor::on_shard_exit(ShardIndex shard) {
  counts_.remove(shard);
  openings_.erase(shard);
  sockets_.close_if([shard](std::uint64_t id) { return static_cast<ShardIndex>(id) == shard; });
}

void Supervisor::handle_report(NodeId from, const Report& report, Instant now) {
  const auto peer = peers_.find(from);
  if (peer == peers_.end() || !is_sane(report)) return;
  peer->second.report = report;
  peer->second.silence.emplace(now, kTickPeriod);
  const Instant since{Duration(report.loan_since_ns())};
  if (peer->second.origin == origin_ && since <= now) {
    share_.borrow(from, report.loan(), since);
    set_limit(set_aside_, now);  // or the loan would lie idle until the next tick
  }
  for (const std::uint64_t source : report.flooders()) sources().record_flooder({source}, now);
}

Tick Supervisor::measure(Duration elapsed) {
  const double seconds = std::max(to_seconds(elapsed), 1e-3);
  const Summary counts = std::exchange(since_tick_, {});
  const auto kept = static_cast<float>(std::exp(-seconds));
  for (size_t weight = 0; weight < kWeights; ++weight) {
    // A request that takes a detour is counted out again, which may be after its count has faded.
    const float asked = counts.asked.by_weight[weight] / static_cast<float>(seconds);
    demand_.by_weight[weight] = std::max(0.0F, std::lerp(asked, demand_.by_weight[weight], kept));
  }
  latest_demand_.add(counts.asked.below() / seconds, elapsed);
  later_requests_.add((counts.asked.below(kHeavy) - counts.first_requests) / seconds, elapsed);
  // Bounded, so that the doors open soon after demand has fallen.
  later_requests_.value = std::min(later_requests_.value, share_.total() / kBusyLoad);
  detours_.add(counts.detours / seconds, elapsed);
  guests_.add(counts.guests / seconds, elapsed);
  closings_.add(sockets_.take_closed() / seconds, elapsed);
  settled_connections_.add(sockets_.count(), elapsed);

  double shut = 0;
  for (const auto& [shard, opening] : openings_) shut += (1 - opening) / openings_.size();
  opening_ = shut < 0.001 ? 1 : std::max(0.0, 1 - shut);
  return {.elapsed = elapsed,
          .share = static_cast<double>(share_.total()),
          .first_requests = counts.first_requests / seconds,
          .widest_opening = opening_,
          .is_behind = last_tick_ < behind_until_};
}

bool Supervisor::is_healthy(size_t service) const {
  return service >= conditions_.healthy.size() || conditions_.healthy[service];
}

double Supervisor::places_for(size_t service) const {
  return service < conditions_.places.size() ? conditions_.places[service] : HUGE_VAL;
}

// A silent sibling's part is free once its share of the cap has been inherited, but for what it still holds.
void Supervisor::divide(OwnLimit& limit, Counts::Part& part, const std::function<int()>& held, int waiting,
                        Instant now) {
  std::vector<Division::Sibling> siblings;
  size_t place = 0;
  for (const auto& [id, peer] : peers_) {
    if (limit.whole == 0 || peer.origin != origin_) continue;
    const auto claim =
        peer.report.claims().find(peer.report.claims().contains(limit.key) ? limit.key : limit.former_key);
    const bool holds = peer.silence && peer.silence->length(now) < limit.outlasts_silence &&
                       claim != peer.report.claims().end();
    const bool has_bequeathed = !peer.is_heard(now) && share_.inherited() > 0;
    siblings.push_back(
        {holds ? &claim->second : nullptr, Instant(Duration(peer.report.loan_since_ns())), has_bequeathed});
    place += id < self_ && !has_bequeathed ? 1 : 0;
  }
  limit.portion = limit.division.update({limit.whole, limit.home, siblings, place, limit.for_partners}, part,
                                        held, waiting, now);
}

void Supervisor::divide_limits(Duration elapsed, Instant now) {
  for (Service& service : services_) {
    Counts::Service& shared = counts_.services[service.number];
    const int waiting = counts_[Counts::held_back_for(service.number)];
    service.partners_rate.add(shared.partners_granted.exchange(0) / std::max(to_seconds(elapsed), 1e-3),
                              elapsed);
    service.in_flight.for_partners = std::max(counts_[Counts::partners_for(service.number)], 0);
    service.rate.for_partners =
        service.in_flight.for_partners + static_cast<int>(service.partners_rate.value / kBusyLoad);
    if (service.rate.whole > 0) shared.granted.advance(now);
    divide(service.rate, shared.rate, [&] { return shared.granted.held(); }, waiting, now);
    divide(
        service.in_flight, shared.in_flight, [&] { return counts_[Counts::in_flight_for(service.number)]; },
        waiting, now);
    service.lasting.for_partners = service.in_flight.for_partners;
    divide(
        service.lasting, shared.lasting, [&] { return counts_[Counts::lasting_for(service.number)]; },
        counts_[Counts::lasting_held_back_for(service.number)], now);
  }
}

void Supervisor::add_claims(Report& report) const {
  for (const Service& service : services_) {
    for (const OwnLimit* limit : {&service.rate, &service.in_flight, &service.lasting}) {
      if (limit->whole == 0) continue;
      for (const std::uint32_t key : {limit->key, limit->former_key})
        (*report.mutable_claims())[key] = limit->division.claim();
    }
  }
}

bool Supervisor::has_places(size_t service) const {
  const Service& own = services_[service];
  const Portion& portion = own.in_flight.portion;
  const int in_flight = counts_[Counts::in_flight_for(own.number)];
  if (own.is_passthrough)
    return !portion.is_full && !own.rate.portion.is_full && in_flight < places_for(service);
  return in_flight < kBusyLoad * std::min(places_for(service),
                                          portion.whole > 0 ? portion.usable + portion.spare : HUGE_VAL);
}

bool Supervisor::passes_on(size_t service) const {
  return services_[service].is_passthrough && !has_places(service) &&
         std::ranges::any_of(peers_, [&](const auto& entry) {
           const Peer& peer = entry.second;
           return peer.is_live(last_tick_) && !peer.report.withdrawn() &&
                  services_[service].is_offered_in(peer.report) && peer.origin != origin_;
         });
}

bool Supervisor::note_filling(size_t number, Instant now) {
  const auto service = std::ranges::find(services_, number, &Service::number);
  if (service == services_.end() || !counts_.has_used_its_places(number)) return false;
  service->filling_until = now + kLoanTerm;
  return std::exchange(service->filling_told, now) <= last_tick_;
}

bool Supervisor::is_filling(size_t service, Instant now) const {
  return now < services_[service].filling_until && counts_.has_used_its_places(services_[service].number);
}

Report Supervisor::own_report(Instant now) {
  Report report;
  report.set_sent_at_ns(now.time_since_epoch().count());
  report.set_home(share_.home() + share_.inherited());
  report.mutable_demand()->Assign(demand_.by_weight.begin(), demand_.by_weight.end());
  report.set_later_requests(later_requests_.value);
  report.set_detours(detours_.value);
  report.set_guests(guests_.value);
  report.set_waiting(std::max(0, counts_.waiting_below(kHeavy)));
  // A few are always unread for a moment. kFullLoad allows for those, and loans should not follow their
  // noise.
  const int unread = counts_[Counts::kUnread];
  const int lasting = std::min(unread, std::exchange(unread_before_, unread));
  report.set_unread(lasting > std::max((1 - kFullLoad) * share_.total(), std::sqrt(share_.total())) ? lasting
                                                                                                    : 0);
  const bool keeps_up = now >= behind_until_;
  report.set_connections(sockets_.count());
  report.set_new_connections(std::max(0.0, sockets_.count() - settled_connections_.value));
  report.set_lingering(std::lround(closings_.value * kLingerS));
  report.set_withdrawn(conditions_.withdrawn || sockets_.count() >= kNearlyFull * max_connections_);
  report.set_baseline_age_s(histories_.baseline.age_s());
  report.set_draining(conditions_.draining);
  const bool lends_its_share =
      conditions_.withdrawn && std::ranges::any_of(peers_, [&](const auto& entry) {
        const Peer& peer = entry.second;
        return peer.origin == origin_ && peer.is_live(now) && !peer.report.withdrawn();
      });
  for (size_t index = 0; index < services_.size(); ++index) {
    if (conditions_.takes_guests && !lends_its_share && keeps_up && is_healthy(index) && has_places(index)) {
      report.add_services(services_[index].hash);
      if (services_[index].former_hash != services_[index].hash)
        report.add_services(services_[index].former_hash);
    }
  }
  for (; !flooders_.empty() && std::cmp_less(report.flooders_size(), kFloodersInAReport);
       flooders_.pop_back())
    report.add_flooders(flooders_.back().value);
  return report;
}

Allowance::Service Supervisor::terms_for(size_t service, const Report& own,
                                         const std::map<size_t, Load>& origins, Duration elapsed,
                                         Instant now) {
  Allowance::Service terms{.healthy = is_healthy(service),
                           .places = places_for(service),
                           .in_flight = services_[service].in_flight.portion,
                           .rate = services_[service].rate.portion};
  Load serving = terms.healthy ? origins.at(origin_) : Load();
  std::map<size_t, std::vector<NodeId>> hosts;
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live(now) && services_[service].is_offered_in(peer.report)) hosts[peer.origin].push_back(id);
  }
  for (const NodeId id : hosts[origin_]) {
    if (const Peer& sibling = peers_.at(id); sibling.is_fresh(now))
      terms.siblings.push_back(sibling.as_host(id));
  }
  hosts.erase(origin_);
  for (const auto& [origin, gateways] : hosts) serving += origins.at(origin);
  if (serving.home > 0 && own.home() > 0) {
    // A burst is waited out. Light requests are excess only once they would have to wait long.
    double& backlog_s = services_[service].backlog_s;
    backlog_s += (serving.demand.below(kHeavy) - serving.capacity()) / serving.home * to_seconds(elapsed);
    backlog_s = std::clamp(backlog_s, 0.0, 2 * kLongBacklogS);
    const auto level = static_cast<Weight>(serving.demand.level_for(serving.capacity()));
    terms.excess_from = level >= kHeavy ? level : backlog_s > kLongBacklogS ? 0 : kHeavy;
  }
  offer_detours(terms, hosts, origins, now);
  return terms;
}

void Supervisor::offer_detours(Allowance::Service& terms, const std::map<size_t, std::vector<NodeId>>& hosts,
                               const std::map<size_t, Load>& origins, Instant now) const {
  const double home = share_.home() + share_.inherited();
  double senders = 0;
  for (const auto& [index, origin] : origins) senders += origin.takes_clients ? origin.home : 0;
  double steady = 0;
  double room = 0;
  for (const auto& [origin, gateways] : hosts) {
    const bool is_draining = !origins.at(origin).takes_clients;
    for (const NodeId id : gateways) {
      const Peer& peer = peers_.at(id);
      if (!peer.is_fresh(now)) continue;
      const Load load(peer.report);
      if (!load.takes_clients && !is_draining) continue;  // it has lent its share
      if (is_draining && terms.excess_from < kFlooder) {
        // It lives on guests. Sent whenever it reported room, they would come in waves, so each sends its
        // part.
        const double spare = std::max(0.0, load.home - load.demand.below() + peer.report.guests());
        steady +=
            terms.detours
                .emplace_back(id, Demand(), spare * home / std::max(senders, 1.0), peer.report.draining())
                .capacity;
      } else {
        room += terms.detours.emplace_back(peer.as_host(id)).room_for(kNewcomer);
      }
    }
  }
  const double by_chance = 3 * std::sqrt(home);
  const double for_lulls = terms.excess_from == 0 ? by_chance : 0;
  // What it sends already needs no new room, unless it takes more guests in return than chance explains.
  const double sent_away = detours_.value - std::clamp(guests_.value - by_chance, 0.0, detours_.value);
  terms.most_detours_per_s = kRoomInABurst * room * home / std::max(origins.at(origin_).home, 1.0) +
                             (steady > 0 ? steady + std::sqrt(home) : sent_away + for_lulls);
}

// A lender keeps enough to be no more loaded than its origin as a whole, and what it can spare goes to its
// siblings in proportion to what they ask.
void Supervisor::add_loans(std::vector<std::pair<NodeId, Report>>& reports, const Surroundings& loads,
                           Duration elapsed, Instant now) {
  const double home = share_.home();
  if (home == 0) return set_limit(0, now);
  const double level = std::max<double>(kHeavy, loads.origin.demand.level_for(loads.origin.home / kBusyLoad));
  const double origin_load = std::max(loads.origin.demand.below(level) / loads.origin.home, kBorrowAboveLoad);
  need_.span_s = origin_load > 1 ? 4 : 2;  // under excess, each change of a loan loses permits
  need_.add((loads.gateway.demand.below(level) + loads.gateway.unread) / origin_load, elapsed);
  const bool hands_over = conditions_.withdrawn && loads.origin.takes_clients;
  if (hands_over) need_.value = std::min(need_.value, latest_demand_.value / origin_load);
  const double need = need_.value + (origin_load < kFullLoad ? loads.gateway.waiting : 0);
  // Nobody can use a permit for a second after its loan ends, so no mere lull is lent out while all fits.
  const double kept = std::max(hands_over || origin_load > 1 ? need : need + std::sqrt(need) / 2, 1.0);
  const double spare = conditions_.lends ? std::max(home - kept, 0.0) : 0;

  double asked = 0;
  for (const auto& [id, peer] : peers_) {
    if (peer.origin == origin_ && peer.is_live(now)) asked += peer.report.wants();
  }
  const double on_loan = std::min(spare, asked);
  for (auto& [id, report] : reports) {
    const Peer& peer = peers_.at(id);
    if (peer.origin != origin_) continue;
    // A sibling that has withdrawn frees its share faster than the averages show.
    report.set_wants(std::lround(
        peer.report.withdrawn() && !conditions_.withdrawn
            ? std::max(0.0, loads.gateway.demand.below(level) / kBorrowAboveLoad - loads.gateway.home)
            : std::max(0.0, need / kBusyLoad - loads.gateway.home)));
    if (!peer.is_live(now) || asked == 0) continue;
    const auto offer = static_cast<std::uint32_t>(peer.report.wants() * on_loan / asked);
    set_limit(offer - std::min(offer, share_.lent_to(id)), now);
    report.set_loan(share_.lend(id, offer, std::max(0, counts_.pool.held()), now));
  }
  // What it would lend besides, once that has cooled.
  set_limit(static_cast<std::uint32_t>(std::max(0.0, on_loan - (home - share_.own()))), now);
}

void Supervisor::set_limit(std::uint32_t set_aside, Instant now) {
  const Instant until = now + 2 * kTickPeriod;
  set_aside_ = set_aside = std::min(set_aside, share_.own());
  counts_.limit.own = static_cast<int>(share_.own() - set_aside);
  counts_.limit.home = static_cast<int>(share_.home());
  counts_.limit.inherited = static_cast<int>(share_.inherited());
  const int permits = static_cast<int>(share_.total_at(until) - set_aside);
  const int gained = permits - counts_.limit.permits.exchange(permits);
  // Borrowed permits have their own place in the second, so the pace must not hold them back.
  if (gained > 0 && permits > counts_.limit.own)
    counts_.paced_until = counts_.paced_until.load() - from_seconds(static_cast<double>(gained) / permits);
  counts_.limit.until = until;
}

std::vector<Supervisor::Eviction> Supervisor::choose_evictions(double flows, Instant now) {
  constexpr double kMostInATick = 500;
  const double fullness = std::max(sockets_.count() / max_connections_, flows / max_flows_);
  if (fullness > kFilling && !counts_only_) filling_until_ = now + kFillingLasts;
  if (fullness <= kCrowded || counts_only_) return {};
  // A third at a time, since the other gateways are making room too.
  const double excess = sockets_.count() * (1 - kCrowded / fullness) - sockets_.leaving();
  if (excess <= 0) return {};
  std::vector<Eviction> evictions;
  for (const std::uint64_t id :
       sockets_.evict(std::min(std::ceil(excess / 3), kMostInATick), flows / max_flows_ > kVeryCrowded,
                      sources(), now, conditions_.is_exempt))
    evictions.push_back({static_cast<ShardIndex>(id), id >> kShardBits});
  return evictions;
}

Supervisor::Orders Supervisor::tick(Instant now) {
  share_.advance(now);
  counts_.pool.advance(now);
  const bool sheds = since_tick_.sheds;
  const Tick tick = measure(now - std::exchange(last_tick_, now));
  for (auto& [id, peer] : peers_) {
    if (peer.silence) peer.silence->tick(now);
  }
  divide_limits(tick.elapsed, now);
  const Report own = own_report(now);
  std::map<size_t, Load> origins{{origin_, Load(own)}};
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live(now)) origins[peer.origin] += Load(peer.report);
  }
  Surroundings loads{Load(own), origins.at(origin_)};
  Load all;
  for (const auto& [index, origin] : origins) {
    if (index == origin_ || origin.takes_clients) loads.mesh += origin;
    all += origin;
  }
  door_.update(loads, tick);
  count_time(loads.mesh, sheds, tick.elapsed);
  is_mesh_busy_ = loads.mesh.demand.below(kWeights) > kBusyLoad * loads.mesh.home;
  // The busy mesh is what lets a suspect be refused, and so shows whether it is a flooder.
  if (loads.mesh.demand.below() > kBusyLoad * loads.mesh.home) busy_until_ = now + 1s;
  sources().set_under_attack(now < busy_until_ &&
                             loads.mesh.demand.by_weight[kFlooder] > (1 - kBusyLoad) * loads.mesh.home);

  const bool short_of_connections = std::max(sockets_.count() / max_connections_,
                                             (all.connections + all.lingering) / max_flows_) > kFilling &&
                                    !counts_only_;
  if (short_of_connections) short_until_ = now + kShortageLasts;

  Orders orders{.bans = std::exchange(bans_, {}), .evictions = choose_evictions(all.connections, now)};
  for (const auto& [id, peer] : peers_) {
    Report& report = orders.reports.emplace_back(id, own).second;
    if (peer.origin != origin_) continue;
    report.set_loan_since_ns(peer.report.sent_at_ns());
    add_claims(report);
  }
  share_histories(orders, now);
  add_loans(orders.reports, loads, tick.elapsed, now);
  // Headroom leaves a few permits unused, so there is more of it during an attack.
  const bool has_flooders = loads.mesh.demand.by_weight[kFlooder] >= 1;
  orders.allowance = {.headroom = static_cast<int>(std::lround(
                          std::sqrt(std::max(0.0, demand_.below(kHeavy))) * (has_flooders ? 0.75 : 0.5))),
                      .is_mesh_busy = is_mesh_busy_,
                      .short_of_connections = short_of_connections,
                      .short_of_flows = all.connections + all.lingering > kCrowded * max_flows_,
                      .crowded_by_flows = all.connections > kCrowded * max_flows_,
                      .moving_share = door_.moving_share(),
                      .evicted = sockets_.losing_many(),
                      .is_short = is_short(),
                      .unnamed = traits_.unnamed()};
  for (size_t service = 0; service < services_.size(); ++service)
    orders.allowance.services[services_[service].number] =
        terms_for(service, own, origins, tick.elapsed, now);
  // Bots that wake are light for a moment, and until refused clients retry, newcomers are not late.
  if (orders.allowance.excess_from() == 0) {
    if (now - std::exchange(last_excess_, now) > 20s) excess_began_ = now;
    orders.allowance.overloaded = now - excess_began_ > 1s;
    orders.allowance.swamped = loads.mesh.demand.below(kHeavy) > kSwampingLoad * loads.mesh.home;
  }
  if (has_flooders)
    orders.allowance.headroom_from = std::clamp(orders.allowance.excess_from(), kHeavy, kChurner);
  return orders;
}

flows::Room Supervisor::room() const {
  const double own_fullness = sockets_.count() / max_connections_;
  if (own_fullness >= kNearlyFull) return {};
  flows::Room room = door_.room();
  if (conditions_.withdrawn || own_fullness > kCrowded) room.wanted = 0;
  room.takes_regulars = !conditions_.withdrawn && share_.home() > 0 && last_tick_ >= regulars_held_until_;
  return room;
}

}  // namespace seawall::admission
