#include "lab/internet/routing.hpp"

#include <algorithm>
#include <numeric>

#include "lab/internet/weighted.hpp"

namespace seawall::internet {
namespace {

/// Far away, a change of path arrives as several updates, while routers on the way try other paths.
constexpr int kDistantUpdates = 2;
/// Routers pass on at most one round of updates in this time, so a plan that sites obey one by one counts
/// once.
constexpr double kAdvertisementIntervalS = 1;
constexpr double kHuntingS = 5;

}  // namespace

Routing::Routing(const Topology& topology, std::uint64_t seed)
    : topology_(topology),
      policy_(topology, seed),
      random_(seed, "shifts"),
      announced_(topology.links.size()),
      link_dampers_(topology.links.size()),
      distant_dampers_(policy_.damper_count()),
      shifted_to_(topology.networks.size(), kNoLink),
      routes_(topology.networks.size()),
      targets_(topology.networks.size()),
      damped_(topology.networks.size()),
      followed_(topology.networks.size()) {}

void Routing::announce(LinkIndex link, Announcement announcement, double now_s) {
  if (std::exchange(announced_[link], announcement) == announcement) return;
  stale_ = true;
  if (topology_.networks[topology_.links[link].neighbour].damps)
    link_dampers_[link].hear(path_of(announcement), now_s);
}

std::vector<Move> Routing::advance(double now_s) {
  for (Damper& damper : link_dampers_) stale_ |= damper.reuse(now_s);
  for (Damper& damper : distant_dampers_) stale_ |= damper.reuse(now_s);
  if (distant_news_at_s_ && *distant_news_at_s_ <= now_s) {
    distant_news_at_s_.reset();
    tell_distant_dampers(now_s);
  }
  if (std::exchange(stale_, false)) {
    send_change(now_s);
    if (!distant_news_at_s_ && !distant_dampers_.empty())
      distant_news_at_s_ = now_s + kAdvertisementIntervalS;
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
  std::ranges::for_each(link_dampers_, &Damper::forgive);
  std::ignore = policy_.settle(announced_, [&](std::uint32_t damper, PathId path) {
    distant_dampers_[damper] = Damper(path);
    return true;
  });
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

std::vector<Announcement> Routing::heard() const {
  std::vector<Announcement> heard = announced_;
  for (LinkIndex link = 0; link < heard.size(); ++link) {
    if (link_dampers_[link].suppresses()) heard[link].reset();
  }
  return heard;
}

void Routing::tell_distant_dampers(double now_s) {
  std::ignore = policy_.settle(heard(), [&](std::uint32_t index, PathId path) {
    Damper& damper = distant_dampers_[index];
    const bool suppressed = damper.suppresses();
    damper.hear(path, now_s, kDistantUpdates);
    stale_ |= damper.suppresses() != suppressed;
    return !damper.suppresses();
  });
}

void Routing::send_change(double now_s) {
  changes_ += 2;  // The odd number before it is for the hunt.
  const std::vector<Route> settled = settled_routes();
  for (NetworkIndex network = 0; network < settled.size(); ++network) {
    if (settled[network] == targets_[network]) continue;
    const Network& about = topology_.networks[network];
    const LinkIndex old_link = targets_[network].link;
    if (about.hunts && old_link != kNoLink && !announced_[old_link]) {
      arrivals_.push({now_s + about.settle_s, changes_ - 1, network, {}});
      arrivals_.push({now_s + about.settle_s + kHuntingS, changes_, network, settled[network]});
    } else {
      arrivals_.push({now_s + about.settle_s, changes_, network, settled[network]});
    }
  }
  for (const NetworkIndex network : std::exchange(just_shifted_, {}))
    arrivals_.push({now_s, changes_, network, settled[network]});
  targets_ = settled;
}

std::vector<Route> Routing::settled_routes() {
  const std::vector<Announcement> heard = this->heard();
  std::vector<Route> settled = policy_.settle(
      heard, [&](std::uint32_t damper, PathId) { return !distant_dampers_[damper].suppresses(); });
  if (heard != announced_ || std::ranges::any_of(distant_dampers_, &Damper::suppresses)) {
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
    return link != kNoLink && announced_[link] && !link_dampers_[link].suppresses() &&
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
