#include "steering/evidence/shortages.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::steering {
namespace {

constexpr double kShortAboveLateShare = 0.05;
constexpr int kTicksToSuspect = 3;
constexpr int kTicksToLast = 15;
constexpr int kMostTicks = 20;
constexpr double kPeakKeptEachTick = 0.999;
constexpr Duration kMemory = 4min;  // Less than a hold-down, so that no baseline is shaped by a shortage.
constexpr Duration kWaitAfterWidespread = 30s;

}  // namespace

std::vector<double> Shortages::record(const LoadSample& sample, const Layout& layout) {
  sites_.resize(layout.sites.size());
  for (SiteIndex index = 0; Site & site : sites_) {
    const LinkLoad load = sample.total_at(layout.sites[index++]);
    const bool is_short = load.late_bits_per_s > kShortAboveLateShare * load.clean_bits_per_s;
    site.offered_bps = load.clean_bits_per_s;
    site.carried_bps = std::lerp(site.carried_bps, load.clean_bits_per_s - load.late_bits_per_s, 0.25);
    site.short_ticks = std::clamp(site.short_ticks + (is_short ? 1 : -1), 0, kMostTicks);
    most_carried_bps_ = std::max(most_carried_bps_, site.carried_bps);
    if (is_short && site.short_ticks >= kTicksToLast) {
      site.capacity_bps = std::max(1.0, site.carried_bps);
      known_until_ = sample.at + kMemory;
    } else if (site.capacity_bps > 0) {
      site.capacity_bps = std::max(site.capacity_bps, site.offered_bps);
    }
  }
  most_carried_bps_ *= kPeakKeptEachTick;

  if (is_widespread()) ignored_until_ = sample.at + kWaitAfterWidespread;
  if (sample.at >= known_until_ || sample.at < ignored_until_) {
    for (Site& site : sites_) site.capacity_bps = 0;
    known_until_ = {};
    return {};
  }
  // No site is trusted with more than some site has carried, or a load that fits nowhere would be passed
  // around.
  std::vector<double> capacities(sites_.size());
  std::ranges::transform(sites_, capacities.begin(), [this](const Site& site) {
    return site.capacity_bps > 0 ? site.capacity_bps : std::max({1.0, most_carried_bps_, site.offered_bps});
  });
  return capacities;
}

/// Whether, leaving the busiest short site aside, over a quarter of the traffic is at short sites. Then the
/// whole mesh is too small, or its sites share a machine, and moving clients would gain nothing.
bool Shortages::is_widespread() const {
  double all_bps = 0;
  double short_bps = 0;
  double busiest_bps = 0;
  for (const Site& site : sites_) {
    all_bps += site.offered_bps;
    if (site.short_ticks < kTicksToSuspect) continue;
    short_bps += site.offered_bps;
    busiest_bps = std::max(busiest_bps, site.offered_bps);
  }
  return 4 * (short_bps - busiest_bps) > all_bps - busiest_bps;
}

}  // namespace seawall::steering
