// A gateway's lingering flows by source, and which of them give way when the sites' tables are crowded.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "flows/gateway/flow_state.hpp"

namespace seawall::flows {

class ClosedFlows {
 public:
  explicit ClosedFlows(const FlowStates& flows) : flows_(flows) {}

  void add(const packet::Flow& flow, const FlowState& state);
  void remove(const packet::Flow& flow, const FlowState& state);
  /// Up to `most` flows: the heaviest source's first, and its oldest first. A source with no more than
  /// `fair_share` keeps those that have just closed, or whose last answer is still getting through.
  [[nodiscard]] std::vector<packet::Flow> choose(size_t most, size_t fair_share, Instant now) const;

 private:
  using Source = std::uint32_t;

  void count(Source source, int change);

  const FlowStates& flows_;
  absl::btree_map<std::tuple<Source, Instant, FlowId>, packet::Flow> by_source_;
  absl::flat_hash_map<Source, size_t> counts_;
  absl::btree_set<std::pair<size_t, Source>, std::greater<>> heaviest_first_;
};

}  // namespace seawall::flows
