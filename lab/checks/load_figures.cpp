// The load on sites and origins, and how much of it was the attackers'.
#include <algorithm>
#include <cmath>

#include "lab/checks/checks.hpp"

namespace seawall::lab::checks {

void add_flood_figures(const Run& run, report::Report& report) {
  report.timeline.flood_pps.assign(run.length_s, 0);
  for (report::SiteTimeline& site : report.timeline.sites) site.load.assign(run.length_s, NAN);
  history::SiteLoad total;
  Spans flooded;
  for (const history::SiteLoad& load : run.all<history::SiteLoad>()) {
    total.flood_offered += load.flood_offered;
    total.flood_due += load.flood_due;
    total.flood_delivered += load.flood_delivered;
    if (load.flood_offered > 0) flooded.add({load.at - load.span, load.at});
    // A sample speaks for each second whose middle it covers.
    const history::SiteSetup& site = run.setup.sites.at(load.site);
    const double until_s = std::min<double>(run.seconds(load.at), run.length_s);
    for (size_t second = std::max(0.0, std::round(run.seconds(load.at - load.span))); second + 0.5 <= until_s;
         ++second) {
      report.timeline.flood_pps[second] += load.flood_offered / to_seconds(load.span);
      report.timeline.sites[load.site].load[second] =
          std::max(load.offered_bps / site.capacity_bps, load.offered_pps / site.capacity_pps);
    }
  }

  double at_gateways = 0;
  for (const history::InternetState& state : run.all<history::InternetState>())
    at_gateways = std::max(at_gateways, state.flood_at_gateways);
  report.flood.reached_gateway_packets = at_gateways;
  double flooded_s = 0;
  for (const Span& span : flooded) flooded_s += to_seconds(span.until - span.from);
  if (flooded_s == 0) return;
  report.flood.offered_pps = total.flood_offered / flooded_s;
  report.flood.filtered_pps = (total.flood_delivered - at_gateways) / flooded_s;
  if (total.flood_due > 0) report.flood.delivered_share = total.flood_delivered / total.flood_due;
}

void count_origins_load(const Run& run, Counts& counts) {
  counts.received.assign(run.setup.origins.size(), report::Series(run.length_s));
  counts.received_from_bots = counts.received;
  for (const history::Receipt& receipt : run.all<history::Receipt>()) {
    const std::optional<size_t> second = run.second_of(receipt.at);
    if (!second) continue;
    ++counts.received.at(receipt.origin)[*second];
    if (receipt.sender == history::Sender::bot) ++counts.received_from_bots[receipt.origin][*second];
  }
}

void add_origins_load(const Summary& sum, report::Report& report) {
  double bots = 0;
  double scored = 0;
  for (size_t index = 0; index < sum.setup.origins.size(); ++index) {
    const history::OriginSetup& setup = sum.setup.origins[index];
    const auto& origin = report.timeline.origins.emplace_back(report::OriginTimeline{
        setup.name, setup.cap_rps, sum.counts.received.at(index), sum.counts.received_from_bots.at(index)});
    for (size_t second = report.scored_from_s; second < report.scored_until_s; ++second) {
      bots += origin.bot_rps[second];
      scored += origin.rps[second];
    }
  }
  report.flood.bot_requests_at_origin = bots;
  report.flood.bot_share_of_origin = bots / std::max(scored, 1.0);
}

}  // namespace seawall::lab::checks
