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

/// Returns how many were added.
std::uint64_t add_tallies(std::vector<report::Tally>& sum, const std::vector<report::Tally>& more) {
  std::uint64_t added = 0;
  for (const report::Tally& tally : more) {
    auto place = std::ranges::lower_bound(sum, tally.name, {}, &report::Tally::name);
    if (place == sum.end() || place->name != tally.name) place = sum.insert(place, {tally.name});
    place->count += tally.count;
    added += tally.count;
  }
  return added;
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
  examples_.push_back({run_.seconds(at), std::string(kind), std::move(summary),
                       evidence_lines(run_, at, std::move(evidence))});
}

report::Promise Findings::promise() const {
  report::Promise found{.examples = examples_};
  for (const auto& [kind, count] : cases_) found.cases_by_kind.push_back({kind, count});
  for (const auto& [kind, count] : violations_) found.violations_by_kind.push_back({kind, count});
  report::Promise promise;
  add_findings(promise, found);
  return promise;
}

std::vector<std::string> evidence_lines(const Run& run, Instant at, std::vector<history::Record> evidence) {
  evidence = evidence + circumstances(run, at, evidence);
  std::ranges::sort(evidence, {}, time_of);
  std::vector<std::string> lines;
  for (const history::Record& record : evidence) {
    std::string line = history::to_line(record);
    if (std::ranges::count(lines, line) == 0) lines.push_back(std::move(line));
  }
  return lines;
}

void add_findings(report::Promise& sum, const report::Promise& more) {
  sum.cases += add_tallies(sum.cases_by_kind, more.cases_by_kind);
  sum.violations += add_tallies(sum.violations_by_kind, more.violations_by_kind);
  sum.verdict = sum.violations > 0 ? "broken" : sum.cases > 0 ? "kept" : "not exercised";

  std::vector<report::Violation> examples = std::exchange(sum.examples, {});
  examples.insert(examples.end(), more.examples.begin(), more.examples.end());
  std::ranges::sort(examples, {}, &report::Violation::at_s);
  std::map<std::string, std::uint64_t> kept;
  for (report::Violation& example : examples) {
    if (++kept[example.kind] <= kExamplesOfAKind) sum.examples.push_back(std::move(example));
  }
}

std::vector<history::Record> operator+(std::vector<history::Record> first,
                                       const std::vector<history::Record>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace seawall::lab::checks
