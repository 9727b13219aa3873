#include "steering/upstream/filter_planner.hpp"

#include <algorithm>
#include <ranges>

namespace seawall::steering {
namespace {

constexpr Duration kTimeToEnforce = 12s;
constexpr Duration kListEvery = 4s;
/// Less than this share of a link's capacity is no evidence of anything.
constexpr double kTellingShare = 0.05;
constexpr double kFullestWanted = 0.9;
constexpr double kBrimming = 0.97;
constexpr double kRateTolerance = 1.15;
/// A policer hides how much it drops, and the planner must not take the flood behind it for a small one.
constexpr double kHiddenByPolicer = 1.5;  // Times its rate.
/// Of a flood, until more is seen to pass: it forges listed addresses, or comes from inside those networks.
constexpr double kLeakedShare = 0.25;

double share_of(double part, double whole) {
  return std::clamp(part / std::max(1.0, whole), 0.0, 0.99);
}

/// What a policer that is at its rate is taken to drop.
double hidden_bps(const Upstream& upstream, LinkIndex link, const LoadSample& loads) {
  return upstream.is_at_rate(link, loads) ? kHiddenByPolicer * *upstream.filters[link].rest_bps : 0;
}

bool may_police(const Upstream& upstream, const Layout& layout, LinkIndex link) {
  const announce::RuleCounts& counts = layout.rule_counts;
  return upstream.enforcement[link] != Enforcement::ignores &&
         layout.links[link].filter_rules >= counts.junk + counts.rest + counts.known_client;
}

}  // namespace

std::string_view to_string(Enforcement enforcement) {
  return std::array{"unknown", "enforces", "ignores"}[static_cast<size_t>(enforcement)];
}

bool Upstream::is_at_rate(LinkIndex link, const LoadSample& loads) const {
  return loads.links[link].bits_per_s * kRateTolerance > filters[link].rest_bps.value_or(INFINITY);
}

bool Upstream::holds_back(const LoadSample& loads) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, filters.size()),
                             [&](LinkIndex link) { return is_at_rate(link, loads); });
}

FilterPlanner::FilterPlanner(const Layout& layout, Instant now)
    : links_(layout.links.size(), {now, now}), listed_at_(now - kListEvery) {}

bool FilterPlanner::tick(Upstream& upstream, const Layout& layout, const LoadSample& loads,
                         bool under_attack) {
  const std::pair before(upstream.filters, upstream.enforcement);
  // A neighbour that ignored us gets another chance in the next flood.
  if (std::exchange(was_under_attack_, under_attack) && !under_attack)
    std::ranges::replace(upstream.enforcement, Enforcement::ignores, Enforcement::unknown);
  learn(upstream, layout, loads);
  ask(upstream, layout, loads, under_attack);
  return before.first != upstream.filters || before.second != upstream.enforcement;
}

void FilterPlanner::learn(Upstream& upstream, const Layout& layout, const LoadSample& loads) {
  mix_ = {};
  for (size_t link = 0; link < links_.size(); ++link) {
    if (upstream.enforcement[link] != Enforcement::enforces && loads.links[link].junk_bits_per_s > 0)
      mix_ += loads.links[link];
  }
  for (size_t link = 0; link < links_.size(); ++link) {
    links_[link].peak_bps = std::max(links_[link].peak_bps, loads.links[link].bits_per_s);
    const Enforcement shown = evidence_of(upstream.filters[link], layout, link, loads);
    if (shown == Enforcement::unknown) continue;
    upstream.enforcement[link] = shown;
    // Until another link to that neighbour has carried enough to tell, it is taken to do the same.
    for (const LinkIndex sibling : layout.siblings_of(link)) {
      if (upstream.enforcement[sibling] == Enforcement::unknown && upstream.filters[sibling].drop_junk)
        upstream.enforcement[sibling] = shown;
    }
  }
}

Enforcement FilterPlanner::evidence_of(const UpstreamFilter& filter, const Layout& layout, LinkIndex link,
                                       const LoadSample& loads) const {
  const Link& about = links_[link];
  const LinkLoad& load = loads.links[link];
  const double telling_bps = kTellingShare * layout.links[link].capacity_bps;
  if (!filter.drop_junk || loads.at - about.asked_at < kTimeToEnforce) return Enforcement::unknown;
  if (load.junk_bits_per_s > telling_bps) return Enforcement::ignores;
  const double usual_junk_bps = load.bits_per_s * share_of(mix_.junk_bits_per_s, mix_.bits_per_s);
  if (usual_junk_bps > telling_bps && load.junk_bits_per_s < usual_junk_bps / 10)
    return Enforcement::enforces;

  // A flood of pure TCP shows only whether the policer works.
  if (!filter.rest_bps || loads.at - about.rate_set_at < kTimeToEnforce) return Enforcement::unknown;
  if (about.peak_bps < 1.5 * layout.rule_counts.rest * *filter.rest_bps) return Enforcement::unknown;
  if (load.bits_per_s > 0.8 * about.peak_bps) return Enforcement::ignores;
  return load.bits_per_s > *filter.rest_bps / kRateTolerance ? Enforcement::enforces : Enforcement::unknown;
}

