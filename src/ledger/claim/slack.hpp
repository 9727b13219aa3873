// How long an owner's batch for each voter may gather. A claim waits for the furthest voter of its nearest
// quorum. One that is much nearer would vote early, and one that is much further too late to count, so
// both can be sent fewer and larger batches (journal/decisions/mesh/batching-by-round-trip.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/cadence.hpp"
#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

class Slack {
 public:
  /// Nothing for a voter that is out of reach.
  using RoundTripTo = std::function<std::optional<Duration>(NodeId)>;

  void survey(const Layout& layout, const RoundTripTo& round_trip_to);
  /// Nothing if that voter may be sent a batch now, which then counts as sent. Otherwise, when to ask again.
  std::optional<Instant> take_turn(NodeId voter, Instant now);

 private:
  absl::flat_hash_map<NodeId, Cadence> cadences_;  // of those that have slack
};

}  // namespace seawall::ledger
