#include "steering/evidence/loads.hpp"

#include <algorithm>
#include <ranges>

namespace seawall::steering {
namespace {

/// Within two seconds much of the load vanished from some links, and it has since turned up on others. Sites
/// do not report in step, and what a full link discards is counted late, so it takes a few samples to tell.
bool has_jumped(const std::deque<LoadSample>& samples) {
  constexpr double kLeastShare = 0.18;
  if (samples.size() < 6) return false;
  const LoadSample& before = samples.end()[-6];
  const LoadSample& after = samples.end()[-4];
  double vanished = 0;
  for (size_t link = 0; link < after.links.size(); ++link) {
    const double left = std::max(after.links[link].bits_per_s, samples.back().links[link].bits_per_s);
    if (3 * left < before.links[link].bits_per_s) vanished += before.links[link].bits_per_s - left;
  }
  const double total = before.total_bits_per_s();
  return vanished > kLeastShare * total && samples.back().total_bits_per_s() > total - vanished / 2;
}

}  // namespace

LinkLoad& LinkLoad::operator+=(const LinkLoad& more) {
  return *this = {bits_per_s + more.bits_per_s,
                  packets_per_s + more.packets_per_s,
                  clipped || more.clipped,
                  junk_bits_per_s + more.junk_bits_per_s,
                  junk_packets_per_s + more.junk_packets_per_s,
                  clean_bits_per_s + more.clean_bits_per_s,
                  late_bits_per_s + more.late_bits_per_s};
}

LinkLoad LoadSample::total_at(const Layout::Site& site) const {
  LinkLoad total;
  for (const LinkIndex link : site.links) total += links[link];
  return total;
}

double LoadSample::total_bits_per_s() const {
  double total = 0;
  for (const LinkLoad& link : links) total += link.bits_per_s;
  return total;
}

double LoadSample::dropped_bits_per_s() const {
  double junk = 0;
  for (const LinkLoad& link : links) junk += link.bits_per_s - link.clean_bits_per_s;
  return junk;
}

double LoadSample::cpu_utilisation(const Layout& layout, SiteIndex site) const {
  if (clean_capacities_bps.empty()) return 0;
  return total_at(layout.sites[site]).clean_bits_per_s / clean_capacities_bps[site];
}

double LoadSample::utilisation(const Layout& layout, SiteIndex site) const {
  const Layout::Site& limits = layout.sites[site];
  const LinkLoad sum = total_at(limits);
  double fullest_link = 0;
  for (const LinkIndex link : limits.links)
    fullest_link = std::max(fullest_link, links[link].bits_per_s / layout.links[link].capacity_bps);
  return std::max({fullest_link, sum.bits_per_s / limits.capacity_bps,
                   sum.packets_per_s / limits.capacity_pps, cpu_utilisation(layout, site)});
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
         std::max({1.0, sum.bits_per_s / site.capacity_bps, sum.packets_per_s / site.capacity_pps,
                   cpu_utilisation(layout, layout.links[link].site)});
}

bool LoadSample::overloads(const Layout& layout) const {
  for (size_t site = 0; site < layout.sites.size(); ++site) {
    if (utilisation(layout, site) > 1) return true;
  }
  return std::ranges::any_of(links, &LinkLoad::clipped);
}

void LoadLog::record(LoadSample sample) {
  constexpr Duration kMemory = 120s;
  samples_.push_back(std::move(sample));
  if (has_jumped(samples_)) moved_at_ = newest().at;
  while (newest().at - samples_.front().at > kMemory) samples_.pop_front();
}

double LoadLog::quiet_dropped_bits_per_s() const {
  constexpr Duration kLately = 60s;
  std::vector<double> totals;
  for (const LoadSample& sample : samples_) {
    if (newest().at - sample.at <= kLately) totals.push_back(sample.dropped_bits_per_s());
  }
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
