// The commands that play a scenario from start to end.
#include <sys/sysinfo.h>

#include "lab/cli/commands.hpp"
#include "lab/cli/launch.hpp"
#include "lab/run/demo_size.hpp"
#include "lab/traffic/worker.hpp"

namespace seawall::lab::cli {
namespace {

void play(run::Lab& lab) {
  lab.introduce();
  lab.start_mesh();
  lab.start_clients();
  lab.begin();
  lab.play_until(lab.zero() + from_seconds(lab.scenario().duration_s));
  lab.finish();
}

int play_and_judge(const Launch& launch) {
  return launch.start(launch.load(), [&](run::Lab& lab) {
    play(lab);
    return judge_and_report({launch.out}, launch.out);
  });
}

std::shared_ptr<Launch> add_launch(CLI::App& command) {
  auto launch = std::make_shared<Launch>();
  launch->lab = fmt::format("run-{}", ::getpid());
  launch->add_options(command);
  command.add_option("--lab", launch->lab, "A name by which exec, ctl and show can reach it while it runs");
  return launch;
}

void add_file_and_out(CLI::App& command, Launch& launch) {
  command.add_option("FILE", launch.file, "The scenario")->required();
  command.add_option("--out", launch.out, "Where the history, the logs and the report go")->required();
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
    const double memory_gb = static_cast<double>(::get_phys_pages()) * ::getpagesize() / 1e9;
    const run::DemoSize size = run::demo_size(launch->load().scenario, world::usable_cores(), memory_gb);
    fmt::print("{}\n", size.explanation);
    if (command.count("--scale") == 0) launch->scale = size.scale;
    launch->overrides.insert(launch->overrides.begin(), size.overrides.begin(), size.overrides.end());
    return play_and_judge(*launch);
  });
}

struct Span {
  std::vector<std::string> machines;
  int machine = 0;
  double start_unix_s = 0;
  bool real_delay = false;
  std::optional<int> witnesses;
  Path disks;

  [[nodiscard]] std::vector<Endpoint> endpoints() const {
    std::vector<Endpoint> found;
    for (const std::string& text : machines) {
      const auto endpoint = Endpoint::parse(text);
      if (!endpoint || !endpoint->address.is_v4() || endpoint->port == 0) {
        throw InputError("--machines takes IPv4 addresses with ports, such as 192.0.2.1:7000, and not \"{}\"",
                         text);
      }
      if (std::ranges::count(found, *endpoint) > 0) throw InputError("--machines names {} twice", text);
      found.push_back(*endpoint);
    }
    if (machine < 0 || machine >= std::ssize(found))
      throw InputError("--machine must be from 0 to {}", found.size() - 1);
    return found;
  }
};

int play_part(const Launch& launch, const Span& span) {
  run::LabOptions options = launch.load();
  const auto machines = span.endpoints();
  if (options.policy == model::PolicyName::naive || options.policy == model::PolicyName::playbook) {
    throw InputError("on several machines the policy is planner or static");
  }
  const int count = static_cast<int>(machines.size());
  options.placement = {span.machine, count, span.witnesses.value_or(count), span.real_delay};
  if (options.placement.witnesses < 1 || options.placement.witnesses > count) {
    throw InputError("--witnesses must be from 1 to {}", count);
  }
  const double lead_s = span.start_unix_s - to_seconds(std::chrono::system_clock::now().time_since_epoch());
  options.start_unix_s = span.start_unix_s;
  options.rejoins = !options.placement.is_witness() && lead_s <= 0 && -lead_s < options.scenario.duration_s;
  if (!options.rejoins && (std::isnan(lead_s) || lead_s <= 0 || lead_s > 3600)) {
    throw InputError(
        "--start must be within the next hour, in seconds since 1970: try $(($(date +%s) + 90))");
  }
  if (!span.disks.empty()) {
    options.disks = std::filesystem::absolute(span.disks);
    std::filesystem::create_directories(options.disks);
    if (!options.rejoins && !std::filesystem::is_empty(options.disks)) {
      throw InputError("--disks must name an empty directory at the start of a run");
    }
  }
  options.trunk =
      run::TrunkSockets::open(machines, span.machine, Clock::now() + from_seconds(std::max(lead_s, 10.0)));
  return launch.start(std::move(options), [&](run::Lab& lab) {
    play(lab);
    lab.say(fmt::format("Bring {} of each machine together, and give them all to `seawall-lab check`.",
                        launch.out.string()));
    return 0;
  });
}

void add_node(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("node", "Run this machine's part of a scenario that spans several");
  const auto launch = add_launch(command);
  const auto span = std::make_shared<Span>();
  add_file_and_out(command, *launch);
  command
      .add_option("--machines", span->machines, "ADDRESS:PORT of every machine, in the same order on each")
      ->required()
      ->delimiter(',');
  command.add_option("--machine", span->machine, "Which of them this is, from 0")->required();
  command
      .add_option("--start", span->start_unix_s, "Time zero, in seconds since 1970; leave a minute or more")
      ->required();
  command.add_option("--witnesses", span->witnesses,
                     "Only the first so many machines run clients; the others may lose power and rejoin");
  command.add_option("--disks", span->disks, "Keep the nodes' disks here, so that they outlast a power cut");
  command.add_flag("--real-delay", span->real_delay, "Add no delay to the backhaul between machines");
  on_command(command, [launch, span] { return play_part(*launch, *span); });
}

}  // namespace

void add_run(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("run", "Run a scenario with real packets, and judge it");
  const auto launch = add_launch(command);
  add_file_and_out(command, *launch);
  on_command(command, [launch] { return play_and_judge(*launch); });

  add_demo(app);
  add_requirements(app);
  add_node(app);

  CLI::App& worker = *app.add_subcommand("worker")->group("");
  const auto plan = std::make_shared<Path>();
  worker.add_option("PLAN", *plan)->required();
  on_command(worker, [plan] { return traffic::worker_main(*plan); });
}

}  // namespace seawall::lab::cli
