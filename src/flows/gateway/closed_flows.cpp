#include "flows/gateway/closed_flows.hpp"

namespace seawall::flows {
namespace {

constexpr Duration kFirstWait = 1s;
constexpr Duration kLongestWait = 32s;

}  // namespace

void ClosedFlows::add(const packet::Flow& flow, const FlowState& state, Instant now) {
  reminders_.emplace(now + kFirstWait, Reminder{flow, state.tracker.acknowledged(), state.id, kFirstWait});
}

void ClosedFlows::tick(Instant now) {
  while (!reminders_.empty() && reminders_.begin()->first <= now) {
    const Reminder reminder = reminders_.extract(reminders_.begin()).mapped();
    const auto found = flows_.find(reminder.flow);
    if (found == flows_.end() || found->second.id != reminder.id) continue;
    const FlowState& state = found->second;
    if (state.tracker.is_over(now)) {
      handlers_.forget(reminder.flow, state);
      continue;
    }
    const bool is_last = gives_way(reminder, state.tracker);
    if (state.tracker.reset_is_unconfirmed() || (is_last && !state.tracker.has_ended()))
      handlers_.reset(reminder.flow, state);
    if (is_last) {
      handlers_.forget(reminder.flow, state);
    } else {
      const Duration wait = std::min(2 * reminder.wait, kLongestWait);
      reminders_.emplace(now + wait,
                         Reminder{reminder.flow, state.tracker.acknowledged(), reminder.id, wait});
    }
  }
}

// A flood fills only the way in, so a client that has been told three times has almost surely heard. One that
// is still being sent its last answer stays for as long as it acknowledges more.
bool ClosedFlows::gives_way(const Reminder& reminder, const Tracker& tracker) const {
  if (!crowded_) return false;
  if (tracker.has_ended()) return reminder.wait >= 2 * kFirstWait;
  return reminder.wait >= 4 * kFirstWait && tracker.acknowledged() == reminder.acknowledged;
}

}  // namespace seawall::flows
