// The clean clients of a model. They are the hosts and the schedule of a run with real packets, so the
// planner sees no more here than it does there. TCP is reduced to two facts: how likely a request is to be
// late at a given loss, and that a late one holds up its connection while retransmissions back off.
#pragma once

#include <functional>

#include "lab/internet/links.hpp"
#include "lab/report/score.hpp"
#include "lab/traffic/population.hpp"
#include "lab/traffic/schedule.hpp"

namespace seawall::model {

class Clientele {
 public:
  struct Connection {
    internet::NetworkIndex network = 0;
    bool flips = false;
    double stuck_since_s = 0;
    std::optional<double> retry_at_s;  ///< While a lost packet holds it up.
  };

  using LossOf = std::function<double(const Connection&)>;
  using OnArrival = std::function<void(const Connection&)>;

  /// Peacetime has the run's hosts on another schedule.
  Clientele(const scenario::Scenario& scenario, const internet::Topology& topology, bool peacetime);

  /// Plays the next second. `on_arrival` hears of each request that reaches a site.
  lab::report::Second play(const LossOf& loss_of, const OnArrival& on_arrival);

  /// How many full-size connections each one stands for: 1,000 in the mission.
  [[nodiscard]] double scale() const { return scale_; }
  [[nodiscard]] const std::vector<Connection>& connections() const { return connections_; }
  /// By network: its share of the last minute's requests.
  [[nodiscard]] std::vector<double> request_shares() const;
  /// What one request puts on a link, with its acknowledgements.
  [[nodiscard]] internet::Rate per_request() const;
  /// What that leaves out: the HTTP head, TLS, and a share of handshakes, closes and answers to probes.
  [[nodiscard]] static internet::Rate overhead_per_request();
  /// How many times that is sent over a link that passes this share of packets.
  [[nodiscard]] static double copies_at(double passed_share);

 private:
  [[nodiscard]] Connection open(size_t host);
  void play_merchants(const LossOf& loss_of, const OnArrival& on_arrival, lab::report::Second& second);
  void retransmit(Connection& connection, double until_s, const LossOf& loss_of, const OnArrival& on_arrival);

  const scenario::Scenario& scenario_;
  double scale_;
  Random random_;
  lab::traffic::Population population_;
  lab::traffic::Schedule schedule_;
  std::vector<Connection> connections_;  // By the schedule's slot.
  std::vector<double> recent_requests_;  // By network.
  double now_s_ = 0;
  bool peacetime_;
};

}  // namespace seawall::model
