#include "lab/checks/findings.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace seawall::lab::checks {
namespace {

constexpr std::uint64_t kExamplesOfAKind = 5;
/// Longer than a client waits.
constexpr Duration kCircumstancesSpan = 90s;
constexpr size_t kMostAnnouncements = 16;

Instant time_of(const history::Record& record) {
  return std::visit(
      [](const auto& value) {
        if constexpr (requires { value.at; }) return value.at;
        return Instant();
      },
      record);
}

/// The faults of the time before `at`, and what the sites that the evidence names last announced.
std::vector<history::Record> circumstances(const Run& run, Instant at,
                                           const std::vector<history::Record>& evidence) {
  std::set<int> sites;
  for (const history::Record& record : evidence) {
    if (const auto* packet = std::get_if<history::ClientPacket>(&record)) sites.insert(packet->site);
    if (const auto* round = std::get_if<history::ProbeRound>(&record)) sites.insert(round->site);
  }
  const Instant from = at - kCircumstancesSpan;
  std::vector<history::Record> records;
  for (const Outage& outage : run.health.outages) {
    if (outage.span.from > at || outage.span.until < from) continue;
    history::Fault fault = *outage.fault;
    records.emplace_back(fault);
    fault.at = outage.span.until;
    fault.undone = true;
    if (fault.at != kNever) records.emplace_back(fault);
  }
  size_t announcements = 0;
  for (const history::Announcement& change : run.all<history::Announcement>() | std::views::reverse) {
    if (change.at >= std::max(from, run.zero) && change.at <= at && sites.contains(change.site) &&
        ++announcements <= kMostAnnouncements)
      records.emplace_back(change);
  }
  return records;
}

}  // namespace

void Findings::add_cases(std::string_view kind, std::uint64_t count) {
  if (count == 0) return;
  const auto found = cases_.find(kind);
  (found == cases_.end() ? cases_[std::string(kind)] : found->second) += count;
}

void Findings::add_violation(std::string_view kind, Instant at, std::string summary,
                             std::vector<history::Record> evidence) {
  if (count_violation(kind)) add_example(kind, at, std::move(summary), std::move(evidence));
}

bool Findings::count_violation(std::string_view kind) {
  return ++violations_[std::string(kind)] <= kExamplesOfAKind;
}

void Findings::add_example(std::string_view kind, Instant at, std::string summary,
                           std::vector<history::Record> evidence) {
  report::Violation& example =
      examples_.emplace_back(report::Violation{run_.seconds(at), std::string(kind), std::move(summary)});
  evidence = evidence + circumstances(run_, at, evidence);
  std::ranges::sort(evidence, {}, time_of);
  for (const history::Record& record : evidence) {
    std::string line = history::to_line(record);
    if (std::ranges::count(example.history, line) == 0) example.history.push_back(std::move(line));
  }
}

report::Promise Findings::promise() const {
  report::Promise promise{.examples = examples_};
  for (const auto& [kind, count] : cases_) {
    promise.cases += count;
    promise.cases_by_kind.push_back({kind, count});
  }
  for (const auto& [kind, count] : violations_) {
    promise.violations += count;
    promise.violations_by_kind.push_back({kind, count});
  }
  std::ranges::sort(promise.examples, {}, &report::Violation::at_s);
  promise.verdict = promise.violations > 0 ? "broken" : promise.cases > 0 ? "kept" : "not exercised";
  return promise;
}

std::vector<history::Record> operator+(std::vector<history::Record> first,
                                       const std::vector<history::Record>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace seawall::lab::checks
