// Watching the traffic at a controller. Each one measures the mesh and serves GET /v1/history, with or
// without a quorum. The leader also keeps the reports of attacks, serves GET /v1/attacks, and calls the
// webhook.
#pragma once

#include "attacks/history.hpp"
#include "attacks/lost_capacity.hpp"
#include "attacks/meter.hpp"
#include "attacks/webhook.hpp"
#include "node/node.hpp"

namespace seawall::steering {
class Scheduler;
}

namespace seawall::attacks {

class ControllerEnd {
 public:
  /// `find_scheduler` gives null unless this controller is steering.
  ControllerEnd(node::Node& node, store::Store& store,
                std::function<const steering::Scheduler*()> find_scheduler);

  void on_status(config::NodeId node, config::Role role, const Json& status) {
    meter_.on_status(node, role, status, Clock::now());
  }
  /// See condition.hpp.
  [[nodiscard]] Json traffic() const;

 private:
  void tick(Instant now);
  void take_over(store::Term term);
  std::vector<SteeringStep> take_steps(Moment moment);
  void list(const http::Request& request, const http::Respond& respond) const;
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  store::Store& store_;
  std::function<const steering::Scheduler*()> find_scheduler_;
  Meter meter_;
  LostCapacity lost_capacity_;
  bool fails_every_handshake_ = false;  // in the last sample
  History history_;
  std::optional<Lifetime> reading_;
  std::optional<Archive> archive_;
  std::optional<Instant> steps_taken_until_;
  Webhook webhook_;
  Ticker ticker_;
};

}  // namespace seawall::attacks
