// Where one attack comes from. scenario::Attack::intensity() says how strong it is at each moment.
#pragma once

#include <vector>

#include "lab/internet/topology.hpp"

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

/// Follows one attack from wave to wave.
class AttackWaves {
 public:
  /// The topology must outlive this.
  AttackWaves(const Topology& topology, scenario::Attack attack, std::uint64_t seed, size_t number)
      : topology_(topology), attack_(std::move(attack)), seed_(seed), number_(number) {}

  [[nodiscard]] const scenario::Attack& attack() const { return attack_; }
  const std::vector<AttackSource>& sources_at(double at_s);

 private:
  const Topology& topology_;
  scenario::Attack attack_;
  std::uint64_t seed_;
  size_t number_;
  int wave_ = -1;
  std::vector<AttackSource> sources_;
};

}  // namespace seawall::internet
