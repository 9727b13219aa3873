#include "lab/checks/judge.hpp"

#include <algorithm>

#include "lab/checks/checks.hpp"
#include "lab/checks/dealer.hpp"
#include "lab/checks/findings.hpp"
#include "lab/history/described.hpp"
#include "lab/history/machine.hpp"

namespace seawall::lab::checks {
namespace {

report::Report figures_of(const Run& run) {
  report::Report report{.scenario = run.setup.scenario,
                        .scale = run.setup.scale,
                        .seed = run.setup.seed,
                        .policy = run.setup.policy};
  if (run.setup.flood_scale > 0) report.flood_scale = run.setup.flood_scale;
  report.zero_ns = run.zero.time_since_epoch().count();
  if (run.setup.machines > 1) report.clock_error_ms = to_milliseconds(run.history.clock_error);
  add_rule_figures(run, report);
  add_steering_figures(run, report);
  add_flood_figures(run, report);
  add_resource_figures(run, report);
  add_cpu_figures(run, report);
  for (const history::ModelledScore& score : run.all<history::ModelledScore>())
    report.comparisons.push_back({score.policy, score.on_time, true});
  return report;
}

template <class T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

Summary sum_of(std::vector<Summary> parts) {
  std::ranges::sort(parts, {}, [](const Summary& part) { return part.setup.machine; });
  std::vector<history::Setup> setups;
  setups.reserve(parts.size());
  for (const Summary& part : parts) setups.push_back(part.setup);
  history::check_one_run(setups);
  if (parts.empty() || !parts.front().report) throw InputError("the first machine's summary is missing");

  Summary sum = std::move(parts.front());
  for (const Summary& part : std::span(parts).subspan(1)) {
    append(sum.invalid_because, part.invalid_because);
    append(sum.displaced, part.displaced);
    add_counts(sum.counts, part.counts);
    boost::mp11::mp_for_each<
        boost::describe::describe_members<report::Promises, boost::describe::mod_public>>(
        [&](auto promise) { add_findings(sum.promises.*promise.pointer, part.promises.*promise.pointer); });
  }
  if (std::ssize(parts) < sum.setup.witnesses) {
    sum.invalid_because.push_back(fmt::format("only {} of the {} machines with clients have a summary here",
                                              parts.size(), sum.setup.witnesses));
  }
  return sum;
}

}  // namespace

Summary summarise(const history::History& records, int part) {
  const Run run(records, part);
  Summary summary{.setup = run.setup};
  summary.setup.machine = part;
  summary.promises = {check_exactly_once(run), run.is_first_part() ? check_rules(run) : report::Promise(),
                      check_cap(run, summary.counts), check_hidden_origin(run), check_survival(run, summary)};
  check_validity(run, summary);
  count_score(run, summary);
  count_origins_load(run, summary.counts);
  if (run.is_first_part()) summary.report = figures_of(run);
  return summary;
}

report::Report merge(std::vector<Summary> parts) {
  const Summary sum = sum_of(std::move(parts));
  report::Report report = *sum.report;
  report.invalid_because = find_invalidity(sum);
  report.valid = report.invalid_because.empty();
  report.promises = sum.promises;
  add_findings(report.promises->survival, check_survivors(sum.displaced));
  report.connections = sum.counts.connections;
  report.clients = sum.counts.clients;
  report.refusals = sum.counts.refusals;
  report.timeline.moves = sum.counts.moves;
  add_score(sum, report);
  add_fault_costs(sum, report);
  add_origins_load(sum, report);
  return report;
}

report::Report judge(const history::History& history) {
  history::History part;
  Dealer dealer(history.all<history::Setup>().front(),
                [&](int, const history::Record& record) { part.add(record); });
  boost::mp11::mp_for_each<boost::mp11::mp_transform<std::type_identity, history::Record>>([&](auto kind) {
    for (const auto& record : history.all<typename decltype(kind)::type>()) dealer.add(record);
  });
  dealer.finish();
  part.sort();
  return merge({summarise(part, 0)});
}

}  // namespace seawall::lab::checks
