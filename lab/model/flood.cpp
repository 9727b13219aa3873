#include "lab/model/flood.hpp"

namespace seawall::model {

Flood::Flood(const scenario::Scenario& scenario, const internet::Topology& topology)
    : networks_(topology.networks.size()) {
  for (const scenario::Attack& attack : scenario.attacks)
    attacks_.emplace_back(topology, attack, scenario.seed, attacks_.size());
}

std::vector<internet::Rate> Flood::at(double time_s) {
  std::vector<internet::Rate> rates(networks_);
  for (internet::AttackWaves& waves : attacks_) {
    const scenario::Attack& attack = waves.attack();
    const double intensity = attack.intensity(time_s);
    if (intensity == 0) continue;
    const internet::Rate full{attack.gbps * 1e9, attack.mpps * 1e6};
    for (const internet::AttackSource& source : waves.sources_at(time_s))
      rates[source.network] += full * (source.share * intensity);
  }
  return rates;
}

}  // namespace seawall::model
