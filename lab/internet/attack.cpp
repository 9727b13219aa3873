#include "lab/internet/attack.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "lab/internet/weighted.hpp"

namespace seawall::internet {

int attack_wave(const scenario::Attack& attack, double at_s) {
  if (attack.move_every_s <= 0 || at_s < attack.start_s) return 0;
  return static_cast<int>((std::min(at_s, attack.end_s) - attack.start_s) / attack.move_every_s);
}

std::vector<AttackSource> attack_sources(const Topology& topology, const scenario::Attack& attack,
                                         std::uint64_t seed, size_t number, int wave) {
  Random random(seed, fmt::format("attack {} wave {}", number, wave));
  std::vector<NetworkIndex> networks(topology.networks.size());
  std::iota(networks.begin(), networks.end(), 0);
  const auto outside = [&](NetworkIndex network) {
    return std::ranges::find(attack.regions, topology.networks[network].region()) == attack.regions.end();
  };
  // No list means everywhere, and so does one whose regions a tiny internet has no network in.
  if (!std::ranges::all_of(networks, outside)) std::erase_if(networks, outside);
  shuffle(networks, random);
  networks.resize(std::min<size_t>(networks.size(), attack.networks));

  const std::vector<double> shares = zipf_shares(networks.size(), attack.skew, attack.max_network_share);
  std::vector<AttackSource> sources;
  sources.reserve(networks.size());
  for (size_t rank = 0; rank < networks.size(); ++rank)
    sources.push_back({networks[rank], shares[rank], true});

  shuffle(sources, random);
  double honest_left = 1 - attack.spoofed_share + 1e-9;
  for (AttackSource& source : sources) {
    source.forges = source.share > honest_left;
    if (!source.forges) honest_left -= source.share;
  }
  std::ranges::sort(sources, std::greater<>(),
                    [](const AttackSource& s) { return std::pair(s.share, s.network); });
  return sources;
}

const std::vector<AttackSource>& AttackWaves::sources_at(double at_s) {
  if (const int wave = attack_wave(attack_, at_s); std::exchange(wave_, wave) != wave)
    sources_ = attack_sources(topology_, attack_, seed_, number_, wave);
  return sources_;
}

}  // namespace seawall::internet
