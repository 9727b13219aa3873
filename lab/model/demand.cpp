#include "lab/model/demand.hpp"

namespace seawall::model {

Clientele::Clientele(const scenario::Scenario& scenario, const internet::Topology& topology,
                     std::string_view stream)
    : scenario_(scenario), random_(scenario.seed, stream) {
  for (internet::NetworkIndex index = 0; index < topology.networks.size(); ++index) {
    networks_.add(index, topology.networks[index].client_share);
  }
  const scenario::Clients& clients = scenario.clients;
  const auto count =
      static_cast<size_t>(std::clamp(static_cast<double>(clients.connections) / kScale, 1.0, 1e5));
  const double one_request_a_second = kScale / std::max(kScale, clients.rps);
  for (const double share : internet::zipf_shares(count, clients.connection_skew, one_request_a_second)) {
    place(connections_.emplace_back(Connection{.share = share}));
  }
  constexpr double kHeaderBytes = 66;
  const double packets = 2 + clients.request_bytes.median / 1400 + clients.response_bytes.median / 2800;
  per_request_ = {8 * (1.6 * clients.request_bytes.median + packets * kHeaderBytes), packets};
}

void Clientele::age() {
  for (Connection& connection : connections_) {
    if (random_.chance(1 / scenario_.clients.lifetime_s)) place(connection);
  }
}

void Clientele::place(Connection& connection) {
  constexpr size_t kClientsBehindOneNat = 100;
  connection.network = networks_.draw(random_);
  connection.flips = random_.chance(scenario_.internet.flip_share);
  if (!random_.chance(scenario_.clients.nat_share)) return;
  if (behind_nats_++ % kClientsBehindOneNat == 0) nat_network_ = connection.network;
  connection.network = nat_network_;
}

std::vector<Rate> Flood::at(double time_s) {
  std::vector<Rate> rates(topology_.networks.size());
  for (size_t number = 0; number < scenario_.attacks.size(); ++number) {
    const scenario::Attack& attack = scenario_.attacks[number];
    const double intensity = attack.intensity(time_s);
    if (intensity == 0) continue;
    auto& [wave, sources] = waves_[number];
    if (sources.empty() || wave != internet::attack_wave(attack, time_s)) {
      wave = internet::attack_wave(attack, time_s);
      sources = internet::attack_sources(topology_, attack, scenario_.seed, number, wave);
    }
    const Rate full{attack.gbps * 1e9, attack.mpps * 1e6};
    for (const internet::AttackSource& source : sources)
      rates[source.network] += full * (source.share * intensity);
  }
  return rates;
}

}  // namespace seawall::model
