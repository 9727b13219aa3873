#include "steering/planner/trial.hpp"

#include <numeric>

#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

constexpr std::uint32_t kNoSender = UINT32_MAX;

}  // namespace

Trial::Trial(const Worlds& worlds, const Situation& situation)
    : worlds_(worlds),
      situation_(situation),
      layout_(*situation.layout),
      routes_(worlds.graph, situation.start),
      levers_(situation.start),
      sender_at_(worlds.graph.nodes.size(), kNoSender),
      loads_(layout_.links.size() + 1),
      load_saved_in_(loads_.size()),
      cost_saved_in_(layout_.sites.size()) {
  price_levers();
  price_distances();
  if (situation.goal == Goal::shape) price_large_sources();
  set_limits();
  for (std::uint32_t index = 0; index < worlds.senders.size(); ++index) {
    const NodeIndex node = worlds.senders[index].node;
    sender_at_[node] = index;
    first_links_.push_back(routes_[node].link);
    move(index, every_lane(kNoRoute), routes_[node].link);
  }
  for (size_t site = 0; site < layout_.sites.size(); ++site) site_costs_.push_back(cost_at(site));
}

/// One site in twenty may go dark under attack. Half must keep a transit, and two at least, so that every
/// network has a route even after another failure.
void Trial::set_limits() {
  Levers most = levers_;
  for (size_t link = 0; link < most.size(); ++link) {
    if (!situation_.fixed[link]) most[link] = Lever::announce;
  }
  int live_sites = 0;
  for (size_t site = 0; site < layout_.sites.size(); ++site) {
    live_sites += !layout_.is_dark(site, most);
    dark_sites_ += layout_.is_dark(site, levers_);
  }
  const int may_darken = situation_.goal == Goal::relieve ? live_sites / 20 : 0;
  max_dark_sites_ = static_cast<int>(layout_.sites.size()) - live_sites + may_darken;
  const auto could_have_transit = static_cast<int>(layout_.sites_with_transit(most));
  min_transit_sites_ = std::min(could_have_transit, std::max(2, could_have_transit / 2));
  transit_sites_ = static_cast<int>(layout_.sites_with_transit(levers_));
}

/// A link costs more to change the more it has flapped, and stops short of being damped.
void Trial::price_levers() {
  constexpr double kMostPenalty = FlapPenalty::kSuppressAbove - 10;
  const double base = cost_of_change(situation_.goal) * situation_.reluctance;
  for (size_t link = 0; link < levers_.size(); ++link) {
    const double penalty = situation_.history.penalties[link].at(situation_.now);
    std::array<float, kLeverCount>& prices = prices_.emplace_back();
    for (size_t lever = 0; lever < prices.size(); ++lever) {
      if (levers_[link] == static_cast<Lever>(lever)) continue;
      const double added = FlapPenalty::of_change(levers_[link], static_cast<Lever>(lever));
      const bool barred = situation_.fixed[link] || (added > 0 && penalty + added > kMostPenalty);
      prices[lever] = barred ? -1 : static_cast<float>(base * (1 + std::min(penalty, kMostPenalty) / 1000));
    }
  }
}

void Trial::price_distances() {
  for (const Layout::Zone& zone : layout_.zones) {
    std::vector<float>& costs = distance_costs_.emplace_back(1, kNoRouteCost);
    for (const Layout::Link& link : layout_.links) {
      const double km = distance_km(zone.centre, layout_.sites[link.site].location);
      costs.push_back(static_cast<float>(cost_of_distance(situation_.goal, km)));
    }
  }
}

