#include "admission/supervisor.hpp"

#include "admission/shard.hpp"

namespace seawall::admission {
namespace {

constexpr double kBorrowAboveLoad = 0.75;
constexpr double kRecallPerSecond = 0.03;  // of the home share
constexpr double kLongBacklogS = 0.15;

// Shares of the sockets, or of the flow entries.
constexpr double kFilling = 0.91;  // above it, connections that ask for nothing go
constexpr double kCrowded = 0.94;  // above it, heavy sources lose connections
constexpr double kVeryCrowded = 0.96;
constexpr double kNearlyFull = 0.98;
/// About how long a connection keeps its flow entry after it has closed.
constexpr double kLingerS = 2;

/// Each change wakes every connection.
constexpr Duration kFillingLasts = 1min;

constexpr size_t kFloodersInAReport = 100;
constexpr size_t kMostFloodersToTell = 100 * kFloodersInAReport;

/// Room for every source of its connections, but no more than its cap could make notable.
size_t sources_to_remember(NodeId self, const config::MeshConfig& config) {
  size_t cap = 0;
  for (const config::Origin& origin : config.origins) {
    if (std::ranges::count(origin.gateways, self, &config::Gateway::id) > 0) cap = origin.cap_rps;
  }
  return std::clamp<size_t>(4 * cap, 1U << 13, 1U << 19);
}

bool is_sane(const Report& report) {
  const auto is_rate = [](float rate) { return std::abs(rate) < 1e9; };
  return report.format() == kFormat && report.demand_size() == kWeights &&
         std::ranges::all_of(report.demand(), is_rate) && is_rate(report.detours()) &&
         is_rate(report.later_requests()) && is_rate(report.guests()) && is_rate(report.new_connections());
}

}  // namespace

Supervisor::Supervisor(NodeId self, const config::MeshConfig& config, size_t shards, std::uint64_t seed,
                       Instant now)
    : self_(self),
      random_(seed),
      sources_(sources_to_remember(self, config), random_()),
      sockets_(random_()),
      shards_(shards),
      last_tick_(now) {
  reconfigure(config, now);
}

void Supervisor::reconfigure(const config::MeshConfig& config, Instant now) {
  peers_.clear();
  for (size_t index = 0; index < config.origins.size(); ++index) {
    for (const config::Gateway& gateway : config.origins[index].gateways) {
      (gateway.id == self_ ? origin_ : peers_[gateway.id].origin) = index;
    }
  }
  const config::Origin& origin = config.origins[origin_];
  share_.set_home(home_share(origin, self_), now);
  services_.clear();
  for (const config::Service& declared : config.services) {
    Service& service = services_.emplace_back(stable_hash(declared.name), number_of(declared.name));
    const auto settings = config.gateway.services.find(declared.name);
    if (settings == config.gateway.services.end()) continue;
    const auto gateways = static_cast<double>(origin.gateways.size());
    if (settings->second.max_in_flight > 0)
      service.max_in_flight = part_of(settings->second.max_in_flight, origin, self_);
    service.max_rps = settings->second.max_rps / gateways;
  }
  max_connections_ = config.gateway.max_connections;
  max_flows_ = config.filter.flows;
  counts_only_ = config.filter.count_only;
}

size_t Supervisor::number_of(const std::string& service) {
  return numbers_.try_emplace(service, numbers_.size()).first->second;
}

void Supervisor::handle_summary(size_t shard, const Summary& summary, Instant now) {
  ShardState& state = shards_.at(shard);
  state.listening = summary.allowance == state.sent;
  state.asked += summary.asked.below();
  state.last = {.held = summary.held,
                .unread = summary.unread,
                .waiting = summary.waiting,
                .waiting_light = summary.waiting_light,
                .in_flight = summary.in_flight,
                .opening = summary.opening};
  since_tick_.asked += summary.asked;
  since_tick_.first_requests += summary.first_requests;
  since_tick_.sheds |= summary.sheds;
  since_tick_.detours += summary.detours;
  since_tick_.guests += summary.guests;
  for (const auto& [source, usage] : summary.usage) {
    Usage counted = usage;
    if (counts_only_) counted.ignored = 0;
    const std::uint32_t pool = usage.refused + usage.eager > 0 ? sockets_.pool_of(source) : 0;
    const Sources::Finding finding = sources_.record(source, counted, pool, now);
    if (finding == Sources::Finding::ban) bans_.push_back(source);
    if (finding != Sources::Finding::none && flooders_.size() < kMostFloodersToTell)
      flooders_.push_back(source);
  }
}

void Supervisor::handle_report(NodeId from, const Report& report, Instant now) {
  const auto peer = peers_.find(from);
  if (peer == peers_.end() || !is_sane(report)) return;
  peer->second.report = report;
  peer->second.heard = now;
  const Instant since{Duration(report.loan_since_ns())};
  if (peer->second.origin == origin_ && since <= now) share_.borrow(from, report.loan(), since);
  for (const std::uint64_t source : report.flooders()) sources_.record_flooder({source}, now);
}

Tick Supervisor::measure(Duration elapsed) {
  const double seconds = std::max(to_seconds(elapsed), 1e-3);
  const Summary counts = std::exchange(since_tick_, {});
  const auto kept = static_cast<float>(std::exp(-seconds));
  for (size_t weight = 0; weight < kWeights; ++weight) {
    demand_.by_weight[weight] = std::lerp(counts.asked.by_weight[weight] / static_cast<float>(seconds),
                                          demand_.by_weight[weight], kept);
  }
  latest_demand_.add(counts.asked.below() / seconds, elapsed);
  later_requests_.add((counts.asked.below(kHeavy) - counts.first_requests) / seconds, elapsed);
  // Bounded, so that the doors open soon after demand has fallen.
  later_requests_.value = std::min(later_requests_.value, share_.total() / kBusyLoad);
  detours_.add(counts.detours / seconds, elapsed);
  guests_.add(counts.guests / seconds, elapsed);
  closings_.add(sockets_.take_closed() / seconds, elapsed);
  settled_connections_.add(sockets_.count(), elapsed);

  double opening = 0;
  for (Service& service : services_) service.in_flight = 0;
  for (ShardState& shard : shards_) {
    shard.demand.add(std::exchange(shard.asked, 0) / seconds, elapsed);
    opening += shard.last.opening / shards_.size();
    for (Service& service : services_) {
      if (service.number < shard.last.in_flight.size())
        service.in_flight += shard.last.in_flight[service.number];
    }
  }
  return {.elapsed = elapsed,
          .share = static_cast<double>(share_.total()),
          .first_requests = counts.first_requests / seconds,
          .widest_opening = opening > 0.999 ? 1 : opening};
}

bool Supervisor::is_healthy(size_t service) const {
  return service >= conditions_.healthy.size() || conditions_.healthy[service];
}

double Supervisor::places_for(size_t service) const {
  return std::min(services_[service].max_in_flight, conditions_.places);
}

Report Supervisor::own_report(Instant now) {
  Report report;
  report.set_format(kFormat);
  report.set_sent_at_ns(now.time_since_epoch().count());
  report.set_home(share_.home());
  report.mutable_demand()->Assign(demand_.by_weight.begin(), demand_.by_weight.end());
  report.set_later_requests(later_requests_.value);
  report.set_detours(detours_.value);
  report.set_guests(guests_.value);
  bool keeps_up = true;
  for (const ShardState& shard : shards_) {
    report.set_waiting(report.waiting() + shard.last.waiting_light);
    report.set_unread(report.unread() + shard.last.unread);
    keeps_up &= shard.last.opening > 0;
  }
  report.set_connections(sockets_.count());
  report.set_new_connections(std::max(0.0, sockets_.count() - settled_connections_.value));
  report.set_lingering(std::lround(closings_.value * kLingerS));
  report.set_withdrawn(conditions_.withdrawn || sockets_.count() >= kNearlyFull * max_connections_);
  report.set_draining(conditions_.draining);
  const bool lends_its_share =
      conditions_.withdrawn && std::ranges::any_of(peers_, [&](const auto& entry) {
        const Peer& peer = entry.second;
        return peer.origin == origin_ && peer.is_live(now) && !peer.report.withdrawn();
      });
  for (size_t index = 0; index < services_.size(); ++index) {
    if (conditions_.takes_guests && !lends_its_share && keeps_up && is_healthy(index) &&
        services_[index].in_flight < kBusyLoad * places_for(index))
      report.add_services(services_[index].hash);
  }
  for (; !flooders_.empty() && std::cmp_less(report.flooders_size(), kFloodersInAReport);
       flooders_.pop_back())
    report.add_flooders(flooders_.back().value);
  return report;
}

Allowance::Service Supervisor::terms_for(size_t service, const Report& own,
                                         const std::map<size_t, Load>& origins, Instant now) {
  Allowance::Service terms{.healthy = is_healthy(service),
                           .max_in_flight = places_for(service),
                           .max_rps = services_[service].max_rps};
  Load serving = terms.healthy ? origins.at(origin_) : Load();
  std::map<size_t, std::vector<NodeId>> hosts;
  for (const auto& [id, peer] : peers_) {
    if (peer.is_live(now) && std::ranges::count(peer.report.services(), services_[service].hash) > 0)
      hosts[peer.origin].push_back(id);
  }
  for (const auto& [origin, gateways] : hosts) {
    if (origin != origin_) serving += origins.at(origin);
    for (const NodeId id : gateways) {
      if (now - *peers_.at(id).heard > 4 * kTickPeriod) continue;  // a detour to a dead host ends in doubt
      const Load load(peers_.at(id).report);
      (origin == origin_ ? terms.siblings : terms.detours)
          .push_back({id, load.demand, load.capacity() - load.waiting, peers_.at(id).report.draining()});
    }
  }
  if (serving.home == 0 || own.home() == 0) return terms;
  terms.excess_from = static_cast<Weight>(serving.demand.level_for(serving.capacity()));
  // A burst is waited out. Light requests are excess only once they would have to wait long.
  double& backlog_s = services_[service].backlog_s;
  backlog_s += (serving.demand.below(kHeavy) - serving.capacity()) / serving.home * to_seconds(kTickPeriod);
  backlog_s = std::clamp(backlog_s, 0.0, 2 * kLongBacklogS);
  if (backlog_s < kLongBacklogS) terms.excess_from = std::max(terms.excess_from, kHeavy);
  terms.hopeless_from = static_cast<Weight>(
      std::min<double>(serving.demand.level_for(serving.capacity() / kBusyLoad) + 2, kFlooder));
  return terms;
}

// A lender keeps enough to be no more loaded than its origin as a whole, and what it can spare goes to its
// siblings in proportion to what they ask. Nobody can use a permit for a second after its loan ends, so what
// siblings are queueing for is called in slowly.
std::uint32_t Supervisor::add_loans(std::vector<std::pair<NodeId, Report>>& reports,
                                    const Surroundings& loads, Duration elapsed, Instant now) {
  const double home = share_.home();
  if (home == 0) return 0;
  const double level = std::max<double>(kHeavy, loads.origin.demand.level_for(loads.origin.home / kBusyLoad));
  const double origin_load = std::max(loads.origin.demand.below(level) / loads.origin.home, kBorrowAboveLoad);
  need_.add((loads.gateway.demand.below(level) + loads.gateway.unread) / origin_load, elapsed);
  if (conditions_.withdrawn) need_.value = std::min(need_.value, latest_demand_.value / origin_load);
  const double need = need_.value + loads.gateway.waiting * (origin_load < kFullLoad ? 1 : 0);
  // A brief loan ties a permit up for longer than the borrower has it, so no mere lull is lent out.
  double spare =
      home - std::max(conditions_.withdrawn ? need : std::max(need + std::sqrt(need) / 2, home / 10), 1.0);
  if (loads.origin.waiting > loads.gateway.waiting && loads.gateway.waiting < reserve_for(home))
    spare = std::max(spare, on_loan_ - kRecallPerSecond * home * to_seconds(kTickPeriod));
  spare = conditions_.lends ? std::max(spare, 0.0) : 0;

  double asked = 0;
  for (const auto& [id, peer] : peers_) {
    if (peer.origin == origin_ && peer.is_live(now)) asked += peer.report.wants();
  }
  on_loan_ = std::min(spare, asked);
  for (auto& [id, report] : reports) {
    const Peer& peer = peers_.at(id);
    if (peer.origin != origin_) continue;
    // A sibling that has withdrawn frees its share faster than the averages show.
    report.set_wants(
        std::lround(peer.report.withdrawn() && !conditions_.withdrawn
                        ? std::max(0.0, loads.gateway.demand.below(level) / kBorrowAboveLoad - home)
                        : std::max(0.0, need / kBusyLoad - home)));
    if (!peer.is_live(now) || asked == 0) continue;
    const auto offer = static_cast<std::uint32_t>(peer.report.wants() * on_loan_ / asked);
    report.set_loan(share_.lend(id, offer, permits_.committed(), now));
    report.set_loan_since_ns(peer.report.sent_at_ns());
  }
  return static_cast<std::uint32_t>(std::max(0.0, on_loan_ - (home - share_.own())));
}

std::vector<std::optional<Allowance>> Supervisor::divide(const Allowance& whole, std::uint32_t set_aside,
                                                         Instant now) {
  // Each shard gets what it is asked for, and an even part of what is left.
  const Instant until = now + 2 * kTickPeriod;
  const std::uint32_t total = share_.total_at(until) - std::min(set_aside, share_.own());
  double demand = 0;
  for (const ShardState& shard : shards_) demand += shard.demand.value;
  const double even = std::max(total - demand, total / 10.0 + 1) / shards_.size();
  std::vector<Quotas::Need> needs;
  needs.reserve(shards_.size());
  for (const ShardState& shard : shards_) {
    needs.push_back(
        {(std::max(shard.demand.value, 0.0) + even) / (std::max(demand, 0.0) + even * shards_.size()),
         shard.listening, shard.last.held, shard.last.unread});
  }
  const std::vector<std::uint32_t>& permits = permits_.divide(total, needs);
  for (Quotas::Need& need : needs) need.held = need.unread;
  const std::vector<std::uint32_t>& own =
      own_permits_.divide(share_.own() - std::min(set_aside, share_.own()), needs);

  std::vector<std::optional<Allowance>> allowances(shards_.size());
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (!std::exchange(shards_[index].listening, false)) continue;
    Allowance& allowance = allowances[index].emplace(whole);
    allowance.number = ++shards_[index].sent;
    allowance.permits = permits[index];
    allowance.own = std::min(own[index], permits[index]);
    allowance.until = until;
    allowance.headroom = std::lround(std::sqrt(std::max(0.0, demand_.below(kHeavy)) * needs[index].part) / 2);
    for (auto& [number, service] : allowance.services) {
      service.max_in_flight /= shards_.size();
      service.max_rps *= needs[index].part;
    }
  }
  return allowances;
}

