#include "ledger/layout.hpp"

#include <algorithm>

namespace seawall::ledger {
namespace {

using Seat = std::vector<NodeId>;

Seat seat_of(const auto& nodes) {
  Seat seat;
  for (const Roster::Node& node : nodes) seat.push_back({node.id()});
  return seat;
}

std::vector<Seat> deal_into_three(const Seat& gateways) {
  std::vector<Seat> seats(std::min<size_t>(gateways.size(), 3));
  for (size_t i = 0; i < gateways.size(); ++i) seats[i % 3].push_back(gateways[i]);
  return seats;
}

}  // namespace

Layout::Layout(const Roster& roster) {
  for (const Roster::Origin& origin : roster.origins()) {
    if (!origin.retired()) seats_.push_back(seat_of(origin.gateways()));
  }
  const Seat controllers = seat_of(roster.controllers());
  if (roster.controllers_leaving()) members_.insert(controllers.begin(), controllers.end());
  if (seats_.size() == 1) seats_ = deal_into_three(seats_.front());
  if (seats_.size() == 2 && !controllers.empty()) seats_.push_back(controllers);
  std::ranges::sort(seats_);

  std::string description = roster.controllers_leaving() ? "+" : "";
  for (const Seat& seat : seats_) {
    for (const NodeId node : seat) description += std::to_string(node.value) + ',';
    description += ';';
    members_.insert(seat.begin(), seat.end());
  }
  id_ = stable_hash(description);
}

bool Layout::votes_on(NodeId node, Shard shard) const {
  return std::ranges::any_of(seats_, [&](const Seat& seat) { return seat[shard % seat.size()] == node; });
}

}  // namespace seawall::ledger
