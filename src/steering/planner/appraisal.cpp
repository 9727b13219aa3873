#include "steering/planner/appraisal.hpp"

#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

constexpr size_t kWorkPerCost = 12;

Floods at_least(float floor, Floods floods) {
  return __builtin_elementwise_max(Floods{} + floor, floods);
}

}  // namespace

Appraisal::Appraisal(const Worlds& worlds, const Situation& situation)
    : layout_(*situation.layout),
      goal_(situation.goal),
      weights_(worlds.flood_weights),
      catchments_(worlds, situation.start) {
  for (const Layout::Site& limits : layout_.sites) {
    Site& site = sites_.emplace_back(
        Site{static_cast<float>(1 / limits.capacity_bps), static_cast<float>(1 / limits.capacity_pps)});
    for (const LinkIndex link : limits.links)
      site.thinnest_link_bps =
          std::min(site.thinnest_link_bps, static_cast<float>(layout_.links[link].capacity_bps));
    for (size_t zone = 0; zone < layout_.zones.size(); ++zone) {
      const double km = distance_km(layout_.zones[zone].centre, limits.location);
      site.distance_costs.set(zone, static_cast<float>(cost_of_distance(goal_, km)));
    }
  }
  if (goal_ == Goal::shape) price_large_sources(worlds);
  for (size_t world = 0; world < kLanes; ++world)
    first_unrouted_shares_[world] = catchments_.at(catchments_.nowhere(), world).clients.sum();
  for (size_t site = 0; site < sites_.size(); ++site) {
    for (size_t world = 0; world < kLanes; ++world) {
      sites_[site].first_client_shares[world] = traffic_at(site, world).clients.sum();
      sites_[site].costs[world] = cost_at(site, world);
    }
  }
}

/// Real floods are not even: a few networks each send more than a small site can take. The chance of getting
/// one grows with a site's catchment, so busy clients are best kept at large sites with small catchments.
void Appraisal::price_large_sources(const Worlds& worlds) {
  constexpr int kLargeSources = 40;
  constexpr double kLargestOfCapacity = 0.04;
  constexpr double kOtherLoad = 0.5;
  constexpr double kWeight = 1.5;
  double capacity_bps = 0;
  for (const Layout::Site& site : layout_.sites) capacity_bps += site.capacity_bps;
  for (size_t world = 0; world < kLanes; ++world) {
    float flood_bps = 1;
    for (const Sender& sender : worlds.senders) flood_bps += sender.bits_per_s[world][0];
    per_even_bit_[world] = 1 / flood_bps;
  }
  for (Site& site : sites_) {
    for (int rank = 1; rank <= kLargeSources; ++rank) {
      const double source_bps = capacity_bps * kLargestOfCapacity * std::min(1.0, 2.5 / rank);
      site.large_source_risk +=
          static_cast<float>(kWeight * missed_share_at(kOtherLoad + source_bps * site.per_bit));
    }
  }
}

double Appraisal::pull(std::span<const Pull> pulls) {
  float rise = -kNoRouteCost * kLanes * unrouted_share();
  work_ = catchments_.pull(pulls);
  rise += kNoRouteCost * kLanes * unrouted_share();
  for (const auto& [link, lanes] : catchments_.shifts()) {
    if (link == catchments_.nowhere()) continue;
    const SiteIndex site = layout_.links[link].site;
    if (sites_[site].stale == 0) stale_sites_.push_back(site);
    sites_[site].stale |= lanes;
  }
  for (const SiteIndex site : stale_sites_) {
    for_each_lane(std::exchange(sites_[site].stale, 0), [&](size_t world) {
      const Cost cost = cost_at(site, world);
      const Cost old = std::exchange(sites_[site].costs[world], cost);
      old_costs_.push_back({site, static_cast<std::uint8_t>(world), old});
      rise += (cost.harm - old.harm) + (cost.rest - old.rest);
    });
  }
  stale_sites_.clear();
  work_ += kWorkPerCost * old_costs_.size();
  return rise / kLanes;
}

void Appraisal::keep() {
  catchments_.keep();
  old_costs_.clear();
}

void Appraisal::undo() {
  catchments_.undo();
  for (const auto& [site, world, cost] : old_costs_) sites_[site].costs[world] = cost;
  old_costs_.clear();
}

bool Appraisal::takes_a_route() const {
  constexpr float kRounding = 1e-5F;
  for (size_t world = 0; world < kLanes; ++world) {
    if (catchments_.at(catchments_.nowhere(), world).clients.sum() >
        first_unrouted_shares_[world] + kRounding)
      return true;
  }
  return false;
}

