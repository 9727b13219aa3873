#include "lab/internet/routing.hpp"

#include <algorithm>
#include <numeric>

#include "lab/internet/weighted.hpp"

namespace seawall::internet {
namespace {

constexpr double kWithdrawalPenalty = 1000;
constexpr double kNewPathPenalty = 500;
constexpr double kSuppressAbove = 2000;
constexpr double kReuseBelow = 750;
constexpr double kMaxPenalty = 12'000;  // Decays to reuse in an hour.
constexpr double kHalfLifeS = 900;

}  // namespace

void Routing::Flaps::decay(double now_s) {
  if (penalty > 0) penalty *= std::exp2((at_s - now_s) / kHalfLifeS);
  at_s = now_s;
}

Routing::Routing(const Topology& topology, std::uint64_t seed)
    : topology_(topology),
      policy_(topology, seed),
      random_(seed, "shifts"),
      announced_(topology.links.size()),
      flaps_(topology.links.size()),
      shifted_to_(topology.networks.size(), kNoLink),
      routes_(topology.networks.size()),
      targets_(topology.networks.size()),
      damped_(topology.networks.size()),
      followed_(topology.networks.size()) {}

void Routing::announce(LinkIndex link, Announcement announcement, double now_s) {
  const Announcement before = std::exchange(announced_[link], announcement);
  if (before == announcement) return;
  stale_ = true;
  if (!before || !topology_.networks[topology_.links[link].neighbour].damps) return;
  Flaps& flaps = flaps_[link];
  flaps.decay(now_s);
  flaps.penalty =
      std::min(kMaxPenalty, flaps.penalty + (announcement ? kNewPathPenalty : kWithdrawalPenalty));
  flaps.suppressed = flaps.suppressed || flaps.penalty > kSuppressAbove;
}

std::vector<Move> Routing::advance(double now_s) {
  for (Flaps& flaps : flaps_) {
    if (!flaps.suppressed) continue;
    flaps.decay(now_s);
    flaps.suppressed = flaps.penalty >= kReuseBelow;
    stale_ = stale_ || !flaps.suppressed;
  }

  if (std::exchange(stale_, false)) {
    ++changes_;
    const std::vector<Route> settled = settled_routes();
    for (NetworkIndex network = 0; network < settled.size(); ++network) {
      if (settled[network] == targets_[network]) continue;
      arrivals_.push({now_s + topology_.networks[network].settle_s, changes_, network, settled[network]});
    }
    for (const NetworkIndex network : std::exchange(just_shifted_, {})) {
      arrivals_.push({now_s, changes_, network, settled[network]});
    }
    targets_ = settled;
  }

  std::vector<Move> moves;
  for (; !arrivals_.empty() && arrivals_.top().at_s <= now_s; arrivals_.pop()) {
    const Arrival& arrival = arrivals_.top();
    if (arrival.change <= followed_[arrival.network]) continue;
    followed_[arrival.network] = arrival.change;
    follow(arrival.network, arrival.route, moves);
  }
  return moves;
}

std::vector<Move> Routing::settle_now() {
  std::ranges::fill(flaps_, Flaps{});
  arrivals_ = {};
  targets_ = settled_routes();
  std::vector<Move> moves;
  for (NetworkIndex network = 0; network < targets_.size(); ++network)
    follow(network, targets_[network], moves);
  return moves;
}

std::vector<NetworkIndex> Routing::shift(double share, const std::vector<double>& weight_by_network) {
  std::vector<NetworkIndex> order(routes_.size());
  std::iota(order.begin(), order.end(), 0);
  shuffle(order, random_);
  double left = share * std::accumulate(weight_by_network.begin(), weight_by_network.end(), 0.0) * (1 + 1e-9);
  std::vector<NetworkIndex> shifted;
  for (const NetworkIndex network : order) {
    if (weight_by_network[network] == 0 ? !random_.chance(share) : weight_by_network[network] > left)
      continue;
    const LinkIndex link = other_site_for(network);
    if (link == kNoLink) continue;
    left -= weight_by_network[network];
    shifted_to_[network] = link;
    shifted.push_back(network);
  }
  just_shifted_.insert(just_shifted_.end(), shifted.begin(), shifted.end());
  stale_ = true;
  return shifted;
}

void Routing::unshift(const std::vector<NetworkIndex>& networks) {
  for (const NetworkIndex network : networks) shifted_to_[network] = kNoLink;
  just_shifted_.insert(just_shifted_.end(), networks.begin(), networks.end());
  stale_ = true;
}

size_t Routing::damped_networks() const {
  return std::count(damped_.begin(), damped_.end(), true);
}

std::vector<Route> Routing::settled_routes() {
  std::vector<Announcement> heard = announced_;
  for (LinkIndex link = 0; link < heard.size(); ++link) {
    if (flaps_[link].suppressed) heard[link].reset();
  }
  std::vector<Route> settled = policy_.settle(heard);
  if (heard != announced_) {
    const std::vector<Route> undamped = policy_.settle(announced_);
    for (NetworkIndex network = 0; network < settled.size(); ++network) {
      if (settled[network].link != undamped[network].link) damped_[network] = true;
    }
  }
  for (NetworkIndex network = 0; network < settled.size(); ++network) {
    const LinkIndex preferred = shifted_to_[network];
    if (preferred != kNoLink && heard[preferred]) settled[network] = {preferred, settled[network].link};
  }
  return settled;
}

/// The network's next best route, or else the nearest transit link of another site.
LinkIndex Routing::other_site_for(NetworkIndex network) const {
  const Route now = routes_[network];
  if (now.link == kNoLink) return kNoLink;
  const auto usable = [&](LinkIndex link) {
    return link != kNoLink && announced_[link] && !flaps_[link].suppressed &&
           topology_.links[link].site != topology_.links[now.link].site;
  };
  if (usable(now.alternate)) return now.alternate;
  const auto km_to = [&](LinkIndex link) {
    return distance_km(topology_.networks[network].location(),
                       topology_.sites[topology_.links[link].site].location);
  };
  LinkIndex nearest = kNoLink;
  for (LinkIndex link = 0; link < topology_.links.size(); ++link) {
    if (!usable(link) || !topology_.links[link].transit) continue;
    if (nearest == kNoLink || km_to(link) < km_to(nearest)) nearest = link;
  }
  return nearest;
}

void Routing::follow(NetworkIndex network, Route route, std::vector<Move>& moves) {
  if (routes_[network] != route) moves.push_back({network, std::exchange(routes_[network], route), route});
}

}  // namespace seawall::internet
