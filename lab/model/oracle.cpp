#include "lab/model/oracle.hpp"

#include "steering/planner/planner.hpp"

namespace seawall::model {
namespace {

using namespace steering;

/// Of offers with equal keys the first wins, as in internet::Policy.
RouteGraph true_graph(const internet::Policy& policy, size_t link_count) {
  RouteGraph graph(link_count);
  for (const internet::Policy::Router& router : policy.routers()) {
    const NodeIndex node = graph.add_node();
    if (router.ignores_length) graph.nodes[node].key_per_hop = every_lane(0);
    for (const internet::Policy::Offer& offer : router.offers) {
      graph.add_offer(node, {every_lane(offer.rank * kKeyPerRank), offer.from, offer.hops});
    }
  }
  return graph;
}

ZoneIndex nearest_zone(const Layout& layout, Location location) {
  const auto km_to = [&](const Layout::Zone& zone) { return distance_km(location, zone.centre); };
  return std::ranges::min_element(layout.zones, {}, km_to) - layout.zones.begin();
}

}  // namespace

Proposal propose_knowing_all(const Situation& situation, const internet::Topology& topology,
                             const internet::Policy& policy, const std::vector<internet::Rate>& rates,
                             const std::vector<double>& client_shares) {
  Worlds worlds{true_graph(policy, topology.links.size())};
  for (internet::NetworkIndex network = 0; network < topology.networks.size(); ++network) {
    Sender& sender = worlds.senders.emplace_back();
    sender.node = policy.home_of(network);
    sender.zone = nearest_zone(*situation.layout, topology.networks[network].location());
    sender.client_share = static_cast<float>(client_shares[network]);
    sender.network_share = 1 / static_cast<float>(topology.networks.size());
    sender.bits_per_s.fill(Floods{} + static_cast<float>(rates[network].bits_per_s));
    sender.packets_per_s.fill(Floods{} + static_cast<float>(rates[network].packets_per_s));
  }
  if (situation.goal == Goal::shape) imagine_floods(worlds, situation);
  return search({&worlds, 1}, situation);
}

}  // namespace seawall::model
