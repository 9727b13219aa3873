// What clients and attackers send, as rates.
#pragma once

#include <map>

#include "base/random.hpp"
#include "lab/internet/attack.hpp"
#include "lab/internet/weighted.hpp"

namespace seawall::model {

struct Rate {
  double bits_per_s = 0;
  double packets_per_s = 0;

  Rate& operator+=(Rate other) {
    return *this = {bits_per_s + other.bits_per_s, packets_per_s + other.packets_per_s};
  }
  Rate operator*(double factor) const { return {bits_per_s * factor, packets_per_s * factor}; }
};

struct Connection {
  internet::NetworkIndex network = 0;
  double share = 0;  ///< Of all requests.
  bool flips = false;
};

/// The connections of a run with real packets at 1:1000, so the planner sees no more here than it does there.
class Clientele {
 public:
  static constexpr double kScale = 1000;

  Clientele(const scenario::Scenario& scenario, const internet::Topology& topology, std::string_view stream);

  /// Replaces the connections that close in one second.
  void age();

  [[nodiscard]] const std::vector<Connection>& connections() const { return connections_; }
  /// What one request puts on a link, with its acknowledgements.
  [[nodiscard]] Rate per_request() const { return per_request_; }

 private:
  void place(Connection& connection);

  const scenario::Scenario& scenario_;
  Random random_;
  internet::Weighted networks_;
  std::vector<Connection> connections_;
  Rate per_request_;
  internet::NetworkIndex nat_network_ = 0;
  size_t behind_nats_ = 0;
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
