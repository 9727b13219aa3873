// What attackers send, as rates.
#pragma once

#include <map>

#include "lab/internet/attack.hpp"

namespace seawall::model {

struct Rate {
  double bits_per_s = 0;
  double packets_per_s = 0;

  Rate& operator+=(Rate other) {
    return *this = {bits_per_s + other.bits_per_s, packets_per_s + other.packets_per_s};
  }
  Rate operator*(double factor) const { return {bits_per_s * factor, packets_per_s * factor}; }
};

class Flood {
 public:
  Flood(const scenario::Scenario& scenario, const internet::Topology& topology)
      : scenario_(scenario), topology_(topology) {}

  /// By network.
  std::vector<Rate> at(double time_s);

 private:
  const scenario::Scenario& scenario_;
  const internet::Topology& topology_;
  std::map<size_t, std::pair<int, std::vector<internet::AttackSource>>> waves_;  // The latest of each attack.
};

}  // namespace seawall::model