float Appraisal::unrouted_share() const {
  float share = 0;
  for (size_t world = 0; world < kLanes; ++world)
    share += catchments_.at(catchments_.nowhere(), world).clients.sum();
  return std::max(0.0F, share / kLanes);
}

inline Traffic Appraisal::traffic_at(SiteIndex site, size_t world) const {
  Traffic all;
  for (const LinkIndex link : layout_.sites[site].links) all += catchments_.at(link, world);
  return all;
}

/// Packets are dropped first at a full link, and then at a full site.
template <class Harm>
Floods Appraisal::weigh_losses(SiteIndex site, size_t world, const Traffic& all, Harm harm) const {
  const auto passed_by_site = [&](const Traffic& traffic) {
    return 1 / at_least(1, __builtin_elementwise_max(traffic.bits_per_s * sites_[site].per_bit,
                                                     traffic.packets_per_s * sites_[site].per_packet));
  };
  const auto passed_by_link = [&](LinkIndex link, const Traffic& traffic) {
    const auto capacity = static_cast<float>(layout_.links[link].capacity_bps);
    return capacity / at_least(capacity, traffic.bits_per_s);
  };
  if (__builtin_reduce_max(all.bits_per_s) <= sites_[site].thinnest_link_bps)
    return all.clients.sum() * harm(1 - passed_by_site(all));

  Traffic past_links;
  for (const LinkIndex link : layout_.sites[site].links) {
    const Traffic traffic = catchments_.at(link, world);
    const Floods passed = passed_by_link(link, traffic);
    past_links += {traffic.bits_per_s * passed, traffic.packets_per_s * passed};
  }
  const Floods site_passes = passed_by_site(past_links);
  Floods harms{};
  for (const LinkIndex link : layout_.sites[site].links) {
    const Traffic traffic = catchments_.at(link, world);
    harms += traffic.clients.sum() * harm(1 - passed_by_link(link, traffic) * site_passes);
  }
  return harms;
}

Appraisal::Cost Appraisal::cost_at(SiteIndex site, size_t world) const {
  const Site& about = sites_[site];
  const Traffic all = traffic_at(site, world);
  const float clients = all.clients.sum();
  const Floods harms = weigh_losses(site, world, all, [](Floods loss) { return cost_of_loss(loss); });
  const float risk = clients * all.bits_per_s[0] * per_even_bit_[world] * about.large_source_risk;
  // A client that moves is counted where it leaves and where it arrives.
  const float moved = std::abs(clients - about.first_client_shares[world]) / 2;
  return {sum_of(cost_of_harm(harms) * weights_) + risk,
          cost_of_moving(goal_) * moved + all.clients.dot(about.distance_costs)};
}

double Appraisal::harm_at(SiteIndex site) const {
  float harm = 0;
  for (const Cost& cost : sites_[site].costs) harm += cost.harm;
  return harm / kLanes;
}

double Appraisal::fullness_of(LinkIndex link) const {
  float bits_per_s = 0;
  for (size_t world = 0; world < kLanes; ++world) bits_per_s += catchments_.at(link, world).bits_per_s[0];
  return bits_per_s / kLanes * sites_[layout_.links[link].site].per_bit;
}

void Appraisal::add_forecast(Forecast& forecast, double weight) const {
  // A posture is described by the even flood alone.
  const Floods weights = (goal_ == Goal::shape ? Floods{1} : weights_) / kLanes;
  forecast.missed_share += weight * unrouted_share();
  LoadSample mean{.links = std::vector<LinkLoad>(layout_.links.size())};
  for (size_t world = 0; world < kLanes; ++world) {
    for (size_t link = 0; link < mean.links.size(); ++link) {
      mean.links[link].bits_per_s += sum_of(catchments_.at(link, world).bits_per_s * weights);
      mean.links[link].packets_per_s += sum_of(catchments_.at(link, world).packets_per_s * weights);
    }
    for (size_t site = 0; site < sites_.size(); ++site) {
      const Floods misses = weigh_losses(site, world, traffic_at(site, world), missed_share<Floods>);
      forecast.missed_share += weight * std::max(0.0F, sum_of(misses * weights));
    }
  }
  for (size_t site = 0; site < sites_.size(); ++site)
    forecast.utilisation[site] += weight * std::max(0.0, mean.utilisation(layout_, site));
}

}  // namespace seawall::steering
