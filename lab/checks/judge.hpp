// Judges a run from its history alone. docs/promises.md says what each check means.
#pragma once

#include "lab/history/history.hpp"
#include "lab/report/report.hpp"

namespace seawall::lab::checks {

report::Report judge(const history::History& history);

}  // namespace seawall::lab::checks
