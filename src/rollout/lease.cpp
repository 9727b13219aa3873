#include "rollout/lease.hpp"

namespace seawall::rollout {

void Lease::Witness::note(Instant asked, Version released) {
  Instant& latest = unsatisfied[released];
  latest = std::max(latest, asked);
  while (unsatisfied.begin()->second + kLease < asked) unsatisfied.erase(unsatisfied.begin());
}

void Lease::Witness::settle(Version enforced) {
  while (!unsatisfied.empty() && unsatisfied.begin()->first <= enforced) {
    satisfied = std::max(satisfied, unsatisfied.begin()->second);
    unsatisfied.erase(unsatisfied.begin());
  }
}

void Lease::quorum_vouches(Instant asked, Version released, Version head) {
  if (!floor_) floor_ = head;
  quorum_.note(asked, released);
  update();
}

void Lease::gateway_vouches(NodeId gateway, Instant asked, Version released) {
  gateways_[gateway].note(asked, released);
  update();
}

void Lease::enforce(Version version, Roster roster) {
  enforced_ = version;
  roster_ = std::move(roster);
  update();
}

void Lease::update() {
  if (!floor_ || enforced_ < *floor_) return;
  quorum_.settle(enforced_);
  const Instant by_gateways = reached_by_majority(roster_, [&](NodeId id) {
    Witness& gateway = gateways_[id];
    gateway.settle(enforced_);
    return gateway.satisfied;
  });
  const Instant proven = std::max(quorum_.satisfied, by_gateways);
  if (proven != Instant{}) until_ = std::max(until_.value_or(Instant{}), proven + kLease);
}

}  // namespace seawall::rollout
