// From the atlas to a route graph. Each network has a node in each of its zones for the route that it gives
// its customers and, if it carries a route of ours upward, one for what it gives its peers and providers.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "steering/evidence/prepends.hpp"
#include "steering/planner/whereabouts.hpp"
#include "steering/planner/worlds.hpp"

namespace seawall::steering {
namespace {

enum Rank : std::uint8_t { from_customer, from_peer, from_provider, last_resort };

constexpr double kKmPerKey = 100;
constexpr double kDoubtedShare = 0.12;  // Of the atlas's links, each world ranks these one class lower.
constexpr double kUnseenClientShare = 0.05;
constexpr size_t kLeastNetworksPerSite = 6;
constexpr int kGuessedProviders = 4;
constexpr size_t kMaxCustomerOffers = 48;
constexpr size_t kMaxPeerOffers = 24;

/// Nobody knows how far networks' inner metrics stray from distance, nor how many networks ignore path
/// length. So the worlds span the range of each.
double hidden_metric_km(size_t world) {
  return 400 * std::exp2(0.5 * static_cast<double>(world));
}
double ignores_length_share(size_t world) {
  return 0.03 * static_cast<double>(world * 3 % kLanes);
}

/// The atlas's networks, our neighbours, and every source that clients came from.
struct Census {
  explicit Census(const Situation& situation) : graph(situation.atlas->graph) {
    for (const Layout::Link& link : situation.layout->links) graph.intern(link.asn);
    asmap::Asn spare_asn = UINT32_MAX;
    for (const auto& [source, network] : situation.clients.networks) {
      const std::uint32_t index = source >= kIpv6OfNetwork
                                      ? add_ipv6_of(source - kIpv6OfNetwork, --spare_asn, *situation.layout)
                                      : graph.intern(source <= UINT32_MAX ? source : --spare_asn);
      seen[index] = &network;
      for (const Sighting& sighting : network.sightings) hints.emplace_back(index, sighting.link);
    }
    // With no map and few clients seen, our neighbours would be the whole internet, and no prepend moves
    // them.
    const size_t links = situation.layout->links.size();
    for (size_t link = 0; links > 0 && graph.size() < kLeastNetworksPerSite * situation.layout->sites.size();
         ++link)
      hints.emplace_back(graph.intern(--spare_asn), link % links);
  }

  /// A network's IPv6 is a sender of its own, so that fitting can route the two families apart. It has the
  /// links of a stub, and is the customer of any other network.
  std::uint32_t add_ipv6_of(asmap::Asn asn, asmap::Asn spare_asn, const Layout& layout) {
    const std::uint32_t network = graph.intern(asn);
    const bool is_stub =
        graph[network].customers.empty() && std::ranges::count(layout.links, asn, &Layout::Link::asn) == 0;
    return is_stub ? graph.add_stub(spare_asn, graph[network].providers, graph[network].peers)
                   : graph.add_stub(spare_asn, {network}, {});
  }

