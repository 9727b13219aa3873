// The flows that have no owner any more, but stay in the directory until their clients know that they are
// over. Sites drop the packets of a flow that they do not know, so a client that missed its close would hang.
//
// They have only the room that open connections leave. Forgetting one early lets no replay in, since spent
// cookies are remembered apart.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "flows/gateway/flow_state.hpp"

namespace seawall::flows {

class ClosedFlows {
 public:
  /// From this share of `filter.flows` on, the sites' tables are crowded. The rest holds what closes in the
  /// seconds before it can be forgotten.
  static constexpr double kCrowded = 0.94;

  struct Handlers {
    /// Sends its client a reset, perhaps once more.
    std::function<void(const packet::Flow&, const FlowState&)> reset;
    /// Must remove it from the flows.
    std::function<void(const packet::Flow&, const FlowState&)> forget;
  };

  ClosedFlows(const FlowStates& flows, Handlers handlers) : flows_(flows), handlers_(std::move(handlers)) {}

  void add(const packet::Flow& flow, const FlowState& state, Instant now);
  void set_crowded(bool crowded) { crowded_ = crowded; }
  void tick(Instant now);

 private:
  struct Reminder {
    packet::Flow flow;
    std::uint32_t acknowledged = 0;  // when it was set
    FlowId id;
    Duration wait;
  };

  [[nodiscard]] bool gives_way(const Reminder& reminder, const Tracker& tracker) const;

  const FlowStates& flows_;
  Handlers handlers_;
  absl::btree_multimap<Instant, Reminder> reminders_;
  bool crowded_ = false;
};

}  // namespace seawall::flows
