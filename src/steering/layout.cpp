#include "steering/layout.hpp"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/error.hpp"

namespace seawall::steering {
namespace {

constexpr std::array<std::string_view, kActionCount> kActionNames{"announce", "prepend-1", "prepend-2",
                                                                  "prepend-3", "withdraw"};
constexpr double kZoneWidthKm = 3000;

/// Merges the two closest groups, by mean distance between their sites, until none are close and few are
/// left.
std::vector<std::vector<SiteIndex>> cluster(const std::vector<Layout::Site>& sites) {
  std::vector<std::vector<SiteIndex>> groups;
  std::vector<std::vector<double>> km(sites.size());
  for (size_t a = 0; a < sites.size(); ++a) {
    groups.push_back({static_cast<SiteIndex>(a)});
    for (const Layout::Site& other : sites) km[a].push_back(distance_km(sites[a].location, other.location));
  }
  for (size_t left = sites.size();; --left) {
    std::tuple<double, size_t, size_t> closest{left > kMaxZones ? INFINITY : kZoneWidthKm, 0, 0};
    for (size_t a = 0; a < groups.size(); ++a) {
      for (size_t b = 0; b < a && !groups[a].empty(); ++b) {
        if (!groups[b].empty()) closest = std::min(closest, {km[a][b], a, b});
      }
    }
    const auto [gap_km, from, into] = closest;
    if (from == into) break;
    const double part =
        static_cast<double>(groups[from].size()) / (groups[from].size() + groups[into].size());
    for (size_t other = 0; other < groups.size(); ++other) {
      km[into][other] = km[other][into] = std::lerp(km[into][other], km[from][other], part);
    }
    groups[into].insert(groups[into].end(), groups[from].begin(), groups[from].end());
    groups[from].clear();
  }
  std::erase_if(groups, [](const auto& group) { return group.empty(); });
  return groups;
}

Location centre_of(const std::vector<SiteIndex>& group, const std::vector<Layout::Site>& sites) {
  const auto total_km = [&](SiteIndex from) {
    double sum = 0;
    for (const SiteIndex to : group) sum += distance_km(sites[from].location, sites[to].location);
    return sum;
  };
  return sites[std::ranges::min(group, {}, total_km)].location;
}

}  // namespace

std::string_view to_string(ExportAction action) {
  return kActionNames[static_cast<size_t>(action)];
}

ExportAction parse_action(std::string_view text) {
  const auto* found = std::ranges::find(kActionNames, absl::AsciiStrToLower(std::string(text)));
  if (found == kActionNames.end())
    throw InputError("\"{}\" is not one of {}", text, fmt::join(kActionNames, ", "));
  return static_cast<ExportAction>(found - kActionNames.begin());
}

Layout::Layout(const std::vector<config::Site>& configured, announce::RuleCounts counts)
    : rule_counts(counts) {
  for (const config::Site& from : configured) {
    const auto index = static_cast<SiteIndex>(sites.size());
    Site& site = sites.emplace_back(
        Site{from.name, from.location, from.capacity_gbps * 1e9, from.capacity_mpps * 1e6});
    for (const config::Neighbour& neighbour : from.neighbours) {
      site.links.push_back(links.size());
      links.push_back({neighbour.name, index, neighbour.asn, neighbour.relation == config::Relation::transit,
                       neighbour.capacity_gbps > 0 ? neighbour.capacity_gbps * 1e9 : site.capacity_bps,
                       neighbour.bgp.graceful_shutdown_s > 0});
      links.back().filter_rules = announce::rule_budget(from, neighbour);
    }
  }
  if (links.size() > kMaxLinks)
    throw InputError("steering takes at most {} BGP neighbours in all", kMaxLinks);
  std::map<config::Asn, NeighbourIndex> numbers;
  for (size_t link = 0; link < links.size(); ++link) {
    links[link].neighbour = numbers.try_emplace(links[link].asn, numbers.size()).first->second;
    neighbours.resize(numbers.size());
    neighbours[links[link].neighbour].push_back(link);
  }
  for (const std::vector<SiteIndex>& group : cluster(sites)) {
    for (const SiteIndex site : group) sites[site].zone = zones.size();
    zones.push_back({group, centre_of(group, sites)});
  }
}

std::optional<SiteIndex> Layout::find_site(std::string_view name) const {
  const auto found = std::ranges::find(sites, name, &Site::name);
  return found == sites.end() ? std::nullopt : std::optional<SiteIndex>(found - sites.begin());
}

std::optional<LinkIndex> Layout::find_link(std::string_view name) const {
  const size_t slash = name.find('/');
  const auto site = find_site(name.substr(0, slash));
  if (!site || slash == std::string_view::npos) return std::nullopt;
  for (const LinkIndex link : sites[*site].links) {
    if (links[link].name == name.substr(slash + 1)) return link;
  }
  return std::nullopt;
}

std::string Layout::link_name(LinkIndex link) const {
  return sites[links[link].site].name + "/" + links[link].name;
}

double Layout::km_from(ZoneIndex zone, const Site& site) const {
  const Zone& from = zones[zone];
  if (site.zone != zone) return distance_km(from.centre, site.location);
  double sum = 0;
  for (const SiteIndex member : from.sites) sum += distance_km(from.centre, sites[member].location);
  return sum / static_cast<double>(from.sites.size());
}

bool Layout::is_dark(SiteIndex site, const ExportActions& actions) const {
  return std::ranges::all_of(sites[site].links,
                             [&](LinkIndex link) { return actions[link] == ExportAction::withdraw; });
}

bool Layout::has_transit(SiteIndex site, const ExportActions& actions) const {
  return std::ranges::any_of(sites[site].links, [&](LinkIndex link) {
    return links[link].transit && actions[link] != ExportAction::withdraw;
  });
}

size_t Layout::sites_with_transit(const ExportActions& actions) const {
  size_t count = 0;
  for (size_t site = 0; site < sites.size(); ++site) count += has_transit(site, actions);
  return count;
}

}  // namespace seawall::steering