  asmap::Graph graph;
  absl::flat_hash_map<std::uint32_t, const ClientNetwork*> seen;
  std::vector<ArrivalHint> hints;
};

/// The busiest networks and a sample of the others, so that the cost of a plan does not grow with the
/// internet.
absl::flat_hash_map<std::uint32_t, Sender> choose_senders(const Census& census, double total_activity,
                                                          Random& random) {
  constexpr double kQuietSenders = 1000;
  constexpr double kBusyShare = 1.0 / 8000;
  const auto count = static_cast<double>(census.graph.size());
  const double unseen_share = total_activity > 0 ? kUnseenClientShare : 1;
  absl::flat_hash_map<std::uint32_t, Sender> senders;
  for (std::uint32_t network = 0; network < census.graph.size(); ++network) {
    const auto seen = census.seen.find(network);
    Sender sender{.seen = seen == census.seen.end() ? nullptr : seen->second};
    double share = unseen_share / count;
    if (sender.seen != nullptr && total_activity > 0)
      share += (1 - unseen_share) * sender.seen->activity / total_activity;
    const double chance = std::min(1.0, std::max(kQuietSenders / count, share / kBusyShare));
    if (!random.chance(chance)) continue;
    sender.client_share = static_cast<float>(share / chance);
    sender.network_share = static_cast<float>(1 / count / chance);
    senders.emplace(network, sender);
  }
  return senders;
}

class Sketcher {
 public:
  explicit Sketcher(const Situation& situation)
      : layout_(*situation.layout),
        random_(situation.seed, "sketch"),
        census_(situation),
        graph_(census_.graph),
        places_(locate_networks(graph_, layout_, census_.hints, random_)),
        senders_(choose_senders(census_, situation.clients.total_activity(), random_)),
        heeds_prepends_(who_heeds_prepends(layout_, situation.history, situation.clients)),
        worlds_{RouteGraph(layout_.links.size())} {
    for (size_t link = 0; link < layout_.links.size(); ++link) {
      our_links_[neighbour_of(link)].push_back(link);
      worlds_.zones.push_back(layout_.zone_of(link));
    }
  }

  Worlds sketch() {
    const std::vector<std::uint32_t>& order = graph_.providers_first();
    std::vector<bool> needed(graph_.size());
    for (const std::uint32_t network : std::views::reverse(order)) {
      add_upward_nodes(network);
      if (!needed[network] && !senders_.contains(network) && !our_links_.contains(network)) continue;
      needed[network] = true;
      for (const std::uint32_t provider : graph_[network].providers) needed[provider] = true;
    }
    const auto is_unmapped = [&](std::uint32_t network) {
      const asmap::Graph::Node& node = graph_[network];
      return node.providers.empty() && node.customers.empty() && !our_links_.contains(network);
    };
    // Stubs go last, so that fitting may give one any transit as a provider that the atlas missed.
    for (const std::uint32_t network : order) {
      if (needed[network] && !graph_[network].customers.empty()) add_downward_nodes(network);
    }
    for (const std::uint32_t network : order) {
      if (needed[network] && graph_[network].customers.empty() && !is_unmapped(network))
        add_downward_nodes(network);
    }
    for (const std::uint32_t network : order) {
      if (needed[network] && is_unmapped(network)) add_unmapped(network);
    }
    for (size_t link = 0; link < layout_.links.size(); ++link) add_stranger(link);
    return std::move(worlds_);
  }

 private:
  using NodesByZone = absl::flat_hash_map<std::uint32_t, std::vector<NodeIndex>>;

  [[nodiscard]] std::uint32_t neighbour_of(LinkIndex link) const {
    return *graph_.find(layout_.links[link].asn);
  }

  /// Those of the networks that carry a route of ours upward. At an exchange there may be hundreds, and then
  /// only the ones nearest to us are kept. Fitting adds any other that turns out to matter.
  std::vector<std::uint32_t> closest_carriers(const std::vector<std::uint32_t>& networks, size_t most) {
    std::vector<std::uint32_t> carriers;
    std::ranges::copy_if(networks, std::back_inserter(carriers),
                         [&](std::uint32_t network) { return upward_.contains(network); });
    if (carriers.size() <= most) return carriers;
    std::ranges::sort(carriers, {},
                      [&](std::uint32_t network) { return std::pair(hops_to_us_[network], network); });
    carriers.resize(most);
    return carriers;
  }

