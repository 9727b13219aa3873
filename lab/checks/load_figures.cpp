// The load on sites and origins, and how much of it was the attackers'.
#include <algorithm>
#include <cmath>

#include "lab/checks/checks.hpp"

namespace seawall::lab::checks {
namespace {

void add_flood(const Run& run, report::Report& report) {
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

void add_origins(const Run& run, report::Report& report) {
  for (const history::OriginSetup& origin : run.setup.origins) {
    report.timeline.origins.push_back(
        {origin.name, origin.cap_rps, report::Series(run.length_s), report::Series(run.length_s)});
  }
  double bots = 0;
  double scored = 0;
  for (const history::Receipt& receipt : run.all<history::Receipt>()) {
    const std::optional<size_t> second = run.second_of(receipt.at);
    if (!second) continue;
    const double from_bot = receipt.sender == history::Sender::bot ? 1 : 0;
    ++report.timeline.origins.at(receipt.origin).rps[*second];
    report.timeline.origins[receipt.origin].bot_rps[*second] += from_bot;
    if (*second < report.scored_from_s || *second >= report.scored_until_s) continue;
    bots += from_bot;
    ++scored;
  }
  report.flood.bot_requests_at_origin = bots;
  report.flood.bot_share_of_origin = bots / std::max(scored, 1.0);
}

}  // namespace

void add_load_figures(const Run& run, report::Report& report) {
  add_flood(run, report);
  add_origins(run, report);
}

}  // namespace seawall::lab::checks
