// The commands that play a scenario from start to end, on one machine.

#include "lab/cli/commands.hpp"
#include "lab/cli/launch.hpp"
#include "lab/run/demo_size.hpp"
#include "lab/traffic/worker.hpp"
#include "lab/world/host/machine.hpp"

namespace seawall::lab::cli {
namespace {

int play_and_judge(const Launch& launch) {
  return launch.start(launch.load(), [&](run::Lab& lab) {
    lab.play_scenario();
    return judge_and_report({launch.out}, launch.out);
  });
}

void add_requirements(CLI::App& app) {
  on_command(*app.add_subcommand("requirements", "Say what this machine lacks to run a lab, if anything"),
             [] {
               world::check_requirements();
               return 0;
             });
}

void add_demo(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("demo", "Run a scenario at a size that this machine can carry");
  const auto launch = add_launch(command);
  launch->file = "scenarios/mission.toml";
  launch->out = "build/demo";
  command.add_option("FILE", launch->file, "The scenario")->capture_default_str();
  command.add_option("--out", launch->out, "Where the history, the logs and the report go")
      ->capture_default_str();
  on_command(command, [launch, &command] {
    const run::DemoSize size =
        run::demo_size(launch->load().scenario, world::usable_cores(), world::memory_gb());
    fmt::print("{}\n", size.explanation);
    if (command.count("--scale") == 0) launch->scale = size.scale;
    launch->overrides.insert(launch->overrides.begin(), size.overrides.begin(), size.overrides.end());
    return play_and_judge(*launch);
  });
}

}  // namespace

void add_run(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("run", "Run a scenario with real packets, and judge it");
  const auto launch = add_launch(command);
  add_file_and_out(command, *launch);
  on_command(command, [launch] { return play_and_judge(*launch); });

  add_demo(app);
  add_requirements(app);

  CLI::App& worker = *app.add_subcommand("worker")->group("");
  const auto plan = std::make_shared<Path>();
  worker.add_option("PLAN", *plan)->required();
  on_command(worker, [plan] { return traffic::worker_main(*plan); });
}

}  // namespace seawall::lab::cli
