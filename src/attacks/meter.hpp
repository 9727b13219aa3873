// Turns the totals in the nodes' status reports into samples of the whole mesh.
#pragma once

#include <deque>

#include "attacks/sample.hpp"
#include "config/mesh_config.hpp"

namespace seawall::attacks {

class Meter {
 public:
  /// A report that makes no sense is ignored.
  void on_status(config::NodeId node, config::Role role, const Json& status, Instant now);
  /// Call it once a second.
  Sample sample(Instant now);

 private:
  /// Of one node. The totals become rates by its own clock.
  struct Figures {
    Rates totals;
    Sample sample;  ///< Its `services` are totals too.
    bool is_short_of_room = false;
    bool has_bad_certificate = false;
    bool may_announce = false;
  };
  struct Node {
    Instant heard;
    double uptime_s = 0;
    Figures last;
    Figures rates;
  };

  static Figures read(config::Role role, const Json& status);

  double lasting_loss(double losses, double packets);

  std::map<config::NodeId, Node> nodes_;
  std::deque<std::pair<double, double>> losses_and_packets_;
  std::deque<double> late_shares_;
};

}  // namespace seawall::attacks
