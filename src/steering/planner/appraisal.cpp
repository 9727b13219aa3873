#include "steering/planner/appraisal.hpp"

#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

constexpr size_t kWorkPerCost = 12;
/// Of a policed link's clients, beyond those that its list has no room for: they have not been seen there
/// yet.
constexpr float kUnseenShare = 0.2F;

Floods at_least(float floor, Floods floods) {
  return __builtin_elementwise_max(Floods{} + floor, floods);
}

}  // namespace

Appraisal::Appraisal(const Worlds& worlds, const Situation& situation)
    : layout_(*situation.layout),
      goal_(situation.goal),
      weights_(worlds.flood_weights),
      reliefs_(situation.reliefs),
      catchments_(worlds, situation.start) {
  reliefs_.resize(layout_.links.size());
  for (const Layout::Site& limits : layout_.sites) {
    Site& site = sites_.emplace_back(
        Site{static_cast<float>(1 / limits.capacity_bps), static_cast<float>(1 / limits.capacity_pps)});
    for (const LinkIndex link : limits.links)
      site.thinnest_link_bps =
          std::min(site.thinnest_link_bps, static_cast<float>(layout_.links[link].capacity_bps));
    site.is_filtered =
        std::ranges::any_of(limits.links, [&](LinkIndex link) { return reliefs_[link] != Relief{}; });
    for (size_t zone = 0; zone < layout_.zones.size(); ++zone) {
      const double km = layout_.km_from(zone, limits);
      site.distance_costs.set(zone, static_cast<float>(cost_of_distance(goal_, km)));
    }
  }
  if (goal_ == Goal::shape) price_large_sources(worlds);
  if (goal_ == Goal::relieve && !situation.loads.empty()) price_cpu(situation);
  for (size_t world = 0; world < kLanes; ++world)
    first_unrouted_shares_[world] = catchments_.at(catchments_.nowhere(), world).clients.sum();
  for (size_t site = 0; site < sites_.size(); ++site) {
    for (size_t world = 0; world < kLanes; ++world) {
      sites_[site].first_client_shares[world] = traffic_at(site, world).clients.sum();
      sites_[site].costs[world] = cost_at(site, world);
    }
  }
}

/// A site's CPU goes to its clients, and hardly any to a flood. Their number is only estimated, so it counts
/// as too many just as far as was measured, and not while the last change may still be moving them.
void Appraisal::price_cpu(const Situation& situation) {
  const LoadSample& load = situation.loads.newest();
  const bool is_settled = situation.now - situation.history.newest().began >= situation.settling;
  const double clean_bps = load.total_bits_per_s() - load.dropped_bits_per_s();
  for (size_t site = 0; site < load.clean_capacities_bps.size(); ++site) {
    const double measured = load.cpu_utilisation(layout_, site);
    for (size_t world = 0; world < kLanes; ++world) {
      const double clients = std::max(1e-3F, traffic_at(site, world).clients.sum());
      sites_[site].per_client[world] = static_cast<float>(
          is_settled && measured > 1 ? measured / clients
                                     : std::min(1 / clients, clean_bps / load.clean_capacities_bps[site]));
    }
  }
}

/// Real floods are not even: a few networks each send more than a small site can take, and a site of half the
/// size has about twice as many to fear. The chance of getting one grows with its catchment, so busy clients
/// are best kept at large sites with small catchments.
void Appraisal::price_large_sources(const Worlds& worlds) {
  constexpr double kWeight = 0.1;
  double capacity_bps = 0;
  for (const Layout::Site& site : layout_.sites) capacity_bps += site.capacity_bps;
  for (size_t world = 0; world < kLanes; ++world) {
    float flood_bps = 1;
    for (const Sender& sender : worlds.senders) flood_bps += sender.bits_per_s[world][0];
    large_source_risks_[world] = static_cast<float>(kWeight * capacity_bps / flood_bps);
  }
}

inline float Appraisal::large_source_risk(SiteIndex site, size_t world, const Traffic& all) const {
  const Site& about = sites_[site];
  float exposure = all.clients.sum() * all.bits_per_s[0] * about.per_bit;
  for (const LinkIndex link : layout_.sites[site].links) {
    if (goal_ != Goal::shape || about.thinnest_link_bps * about.per_bit > 0.99F) break;
    const Traffic own = catchments_.at(link, world);
    const float per_bit = 1 / static_cast<float>(layout_.links[link].capacity_bps);
    exposure += own.clients.sum() * own.bits_per_s[0] * std::max(0.0F, per_bit - about.per_bit);
  }
  return exposure * large_source_risks_[world];
}

