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

// Of sixteen turns, two go to first requests and one to the surplus, and a turn that is not needed goes to
// the earliest lane. So a client that the door has let in gets its answer, and the rest is for established
// ones.
OnPermit WaitingRoom::pop_next() {
  ++turn_;
  const Lane favoured = turn_ % 8 == 0 ? fresh : turn_ % 16 == 4 ? surplus : established;
  for (const Lane lane : {favoured, established, fresh}) {
    if (!lanes_[lane].empty()) return pop(lane);
  }
  return pop(surplus);
}

Instant WaitingRoom::deadline(Lane lane, Duration patience) const {
  if (lanes_[lane].empty()) return Instant::max();
  // Refusing a bot or a newcomer sooner would only bring it back sooner.
  return lanes_[lane].front().since + (lane == suspects || lane == fresh ? kLongWait : patience);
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
