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
    reasons.push_back(
        fmt::format("the lab delivered only {:.1f}% of the flood that the links would have let through: "
                    "raise --flood-scale",
                    100 * delivered / due));
  }
  if (to_seconds(recorded) < kLeastLoadRecorded * (run.length_s - 1.0) * run.setup.sites.size()) {
    reasons.emplace_back("the record of the sites' load has gaps");
  }
}

}  // namespace

void check_validity(const Run& run, Summary& summary) {
  Reasons& reasons = summary.invalid_because;
  reasons = run.history.gaps;
  if (const auto here = std::ssize(run.all<history::Setup>()); here < run.setup.machines)
    reasons.push_back(fmt::format("only {} of {} machines' histories are here", here, run.setup.machines));
  for (const history::LabFailure& failure : run.all<history::LabFailure>()) reasons.push_back(failure.what);
  check_completeness(run, reasons);
  check_flood(run, reasons);
  for (const RequestStory& story : run.requests) {
    if (story.attempts.empty()) ++summary.counts.without_outcome;
    if (story.request->purpose == history::Purpose::scheduled)
      summary.counts.lateness.add(to_milliseconds(story.request->late));
  }
}

std::vector<std::string> find_invalidity(const Summary& sum) {
  Reasons reasons;
  for (const std::string& reason : sum.invalid_because) {
    if (std::ranges::find(reasons, reason) == reasons.end()) reasons.push_back(reason);
  }
  if (sum.counts.without_outcome > 0)
    reasons.push_back(fmt::format("{} requests have no recorded outcome", sum.counts.without_outcome));
  if (const double late = sum.counts.lateness.percentile(kLatePercentile); late > kLateMs) {
    reasons.push_back(
        fmt::format("the lab started 1% of requests {:.0f} ms late or more: raise --scale", late));
  }
  return reasons;
}

}  // namespace seawall::lab::checks
