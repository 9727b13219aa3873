// A run in which the lab fell short says nothing about the product, good or bad.
#include <fmt/format.h>

#include <algorithm>

#include "lab/checks/checks.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::checks {
namespace {

using Reasons = std::vector<std::string>;

constexpr double kLeastFloodDelivered = 0.98;
/// Clients started late if more than one request in a hundred lost a tenth of its second to the lab.
constexpr double kLateMs = 100;
constexpr double kLatePercentile = 0.99;
constexpr double kLeastLoadRecorded = 0.9;

void check_completeness(const Run& run, Reasons& reasons) {
  for (const history::Phase phase : {history::Phase::zero, history::Phase::end, history::Phase::finished}) {
    if (std::ranges::count(run.all<history::Milestone>(), phase, &history::Milestone::phase) > 0) continue;
    reasons.push_back(fmt::format("the run never reached its \"{}\"", history::name_of(phase)));
    return;
  }
  if (run.length_s < run.setup.duration_s)
    reasons.push_back(fmt::format("it ended after {} of {} s", run.length_s, run.setup.duration_s));
  const auto open =
      std::ranges::count_if(run.requests, [](const RequestStory& story) { return story.attempts.empty(); });
  if (open > 0) reasons.push_back(fmt::format("{} requests have no recorded outcome", open));
}

void check_flood(const Run& run, Reasons& reasons) {
  double due = 0;
  double delivered = 0;
  Duration recorded{};
  for (const history::SiteLoad& load : run.all<history::SiteLoad>()) {
    due += load.flood_due;
    delivered += load.flood_delivered;
    recorded += load.span;
  }
  if (delivered < kLeastFloodDelivered * due) {
    reasons.push_back(fmt::format(
        "the lab delivered only {:.1f}% of the flood that the links would have let through: raise --scale",
        100 * delivered / due));
  }
  if (to_seconds(recorded) < kLeastLoadRecorded * (run.length_s - 1.0) * run.setup.sites.size()) {
    reasons.emplace_back("the record of the sites' load has gaps");
  }
}

void check_punctuality(const Run& run, Reasons& reasons) {
  std::vector<double> late_ms;
  for (const history::Request& request : run.all<history::Request>()) {
    if (request.purpose == history::Purpose::scheduled) late_ms.push_back(to_milliseconds(request.late));
  }
  if (const double late = percentile(late_ms, kLatePercentile); late > kLateMs) {
    reasons.push_back(
        fmt::format("the lab started 1% of requests {:.0f} ms late or more: raise --scale", late));
  }
}

}  // namespace

std::vector<std::string> find_invalidity(const Run& run) {
  Reasons reasons = run.history.gaps;
  for (const history::LabFailure& failure : run.all<history::LabFailure>()) {
    if (std::ranges::find(reasons, failure.what) == reasons.end()) reasons.push_back(failure.what);
  }
  check_completeness(run, reasons);
  check_flood(run, reasons);
  check_punctuality(run, reasons);
  return reasons;
}

}  // namespace seawall::lab::checks
