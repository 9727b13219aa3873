#include "steering/planner/route_graph.hpp"

#include <bit>
#include <ranges>

namespace seawall::steering {
namespace {

Route route_for(LinkIndex link, ExportAction action) {
  return action == ExportAction::withdraw ? Route{}
                                          : Route{every_lane(link), every_lane(static_cast<int>(action))};
}

}  // namespace

Routes::Routes(const RouteGraph& graph, const ExportActions& actions)
    : graph_(graph), routes_(graph.nodes.size()), stale_(graph.nodes.size() / 64 + 1) {
  for (size_t link = 0; link < graph.link_count; ++link) set(link, actions[link]);
  propagate();
  keep();
}

Routes::Routes(const RouteGraph& graph, size_t world,
               const std::vector<const ExportActions*>& actions_by_lane)
    : graph_(graph), world_(world), routes_(graph.nodes.size()), stale_(graph.nodes.size() / 64 + 1) {
  for (size_t link = 0; link < graph.link_count; ++link) {
    Route route;
    for (size_t lane = 0; lane < actions_by_lane.size(); ++lane) {
      const Route alone = route_for(link, (*actions_by_lane[lane])[link]);
      route.link[lane] = alone.link[0];
      route.hops[lane] = alone.hops[0];
    }
    put(link, route);
  }
  propagate();
  keep();
}

Lanes Routes::key_of(const RouteGraph::Node& node, const RouteGraph::Offer& offer) const {
  const Route& heard = routes_[offer.from];
  return steering::key_of(in_view(offer.bias), heard.hops + offer.hops, in_view(node.key_per_hop),
                          heard.link);
}

void Routes::set(LinkIndex link, ExportAction action) {
  put(link, route_for(link, action));
}

void Routes::propagate() {
  offers_weighed_ = 0;
  for (size_t word = 0; word < stale_.size(); ++word) {
    while ((stale_[word] &= ~neglected_[word]) != 0) {
      const NodeIndex node = word * 64 + std::countr_zero(stale_[word]);
      stale_[word] &= stale_[word] - 1;
      offers_weighed_ += graph_.nodes[node].offers.size();
      put(node, choose(graph_.nodes[node]));
    }
  }
}

void Routes::undo() {
  for (const Change& change : std::views::reverse(changes_)) routes_[change.node] = change.before;
  changes_.clear();
}

inline void Routes::put(NodeIndex node, Route route) {
  Route& present = routes_[node];
  if (!any_lane((route.link ^ present.link) | (route.hops ^ present.hops))) return;
  changes_.push_back({present, node});
  present = route;
  for (const NodeIndex listener : graph_.nodes[node].listeners) reconsider(listener);
}

inline Route Routes::choose(const RouteGraph::Node& node) const {
  Route best;
  Lanes best_key = every_lane(kUnusableKey);
  for (const RouteGraph::Offer& offer : node.offers) {
    const Lanes key = key_of(node, offer);
    const Lanes better = key < best_key;
    best_key = __builtin_elementwise_min(key, best_key);
    best.link = better ? routes_[offer.from].link : best.link;
    best.hops = better ? routes_[offer.from].hops + offer.hops : best.hops;
  }
  best.hops = __builtin_elementwise_min(best.hops, every_lane(kMaxHops));
  return best;
}

}  // namespace seawall::steering
