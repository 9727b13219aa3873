// Judges a run from its history alone. docs/lab/checks.md says what each check means.
//
//   each machine's history ──deal──▶ parts ──summarise──▶ summaries ──merge──▶ report
//
// A run on one machine is one part. parts.hpp takes the same steps on files.
#pragma once

#include "lab/checks/summary.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::checks {

/// `records` are all that the machines' Dealers gave this part, sorted.
Summary summarise(const history::History& records, int part);
/// Throws InputError unless they are of one run, and include its first part.
report::Report merge(std::vector<Summary> parts);

/// All three steps in memory, for a run on one machine.
report::Report judge(const history::History& history);

}  // namespace seawall::lab::checks
