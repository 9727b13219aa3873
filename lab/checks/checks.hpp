// The steps of a judgement, one a file. Most look at one part of a run, and the rest at the sum of the parts.
#pragma once

#include "lab/checks/run.hpp"
#include "lab/checks/summary.hpp"

namespace seawall::lab::checks {

// ---- Each part ----

report::Promise check_exactly_once(const Run& run);
report::Promise check_cap(const Run& run, Counts& counts);
report::Promise check_hidden_origin(const Run& run);
report::Promise check_survival(const Run& run, Summary& summary);
void check_validity(const Run& run, Summary& summary);
void count_score(const Run& run, Summary& summary);
void count_origins_load(const Run& run, Counts& counts);

// ---- The first part alone ----

report::Promise check_rules(const Run& run);
void add_rule_figures(const Run& run, report::Report& report);
void add_steering_figures(const Run& run, report::Report& report);
void add_flood_figures(const Run& run, report::Report& report);
void add_resource_figures(const Run& run, report::Report& report);
void add_cpu_figures(const Run& run, report::Report& report);

// ---- The sum ----

/// Whether enough of the connections survived each event.
report::Promise check_survivors(const std::vector<Displaced>& displaced);
/// Why the run says nothing about the product. Empty if it is valid.
std::vector<std::string> find_invalidity(const Summary& sum);
void add_score(const Summary& sum, report::Report& report);
void add_fault_costs(const Summary& sum, report::Report& report);
/// After add_score().
void add_origins_load(const Summary& sum, report::Report& report);

}  // namespace seawall::lab::checks
