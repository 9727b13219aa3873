#include "ledger/layout.hpp"

#include <algorithm>

namespace seawall::ledger {
namespace {

using Seat = std::vector<NodeId>;

Seat seat_of(const auto& nodes) {
  Seat seat;
  for (const config::Member& node : nodes) seat.push_back(node.id);
  std::ranges::sort(seat);  // so that reordering the file changes nothing
  return seat;
}

std::vector<Seat> deal_into_three(const Seat& gateways) {
  std::vector<Seat> seats(std::min<size_t>(gateways.size(), 3));
  for (size_t i = 0; i < gateways.size(); ++i) seats[i % 3].push_back(gateways[i]);
  return seats;
}

}  // namespace

Layout::Layout(const config::MeshConfig& config, const std::set<std::string>& retired_origins) {
  for (const config::Origin& origin : config.origins) {
    if (!retired_origins.contains(origin.name)) seats_.push_back(seat_of(origin.gateways));
  }
  if (seats_.size() == 1 && config.origins.size() > 1) {
    // They held a seat while there were two origins. With the one retired last they are a majority of that
    // layout, so their logs must be read, and their voting ended, before this one is used.
    for (const config::Controller& controller : config.controllers) members_.insert(controller.id);
  }
  if (seats_.size() == 1) seats_ = deal_into_three(seats_.front());
  if (seats_.size() == 2 && !config.controllers.empty()) seats_.push_back(seat_of(config.controllers));
  std::ranges::sort(seats_);

  std::string description;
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