  void add_upward_nodes(std::uint32_t network) {
    const auto links = our_links_.find(network);
    const bool is_our_transit =
        links != our_links_.end() &&
        std::ranges::any_of(links->second, [&](LinkIndex link) { return layout_.links[link].transit; });
    const std::vector<std::uint32_t> customers =
        closest_carriers(graph_[network].customers, kMaxCustomerOffers);
    if (!is_our_transit && customers.empty()) return;
    const auto hops_of = [&](std::uint32_t customer) { return hops_to_us_[customer]; };
    const int hops = is_our_transit ? 1 : 1 + hops_of(std::ranges::min(customers, {}, hops_of));
    hops_to_us_[network] = hops;
    const Lanes key_per_hop = key_per_hop_of(network);
    for (const ZoneIndex zone : places_[network].zones) {
      const NodeIndex node = add_node(zone, key_per_hop);
      hear_our_links(node, network, true);
      for (const std::uint32_t customer : customers) hear(node, upward_, customer, from_customer);
      upward_[network].push_back(node);
    }
  }

  void add_downward_nodes(std::uint32_t network) {
    const asmap::Graph::Node& known = graph_[network];
    const auto upward = upward_.find(network);
    const Lanes key_per_hop = key_per_hop_of(network);
    const std::vector<std::uint32_t> peers = closest_carriers(known.peers, kMaxPeerOffers);
    const bool cut_off = known.providers.empty() && peers.empty();
    for (size_t index = 0; const ZoneIndex zone : places_[network].zones) {
      const std::optional<NodeIndex> fallback = cut_off ? std::optional(nearest_transit(zone)) : std::nullopt;
      const NodeIndex node = add_node(zone, key_per_hop);
      if (upward != upward_.end())
        worlds_.graph.add_offer(node, {.from = upward->second[index++], .hops = 0});
      hear_our_links(node, network, false);
      for (const std::uint32_t peer : peers) hear(node, upward_, peer, from_peer);
      for (const std::uint32_t provider : known.providers) hear(node, downward_, provider, from_provider);
      if (fallback) offer(node, *fallback, last_resort);
      downward_[network].push_back(node);
      if (!known.customers.empty()) worlds_.transits.push_back(node);
      if (zone == places_[network].home) add_sender(network, node);
    }
  }

  /// A network that the atlas lacks is guessed to buy from some of our own transits near it.
  void add_unmapped(std::uint32_t network) {
    const std::vector<SiteIndex>& sites = layout_.zones[places_[network].home].sites;
    const NodeIndex fallback = nearest_transit(places_[network].home);
    const NodeIndex node = add_node(places_[network].home, key_per_hop_of(network));
    for (int guess = 0; guess < kGuessedProviders; ++guess) {
      const std::vector<LinkIndex>& links = layout_.sites[sites[random_.below(sites.size())]].links;
      if (links.empty()) continue;
      const LinkIndex link = links[random_.below(links.size())];
      if (layout_.links[link].transit) hear(node, downward_, neighbour_of(link), from_provider);
    }
    offer(node, fallback, last_resort);
    add_sender(network, node);
  }

  /// Somebody behind each link, to carry a load that no known network explains.
  void add_stranger(LinkIndex link) {
    const NodeIndex node = add_node(layout_.zone_of(link), every_lane(kKeyPerHop));
    worlds_.graph.add_offer(node, {.from = link});
    hear(node, downward_, neighbour_of(link), from_provider);
    worlds_.senders.push_back({node, layout_.zone_of(link), 0, 0.001F / layout_.links.size()});
  }

  /// Stands for the rest of the internet, where the atlas shows no way on.
  NodeIndex nearest_transit(ZoneIndex zone) {
    const auto [entry, added] = nearest_transits_.emplace(zone, 0);
    if (added) {
      entry->second = add_node(zone, every_lane(kKeyPerHop));
      for (size_t link = 0; link < layout_.links.size(); ++link) {
        if (layout_.links[link].transit) offer(entry->second, link, from_customer);
      }
    }
    return entry->second;
  }

  void add_sender(std::uint32_t network, NodeIndex node) {
    const auto sender = senders_.find(network);
    if (sender == senders_.end()) return;
    sender->second.node = node;
    sender->second.zone = worlds_.zones[node];
    worlds_.senders.push_back(sender->second);
  }

