#include "tests/admission/crowd.hpp"

#include "flows/site/doors.hpp"

namespace seawall::admission {
namespace {

using scenario::BotBehaviour;

constexpr size_t kTicksToReachSites = 3;
constexpr std::uint32_t kNats = 1U << 28;
constexpr std::uint32_t kMerchants = 2U << 28;
constexpr std::uint32_t kBots = 3U << 28;
constexpr size_t kMerchantSlots = size_t{1} << 32;
constexpr double kSleepS = 35;
constexpr int kIgnoredThatClose = 60;

Layout layout_of(const scenario::Scenario& scenario, const CrowdOptions& options) {
  return {scenario.origins.count,
          scenario.origins.gateways,
          static_cast<std::uint32_t>(scenario.origins.cap_rps / options.scale),
          options.shards,
          scenario.seed,
          [scale = options.limits_connections ? options.scale : 1,
           gateways = scenario.origins.count * scenario.origins.gateways](config::MeshConfig& config) {
            config.filter.flows = config.filter.flows / scale;
            config.gateway.max_connections = config.gateway.max_connections / scale * 6 / gateways;
          }};
}

}  // namespace

Crowd::Crowd(const scenario::Scenario& scenario, CrowdOptions options)
    : origins(layout_of(scenario, options)),
      scenario_(scenario),
      options_(std::move(options)),
      schedule_(scenario, options_.scale),
      client_slots_(2 * lab::traffic::peak_connections(scenario, options_.scale)),
      hosts_(client_slots_) {
  std::iota(hosts_.begin(), hosts_.end(), 0);
  origins.claim_time = 120ms;
  origins.service_time = [this, spread = scenario.origins.service_ms](const Request&) {
    return from_seconds(spread.median / 1000 *
                        std::pow(spread.p99 / spread.median, origins.random.normal() / 2.326));
  };
  origins.on_eviction = [this](Sockets::ConnectionId id) {
    const auto found = connections_.find(id);
    if (found == connections_.end() || !found->second->payments.empty()) return;
    close(ConnectionPtr(found->second));
  };

  const size_t count = lab::traffic::initial_connections(scenario, options_.scale);
  const Instant start = origins.time.now();
  for (size_t slot = 0; slot < count; ++slot) {
    origins.time.after(from_seconds(slot / options_.rush), [this, slot] {
      connect({.slot = slot, .due = origins.time.now(), .retries_left = 30});
    });
  }
  while (origins.time.now() < start + from_seconds(count / options_.rush) + 3s) tick();
  zero_ = origins.time.now();
  *clean = {};
  seconds_.assign(1, {});

  for (const scenario::Merchants& group : scenario.merchants) {
    for (int i = 0; i < group.count; ++i) {
      const double rps = group.rps / options_.scale;
      merchants_.push_back({{source_of(IpAddress::from_v4(kMerchants + merchants_.size())), origins.random()},
                            rps,
                            static_cast<size_t>(std::ceil(rps / group.rps_per_connection))});
      origins.time.after(from_seconds(group.start_s), [this, index = merchants_.size() - 1] { sell(index); });
    }
  }
  for (const scenario::Attack& attack : scenario_.attacks) {
    if (attack.connections_per_s > 0)
      origins.time.after(from_seconds(attack.start_s), [&, this] { add_bot(attack); });
  }
}

void Crowd::gather_at(size_t origin) {
  std::set<size_t> in_order;  // a hash map's differs in each process
  for (const auto& [slot, connection] : slots_) in_order.insert(slot);
  for (const size_t slot : in_order) {
    ConnectionPtr& connection = slots_.at(slot);
    close(connection);
    connection = seat(connection->host,
                      origin * scenario_.origins.gateways + origins.random.below(scenario_.origins.gateways));
    connection->used = true;
  }
}

void Crowd::run_for(Duration span) {
  for (const Instant end = origins.time.now() + span; origins.time.now() < end; tick()) {
    seconds_.resize(static_cast<size_t>(elapsed_s()) + 1);
    for (const lab::traffic::Arrival& arrival : schedule_.advance(elapsed_s() + to_seconds(kTickPeriod))) {
      origins.time.at(zero_ + from_seconds(arrival.at_s), [this, arrival] {
        if (arrival.retires_connection) leave(arrival.slot);
        hosts_[arrival.slot] = arrival.host;
        for (int i = 0; i < arrival.requests; ++i) send({arrival.slot, origins.time.now(), i > 0});
      });
    }
  }
}

void Crowd::tick() {
  seconds_.back().live_cap = 0;
  rooms_.emplace_back();
  for (const auto& gateway : origins.gateways) {
    rooms_.back().push_back(gateway->dead ? flows::Room() : gateway->supervisor.room());
    seconds_.back().live_cap += gateway->dead ? 0 : gateway->supervisor.share().home();
  }
  if (rooms_.size() > kTicksToReachSites) rooms_.pop_front();
  origins.time.run_for(kTickPeriod);
}

void Crowd::kill_origin(size_t origin) {
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway)
    origins.gateways[gateway]->dead |= origins.origin_of(gateway) == origin;
}

