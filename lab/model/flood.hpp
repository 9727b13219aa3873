// What attackers send, as rates.
#pragma once

#include "lab/internet/attack.hpp"
#include "lab/internet/links.hpp"

namespace seawall::model {

class Flood {
 public:
  /// One attack's packets from one network.
  struct Stream {
    internet::AttackSource source;
    internet::Rate rate;
    internet::Rate junk;
  };

  /// The topology must outlive this.
  Flood(const scenario::Scenario& scenario, const internet::Topology& topology);

  std::vector<Stream> at(double time_s, const std::vector<internet::Route>& routes);

 private:
  std::vector<internet::AttackWaves> attacks_;
};

}  // namespace seawall::model
