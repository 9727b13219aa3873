// All of a site that clients' packets depend on: the filter with its rules, and the tunnels. The daemon has
// one, and so has its standby.
#pragma once

#include "flows/site_end.hpp"
#include "node/node.hpp"
#include "rollout/site_end.hpp"
#include "site/forwarding.hpp"
#include "site/lease_gate.hpp"
#include "site/rule_room.hpp"
#include "site/traffic_pass.hpp"
#include "steering/site/load_meter.hpp"

namespace seawall::site {

class Carrier {
 public:
  /// It starts detached. `on_lease` is called when gate() has a new lease.
  Carrier(node::Node& node, flows::ArrivalHandler on_arrival, std::function<void()> on_lease);

  /// Puts this filter on the uplinks, in place of any other, and has the gateways reply through this process.
  /// A site that restarts outlives the lack of any usable link, as its predecessor did.
  void attach(bool is_restart);
  /// For passing the traffic to or from this carrier. Once frozen, it takes no more rules and no longer
  /// lease.
  TrafficPass::Hooks traffic_pass_hooks(std::function<void()> on_passed, std::function<void()> on_alone);

  [[nodiscard]] const config::Machine& self() const { return *node_.config().find_machine(node_.self().id); }
  [[nodiscard]] bool is_frozen() const { return frozen_; }
  /// Attached and not yet frozen.
  [[nodiscard]] bool is_on_duty() const { return attached_ && !frozen_; }
  /// What this filter has counted on each link.
  [[nodiscard]] std::vector<steering::Received> received();

  filter::Dataplane& dataplane() { return dataplane_; }
  Forwarding& forwarding() { return forwarding_; }
  flows::SiteEnd& tunnels() { return forwarding_.tunnels(); }
  RuleRoom& rule_room() { return rule_room_; }
  LeaseGate& gate() { return gate_; }

 private:
  rollout::SiteHooks rule_hooks(std::function<void()> on_lease);
  void commit(rules::Version version);

  node::Node& node_;
  bool attached_ = false;
  bool frozen_ = false;
  RuleRoom rule_room_;
  filter::Dataplane dataplane_;
  Forwarding forwarding_;
  LeaseGate gate_;
  rollout::SiteEnd rules_;
};

}  // namespace seawall::site
