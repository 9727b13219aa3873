// What one check has seen: its cases, and its violations with the records that prove them.
#pragma once

#include <fmt/format.h>

#include <map>

#include "lab/checks/run.hpp"
#include "lab/report/report.hpp"

namespace seawall::lab::checks {

class Findings {
 public:
  explicit Findings(const Run& run) : run_(run) {}

  void add_cases(std::string_view kind, std::uint64_t count = 1);
  void add_violation(std::string_view kind, Instant at, std::string summary,
                     std::vector<history::Record> evidence);
  /// The two halves of add_violation(), for a kind that may come millions of times. This one returns whether
  /// an example is still wanted.
  bool count_violation(std::string_view kind);
  void add_example(std::string_view kind, Instant at, std::string summary,
                   std::vector<history::Record> evidence);
  [[nodiscard]] report::Promise promise() const;

 private:
  using Counts = std::map<std::string, std::uint64_t, std::less<>>;

  const Run& run_;
  Counts cases_;
  Counts violations_;
  std::vector<report::Violation> examples_;
};

/// The records as lines in order of time, with the faults and announcements of the time before `at`.
std::vector<std::string> evidence_lines(const Run& run, Instant at, std::vector<history::Record> evidence);
/// Adds what another part or check found, and keeps the earliest examples of each kind.
void add_findings(report::Promise& sum, const report::Promise& more);

std::vector<history::Record> operator+(std::vector<history::Record> first,
                                       const std::vector<history::Record>& second);

}  // namespace seawall::lab::checks
