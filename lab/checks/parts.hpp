// The steps of judge.hpp on files, so that no machine holds more than one part in memory.
#pragma once

#include "lab/checks/summary.hpp"
#include "lab/history/exchange.hpp"
#include "lab/history/machine.hpp"

namespace seawall::lab::checks {

/// In the output directory of a machine that judged a part.
constexpr std::string_view kSummaryFile = "summary";

/// Writes the machine's file for each part.
void deal(const history::MachineHistory& machine, const Path& folder);
Summary summarise(const Path& folder, int part);

/// Judges the run again if the directories hold every machine's history, and otherwise merges their summaries
/// if they have any. `scratch` needs about as much room as the histories take.
report::Report judge_directories(std::span<const Path> directories, const Path& scratch);

}  // namespace seawall::lab::checks
