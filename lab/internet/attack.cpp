#include "lab/internet/attack.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "lab/internet/weighted.hpp"

namespace seawall::internet {

namespace {

using scenario::Vector;

int periods_passed(const scenario::Attack& attack, double period_s, double at_s) {
  if (period_s <= 0 || at_s < attack.start_s) return 0;
  return static_cast<int>((std::min(at_s, attack.end_s) - attack.start_s) / period_s);
}

constexpr std::array kBareVectors{Vector::syn, Vector::synack, Vector::rst, Vector::fin};
constexpr double kEthernetBytes = 14 + kWireBytesPerFrame;

}  // namespace

/// Handshake and closing segments stay bare unless the others, at their largest, cannot reach the mean.
PacketSizes::PacketSizes(const scenario::Attack& attack) {
  if (attack.mpps <= 0) return;
  const double mean = attack.gbps * 1000 / 8 / attack.mpps - kEthernetBytes;
  double bare_share = 0;
  for (const Vector vector : kBareVectors) bare_share += attack.share(vector);
  const auto fit = [&](double share, double others_bytes) {
    const double bytes = (mean - (1 - share) * others_bytes) / std::max(share, 1e-9);
    return std::clamp(bytes, kLeastBytes, kMostBytes);
  };
  bulky_bytes = fit(1 - bare_share, kLeastBytes);
  bare_bytes = fit(bare_share, bulky_bytes);
}

double PacketSizes::bytes_of(Vector vector) const {
  return std::ranges::count(kBareVectors, vector) > 0 ? bare_bytes : bulky_bytes;
}

bool is_junk(Vector vector) {
  return vector == Vector::udp || vector == Vector::reflection || vector == Vector::icmp ||
         vector == Vector::fragment || vector == Vector::gre;
}

Rate junk_rate(const scenario::Attack& attack) {
  const PacketSizes sizes(attack);
  Rate all;
  Rate junk;
  for (size_t index = 0; index < scenario::kVectorCount; ++index) {
    const auto vector = static_cast<Vector>(index);
    const Rate part = Rate{sizes.bytes_of(vector) + kEthernetBytes, 1} * attack.share(vector);
    all += part;
    if (is_junk(vector)) junk += part;
  }
  return {attack.gbps * 1e9 * junk.bits_per_s / all.bits_per_s, attack.mpps * 1e6 * junk.packets_per_s};
}

int attack_wave(const scenario::Attack& attack, double at_s) {
  return periods_passed(attack, attack.move_every_s, at_s);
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

const std::vector<AttackSource>& AttackWaves::sources_at(double at_s, const std::vector<Route>& routes) {
  const std::pair now(attack_wave(attack_, at_s), periods_passed(attack_, attack_.aim_every_s, at_s));
  if (std::exchange(wave_and_aim_, now) == now) return sources_;
  sources_ = attack_sources(topology_, attack_, seed_, number_, now.first);
  if (attack_.aim_every_s > 0) aim(routes);
  return sources_;
}

/// The attacker cannot see our clients, so it takes the sites that its bots can overfill the most. Past 2.5
/// times a site's capacity nearly every request there is late, and more is wasted.
void AttackWaves::aim(const std::vector<Route>& routes) {
  constexpr double kEnough = 2.5;
  struct Target {
    double bots = 0;  // What they could send there, as a share of the attack.
    double overload = 0;
    double fired = 0;  // Of the bots' strength.
  };
  std::vector<Target> targets(topology_.sites.size());
  const auto target_of = [&](const AttackSource& source) -> Target& {
    return targets[topology_.links[routes[source.network].link].site];
  };
  std::erase_if(sources_, [&](const AttackSource& source) { return routes[source.network].link == kNoLink; });
  for (const AttackSource& source : sources_) target_of(source).bots += attack_.reserve * source.share;
  std::vector<Target*> easiest_first;
  for (size_t index = 0; index < targets.size(); ++index) {
    const Site& site = topology_.sites[index];
    targets[index].overload =
        targets[index].bots * std::max(attack_.gbps / site.capacity_gbps, attack_.mpps / site.capacity_mpps);
    if (targets[index].overload > 0) easiest_first.push_back(&targets[index]);
  }
  std::ranges::sort(easiest_first, std::greater<>(),
                    [](Target* target) { return std::pair(target->overload, target); });
  double left = 1;
  for (Target* target : easiest_first) {
    target->fired = std::clamp(std::min(kEnough / target->overload, left / target->bots), 0.0, 1.0);
    left -= target->fired * target->bots;
  }
  for (AttackSource& source : sources_) source.share *= attack_.reserve * target_of(source).fired;
}

}  // namespace seawall::internet