std::vector<Sockets::ConnectionId> Supervisor::choose_evictions(double flows, Instant now) {
  constexpr double kMostInATick = 500;
  const double fullness = std::max(sockets_.count() / max_connections_, flows / max_flows_);
  if (fullness > kFilling && !counts_only_) filling_until_ = now + kFillingLasts;
  is_short_of_flows_ = flows / max_flows_ > kCrowded;
  if (fullness <= kCrowded || counts_only_) return {};
  // A third at a time, since the other gateways are making room too.
  const double excess = sockets_.count() * (1 - kCrowded / fullness) - sockets_.leaving();
  if (excess <= 0) return {};
  return sockets_.evict(std::min(std::ceil(excess / 3), kMostInATick), flows / max_flows_ > kVeryCrowded,
                        sources_, now, conditions_.is_exempt);
}

bool Supervisor::must_leave_room(SourceId source) const {
  return (is_short_of_flows_ || sockets_.count() / max_connections_ > kVeryCrowded) &&
         sockets_.has_enough(source, max_connections_ - sockets_.count());
}

Supervisor::Orders Supervisor::tick(Instant now) {
  share_.advance(now);
  const bool sheds = since_tick_.sheds;
  const Tick tick = measure(now - std::exchange(last_tick_, now));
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
  sources_.count_time(tick.elapsed, !sheds && loads.mesh.demand.below() < loads.mesh.capacity());
  overload_.add(loads.mesh.demand.below(kHeavy) > loads.mesh.capacity() ? 1 : 0, tick.elapsed);
  refuse_flooders_ = loads.mesh.demand.below(kWeights) > kBusyLoad * loads.mesh.home;
  // The busy mesh is what lets a suspect be refused, and so shows whether it is a flooder.
  if (loads.mesh.demand.below() > kBusyLoad * loads.mesh.home) busy_until_ = now + 1s;
  sources_.set_under_attack(now < busy_until_ &&
                            loads.mesh.demand.by_weight[kFlooder] > (1 - kBusyLoad) * loads.mesh.home);

  Orders orders{.bans = std::exchange(bans_, {}), .evictions = choose_evictions(all.connections, now)};
  for (const auto& [id, peer] : peers_) orders.reports.emplace_back(id, own);
  const std::uint32_t set_aside = add_loans(orders.reports, loads, tick.elapsed, now);
  Allowance whole{.overloaded = overload_.value > 0.6,
                  .refuse_flooders = refuse_flooders_,
                  .short_of_flows = all.connections + all.lingering > kCrowded * max_flows_,
                  .moving_share = door_.moving_share()};
  for (size_t service = 0; service < services_.size(); ++service)
    whole.services[services_[service].number] = terms_for(service, own, origins, now);
  orders.allowances = divide(whole, set_aside, now);
  return orders;
}

flows::Room Supervisor::room() const {
  const double own_fullness = sockets_.count() / max_connections_;
  if (own_fullness >= kNearlyFull) return {};
  flows::Room room = door_.room();
  if (conditions_.withdrawn || own_fullness > kCrowded) room.wanted = 0;
  return room;
}

}  // namespace seawall::admission