void Crowd::drain(size_t gateway) {
  draining_.insert(gateway);
  origins.gateways[gateway]->supervisor.set_conditions({.withdrawn = true});
}

void Crowd::hold_up(size_t origin, Duration span) {
  held_until_[origin] = origins.time.now() + span;
}

// Every tenth client shares its address with 99 others.
Crowd::Host Crowd::host_of(size_t slot) const {
  if (slot >= kMerchantSlots) return merchants_[slot / kMerchantSlots - 1].host;
  const std::uint32_t address = hosts_[slot] % 10 == 3 ? kNats + hosts_[slot] / 1000 : hosts_[slot] + 1;
  return {source_of(IpAddress::from_v4(address)), Random(address)()};
}

Crowd::ConnectionPtr Crowd::dial(const Host& host) {
  const std::optional<size_t> gateway = choose_gateway(host);
  const size_t most_flows = config::FilterSettings().flows / options_.scale;
  size_t flows = 0;
  for (const auto& each : origins.gateways) flows += each->dead ? 0 : each->supervisor.sockets().count();
  if (!gateway || (options_.limits_connections && flows >= most_flows)) return nullptr;
  ConnectionPtr connection = seat(host, *gateway);
  if (origins.gateways[*gateway]->shards[connection->shard].shard.admit_connection(host.source, false,
                                                                                   origins.time.now()))
    return connection;
  close(connection);
  return nullptr;
}

Crowd::ConnectionPtr Crowd::seat(const Host& host, size_t gateway) {
  origins.gateways[gateway]->supervisor.sockets().open(++last_id_ << 8, address_of(host.source));
  return connections_[last_id_] =
             std::make_shared<Connection>(last_id_, host, gateway, origins.random.below(options_.shards));
}

void Crowd::close(const ConnectionPtr& connection) {
  connection->open = false;
  origins.gateways[connection->gateway]->supervisor.sockets().close(connection->id << 8);
  connections_.erase(connection->id);
}

void Crowd::leave(size_t slot) {
  if (const auto found = slots_.extract(slot)) close(found.mapped());
}

void Crowd::send(Payment payment) {
  const auto found = slots_.find(payment.slot);
  const ConnectionPtr connection = found != slots_.end() && found->second->open ? found->second : nullptr;
  payment.newcomer = !connection || !connection->used;
  ++seconds_.back().due;
  ++all.due;
  newcomers.due += payment.newcomer ? 1 : 0;
  merchants.due += payment.slot >= kMerchantSlots ? 1 : 0;
  if (!connection) return connect(payment);
  connection->payments.push_back(payment);
  if (connection->payments.size() == 1) deliver(connection, round_trip(*connection) / 2);
}

// The new connection takes the place of one that was lost. Otherwise it closes after its answer, as a
// merchant's retry always does.
void Crowd::connect(Payment payment) {
  const ConnectionPtr connection = dial(host_of(payment.slot));
  if (!connection) {
    ++clean->turned_away;
    ++seconds_.back().refused;
    return conclude(payment, std::nullopt);
  }
  ConnectionPtr& seated = slots_[payment.slot];
  if ((!seated || !seated->open) && (payment.slot < kMerchantSlots || payment.retries_left == 2))
    seated = connection;
  if (!seated) slots_.erase(payment.slot);
  connection->payments.push_back(payment);
  deliver(connection, 30ms + round_trip(*connection) * 3 / 2);
}

