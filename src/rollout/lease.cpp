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
  const auto satisfied = [&](NodeId id) {
    Witness& gateway = gateways_[id];
    gateway.settle(enforced_);
    return gateway.satisfied;
  };
  const Instant proven = std::max(quorum_.satisfied, reached_by_majority(roster_, satisfied));
  if (proven == Instant{}) return;
  const Instant bridged = std::clamp(reached_by_half(roster_, satisfied), proven, proven + kBridge);
  until_ = std::max(until_.value_or(Instant{}), bridged + kLease);
}

}  // namespace seawall::rollout