double Appraisal::apply(std::span<const LinkAction> changes) {
  float rise = -kNoRouteCost * kLanes * unrouted_share();
  work_ = catchments_.apply(changes);
  rise += kNoRouteCost * kLanes * unrouted_share() + catchments_.path_price_rise();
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

inline Floods Appraisal::fullness_of(SiteIndex site, const Traffic& traffic) const {
  return __builtin_elementwise_max(traffic.bits_per_s * sites_[site].per_bit,
                                   traffic.packets_per_s * sites_[site].per_packet);
}

inline Traffic Appraisal::filtered(LinkIndex link, size_t world, bool tightest) const {
  Traffic traffic = catchments_.at(link, world);
  const Relief& relief = reliefs_[link];
  traffic.bits_per_s *= relief.bits_kept;
  traffic.packets_per_s *= relief.packets_kept;
  if (!tightest || !relief.polices) return traffic;
  const Floods rest =
      Relief::kLeastRest / at_least(Relief::kLeastRest, fullness_of(layout_.links[link].site, traffic));
  const Floods kept = __builtin_elementwise_min(Floods{} + 1, rest + relief.leaked_share);
  return {traffic.bits_per_s * kept, traffic.packets_per_s * kept, traffic.clients};
}

/// Packets are dropped first by a neighbour's filters, then at a full link, and then at a full site. A
/// policer spares all the clients but those that it does not know, who share with the flood what room there
/// is.
template <class Harm>
Floods Appraisal::weigh_losses(SiteIndex site, size_t world, const Traffic& all, Harm harm) const {
  const auto passed_by_link = [&](LinkIndex link, const Traffic& traffic) {
    const auto capacity = static_cast<float>(layout_.links[link].capacity_bps);
    return capacity / at_least(capacity, traffic.bits_per_s);
  };
  const float cpu_excess = std::max(1.0F, all.clients.sum() * sites_[site].per_client[world]);
  if (__builtin_reduce_max(all.bits_per_s) <= sites_[site].thinnest_link_bps) {
    const Floods fullness = fullness_of(site, all);
    if (!sites_[site].is_filtered || __builtin_reduce_max(fullness) <= 1)
      return all.clients.sum() * harm(1 - 1 / at_least(cpu_excess, fullness));
  }

  Traffic past_links;
  for (const LinkIndex link : layout_.sites[site].links) {
    const Traffic traffic = filtered(link, world, true);
    const Floods passed = passed_by_link(link, traffic);
    past_links += {traffic.bits_per_s * passed, traffic.packets_per_s * passed};
  }
  const Floods fullness = fullness_of(site, past_links);
  const Floods site_passes = 1 / at_least(cpu_excess, fullness);
  Floods harms{};
  for (const LinkIndex link : layout_.sites[site].links) {
    const Traffic traffic = filtered(link, world, true);
    const Floods passes = passed_by_link(link, traffic) * site_passes;
    Floods suffered = harm(1 - passes);
    if (reliefs_[link].polices) {
      const Traffic whole = filtered(link, world, false);
      const Floods room = Relief::kLeastRest + at_least(0, 1 - fullness);
      const Floods rest_passes = __builtin_elementwise_min(
          passed_by_link(link, whole), room / __builtin_elementwise_max(room, fullness_of(site, whole)));
      suffered += std::min(1.0F, reliefs_[link].unlisted_share + kUnseenShare) *
                  at_least(0, harm(1 - rest_passes * site_passes) - suffered);
    }
    harms += traffic.clients.sum() * suffered;
  }
  return harms;
}

Appraisal::Cost Appraisal::cost_at(SiteIndex site, size_t world) const {
  const Site& about = sites_[site];
  const Traffic all = traffic_at(site, world);
  const float clients = all.clients.sum();
  const Floods harms = weigh_losses(site, world, all, [](Floods loss) { return cost_of_loss(loss); });
  // A client that moves is counted where it leaves and where it arrives.
  const float moved = std::abs(clients - about.first_client_shares[world]) / 2;
  return {sum_of(cost_of_harm(goal_, harms) * weights_) + large_source_risk(site, world, all),
          kMovingCost * moved + all.clients.dot(about.distance_costs)};
}

double Appraisal::harm_at(SiteIndex site) const {
  float harm = 0;
  for (const Cost& cost : sites_[site].costs) harm += cost.harm;
  return harm / kLanes;
}

double Appraisal::fullness_of(LinkIndex link) const {
  float bits_per_s = 0;
  for (size_t world = 0; world < kLanes; ++world) bits_per_s += filtered(link, world, true).bits_per_s[0];
  return bits_per_s / kLanes * sites_[layout_.links[link].site].per_bit;
}

void Appraisal::add_forecast(Forecast& forecast, double weight) const {
  // A baseline is described by the even flood alone.
  const Floods weights = (goal_ == Goal::shape ? Floods{1} : weights_) / kLanes;
  forecast.missed_share += weight * unrouted_share();
  LoadSample mean{.links = std::vector<LinkLoad>(layout_.links.size())};
  for (size_t world = 0; world < kLanes; ++world) {
    for (size_t link = 0; link < mean.links.size(); ++link) {
      const Traffic traffic = filtered(link, world, true);
      mean.links[link].bits_per_s += sum_of(traffic.bits_per_s * weights);
      mean.links[link].packets_per_s += sum_of(traffic.packets_per_s * weights);
    }
    for (size_t site = 0; site < sites_.size(); ++site) {
      const Floods misses = weigh_losses(site, world, traffic_at(site, world), missed_share<Floods>);
      forecast.missed_share += weight * std::max(0.0F, sum_of(misses * weights));
    }
  }
  for (size_t site = 0; site < sites_.size(); ++site) {
    double cpu = 0;
    for (size_t world = 0; world < kLanes; ++world)
      cpu += traffic_at(site, world).clients.sum() * sites_[site].per_client[world] / kLanes;
    forecast.utilisation[site] += weight * std::max({0.0, cpu, mean.utilisation(layout_, site)});
  }
}

}  // namespace seawall::steering