  Lanes key_per_hop_of(std::uint32_t network) {
    if (const auto links = our_links_.find(network); links != our_links_.end()) {
      if (const auto heeds = heeds_prepends_[layout_.links[links->second.front()].neighbour])
        return every_lane(*heeds ? kKeyPerHop : 0);
    }
    const auto [entry, is_new] = keys_per_hop_.try_emplace(network);
    for (size_t world = 0; is_new && world < kLanes; ++world)
      entry->second[world] = random_.chance(ignores_length_share(world)) ? 0 : kKeyPerHop;
    return entry->second;
  }

  /// In each world the node's routers stand beside another of the zone's sites.
  NodeIndex add_node(ZoneIndex zone, Lanes key_per_hop) {
    const NodeIndex node = worlds_.graph.add_node();
    worlds_.graph.nodes[node].key_per_hop = key_per_hop;
    worlds_.zones.push_back(zone);
    const std::vector<SiteIndex>& sites = layout_.zones[zone].sites;
    for (Location& place : places_of_node_)
      place = layout_.sites[sites[random_.below(sites.size())]].location;
    return node;
  }

  void hear_our_links(NodeIndex node, std::uint32_t network, bool transit) {
    const auto links = our_links_.find(network);
    if (links == our_links_.end()) return;
    for (const LinkIndex link : links->second) {
      if (layout_.links[link].transit == transit) offer(node, link, transit ? from_customer : from_peer);
    }
  }

  void hear(NodeIndex node, const NodesByZone& nodes, std::uint32_t network, Rank rank) {
    const auto found = nodes.find(network);
    if (found == nodes.end()) return;
    offer(node, std::ranges::min(found->second, {}, [&](NodeIndex from) { return km_between(node, from); }),
          rank);
  }

  void offer(NodeIndex node, NodeIndex from, Rank rank) {
    const bool from_link = from < layout_.links.size();
    const double zone_km = km_between(node, from);
    RouteGraph::Offer offer{.from = from};
    for (size_t world = 0; world < kLanes; ++world) {
      const double hidden_km = hidden_metric_km(world);
      const double km =
          from_link ? distance_km(places_of_node_[world], layout_.sites[layout_.links[from].site].location)
                    : zone_km + random_.uniform(0, 2 * hidden_km);
      offer.bias[world] =
          static_cast<std::int16_t>(rank * kKeyPerRank + (km + random_.uniform(0, hidden_km)) / kKmPerKey);
      if (!from_link && random_.chance(kDoubtedShare)) offer.bias[world] += kKeyPerRank;
    }
    worlds_.graph.add_offer(node, offer);
  }

  [[nodiscard]] double km_between(NodeIndex a, NodeIndex b) const {
    if (worlds_.zones[a] == worlds_.zones[b]) return 0;
    return distance_km(layout_.zones[worlds_.zones[a]].centre, layout_.zones[worlds_.zones[b]].centre);
  }

  const Layout& layout_;
  Random random_;
  Census census_;
  const asmap::Graph& graph_;
  std::vector<Whereabouts> places_;
  absl::flat_hash_map<std::uint32_t, Sender> senders_;
  absl::flat_hash_map<std::uint32_t, std::vector<LinkIndex>> our_links_;
  absl::flat_hash_map<std::uint32_t, int> hops_to_us_;
  NodesByZone upward_;
  NodesByZone downward_;
  absl::flat_hash_map<ZoneIndex, NodeIndex> nearest_transits_;
  std::array<Location, kLanes> places_of_node_;
  std::vector<std::optional<bool>> heeds_prepends_;
  absl::flat_hash_map<std::uint32_t, Lanes> keys_per_hop_;
  Worlds worlds_;
};

}  // namespace

Worlds sketch_worlds(const Situation& situation) {
  return Sketcher(situation).sketch();
}

}  // namespace seawall::steering
