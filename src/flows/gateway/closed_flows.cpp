#include "flows/gateway/closed_flows.hpp"

#include "flows/gateway/stall.hpp"

namespace seawall::flows {
namespace {

/// For the client's own FIN, or its answer to a reset.
constexpr Duration kTimeToConfirm = 1s;
constexpr size_t kMostLookedAt = 2000;

bool can_be_spared(const FlowState& state, Instant now) {
  if (state.tracker.has_ended()) return now - state.closed > kTimeToConfirm;
  return now - std::max(state.closed, state.last_progress) > kShortPatience;
}

}  // namespace

void ClosedFlows::add(const packet::Flow& flow, const FlowState& state) {
  by_source_.emplace(std::tuple(flow.client, state.closed, state.id), flow);
  count(flow.client, 1);
}

void ClosedFlows::remove(const packet::Flow& flow, const FlowState& state) {
  if (by_source_.erase(std::tuple(flow.client, state.closed, state.id)) > 0) count(flow.client, -1);
}

void ClosedFlows::count(Source source, int change) {
  size_t& held = counts_[source];
  heaviest_first_.erase(std::pair(held, source));
  held += change;
  if (held > 0) {
    heaviest_first_.emplace(held, source);
  } else {
    counts_.erase(source);
  }
}

std::vector<packet::Flow> ClosedFlows::choose(size_t most, size_t fair_share, Instant now) const {
  std::vector<packet::Flow> chosen;
  size_t looked_at = 0;
  for (const auto& [held, source] : heaviest_first_) {
    auto entry = by_source_.lower_bound(std::tuple(source, Instant::min(), FlowId()));
    for (size_t left = held; left > 0; --left, ++entry) {
      if (chosen.size() == most || ++looked_at > kMostLookedAt) return chosen;
      if (left > fair_share || can_be_spared(flows_.at(entry->second), now)) chosen.push_back(entry->second);
    }
  }
  return chosen;
}

}  // namespace seawall::flows
