#include "tests/admission/crowd.hpp"

#include "flows/site/doors.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kClaimTime = 120ms;
constexpr size_t kTicksToReachSites = 3;

}  // namespace

Crowd::Crowd(const scenario::Scenario& scenario, double scale, std::vector<Duration> distances)
    : origins(scenario.origins.count, scenario.origins.gateways,
              static_cast<std::uint32_t>(scenario.origins.cap_rps / scale), scenario.seed),
      gateways_each_(scenario.origins.gateways),
      schedule_(scenario, scale),
      zero_(origins.time.now()),
      clients_(2 * lab::traffic::peak_connections(scenario, scale)),
      connections_(origins.gateways.size()),
      distances_(std::move(distances)) {
  for (size_t slot = 0; slot < lab::traffic::initial_connections(scenario, scale); ++slot)
    seat(slot, origins.random.below(origins.gateways.size()));
}

void Crowd::rush(double connections_per_s) {
  for (size_t slot = 0; clients_[slot]; ++slot) {
    leave(slot);
    zero_ = origins.time.now() + from_seconds(slot / connections_per_s);
    origins.time.at(zero_, [this, slot] { connect({slot, origins.time.now()}); });
  }
  zero_ += 1s;
  while (origins.time.now() < zero_) tick();
  zero_ = origins.time.now();
  late = 0;
}

void Crowd::gather_at(size_t origin) {
  for (size_t slot = 0; clients_[slot]; ++slot) {
    leave(slot);
    seat(slot, origin * gateways_each_ + origins.random.below(gateways_each_));
  }
}

void Crowd::run_for(Duration span) {
  for (const Instant end = origins.time.now() + span; origins.time.now() < end; tick()) {
    const Duration elapsed = origins.time.now() - zero_;
    seconds_.resize(elapsed / 1s + 1);
    for (const lab::traffic::Arrival& arrival : schedule_.advance(to_seconds(elapsed + kTickPeriod))) {
      origins.time.at(zero_ + from_seconds(arrival.at_s), [this, arrival] {
        if (arrival.retires_connection) leave(arrival.slot);
        for (int i = 0; i < arrival.requests; ++i) send({arrival.slot, origins.time.now(), i > 0});
      });
    }
  }
}

void Crowd::tick() {
  seconds_.back().live_cap = 0;
  rooms_.emplace_back();
  for (size_t index = 0; index < origins.gateways.size(); ++index) {
    Origins::Gateway& gateway = *origins.gateways[index];
    gateway.governor.set_connections(connections_[index]);
    rooms_.back().push_back(gateway.dead ? flows::Room() : gateway.governor.door().room());
    gateway.governor.set_withdrawn(gateway.draining);
    if (gateway.draining) rooms_.back().back().wanted = 0;
    seconds_.back().live_cap += gateway.dead ? 0 : gateway.governor.share().home();
  }
  if (rooms_.size() > kTicksToReachSites) rooms_.pop_front();
  origins.time.run_for(kTickPeriod);
}

void Crowd::kill_origin(size_t origin) {
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway)
    origins.gateways[gateway]->dead |= origin_of(gateway) == origin;
}

void Crowd::hold_up(size_t origin, Duration span) {
  held_until_[origin] = origins.time.now() + span;
}

void Crowd::seat(size_t slot, size_t gateway) {
  clients_[slot] = std::make_shared<Connection>(gateway);
  ++connections_[gateway];
}

void Crowd::leave(size_t slot) {
  if (const ConnectionPtr connection = std::exchange(clients_[slot], nullptr))
    --connections_[connection->gateway];
}

void Crowd::send(Request request) {
  const ConnectionPtr connection = clients_[request.slot];
  if (!connection) return connect(request);
  if (origins.gateways[connection->gateway]->dead) {
    leave(request.slot);
    return retry(request);
  }
  connection->requests.push_back(request);
  if (connection->requests.size() == 1)
    deliver(connection, Standing::established, round_trip(request.slot, connection->gateway) / 2);
}

