// The rules that a gateway has asked for. It bans those sources itself too, so it must notice their removal.
#pragma once

#include <map>

#include "rollout/protocol.hpp"

namespace seawall::rollout {

class OwnBans {
 public:
  void add(const Prefix& source, Instant until) { until_[source] = std::max(until_[source], until); }
  void apply(const Delta& delta, Instant now);
  /// Those that were removed before their time, since the last call.
  std::vector<Prefix> take_lifted() { return std::exchange(lifted_, {}); }

 private:
  std::map<Prefix, Instant> until_;
  std::vector<Prefix> lifted_;
};

}  // namespace seawall::rollout
