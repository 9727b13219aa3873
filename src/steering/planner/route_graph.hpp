// BGP's choice of routes as an acyclic graph, evaluated eight ways at once.
//
// The first nodes are our links. Every other node takes the best of the routes that earlier nodes offer it.
// Nobody outside a network knows how it ranks those offers, so the graph holds eight guesses, called worlds,
// one in each lane of a vector. A change of action re-evaluates only the nodes that it reaches.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "steering/layout.hpp"

namespace seawall::steering {

constexpr size_t kLanes = 8;
using Lanes = std::int16_t __attribute__((vector_size(kLanes * sizeof(std::int16_t))));
using Amounts = std::array<float, kLanes>;

inline Lanes every_lane(int value) {
  return Lanes{} + static_cast<std::int16_t>(value);
}

inline bool any_lane(Lanes lanes) {
  return __builtin_bit_cast(__uint128_t, lanes) != 0;
}

using NodeIndex = std::uint32_t;
constexpr std::int16_t kNoRoute = -1;

/// The lowest key wins: a bias for the relationship and for breaking ties, plus a step for each hop.
constexpr int kKeyPerHop = 256;
constexpr int kKeyPerRank = 16 * kKeyPerHop;
constexpr int kUnusableKey = 20'000;
constexpr int kAbsentBias = 24'000;  ///< For an offer that one world does not believe in.

constexpr int kMaxHops = 15;

/// `heard` is negative in the lanes where the offer holds no route.
inline Lanes key_of(Lanes bias, Lanes hops, Lanes key_per_hop, Lanes heard) {
  return __builtin_elementwise_max(bias + hops * key_per_hop, (heard >> 15) & every_lane(kAbsentBias));
}

struct Route {
  Lanes link = every_lane(kNoRoute);
  Lanes hops{};
};

class RouteGraph {
 public:
  struct Offer {
    Lanes bias{};
    NodeIndex from = 0;
    std::int16_t hops = 1;
  };

  struct Node {
    Lanes key_per_hop = every_lane(kKeyPerHop);  ///< Zero where the network ignores path length.
    std::vector<Offer> offers;
    std::vector<NodeIndex> listeners;
  };

  explicit RouteGraph(size_t link_count) : nodes(link_count), link_count(link_count) {}

  NodeIndex add_node() {
    nodes.emplace_back();
    return nodes.size() - 1;
  }

  /// `offer.from` must come before `node`.
  void add_offer(NodeIndex node, Offer offer) {
    nodes[node].offers.push_back(offer);
    nodes[offer.from].listeners.push_back(node);
  }

  std::vector<Node> nodes;
  size_t link_count;
};

/// The route of every node, with a journal of changes that can be kept or undone.
class Routes {
 public:
  struct Change {
    Route before;
    NodeIndex node = 0;
  };

  /// Each lane is a world, and all have the same actions.
  Routes(const RouteGraph& graph, const ExportActions& actions);
  /// All lanes are one world, and each has its own actions.
  Routes(const RouteGraph& graph, size_t world, const std::vector<const ExportActions*>& actions_by_lane);

  const Route& operator[](NodeIndex node) const { return routes_[node]; }
  [[nodiscard]] Lanes key_of(const RouteGraph::Node& node, const RouteGraph::Offer& offer) const;

  /// The node keeps the route that it has now, whatever changes.
  void neglect(NodeIndex node) { neglected_[node / 64] |= std::uint64_t{1} << node % 64; }

  /// These two take effect at the next propagate().
  void set(LinkIndex link, ExportAction action);
  void reconsider(NodeIndex node) { stale_[node / 64] |= std::uint64_t{1} << node % 64; }
  void propagate();

  [[nodiscard]] const std::vector<Change>& changes() const { return changes_; }
  /// By the last propagate().
  [[nodiscard]] size_t offers_weighed() const { return offers_weighed_; }
  void keep() { changes_.clear(); }
  void undo();

 private:
  void put(NodeIndex node, Route route);
  [[nodiscard]] Route choose(const RouteGraph::Node& node) const;
  [[nodiscard]] Lanes in_view(const Lanes& by_world) const {
    return world_ ? every_lane(by_world[*world_]) : by_world;
  }

  const RouteGraph& graph_;
  std::optional<size_t> world_;
  std::vector<Route> routes_;
  std::vector<std::uint64_t> stale_;
  std::vector<std::uint64_t> neglected_ = std::vector<std::uint64_t>(stale_.size());
  std::vector<Change> changes_;
  size_t offers_weighed_ = 0;
};

}  // namespace seawall::steering
