#include "lab/model/demand.hpp"

namespace seawall::model {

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
