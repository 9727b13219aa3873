#include "steering/planner/limits.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::steering {

/// Under attack one live site in twenty may go dark, with a fifth of the capacity at most. Half must keep a
/// transit for each family, and two at least, so that every network has a route even after another failure.
Limits::Limits(const Situation& situation) : situation_(situation), layout_(*situation.layout) {
  ExportActions most = situation.start;
  for (size_t link = 0; link < most.size(); ++link) {
    if (!situation.fixed[link]) most[link] = ExportAction::announce;
  }
  int live_sites = 0;
  double live_bps = 0;
  for (size_t site = 0; site < layout_.sites.size(); ++site) {
    count(site, situation.start, 1);
    count(site, most, -1);
    if (layout_.is_dark(site, most)) continue;
    ++live_sites;
    live_bps += layout_.sites[site].capacity_bps;
  }
  for (size_t i = 0; i < announce::kFamilies.size(); ++i) {
    const int transit_sites = situation.sites_with_transit(announce::kFamilies[i], most);
    balance_.missing_transit_sites[i] -= std::max(0, transit_sites - std::max(2, transit_sites / 2));
  }
  if (situation.goal != Goal::relieve) return;
  balance_.excess_dark_sites -= live_sites / 20;
  balance_.excess_dark_bps -= std::llround(live_bps / 5);
}

void Limits::set(ExportActions& actions, LinkIndex link, ExportAction action) {
  count(layout_.links[link].site, actions, -1);
  actions[link] = action;
  count(layout_.links[link].site, actions, 1);
}

Breach Limits::breach() const {
  return {{std::max(0, balance_.missing_transit_sites[0]), std::max(0, balance_.missing_transit_sites[1])},
          std::max(0, balance_.excess_dark_sites),
          std::max<std::int64_t>(0, balance_.excess_dark_bps)};
}

void Limits::count(SiteIndex site, const ExportActions& actions, int sign) {
  for (size_t i = 0; i < announce::kFamilies.size(); ++i) {
    if (!situation_.has_transit(site, announce::kFamilies[i], actions))
      balance_.missing_transit_sites[i] += sign;
  }
  if (!layout_.is_dark(site, actions)) return;
  balance_.excess_dark_sites += sign;
  balance_.excess_dark_bps += sign * std::llround(layout_.sites[site].capacity_bps);
}

}  // namespace seawall::steering
