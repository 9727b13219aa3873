// What attackers send, as rates.
#pragma once

#include "lab/internet/attack.hpp"
#include "lab/internet/links.hpp"

namespace seawall::model {

class Flood {
 public:
  /// The topology must outlive this.
  Flood(const scenario::Scenario& scenario, const internet::Topology& topology);

  /// By network.
  std::vector<internet::Rate> at(double time_s);

 private:
  size_t networks_;
  std::vector<internet::AttackWaves> attacks_;
};

}  // namespace seawall::model
