// What each of our links receives in each world, kept up to date as actions are tried and taken back.
//
// A network chooses by the lengths of the paths that it is offered, and never by the link that they end at.
// So each node knows only its length, its choice, and the traffic of all that route through it. When a
// carrier changes its exit, that one sum moves, and its thousands of customers are not looked at.
#pragma once

#include <bit>
#include <span>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {

using LaneSet = std::uint8_t;  ///< A bit for each lane.

template <class Visit>
void for_each_lane(LaneSet lanes, Visit visit) {
  for (unsigned left = lanes; left != 0; left &= left - 1) visit(static_cast<size_t>(std::countr_zero(left)));
}

class Catchments {
 public:
  /// A link, or nowhere(), whose traffic has changed in some worlds.
  struct Shift {
    NodeIndex link = 0;
    LaneSet lanes = 0;
  };

  Catchments(const Worlds& worlds, const ExportActions& actions);

  /// Follow it with keep() or undo(). Returns how much work it took, in offers weighed or their equivalent.
  size_t apply(std::span<const LinkAction> changes);
  void keep();
  void undo();

  /// Stands for the networks that have no route.
  [[nodiscard]] NodeIndex nowhere() const { return link_count_; }
  [[nodiscard]] Traffic at(NodeIndex link, size_t world) const {
    Traffic now = carried_[link][world];
    return now += gained_[link][world];
  }
  /// How much the last apply() raised the price of the AS paths that differ from the first, summed over the
  /// worlds.
  [[nodiscard]] float path_price_rise() const;
  /// By the last apply().
  [[nodiscard]] const std::vector<Shift>& shifts() const { return shifts_; }

 private:
  struct Node {
    Lanes key_per_hop{};
    std::uint32_t first_offer = 0;
    std::uint32_t first_listener = 0;
  };

  struct Choice {
    Lanes hops = every_lane(kNoRoute);
    Lanes offer = every_lane(kNoRoute);
    Lanes key = every_lane(kUnusableKey);
  };

  /// A node whose AS path has a price.
  struct Watched {
    Amounts prices{};
    Lanes first_hops{};
    Lanes first_offer{};
  };

  struct Listener {
    NodeIndex node = 0;
    std::int16_t offer =
        0;  // Its number there, or kAlways at a node with so few that checking saves nothing.
  };

  void compact(const Worlds& worlds);
  void choose(NodeIndex node);
  [[nodiscard]] NodeIndex next_hop(NodeIndex node, std::int16_t offer) const {
    return offer == kNoRoute ? nowhere() : offers_[nodes_[node].first_offer + offer].from;
  }
  [[nodiscard]] bool may_sway(Listener listener, Lanes heard) const;
  void put(NodeIndex node, Lanes hops, Lanes offer, Lanes key);
  Traffic& gain_of(NodeIndex node, size_t world);
  void choose_downstream();
  void carry_upstream();
  void forget();

  // The graph in flat arrays: our links, nowhere, the nodes that have a choice to make, and an end marker.
  NodeIndex link_count_;
  std::vector<Node> nodes_;
  std::vector<RouteGraph::Offer> offers_;
  std::vector<Listener> listeners_;

  std::vector<std::optional<Watched>> watched_;  // By node, up to the last that is.

  std::vector<Choice> choices_;
  std::vector<std::array<Traffic, kLanes>> carried_;  // Before the last apply().
  std::vector<std::array<Traffic, kLanes>> gained_;   // By the last apply().
  std::vector<LaneSet> gained_in_;
  std::vector<std::uint64_t> stale_;  // Sets of nodes, as is the next.
  std::vector<std::uint64_t> gainers_;

  std::vector<std::pair<NodeIndex, Choice>> old_choices_;
  std::vector<NodeIndex> touched_;
  std::vector<Shift> shifts_;
  size_t work_ = 0;
};

}  // namespace seawall::steering