/// Real floods are not even: a few networks each send more than a small site can take. The chance of getting
/// one grows with a site's catchment, so busy clients are best kept at large sites with small catchments.
void Trial::price_large_sources() {
  constexpr int kLargeSources = 40;
  constexpr double kLargestOfCapacity = 0.04;
  constexpr double kOtherLoad = 0.5;
  constexpr double kWeight = 1.5;
  double capacity_bps = 0;
  Amounts floods_bps{};
  for (const Layout::Site& site : layout_.sites) capacity_bps += site.capacity_bps;
  for (const Sender& sender : worlds_.senders)
    std::ranges::transform(floods_bps, sender.bits_per_s, floods_bps.begin(), std::plus<>());
  for (const Layout::Site& site : layout_.sites) {
    double misses = 0;
    for (int rank = 1; rank <= kLargeSources; ++rank) {
      const double source_bps = capacity_bps * kLargestOfCapacity * std::min(1.0, 2.5 / rank);
      misses += missed_share_at(kOtherLoad + source_bps / site.capacity_bps);
    }
    std::ranges::transform(floods_bps, risks_.emplace_back().begin(),
                           [&](float flood_bps) { return kWeight * misses / flood_bps; });
  }
}

double Trial::pull(std::span<const Pull> pulls) {
  ++pulls_;
  double rise = -breach_cost();
  for (const auto& [link, lever] : pulls) {
    rise += prices_[link][static_cast<size_t>(lever)] - prices_[link][static_cast<size_t>(levers_[link])];
    old_levers_.emplace_back(link, levers_[link]);
    set_lever(link, lever);
    routes_.set(link, lever);
  }
  rise += breach_cost();

  routes_.propagate();
  for (const Routes::Change& change : routes_.changes()) {
    const Lanes now = routes_[change.node].link;
    if (sender_at_[change.node] == kNoSender || !any_lane(now ^ change.before.link)) continue;
    rise += move(sender_at_[change.node], change.before.link, now);
  }
  for (const auto& [slot, old_load] : old_loads_) {
    if (slot == 0) continue;
    const SiteIndex site = layout_.links[slot - 1].site;
    if (std::exchange(cost_saved_in_[site], pulls_) == pulls_) continue;
    old_costs_.emplace_back(site, site_costs_[site]);
    site_costs_[site] = cost_at(site);
    rise += site_costs_[site] - old_costs_.back().second;
  }
  return rise;
}

void Trial::keep() {
  routes_.keep();
  old_levers_.clear();
  old_loads_.clear();
  old_costs_.clear();
}

void Trial::undo() {
  routes_.undo();
  for (const auto& [link, lever] : old_levers_) set_lever(link, lever);
  for (const auto& [slot, load] : old_loads_) loads_[slot] = load;
  for (const auto& [site, cost] : old_costs_) site_costs_[site] = cost;
  keep();
}

void Trial::set_lever(LinkIndex link, Lever lever) {
  const SiteIndex site = layout_.links[link].site;
  dark_sites_ -= layout_.is_dark(site, levers_);
  transit_sites_ -= layout_.has_transit(site, levers_);
  levers_[link] = lever;
  dark_sites_ += layout_.is_dark(site, levers_);
  transit_sites_ += layout_.has_transit(site, levers_);
}

double Trial::breach_cost() const {
  return std::max(0, dark_sites_ - max_dark_sites_) + std::max(0, min_transit_sites_ - transit_sites_);
}

inline Trial::Load& Trial::load_to_change(std::int16_t link) {
  const size_t slot = link + 1;
  if (load_saved_in_[slot] != pulls_) {
    load_saved_in_[slot] = pulls_;
    old_loads_.emplace_back(slot, loads_[slot]);
  }
  return loads_[slot];
}

/// Moves the sender's load, and returns the cost of the new distance and of the connections that move.
double Trial::move(std::uint32_t index, Lanes from, Lanes to) {
  const Sender& sender = worlds_.senders[index];
  const std::vector<float>& distance_costs = distance_costs_[sender.zone];
  const Lanes more_moved = (to == first_links_[index]) - (from == first_links_[index]);
  float cost = cost_of_moving(situation_.goal) * static_cast<float>(__builtin_reduce_add(more_moved));
  for (size_t world = 0; world < kLanes; ++world) {
    if (from[world] == to[world]) continue;
    Load& left = load_to_change(from[world]);
    Load& joined = load_to_change(to[world]);
    left.bits_per_s[world] -= sender.bits_per_s[world];
    left.packets_per_s[world] -= sender.packets_per_s[world];
    left.client_share[world] -= sender.client_share;
    joined.bits_per_s[world] += sender.bits_per_s[world];
    joined.packets_per_s[world] += sender.packets_per_s[world];
    joined.client_share[world] += sender.client_share;
    cost += distance_costs[to[world] + 1] - distance_costs[from[world] + 1];
  }
  return cost * sender.client_share / kLanes;
}

