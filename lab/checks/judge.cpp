#include "lab/checks/judge.hpp"

#include "lab/checks/checks.hpp"
#include "lab/checks/demand.hpp"

namespace seawall::lab::checks {

report::Report judge(const history::History& recorded) {
  history::History history = recorded;
  DemandCounter demand(history.all<history::Setup>().front().origins.size());
  for (const auto& attempt : recorded.all<history::Attempt>()) demand.add(attempt);
  for (const auto& connection : recorded.all<history::Connection>()) demand.add(connection);
  for (const auto& receipt : recorded.all<history::Receipt>()) {
    demand.add(receipt);
    history.add(history::Arrival{receipt.at, receipt.request, receipt.origin});
  }
  for (const history::Demand& counts : demand.counts()) history.add(counts);
  history.sort();
  const Run run(history);
  report::Report report{.scenario = run.setup.scenario,
                        .invalid_because = find_invalidity(run),
                        .scale = run.setup.scale,
                        .seed = run.setup.seed,
                        .policy = run.setup.policy};
  report.valid = report.invalid_because.empty();
  report.zero_ns = run.zero.time_since_epoch().count();
  if (run.setup.machines > 1) report.clock_error_ms = to_milliseconds(history.clock_error);
  report.promises = {check_exactly_once(run), check_rules(run), check_cap(run, report),
                     check_hidden_origin(run), check_survival(run, report)};
  add_score(run, report);
  add_rule_figures(run, report);
  add_steering_figures(run, report);
  add_load_figures(run, report);
  add_resource_figures(run, report);
  for (const history::ModelledScore& score : run.all<history::ModelledScore>()) {
    report.comparisons.push_back({score.policy, score.on_time, true});
  }
  return report;
}

}  // namespace seawall::lab::checks
