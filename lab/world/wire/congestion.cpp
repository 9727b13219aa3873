#include "lab/world/wire/congestion.hpp"

#include "lab/internet/links.hpp"

namespace seawall::lab::world {
namespace {

/// Clean traffic is averaged over about this long, since at the lab's scale one request is a burst.
constexpr double kCleanSmoothingS = 1;

}  // namespace

Congestion::Congestion(const Layout& layout, const traffic::Population& population)
    : layout_(layout),
      population_(population),
      rates_(layout.topology.links.size()),
      totals_(layout.topology.links.size()) {}

void Congestion::add_attack(const scenario::Attack& attack, double zero_s) {
  floods_.push_back({{layout_.topology, attack, layout_.scenario.seed, floods_.size()},
                     zero_s,
                     std::make_shared<Forge>(layout_, population_, attack)});
}

std::vector<LinkCondition> Congestion::update(double now_s, const std::vector<internet::Route>& routes,
                                              const std::vector<Volume>& clean) {
  account(now_s - updated_s_.value_or(now_s), clean);
  updated_s_ = now_s;

  std::vector<LinkCondition> links(rates_.size());
  for (LinkRates& rates : rates_) rates.flood = {};
  for (Flood& flood : floods_) route_flood(flood, now_s, routes, links);

  std::vector<internet::Rate> full_size;
  for (const LinkRates& rates : rates_) {
    const Volume offered = (rates.clean + rates.flood) * layout_.flood_scale;
    full_size.push_back({offered.bytes * 8, offered.packets});
  }
  const internet::Links limited(layout_.topology, std::move(full_size));
  utilisation_ = limited.utilisation;
  for (LinkIndex link = 0; link < links.size(); ++link) {
    links[link].pass = rates_[link].pass = limited.pass[link];
    for (FloodStream& stream : links[link].flood) stream.pps *= rates_[link].pass;
  }
  return links;
}

void Congestion::account(double span_s, const std::vector<Volume>& clean) {
  if (span_s <= 0) return;
  const double weight = 1 - std::exp(-span_s / kCleanSmoothingS);
  for (LinkIndex link = 0; link < rates_.size(); ++link) {
    LinkRates& rates = rates_[link];
    Volume fresh = clean[link] - std::exchange(rates.clean_so_far, clean[link]);
    fresh.bytes += internet::kWireBytesPerFrame * fresh.packets;
    const Volume flood = rates.flood * span_s;
    totals_[link].offered += fresh + flood;
    totals_[link].passed += (fresh + flood) * rates.pass;
    totals_[link].flood_offered += flood.packets;
    totals_[link].flood_passed += flood.packets * rates.pass;
    rates.clean = rates.clean * (1 - weight) + fresh * (weight / span_s);
  }
}

void Congestion::route_flood(Flood& flood, double now_s, const std::vector<internet::Route>& routes,
                             std::vector<LinkCondition>& links) {
  const scenario::Attack& attack = flood.waves.attack();
  const double at_s = now_s - flood.zero_s;
  const Volume rate =
      Volume{attack.mpps * 1e6, attack.gbps * 1e9 / 8} * (attack.intensity(at_s) / layout_.flood_scale);
  if (rate.packets <= 0) return;
  for (const internet::AttackSource& source : flood.waves.sources_at(at_s)) {
    const LinkIndex link = routes[source.network].link;
    if (link == internet::kNoLink || source.share <= 0) continue;
    auto& streams = links[link].flood;
    if (streams.empty() || streams.back().forge != flood.forge) streams.push_back({.forge = flood.forge});
    FloodStream& stream = streams.back();
    stream.picks.add(stream.sources.size(), source.share);
    stream.sources.push_back(source);
    stream.pps += rate.packets * source.share;
    rates_[link].flood += rate * source.share;
  }
}

double Congestion::flood_pps(SiteIndex site) const {
  double pps = 0;
  for (const LinkIndex link : layout_.topology.sites[site].links) pps += rates_[link].flood.packets;
  return pps;
}

}  // namespace seawall::lab::world