void Crowd::deliver(const ConnectionPtr& connection, Duration way, bool eager, bool follows_refusal) {
  const Instant arrives =
      std::max(origins.time.now() + way, held_until_[origins.origin_of(connection->gateway)]);
  origins.time.at(arrives, [=, this] {
    if (origins.gateways[connection->gateway]->dead) {
      close(connection);
      for (const Payment& payment : std::exchange(connection->payments, {})) conclude(payment, std::nullopt);
      return;
    }
    const bool is_bot = connection->attack != nullptr;
    origins.request(connection->gateway, connection->shard,
                    {.source = connection->host.source,
                     .first = !std::exchange(connection->used, true),
                     .eager = eager,
                     .follows_refusal = follows_refusal,
                     .may_detour = options_.detours},
                    is_bot ? bots : clean,
                    std::bind_front(is_bot ? &Crowd::on_bot_end : &Crowd::on_end, this, connection));
  });
}

void Crowd::on_end(const ConnectionPtr& connection, Decision decision) {
  std::deque<Payment>& payments = connection->payments;
  const Payment payment = payments.front();
  payments.pop_front();
  const Duration way_back = round_trip(*connection) / 2;
  const bool refused = decision.is_refusal();
  ++(refused ? seconds_.back().refused : seconds_.back().received);
  first_refused += connection->answers++ == 0 && refused ? 1 : 0;
  conclude(payment, refused ? std::nullopt : std::optional(origins.time.now() + way_back));

  if (!payments.empty() && payments.front().pipelined) return deliver(connection, {});
  const auto seated = slots_.find(payment.slot);
  if (decision.move_client || draining_.contains(connection->gateway)) {
    close(connection);
    for (const Payment& unsent : std::exchange(payments, {}))
      origins.time.after(way_back, [=, this] { connect(unsent); });
  } else if (!payments.empty()) {
    deliver(connection, 2 * way_back, true, refused);
  } else if (seated == slots_.end() || seated->second != connection) {
    close(connection);
  }
}

void Crowd::conclude(const Payment& payment, std::optional<Instant> answered) {
  const bool is_merchant = payment.slot >= kMerchantSlots;
  if (is_merchant && payment.retries_left == 2) {
    origins.time.after(
        100ms, [=, this] { merchants_[payment.slot / kMerchantSlots - 1].idle.push_back(payment.slot); });
  }
  if (answered && payment.due >= zero_ && *answered - payment.due <= 1s) {
    ++all.on_time;
    newcomers.on_time += payment.newcomer ? 1 : 0;
    merchants.on_time += is_merchant ? 1 : 0;
  }
  if (answered || payment.retries_left == 0) return;
  origins.time.after(from_seconds(origins.random.uniform(0.5, 5)), [this, retry = payment]() mutable {
    --retry.retries_left;
    connect(retry);
  });
}

void Crowd::sell(size_t index) {
  Merchant& merchant = merchants_[index];
  if (merchant.pool < merchant.least_pool || merchant.idle.empty())
    merchant.idle.push_front((index + 1) * kMerchantSlots + merchant.pool++);
  const size_t slot = merchant.idle.front();
  merchant.idle.pop_front();
  send({slot, origins.time.now()});
  origins.time.after(from_seconds(origins.random.exponential(1 / merchant.rps)), [=, this] { sell(index); });
}