void Crowd::connect(Request request) {
  const std::optional<size_t> gateway = choose_gateway(request.slot);
  if (!gateway) {
    ++fresh->turned_away;
    ++seconds_.back().refused;
    return retry(request);
  }
  const bool stays = !clients_[request.slot];
  if (stays) seat(request.slot, *gateway);
  const ConnectionPtr connection = stays ? clients_[request.slot] : std::make_shared<Connection>(*gateway);
  connection->requests.push_back(request);
  deliver(connection, Standing::fresh, 30ms + round_trip(request.slot, *gateway) * 3 / 2);
}

void Crowd::deliver(const ConnectionPtr& connection, Standing standing, Duration way) {
  const Instant arrives = std::max(origins.time.now() + way, held_until_[origin_of(connection->gateway)]);
  origins.time.at(arrives + kClaimTime, [=, this] {
    if (origins.gateways[connection->gateway]->dead) {
      for (const Request& request : std::exchange(connection->requests, {})) retry(request);
      return;
    }
    origins.request(connection->gateway, IpAddress::from_v4(connection->requests.front().slot), standing,
                    standing == Standing::fresh ? fresh : established,
                    std::bind_front(&Crowd::on_decision, this, connection, standing));
  });
}

void Crowd::on_decision(const ConnectionPtr& connection, Standing standing, bool granted) {
  std::deque<Request>& requests = connection->requests;
  const Request request = requests.front();
  requests.pop_front();
  const Duration way_back = round_trip(request.slot, connection->gateway) / 2;
  ++(granted ? seconds_.back().received : seconds_.back().refused);
  if (!granted) retry(request);
  late += granted && origins.time.now() + way_back - request.due > 1s ? 1 : 0;

  Origins::Gateway& gateway = *origins.gateways[connection->gateway];
  const bool moves =
      granted &&
      (gateway.draining || (standing == Standing::established && gateway.governor.should_move_client()));
  if (!requests.empty() && requests.front().pipelined) return deliver(connection, Standing::established, {});
  if (moves) {
    if (clients_[request.slot] == connection) leave(request.slot);
    for (const Request& unsent : std::exchange(requests, {}))
      origins.time.after(way_back, [=, this] { connect(unsent); });
  }
  if (!requests.empty()) deliver(connection, Standing::established, 2 * way_back);
}

void Crowd::retry(Request request) {
  if (request.retries_left-- == 0) return;
  origins.time.after(from_seconds(origins.random.uniform(0.5, 5)), [=, this] { connect(request); });
}

// Half of the clients are nearest to the first origin, a quarter to the second, and so on.
Duration Crowd::distance(size_t slot, size_t gateway) const {
  if (!distances_.empty()) return distances_[origin_of(gateway)];
  const size_t count = origins.gateways.size() / gateways_each_;
  const int rank = (origin_of(gateway) + count - std::countr_one(slot) % count) % count;
  return 20ms + rank * 80ms;
}

Duration Crowd::round_trip(size_t slot, size_t gateway) const {
  return 40ms + slot * 37 % 240 * 1ms + distance(slot, gateway);
}

std::optional<size_t> Crowd::choose_gateway(size_t slot) {
  std::vector<std::vector<flows::OpenGateway>> by_distance(origins.gateways.size() / gateways_each_);
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway) {
    by_distance[origin_of(gateway)].push_back(
        {static_cast<filter::GatewaySlot>(gateway), rooms_.front()[gateway], distance(slot, gateway)});
  }
  std::ranges::sort(by_distance, {}, [](const auto& origin) { return origin.front().round_trip; });
  double draw = origins.random.uniform();
  for (const filter::Door& door : flows::share_out(by_distance).doors) {
    draw -= door.weight;
    if (draw < 0) return door.gateway;
  }
  return std::nullopt;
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

}  // namespace seawall::admission
