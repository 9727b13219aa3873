// Eight guesses at the internet that each fit the evidence: how networks route to us, and what each one
// sends. They agree where the evidence is good and differ where it is not, so a plan that does well in all is
// a safe one.
#pragma once

#include "steering/planner/route_graph.hpp"
#include "steering/planner/situation.hpp"
#include "steering/planner/traffic.hpp"

namespace seawall::steering {

/// A network that sends traffic. On a large internet it stands for several of the quiet ones.
struct Sender {
  NodeIndex node = 0;
  ZoneIndex zone = 0;
  float client_share = 0;
  float network_share = 0;  ///< Of all networks: its part of a flood that comes evenly from everywhere.
  std::array<Floods, kLanes> bits_per_s{};
  std::array<Floods, kLanes> packets_per_s{};
  const ClientNetwork* seen = nullptr;  ///< In the situation that this was made from.
};

struct Worlds {
  RouteGraph graph{0};
  /// In the order of their nodes, and at most one for a node. The last are a stranger behind each link.
  std::vector<Sender> senders;
  std::vector<ZoneIndex> zones;     ///< By node.
  std::vector<NodeIndex> transits;  ///< The nodes whose choice a network gives its customers.
  /// By node, if any: what it costs to change the AS path that the node passes on.
  std::vector<Amounts> path_prices;
  Floods flood_weights = Floods{} + 1.0F / kFloods;  ///< How much each flood counts.
};

/// Builds the graph from the atlas, with preferences drawn at random and no load yet.
Worlds sketch_worlds(const Situation& situation);

/// Corrects each world's preferences and links until it routes clients where they were seen to arrive.
void fit_routes(Worlds& worlds, const Situation& situation);

/// Finds the AS paths that some transit would be left without a route for, were it to damp them.
void price_path_changes(Worlds& worlds, const Situation& situation);

/// Spreads the load measured on each link over the senders behind it.
void attribute_load(Worlds& worlds, const Situation& situation);

/// Gives the senders floods to shape catchments against. The first is even, and the others come from one
/// region.
void imagine_floods(Worlds& worlds, const Situation& situation);

}  // namespace seawall::steering