void Crowd::add_bot(const scenario::Attack& attack) {
  if (elapsed_s() >= attack.end_s) return;
  origins.time.after(from_seconds(options_.scale / attack.connections_per_s), [&, this] { add_bot(attack); });
  const auto address =
      static_cast<std::uint32_t>(kBots + ((&attack - scenario_.attacks.data()) << 24) +
                                 origins.random.below(std::ceil(attack.bot_addresses / options_.scale)));
  const Host host{source_of(IpAddress::from_v4(address)), Random(address)()};
  if (!origins.random.chance(attack.intensity(elapsed_s())) ||
      std::ranges::count(origins.banned, host.source) > 0)
    return;
  const ConnectionPtr bot = dial(host);
  if (!bot) return;
  bot->attack = &attack;
  origins.time.at(zero_ + from_seconds(attack.end_s), [=, this] { close(bot); });
  if (attack.bot_behaviour == BotBehaviour::handshakes) {
    close(bot);
  } else if (attack.bot_behaviour == BotBehaviour::idle || attack.bot_behaviour == BotBehaviour::slow) {
    origins.time.after(75s, [=, this] { close(bot); });
  } else {
    deliver(bot, 30ms + round_trip(*bot) * 3 / 2);
  }
}

void Crowd::on_bot_end(const ConnectionPtr& bot, Decision decision) {
  const scenario::Attack& attack = *bot->attack;
  seconds_.back().received += decision.is_refusal() ? 0 : 1;
  bot->ignored = decision.is_refusal() ? bot->ignored + 1 : 0;
  if (attack.bot_behaviour == BotBehaviour::one_shot || decision.move_client ||
      bot->ignored > kIgnoredThatClose || std::ranges::count(origins.banned, bot->host.source) > 0)
    close(bot);
  if (!bot->open || attack.bot_behaviour == BotBehaviour::hoard) return;
  const double asleep_s =
      attack.bot_behaviour == BotBehaviour::sleeper ? attack.start_s + kSleepS - elapsed_s() : 0;
  const double pause_s = std::clamp(asleep_s, 0.0, 1 + origins.random.exponential(13));
  // Some are lost and sent again, which looks like a pause.
  const bool lost = origins.random.chance(0.02);
  deliver(bot, from_seconds(pause_s) + round_trip(*bot) * (lost ? 3 : 1), pause_s == 0 && !lost,
          decision.is_refusal());
}

// Half of the clients are nearest to the first origin, a quarter to the second, and so on.
Duration Crowd::distance(const Host& host, size_t gateway) const {
  if (!options_.distances.empty()) return options_.distances[origins.origin_of(gateway)];
  const size_t count = scenario_.origins.count;
  const int rank = (origins.origin_of(gateway) + count - std::countr_one(host.place) % count) % count;
  return 20ms + rank * 60ms;
}

Duration Crowd::round_trip(const Connection& connection) const {
  return 10ms + static_cast<int>(connection.host.place / 256 % 120) * 1ms +
         distance(connection.host, connection.gateway);
}

std::optional<size_t> Crowd::choose_gateway(const Host& host) {
  std::vector<std::vector<flows::OpenGateway>> by_distance(scenario_.origins.count);
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway) {
    by_distance[origins.origin_of(gateway)].push_back(
        {static_cast<filter::GatewaySlot>(gateway), rooms_.front()[gateway], distance(host, gateway)});
  }
  std::ranges::sort(by_distance, {}, [](const auto& origin) { return origin.front().round_trip; });
  return origins.pass(flows::share_out(by_distance), host.source);
}

// As the lab judges it, but for every span of whole seconds.
double Crowd::worst_use() const {
  double worst = 1;
  size_t excess_for = 0;
  for (size_t last = 0; last < seconds_.size(); ++last) {
    const Second& second = seconds_[last];
    excess_for = second.received + second.refused >= second.live_cap ? excess_for + 1 : 0;
    if (excess_for < 8) continue;
    double received = 0;
    double allowed = 0;
    for (const Second& each : std::span(seconds_).subspan(last - 4, 5)) {
      received += each.received;
      allowed += each.live_cap;
    }
    worst = std::min(worst, received / allowed);
  }
  return worst;
}

double Crowd::best_score() const {
  double served = 0;
  for (const Second& second : seconds_) served += std::min(second.due, second.live_cap);
  return served / all.due;
}

size_t Crowd::clean_banned() const {
  return std::ranges::count_if(origins.banned,
                               [](SourceId source) { return address_of(source).v4() < kBots; });
}

}  // namespace seawall::admission
