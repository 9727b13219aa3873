#include "lab/internet/policy.hpp"

#include <algorithm>
#include <climits>

#include "base/random.hpp"

namespace seawall::internet {

/// Each presence becomes up to two routers: one that chooses among customers' routes, which is what peers and
/// providers hear, and one that chooses among all, which is what customers hear.
class Policy::Builder {
 public:
  Builder(Policy& policy, const Topology& topology, std::uint64_t seed)
      : policy_(policy),
        topology_(topology),
        random_(seed, "exits"),
        links_(topology.networks.size()),
        customers_with_routes_(topology.networks.size()),
        upward_(topology.networks.size()),
        downward_(topology.networks.size()) {}

  void build() {
    for (LinkIndex link = 0; link < topology_.links.size(); ++link) {
      links_[topology_.links[link].neighbour].push_back(link);
    }
    for (auto index = static_cast<NetworkIndex>(topology_.networks.size()); index-- > 0;) add_upward(index);
    for (NetworkIndex index = 0; index < topology_.networks.size(); ++index) add_downward(index);
  }

 private:
  using Routers = std::vector<std::vector<std::uint32_t>>;  // By network, then by presence.

  void add_upward(NetworkIndex index) {
    const Network& network = topology_.networks[index];
    for (const Presence& at : network.presences) {
      hear_links(index, at, true);
      for (const NetworkIndex customer : customers_with_routes_[index]) hear(upward_, customer, at, 0);
      if (heard_.empty()) return;
      upward_[index].push_back(add_router(index));
    }
    for (const NetworkIndex provider : network.providers) customers_with_routes_[provider].push_back(index);
  }

  void add_downward(NetworkIndex index) {
    const Network& network = topology_.networks[index];
    for (size_t presence = 0; presence < network.presences.size(); ++presence) {
      const Presence& at = network.presences[presence];
      if (!upward_[index].empty()) heard_.push_back({0, {upward_[index][presence], 0, 0}});
      hear_links(index, at, false);
      for (const NetworkIndex peer : network.peers) hear(upward_, peer, at, 1);
      for (const NetworkIndex provider : network.providers)
        hear(downward_, provider, at, network.main_provider.value_or(provider) == provider ? 2 : 3);
      downward_[index].push_back(add_router(index));
    }
    policy_.homes_.push_back(downward_[index].front());
  }

  void hear_links(NetworkIndex index, const Presence& at, bool transit) {
    for (const LinkIndex link : links_[index]) {
      if (topology_.links[link].transit != transit) continue;
      const Location exit = topology_.sites[topology_.links[link].site].location;
      hear(distance_km(at.location, exit), {link, transit ? std::uint8_t{0} : std::uint8_t{1}});
    }
  }

  /// Two networks meet at the other's nearest presence.
  void hear(const Routers& routers, NetworkIndex other, const Presence& at, std::uint8_t rank) {
    if (routers[other].empty()) return;
    const std::vector<Presence>& presences = topology_.networks[other].presences;
    const auto km_to = [&](const Presence& there) { return distance_km(at.location, there.location); };
    const auto nearest = std::ranges::min_element(presences, {}, km_to);
    hear(km_to(*nearest), {routers[other][nearest - presences.begin()], rank});
  }

  /// No map shows a network's inner metrics, so each exit seems further by a hidden amount.
  void hear(double km, Offer offer) {
    heard_.emplace_back(km + random_.uniform(0, topology_.hidden_metric_km), offer);
  }

  std::uint32_t add_router(NetworkIndex index) {
    const Network& network = topology_.networks[index];
    std::ranges::sort(heard_, {}, &std::pair<double, Offer>::first);
    Router& router = policy_.routers_.emplace_back(Router{{}, network.ignores_length, index});
    for (auto& [km, offer] : heard_) {
      const bool from_afar = offer.hops > 0 && offer.from >= topology_.links.size();
      if (network.damps_afar && from_afar) offer.damper = policy_.damper_count_++;
      router.offers.push_back(offer);
    }
    heard_.clear();
    return topology_.links.size() + policy_.routers_.size() - 1;
  }

  Policy& policy_;
  const Topology& topology_;
  Random random_;
  std::vector<std::vector<LinkIndex>> links_;
  std::vector<std::vector<NetworkIndex>> customers_with_routes_;
  Routers upward_;
  Routers downward_;
  std::vector<std::pair<double, Offer>> heard_;
};

namespace {

struct Choice {
  Route route;
  int length = 0;
  PathId path = kNoPath;
};

/// The best of the router's offers that are `usable`.
template <class Usable>
Choice choose(const Policy::Router& router, const std::vector<Choice>& choices, Usable usable) {
  Choice best;
  std::pair best_key{INT_MAX, 0};
  for (const Policy::Offer& offer : router.offers) {
    const Choice& heard = choices[offer.from];
    if (!usable(offer, heard) || heard.route.link == kNoLink) continue;
    const std::pair<int, int> key{offer.rank, router.ignores_length ? 0 : heard.length + offer.hops};
    if (key < best_key) {
      best_key = key;
      best = {
          heard.route, heard.length + offer.hops,
          offer.hops == 0 ? heard.path : (heard.path * 0x9e3779b97f4a7c15 + 2 * PathId{router.network}) | 1};
    }
  }
  return best;
}

}  // namespace

Policy::Policy(const Topology& topology, std::uint64_t seed) {
  for (const Link& link : topology.links) {
    link_sites_.push_back(link.site);
    strips_prepends_.push_back(topology.networks[link.neighbour].strips_prepends);
  }
  Builder(*this, topology, seed).build();
}

std::vector<Route> Policy::settle(const std::vector<Announcement>& announcements,
                                  const Admits& admits) const {
  std::vector<Choice> choices;
  choices.reserve(announcements.size() + routers_.size());
  for (LinkIndex link = 0; link < announcements.size(); ++link) {
    // All sites have one AS number, so a path does not show which it leads to.
    const int length = strips_prepends_[link] ? 0 : announcements[link].value_or(0);
    choices.push_back(announcements[link] ? Choice{{link, link}, length, path_of(length)} : Choice{});
  }
  const auto admitted = [&](const Offer& offer, const Choice& heard) {
    return !offer.damper || !admits || admits(*offer.damper, heard.path);
  };
  for (const Router& router : routers_) {
    Choice best = choose(router, choices, admitted);
    const Choice second = choose(router, choices, [&](const Offer& offer, const Choice& heard) {
      return admitted(offer, heard) && heard.route.link != kNoLink &&
             link_sites_[heard.route.link] != link_sites_[best.route.link];
    });
    if (second.route.link != kNoLink) best.route.alternate = second.route.link;
    choices.push_back(best);
  }
  std::vector<Route> routes;
  routes.reserve(homes_.size());
  for (const std::uint32_t home : homes_) routes.push_back(choices[home].route);
  return routes;
}

}  // namespace seawall::internet
