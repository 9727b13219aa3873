#include "lab/model/model.hpp"

#include <fmt/format.h>

#include "lab/cli/commands.hpp"

namespace seawall::lab::cli {
namespace {

struct Options {
  Path file;
  Path out;
  std::optional<std::uint64_t> seed;
  std::string policy = "planner";
  Path topology;
  scenario::Overrides overrides;
  double clean_weight = 1;
  bool no_map = false;
  bool no_sflow = false;
};

int run(const Options& options) {
  scenario::Scenario scenario = scenario::load_scenario(options.file, options.overrides);
  scenario.seed = options.seed.value_or(scenario.seed);
  const model::PolicyName policy = model::parse_policy(options.policy);
  const internet::Topology topology =
      options.topology.empty()
          ? internet::generate_topology(scenario)
          : internet::topology_from(
                asmap::parse_relationships(asmap::read_map_file(options.topology), options.topology),
                scenario);
  std::filesystem::create_directories(options.out);
  const model::Outcome outcome = model::run_model(scenario, topology, policy,
                                                  {!options.no_map, !options.no_sflow}, options.clean_weight);
  write_report(outcome.report, options.out);
  fmt::print("{}{}\n", verdict_text(outcome.report), (options.out / "report.html").string());
  return exit_code(outcome.report);
}

}  // namespace

void add_model(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("model", "Run a scenario on rates and virtual time, with the product's steering");
  command.add_option("FILE", options->file, "The scenario")->required();
  command.add_option("--out", options->out, "Where the report goes")->required()->type_name("DIR");
  command.add_option("--seed", options->seed, "Instead of the file's")->check(CLI::NonNegativeNumber);
  command.add_option("--policy", options->policy, "planner, static, naive, playbook or oracle")
      ->capture_default_str();
  command.add_option("--topology", options->topology, "A CAIDA AS-relationship file, plain, bz2 or gz")
      ->type_name("FILE");
  command.add_option("--set", options->overrides, "Overrides a key of the file")->type_name("KEY=VALUE");
  command
      .add_option("--clean-weight", options->clean_weight,
                  "Clean traffic fills links so many times as much: a run's --flood-scale over its --scale")
      ->check(CLI::Range(1e-6, 1e6));
  command.add_flag("--no-map", options->no_map, "Give the planner no AS map and no prefix table");
  command.add_flag("--no-sflow", options->no_sflow, "Give sites no counters from their neighbours");
  on_command(command, [options] { return run(*options); });
}

}  // namespace seawall::lab::cli
