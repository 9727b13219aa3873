#include "admission/waiting_room.hpp"

#include <algorithm>

namespace seawall::admission {
namespace {

constexpr Duration kPromptWait = 450ms;
constexpr Duration kYielding = 1500ms;
constexpr Duration kBriefWait = 2s;
constexpr Duration kUsualWait = 5s;
constexpr Duration kPatientWait = 12s;  // a request holds its key for as long as it waits

}  // namespace

Duration WaitingRoom::longest_wait(Lane lane, Outlook outlook) {
  if (lane == suspects) return outlook.mesh_is_busy ? kBriefWait : kUsualWait;
  if (outlook.queue == Outlook::Queue::passing) return kPatientWait;
  return outlook.queue == Outlook::Queue::overloaded && lane != fresh ? kBriefWait : kUsualWait;
}

bool WaitingRoom::enter(const IpAddress& source, Standing standing, OnPermit& on_permit, std::uint32_t share,
                        Outlook outlook, Instant now) {
  const std::uint32_t quota = std::max(4U, share / 20);
  const Duration work = standing == Standing::suspect ? kBriefWait : longest_wait(fresh, outlook);
  const size_t lane_limit = size_t{share} * (work / 1s) + 256;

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

bool WaitingRoom::has_waited(Lane lane, Duration span, Instant now) const {
  return !lanes_[lane].empty() && now - lanes_[lane].front().since >= span;
}

// First requests yield to established ones, then take every other turn, and then all: a client that the door
// has let in gets its answer. The surplus has one turn in sixteen.
OnPermit WaitingRoom::pop_next(Outlook outlook, Instant now) {
  for (; has_waited(established, kPromptWait, now); lanes_[established].pop_front())
    lanes_[standby].push_back(std::move(lanes_[established].front()));
  ++turn_;
  const Lane first = outlook.queue == Outlook::Queue::overloaded ? established : standby;
  const bool for_fresh = has_waited(fresh, turn_ % 2 == 1 ? kYielding : 2 * kYielding, now);
  const Lane favoured = for_fresh ? fresh : turn_ % 16 == 0 ? surplus : first;
  for (const Lane lane : {favoured, first, standby, established, fresh}) {
    if (!lanes_[lane].empty()) return pop(lane);
  }
  return pop(surplus);
}

Instant WaitingRoom::deadline(Lane lane, Outlook outlook) const {
  return lanes_[lane].empty() ? Instant::max() : lanes_[lane].front().since + longest_wait(lane, outlook);
}

OnPermit WaitingRoom::pop_overdue(Outlook outlook, Instant now) {
  for (const Lane lane : {standby, established, fresh, surplus, suspects}) {
    if (deadline(lane, outlook) <= now) return pop(lane);
  }
  return {};
}

std::optional<Instant> WaitingRoom::next_overdue(Outlook outlook) const {
  Instant first = Instant::max();
  for (const Lane lane : {standby, established, fresh, surplus, suspects})
    first = std::min(first, deadline(lane, outlook));
  return first == Instant::max() ? std::nullopt : std::optional(first);
}

}  // namespace seawall::admission
