#include "lab/checks/findings.hpp"

#include <algorithm>

namespace seawall::lab::checks {
namespace {

constexpr std::uint64_t kExamplesOfAKind = 5;

Instant time_of(const history::Record& record) {
  return std::visit(
      [](const auto& value) {
        if constexpr (requires { value.at; }) return value.at;
        return Instant();
      },
      record);
}

}  // namespace

void Findings::add_cases(std::string_view kind, std::uint64_t count) {
  if (count == 0) return;
  const auto found = cases_.find(kind);
  (found == cases_.end() ? cases_[std::string(kind)] : found->second) += count;
}

void Findings::add_violation(std::string_view kind, Instant at, std::string summary,
                             std::vector<history::Record> evidence) {
  if (++violations_[std::string(kind)] > kExamplesOfAKind) return;
  report::Violation& example =
      examples_.emplace_back(report::Violation{run_.seconds(at), std::string(kind), std::move(summary)});
  std::ranges::sort(evidence, {}, time_of);
  for (const history::Record& record : evidence) example.history.push_back(history::to_line(record));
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
