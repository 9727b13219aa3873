#include "tests/admission/crowd.hpp"

#include "flows/site/doors.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kClaimTime = 120ms;
constexpr size_t kTicksToReachSites = 3;

}  // namespace

Crowd::Crowd(const scenario::Scenario& scenario, double scale)
    : origins(scenario.origins.count, scenario.origins.gateways,
              static_cast<std::uint32_t>(scenario.origins.cap_rps / scale), scenario.seed),
      gateways_each_(scenario.origins.gateways),
      schedule_(scenario, scale),
      zero_(origins.time.now()),
      clients_(2 * lab::traffic::peak_connections(scenario, scale)) {
  for (size_t slot = 0; slot < lab::traffic::initial_connections(scenario, scale); ++slot)
    clients_[slot].gateway = origins.random.below(origins.gateways.size());
}

void Crowd::run_for(Duration span) {
  for (int tick = 0; tick < span / kTickPeriod; ++tick) {
    const Duration elapsed = origins.time.now() - zero_;
    seconds_.resize(elapsed / 1s + 1);
    seconds_.back().live_cap = 0;
    rooms_.emplace_back();
    for (const auto& gateway : origins.gateways) {
      rooms_.back().push_back(gateway->dead ? flows::Room() : gateway->governor.door().room());
      seconds_.back().live_cap += gateway->dead ? 0 : gateway->governor.share().home();
    }
    if (rooms_.size() > kTicksToReachSites) rooms_.pop_front();
    for (const lab::traffic::Arrival& arrival : schedule_.advance(to_seconds(elapsed + kTickPeriod))) {
      origins.time.at(zero_ + from_seconds(arrival.at_s), [this, arrival] {
        if (arrival.retires_connection) clients_[arrival.slot] = {};
        for (int i = 0; i < arrival.requests; ++i) send({arrival.slot});
      });
    }
    origins.time.run_for(kTickPeriod);
  }
}

void Crowd::kill_origin(size_t origin) {
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway)
    origins.gateways[gateway]->dead |= origin_of(gateway) == origin;
}

void Crowd::hold_up(size_t origin, Duration span) {
  held_until_[origin] = origins.time.now() + span;
}

void Crowd::send(Request request) {
  Client& client = clients_[request.slot];
  if (!client.gateway) return connect(request);
  if (origins.gateways[*client.gateway]->dead) {
    client = {};
    return retry(request);
  }
  const Instant arrives = std::max({origins.time.now() + round_trip(request.slot) / 2, client.answered_at,
                                    held_until_[origin_of(*client.gateway)]});
  client.answered_at = arrives + kClaimTime;
  origins.time.at(client.answered_at,
                  [=, this, gateway = *client.gateway] { deliver(request, gateway, Standing::established); });
}

void Crowd::connect(Request request) {
  const std::optional<size_t> gateway = choose_gateway(request.slot);
  if (!gateway) {
    ++fresh->turned_away;
    ++seconds_.back().refused;
    return retry(request);
  }
  const Instant arrives = origins.time.now() + 30ms + round_trip(request.slot) * 3 / 2 + kClaimTime;
  if (!clients_[request.slot].gateway) clients_[request.slot] = {gateway, arrives};
  origins.time.at(arrives, [=, this] { deliver(request, *gateway, Standing::fresh); });
}

void Crowd::deliver(Request request, size_t gateway, Standing standing) {
  if (origins.gateways[gateway]->dead) return retry(request);
  const auto then = [=, this](bool granted) {
    ++(granted ? seconds_.back().received : seconds_.back().refused);
    if (!granted) return retry(request);
    Client& client = clients_[request.slot];
    if (standing == Standing::established && origins.gateways[gateway]->governor.should_move_client())
      client = {};
  };
  origins.request(gateway, IpAddress::from_v4(request.slot), standing,
                  standing == Standing::fresh ? fresh : established, then);
}

void Crowd::retry(Request request) {
  if (request.retries_left-- == 0) return;
  origins.time.after(from_seconds(origins.random.uniform(0.5, 5)), [=, this] { connect(request); });
}

// Half of the clients are nearest to the first origin, a quarter to the second, and so on.
std::optional<size_t> Crowd::choose_gateway(size_t slot) {
  const size_t count = origins.gateways.size() / gateways_each_;
  const size_t nearest = std::countr_one(slot) % count;
  std::vector<std::vector<flows::OpenGateway>> by_distance(count);
  for (size_t gateway = 0; gateway < origins.gateways.size(); ++gateway) {
    const int rank = (origin_of(gateway) + count - nearest) % count;
    by_distance[rank].push_back(
        {static_cast<filter::GatewaySlot>(gateway), rooms_.front()[gateway], 20ms + rank * 80ms});
  }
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
