// Where one attack comes from. scenario::Attack::intensity() says how strong it is at each moment.
#pragma once

#include <vector>

#include "lab/internet/links.hpp"
#include "lab/internet/policy.hpp"

namespace seawall::internet {

struct AttackSource {
  NetworkIndex network = 0;
  double share = 0;     ///< Of this attack's packets.
  bool forges = false;  ///< A network forges all its sources, or none.
};

/// Counts from 0, and goes up each time the attack moves to other networks.
int attack_wave(const scenario::Attack& attack, double at_s);

/// The largest first. `number` tells the attacks of one run apart.
std::vector<AttackSource> attack_sources(const Topology& topology, const scenario::Attack& attack,
                                         std::uint64_t seed, size_t number, int wave);

/// The mean IP packet of an attack's vectors, such that all together have its bits and its packets.
struct PacketSizes {
  static constexpr double kLeastBytes = 52;  ///< A bare segment with timestamps.
  static constexpr double kMostBytes = 1500;

  explicit PacketSizes(const scenario::Attack& attack);
  [[nodiscard]] double bytes_of(scenario::Vector vector) const;

  double bulky_bytes = 0;  ///< Of vectors that carry a payload,
  double bare_bytes = 0;   ///< and of those that need none.
};

/// Whether a router can tell from its headers alone that such a packet is for no TCP service.
bool is_junk(scenario::Vector vector);
/// The part of the attack's full rate that is junk.
Rate junk_rate(const scenario::Attack& attack);

/// Follows one attack from wave to wave, and from aim to aim.
class AttackWaves {
 public:
  /// The topology must outlive this.
  AttackWaves(const Topology& topology, scenario::Attack attack, std::uint64_t seed, size_t number)
      : topology_(topology), attack_(std::move(attack)), seed_(seed), number_(number) {}

  [[nodiscard]] const scenario::Attack& attack() const { return attack_; }
  /// `routes` is by network. The shares of an attack that aims may add up to less than 1.
  const std::vector<AttackSource>& sources_at(double at_s, const std::vector<Route>& routes);

 private:
  void aim(const std::vector<Route>& routes);

  const Topology& topology_;
  scenario::Attack attack_;
  std::uint64_t seed_;
  size_t number_;
  std::pair<int, int> wave_and_aim_{-1, -1};
  std::vector<AttackSource> sources_;
};

}  // namespace seawall::internet
