// The parts of a judgement, one a file. Each adds its own figures to the report.
#pragma once

#include "lab/checks/run.hpp"
#include "lab/report/report.hpp"

namespace seawall::lab::checks {

report::Promise check_exactly_once(const Run& run);
report::Promise check_rules(const Run& run);
report::Promise check_cap(const Run& run, report::Report& report);
report::Promise check_hidden_origin(const Run& run);
report::Promise check_survival(const Run& run, report::Report& report);

/// Why the run says nothing about the product. Empty if it is valid.
std::vector<std::string> find_invalidity(const Run& run);

void add_score(const Run& run, report::Report& report);
void add_rule_figures(const Run& run, report::Report& report);
void add_steering_figures(const Run& run, report::Report& report);
void add_load_figures(const Run& run, report::Report& report);
void add_resource_figures(const Run& run, report::Report& report);

/// The least value that at least this share of the values do not exceed. It reorders them.
double percentile(std::vector<double>& values, double share);

}  // namespace seawall::lab::checks
