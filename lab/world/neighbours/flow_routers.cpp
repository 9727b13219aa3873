#include "lab/world/neighbours/flow_routers.hpp"

namespace seawall::lab::world {

void FlowRouters::hear(LinkIndex link, std::span<const Adjacency> machines, Instant at) {
  const internet::Link& about = layout_.topology.links[link];
  const std::optional<double> delay_s = layout_.topology.networks[about.neighbour].flowspec_delay_s;
  if (!delay_s || !about.transit) return;
  auto best = std::make_shared<FlowRoutes>();
  for (const Adjacency& machine : machines) {
    if (machine.flows && std::ssize(*machine.flows) <= layout_.scenario.internet.flowspec_rules)
      best->insert(machine.flows->begin(), machine.flows->end());
  }
  const std::scoped_lock lock(mutex_);
  pending_.insert({at + from_seconds(*delay_s), {link, best->empty() ? nullptr : best}});
}

std::vector<SharedFlowRoutes> FlowRouters::in_force(Instant now) {
  const std::scoped_lock lock(mutex_);
  while (!pending_.empty() && pending_.begin()->first <= now) {
    auto [link, routes] = pending_.extract(pending_.begin()).mapped();
    in_force_[link] = std::move(routes);
  }
  return in_force_;
}

}  // namespace seawall::lab::world
