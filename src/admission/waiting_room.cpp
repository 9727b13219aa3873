#include "admission/waiting_room.hpp"

#include <algorithm>

namespace seawall::admission {

bool WaitingRoom::enter(const IpAddress& source, Standing standing, OnPermit& on_permit, std::uint32_t share,
                        Instant now) {
  const std::uint32_t quota = std::max(4U, share / 20);
  const size_t lane_limit = size_t{share} * 2 + 256;

  Lane lane = standing == Standing::established ? established : fresh;
  const auto waiting = in_front_lanes_.find(source);
  if (waiting != in_front_lanes_.end() && waiting->second >= quota) lane = surplus;
  if (standing == Standing::suspect) lane = suspects;
  if (lanes_[lane].size() >= lane_limit) return false;

  if (lane < surplus) ++in_front_lanes_[source];
  lanes_[lane].push_back({source, now, std::move(on_permit)});
  return true;
}

OnPermit WaitingRoom::pop(Lane lane) {
  if (lanes_[lane].empty()) return {};
  Waiter waiter = std::move(lanes_[lane].front());
  lanes_[lane].pop_front();
  if (lane < surplus && --in_front_lanes_[waiter.source] == 0) in_front_lanes_.erase(waiter.source);
  return std::move(waiter.on_permit);
}

// Each lane starts kShortWait behind the one before. Under overload nobody waits longer than that, so the
// priority is strict; in a passing burst a later lane is delayed but not starved.
OnPermit WaitingRoom::pop_next() {
  const auto rank = [this](Lane lane) { return deadline(lane, kShortWait * static_cast<int>(lane)); };
  return pop(std::ranges::min({established, fresh, surplus}, {}, rank));
}

Instant WaitingRoom::deadline(Lane lane, Duration patience) const {
  if (lanes_[lane].empty()) return Instant::max();
  // Refusing a bot sooner would only bring its next request sooner.
  return lanes_[lane].front().since + (lane == suspects ? kLongWait : patience);
}

OnPermit WaitingRoom::pop_overdue(Duration patience, Instant now) {
  for (const Lane lane : {established, fresh, surplus, suspects}) {
    if (deadline(lane, patience) <= now) return pop(lane);
  }
  return {};
}

std::optional<Instant> WaitingRoom::next_overdue(Duration patience) const {
  Instant first = Instant::max();
  for (const Lane lane : {established, fresh, surplus, suspects})
    first = std::min(first, deadline(lane, patience));
  return first == Instant::max() ? std::nullopt : std::optional(first);
}

}  // namespace seawall::admission
