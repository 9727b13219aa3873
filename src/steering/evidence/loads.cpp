#include "steering/evidence/loads.hpp"

#include <algorithm>
#include <ranges>

namespace seawall::steering {

double LoadSample::total_bits_per_s() const {
  double total = 0;
  for (const LinkLoad& link : links) total += link.bits_per_s;
  return total;
}

double LoadSample::junk_bits_per_s() const {
  double junk = 0;
  for (const LinkLoad& link : links) junk += link.bits_per_s - link.clean_bits_per_s;
  return junk;
}

double LoadSample::utilisation(const Layout& layout, SiteIndex site) const {
  const Layout::Site& limits = layout.sites[site];
  LinkLoad sum;
  double fullest_link = 0;
  for (const LinkIndex link : limits.links) {
    sum.bits_per_s += links[link].bits_per_s;
    sum.packets_per_s += links[link].packets_per_s;
    fullest_link = std::max(fullest_link, links[link].bits_per_s / layout.links[link].capacity_bps);
  }
  return std::max(
      {fullest_link, sum.bits_per_s / limits.capacity_bps, sum.packets_per_s / limits.capacity_pps});
}

double LoadSample::passed_share(const Layout& layout, LinkIndex link) const {
  const auto passed_by = [&](LinkIndex some) {
    return 1 / std::max(1.0, links[some].bits_per_s / layout.links[some].capacity_bps);
  };
  const Layout::Site& site = layout.sites[layout.links[link].site];
  LinkLoad sum;
  for (const LinkIndex own : site.links) {
    sum.bits_per_s += links[own].bits_per_s * passed_by(own);
    sum.packets_per_s += links[own].packets_per_s * passed_by(own);
  }
  return passed_by(link) /
         std::max({1.0, sum.bits_per_s / site.capacity_bps, sum.packets_per_s / site.capacity_pps});
}

bool LoadSample::overloads(const Layout& layout) const {
  for (size_t site = 0; site < layout.sites.size(); ++site) {
    if (utilisation(layout, site) > 1) return true;
  }
  return std::ranges::any_of(links, &LinkLoad::clipped);
}

void LoadLog::record(LoadSample sample) {
  constexpr Duration kMemory = 60s;
  samples_.push_back(std::move(sample));
  while (newest().at - samples_.front().at > kMemory) samples_.pop_front();
}

double LoadLog::quiet_junk_bits_per_s() const {
  std::vector<double> totals(samples_.size());
  std::ranges::transform(samples_, totals.begin(), &LoadSample::junk_bits_per_s);
  std::ranges::sort(totals);
  return totals[totals.size() / 4];
}

bool LoadLog::ramping() const {
  return samples_.size() < 2 ||
         newest().total_bits_per_s() > 1.1 * samples_[samples_.size() - 2].total_bits_per_s();
}

std::vector<const LoadSample*> LoadLog::at_full_strength() const {
  // A level that has held for several seconds is the flood's strength now, even if it was higher before.
  constexpr size_t kRecent = 8;
  double peak = 0;
  for (size_t back = 1; back <= std::min(kRecent, samples_.size()); ++back) {
    peak = std::max(peak, samples_[samples_.size() - back].total_bits_per_s());
  }
  std::vector<const LoadSample*> strong;
  for (const LoadSample& sample : std::views::reverse(samples_)) {
    if (sample.total_bits_per_s() >= 0.8 * peak) strong.push_back(&sample);
  }
  return strong;
}

}  // namespace seawall::steering