/// Packets are dropped first at a full link, and then at a full site.
template <class Harm>
float Trial::weigh_losses(SiteIndex site, float headroom, Harm harm) const {
  const Layout::Site& limits = layout_.sites[site];
  const auto passed_by = [&](LinkIndex link, size_t world) {
    const auto capacity = static_cast<float>(layout_.links[link].capacity_bps) * headroom;
    return capacity / std::max(capacity, loads_[link + 1].bits_per_s[world]);
  };
  Load sum;
  for (const LinkIndex link : limits.links) {
    for (size_t world = 0; world < kLanes; ++world) {
      sum.bits_per_s[world] += passed_by(link, world) * loads_[link + 1].bits_per_s[world];
      sum.packets_per_s[world] += passed_by(link, world) * loads_[link + 1].packets_per_s[world];
    }
  }
  Amounts fullness{};
  for (size_t world = 0; world < kLanes; ++world) {
    fullness[world] = std::max(sum.bits_per_s[world] / static_cast<float>(limits.capacity_bps),
                               sum.packets_per_s[world] / static_cast<float>(limits.capacity_pps));
  }
  Amounts harms{};
  for (const LinkIndex link : limits.links) {
    for (size_t world = 0; world < kLanes; ++world) {
      const float loss = 1 - passed_by(link, world) * headroom / std::max(headroom, fullness[world]);
      harms[world] += loads_[link + 1].client_share[world] * harm(loss);
    }
  }
  return std::accumulate(harms.begin(), harms.end(), 0.0F) / kLanes;
}

float Trial::cost_at(SiteIndex site) const {
  float cost = weigh_losses(site, kHeadroom, [](float loss) { return cost_of_loss(loss); });
  if (risks_.empty()) return cost;
  for (size_t world = 0; world < kLanes; ++world) {
    float clients = 0;
    float bits_per_s = 0;
    for (const LinkIndex link : layout_.sites[site].links) {
      clients += loads_[link + 1].client_share[world];
      bits_per_s += loads_[link + 1].bits_per_s[world];
    }
    cost += clients * bits_per_s * risks_[site][world] / kLanes;
  }
  return cost;
}

double Trial::trouble() const {
  return std::accumulate(site_costs_.begin(), site_costs_.end(), breach_cost());
}

std::optional<SiteIndex> Trial::worst_hit() const {
  std::optional<SiteIndex> worst;
  double most = 0;
  for (const auto& [site, before] : old_costs_) {
    if (site_costs_[site] - before > most)
      std::tie(most, worst) = std::pair(site_costs_[site] - before, site);
  }
  return worst;
}

Forecast Trial::forecast() const {
  LoadSample mean;
  for (size_t link = 0; link < layout_.links.size(); ++link) {
    LinkLoad& load = mean.links.emplace_back();
    for (size_t world = 0; world < kLanes; ++world) {
      load.bits_per_s += loads_[link + 1].bits_per_s[world] / kLanes;
      load.packets_per_s += loads_[link + 1].packets_per_s[world] / kLanes;
    }
  }
  Forecast forecast;
  for (size_t site = 0; site < layout_.sites.size(); ++site) {
    forecast.missed_share += std::max(0.0F, weigh_losses(site, 1, missed_share));
    forecast.utilisation.push_back(mean.utilisation(layout_, site));
  }
  return forecast;
}

}  // namespace seawall::steering
