#include "lab/world/wire/congestion.hpp"

#include <numeric>

#include "lab/internet/links.hpp"

namespace seawall::lab::world {
namespace {

/// Clean traffic is averaged over about this long, since at the lab's scale one request is a burst.
constexpr double kCleanSmoothingS = 1;
/// A mix follows about this many of the latest packets, for an error near 2%, but is never older than a
/// few updates.
constexpr double kMixPackets = 2000;
constexpr double kMostKeptOfMix = 0.8;

}  // namespace

void Congestion::Mix::follow(const Treated& totals) {
  const double fresh =
      (std::reduce(totals.begin(), totals.end()) - std::reduce(so_far.begin(), so_far.end())).packets;
  if (fresh == 0) return;
  const double kept = std::min(kMostKeptOfMix, std::exp(-fresh / kMixPackets));
  for (size_t i = 0; i < kTreatmentCount; ++i) recent[i] = recent[i] * kept + (totals[i] - so_far[i]);
  so_far = totals;
}

Volume Congestion::Mix::part(Volume rate, Treatment treatment) const {
  const Volume all = std::reduce(recent.begin(), recent.end());
  if (all.packets == 0) return treatment == Treatment::pass ? rate : Volume{};
  const Volume& some = recent[static_cast<size_t>(treatment)];
  return {rate.packets * some.packets / all.packets, rate.bytes * some.bytes / all.bytes};
}

void Congestion::LinkRates::police() {
  if (!flows) return;
  const Volume policed = clean_mix.part(clean, Treatment::police) + flood_mix.part(flood, Treatment::police);
  const double limit = policed_bytes_per_s(*flows);
  policer_pass = limit > 0 && policed.bytes > limit ? limit / policed.bytes : 1;
}

Volume Congestion::LinkRates::left(Volume rate, const Mix& mix) const {
  return flows ? mix.part(rate, Treatment::pass) + mix.part(rate, Treatment::police) * policer_pass : rate;
}

Congestion::Congestion(const Layout& layout, const traffic::Population& population)
    : layout_(layout),
      population_(population),
      rates_(layout.topology.links.size()),
      totals_(layout.topology.links.size()),
      machine_shares_(layout.topology.sites.size(), 1) {}

void Congestion::add_attack(const scenario::Attack& attack, double zero_s) {
  floods_.push_back({{layout_.topology, attack, layout_.scenario.seed, floods_.size()},
                     zero_s,
                     std::make_shared<Forge>(layout_, population_, attack)});
}

void Congestion::set_flows(LinkIndex link, SharedFlowRoutes flows, const Treated& clean,
                           const Treated& flood) {
  rates_[link].flows = std::move(flows);
  rates_[link].clean_mix.follow(clean);
  rates_[link].flood_mix.follow(flood);
}

std::vector<LinkCondition> Congestion::update(double now_s, const Routes& routes,
                                              const std::vector<Volume>& clean) {
  account(now_s - updated_s_.value_or(now_s), clean);
  updated_s_ = now_s;

  std::vector<LinkCondition> links(rates_.size());
  for (LinkRates& rates : rates_) rates.flood = {};
  for (Flood& flood : floods_) route_flood(flood, now_s, routes, links);

  std::vector<internet::Rate> full_size;
  for (LinkRates& rates : rates_) {
    rates.police();
    const Volume offered =
        (rates.left(rates.clean, rates.clean_mix) + rates.left(rates.flood, rates.flood_mix)) *
        layout_.flood_scale;
    full_size.push_back({offered.bytes * 8, offered.packets});
  }
  const internet::Links limited(layout_.topology, std::move(full_size), machine_shares_);
  utilisation_ = limited.utilisation;
  for (LinkIndex link = 0; link < links.size(); ++link) {
    links[link].pass = rates_[link].pass = limited.pass[link];
    links[link].flows = rates_[link].flows;
    links[link].policer_pass = rates_[link].policer_pass;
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
    const Volume flood = rates.left(rates.flood, rates.flood_mix) * span_s;
    const Volume offered = rates.left(fresh, rates.clean_mix) + flood;
    totals_[link].offered += offered;
    totals_[link].passed += offered * rates.pass;
    totals_[link].flood_offered += rates.flood.packets * span_s;
    totals_[link].flood_upstream += rates.flood.packets * span_s - flood.packets;
    totals_[link].flood_passed += flood.packets * rates.pass;
    rates.clean = rates.clean * (1 - weight) + fresh * (weight / span_s);
  }
}

void Congestion::route_flood(Flood& flood, double now_s, const Routes& routes,
                             std::vector<LinkCondition>& links) {
  const scenario::Attack& attack = flood.waves.attack();
  const double at_s = now_s - flood.zero_s;
  const Volume rate =
      Volume{attack.mpps * 1e6, attack.gbps * 1e9 / 8} * (attack.intensity(at_s) / layout_.flood_scale);
  if (rate.packets <= 0) return;
  const std::vector<internet::AttackSource>& sources = flood.waves.sources_at(at_s, routes[internet::kIpv4]);
  for (const Family family : layout_.families()) {
    const Volume of_family = rate * (family == internet::kIpv6 ? attack.ipv6_share : 1 - attack.ipv6_share);
    for (const internet::AttackSource& source : sources) {
      const LinkIndex link = routes[family][source.network].link;
      if (link == internet::kNoLink || of_family.packets * source.share <= 0) continue;
      auto& streams = links[link].flood;
      if (streams.empty() || streams.back().forge != flood.forge || streams.back().family != family)
        streams.push_back({.forge = flood.forge, .family = family});
      FloodStream& stream = streams.back();
      stream.picks.add(stream.sources.size(), source.share);
      stream.sources.push_back(source);
      stream.pps += of_family.packets * source.share;
      rates_[link].flood += of_family * source.share;
    }
  }
}

double Congestion::flood_pps(SiteIndex site) const {
  double pps = 0;
  for (const LinkIndex link : layout_.topology.sites[site].links) pps += rates_[link].flood.packets;
  return pps;
}

}  // namespace seawall::lab::world
