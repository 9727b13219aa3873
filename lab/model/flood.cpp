#include "lab/model/flood.hpp"

namespace seawall::model {

Flood::Flood(const scenario::Scenario& scenario, const internet::Topology& topology) {
  for (const scenario::Attack& attack : scenario.attacks)
    attacks_.emplace_back(topology, attack, scenario.seed, attacks_.size());
}

std::vector<Flood::Stream> Flood::at(double time_s, const std::vector<internet::Route>& routes) {
  std::vector<Stream> streams;
  for (internet::AttackWaves& waves : attacks_) {
    const scenario::Attack& attack = waves.attack();
    const double intensity = attack.intensity(time_s);
    if (intensity == 0) continue;
    const internet::Rate full{attack.gbps * 1e9, attack.mpps * 1e6};
    const internet::Rate junk = internet::junk_rate(attack);
    for (const internet::AttackSource& source : waves.sources_at(time_s, routes))
      streams.push_back({source, full * (source.share * intensity), junk * (source.share * intensity)});
  }
  return streams;
}

}  // namespace seawall::model
