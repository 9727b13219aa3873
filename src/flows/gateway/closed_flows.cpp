#include "flows/gateway/closed_flows.hpp"

#include "flows/gateway/stall.hpp"

namespace seawall::flows {
namespace {

/// Of a site's table. It is below the share at which admission evicts open connections and refuses churners.
constexpr double kCrowdedShare = 0.9;
constexpr Duration kFirstWait = 1s;
constexpr Duration kLongestWait = 32s;
/// For the client's own FIN, or its answer to a reset.
constexpr Duration kTimeToConfirm = 1s;
constexpr size_t kMostLookedAt = 2000;

bool can_be_spared(const FlowState& state, Instant now) {
  if (state.tracker.has_ended()) return now - state.closed > kTimeToConfirm;
  return now - std::max(state.closed, state.last_progress) > kShortPatience;
}

}  // namespace

size_t ClosedFlows::excess(size_t flows, size_t table) {
  return flows - std::min(flows, static_cast<size_t>(kCrowdedShare * static_cast<double>(table)));
}

void ClosedFlows::add(const packet::Flow& flow, const FlowState& state) {
  by_source_.emplace(std::tuple(source_of(flow), state.closed, state.id), flow);
  count(source_of(flow), 1);
  reminders_.emplace(state.closed + kFirstWait, Reminder{flow, state.id, kFirstWait});
}

void ClosedFlows::remove(const packet::Flow& flow, const FlowState& state) {
  if (by_source_.erase(std::tuple(source_of(flow), state.closed, state.id)) > 0) count(source_of(flow), -1);
}

void ClosedFlows::count(Source source, int change) {
  Holding& holding = holdings_.try_emplace(source, Holding{source}).first->second;
  heaviest_first_.erase(holding);
  holding.count += change;
  if (holding.count == 0) {
    holdings_.erase(source);
    return;
  }
  holding.oldest = std::get<Instant>(oldest_of(source)->first);
  heaviest_first_.insert(holding);
}

std::vector<packet::Flow> ClosedFlows::choose(size_t most, size_t fair_share, Instant now) const {
  std::vector<packet::Flow> chosen;
  size_t looked_at = 0;
  for (const Holding& holding : heaviest_first_) {
    auto entry = oldest_of(holding.source);
    for (size_t left = holding.count; left > 0; --left, ++entry) {
      if (chosen.size() == most || ++looked_at > kMostLookedAt) return chosen;
      const FlowState& state = flows_.at(entry->second);
      if (left > fair_share || can_be_spared(state, now)) {
        chosen.push_back(entry->second);
      } else if (now - state.closed <= kTimeToConfirm) {
        break;  // its others are younger still
      }
    }
  }
  return chosen;
}

void ClosedFlows::tick(Instant now) {
  while (!reminders_.empty() && reminders_.begin()->first <= now) {
    const Reminder reminder = reminders_.extract(reminders_.begin()).mapped();
    const auto found = flows_.find(reminder.flow);
    if (found != flows_.end() && found->second.id == reminder.id) revisit(reminder, found->second, now);
  }
}

void ClosedFlows::revisit(const Reminder& reminder, FlowState& state, Instant now) {
  Duration wait = std::min(2 * reminder.wait, kLongestWait);
  // A client that has not looked at its socket would write into the void once the flow is forgotten.
  if (state.tracker.is_over(now) && state.tracker.is_half_closed()) {
    state.tracker.note_our_reset(now);
    wait = kFirstWait;
  }
  if (state.tracker.is_over(now)) return handlers_.forget(reminder.flow, state, now);
  // If the first went unanswered, the link may no longer reach the client.
  if (state.tracker.reset_is_unconfirmed())
    handlers_.reset(reminder.flow, state, reminder.wait > kFirstWait ? kAnyLink : state.way.link);
  reminders_.emplace(now + wait, Reminder{reminder.flow, reminder.id, wait});
}

}  // namespace seawall::flows