void FilterPlanner::ask(Upstream& upstream, const Layout& layout, const LoadSample& loads,
                        bool under_attack) {
  const announce::RuleCounts& counts = layout.rule_counts;
  std::vector<size_t> sizes(links_.size());
  bool needs_lists = loads.at - listed_at_ >= kListEvery;
  for (size_t link = 0; link < links_.size(); ++link) {
    UpstreamFilter& filter = upstream.filters[link];
    Link& about = links_[link];
    const int budget = layout.links[link].filter_rules;
    if (!std::exchange(filter.drop_junk, budget >= counts.junk)) about.asked_at = loads.at;
    if (!under_attack || !may_police(upstream, layout, link)) {
      filter = {filter.drop_junk};
      continue;
    }
    sizes[link] = (budget - counts.junk - counts.rest) / counts.known_client;
    needs_lists = needs_lists || !filter.rest_bps || filter.known_clients.size() > sizes[link];
    const double rest_bps = rest_for(upstream, layout, link, loads);
    if (filter.rest_bps &&
        (loads.at - about.rate_set_at < kTimeToEnforce ||
         std::max(rest_bps / *filter.rest_bps, *filter.rest_bps / rest_bps) < kRateTolerance))
      continue;
    about.rate_set_at = loads.at;
    about.peak_bps = 0;
    filter.rest_bps = rest_bps;
  }
  if (!needs_lists || std::ranges::all_of(sizes, std::logical_not<>())) return;
  listed_at_ = loads.at;
  for (size_t link = 0; ClientPrefixes::List & list : upstream.clients.lists(layout, sizes)) {
    upstream.filters[link].known_clients = std::move(list.prefixes);
    links_[link++].unlisted_share = list.unlisted_share;
  }
}

/// What the link carries now, plus its part of the site's room, or less its part of the excess.
double FilterPlanner::rest_for(const Upstream& upstream, const Layout& layout, LinkIndex link,
                               const LoadSample& loads) const {
  const Layout::Site& site = layout.sites[layout.links[link].site];
  const auto fullness_of = [&](const LinkLoad& load) {
    return std::max(load.bits_per_s / site.capacity_bps, load.packets_per_s / site.capacity_pps);
  };
  LinkLoad all;
  LinkLoad policed;
  double policers = 0;
  for (const LinkIndex own : site.links) {
    all += loads.links[own];
    if (!may_police(upstream, layout, own)) continue;
    policed += loads.links[own];
    ++policers;
  }
  const LinkLoad& load = loads.links[link];
  const double room = kFullestWanted - fullness_of(all);
  const double part = room > 0 ? 1 / policers : fullness_of(load) / std::max(1e-9, fullness_of(policed));
  const double bps_when_full =
      fullness_of(policed) > 0 ? policed.bits_per_s / fullness_of(policed) : site.capacity_bps;
  const double change = std::min(room * part * bps_when_full,
                                 kFullestWanted * layout.links[link].capacity_bps - load.bits_per_s);
  const std::optional<double> rate = upstream.filters[link].rest_bps;
  const double rest_now = std::min(load.bits_per_s, rate.value_or(INFINITY));
  const double least = Relief::kLeastRest * bps_when_full / layout.rule_counts.rest;
  // More than the rate passes: each prefix has a policer of its own, and none counts the gaps between frames.
  // A link that stays full does not tell how much more.
  const double fullness = std::max(fullness_of(all), load.bits_per_s / layout.links[link].capacity_bps);
  if (rate && load.clipped && fullness > kBrimming) return std::max(*rate / 2, least);
  const double policers_in_use =
      std::clamp<double>(load.bits_per_s / std::max(1.0, rest_now), 1, layout.rule_counts.rest);
  return std::max(rest_now + change / policers_in_use, least);
}

std::vector<Relief> FilterPlanner::reliefs(const Upstream& upstream, const LoadSample& loads) const {
  std::vector<Relief> reliefs(links_.size());
  for (size_t link = 0; link < reliefs.size(); ++link) {
    const UpstreamFilter& filter = upstream.filters[link];
    if (upstream.enforcement[link] != Enforcement::enforces || !filter.drop_junk) continue;
    const double bps = loads.links[link].bits_per_s;
    const double leaked =
        share_of(bps - filter.rest_bps.value_or(bps), bps + hidden_bps(upstream, link, loads));
    reliefs[link] = {
        .bits_kept = static_cast<float>(1 - share_of(mix_.junk_bits_per_s, mix_.bits_per_s)),
        .packets_kept = static_cast<float>(1 - share_of(mix_.junk_packets_per_s, mix_.packets_per_s)),
        .polices = filter.rest_bps.has_value(),
        .leaked_share = static_cast<float>(std::max(kLeakedShare, leaked)),
        .unlisted_share = static_cast<float>(links_[link].unlisted_share)};
  }
  return reliefs;
}

LoadSample FilterPlanner::unfiltered(const Upstream& upstream, LoadSample loads) const {
  for (size_t link = 0; const Relief& relief : reliefs(upstream, loads)) {
    LinkLoad& load = loads.links[link];
    const double times =
        1 + (relief.polices ? hidden_bps(upstream, link, loads) / std::max(1.0, load.bits_per_s) : 0);
    load.bits_per_s *= times / relief.bits_kept;
    load.packets_per_s *= times / relief.packets_kept;
    ++link;
  }
  return loads;
}

}  // namespace seawall::steering
