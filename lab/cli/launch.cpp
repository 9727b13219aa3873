#include "lab/cli/launch.hpp"

#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "lab/world/host/lab_directory.hpp"
#include "lab/world/host/machine.hpp"
#include "lab/world/host/sandbox.hpp"

namespace seawall::lab::cli {
namespace {

namespace fs = std::filesystem;

constexpr double kMostScale = 1e6;

void check_scale(std::string_view option, double scale) {
  if (std::isnan(scale) || scale < 1 || scale > kMostScale)
    throw InputError("{} must be from 1 to {:.0f}", option, kMostScale);
}

/// Removes an earlier run's results, and nothing else.
void clear_output(const Path& out) {
  std::error_code failure;
  for (const char* name :
       {"history", "summary", "report.json", "report.html", "timeline.json", "violations.txt"})
    fs::remove_all(out / name, failure);
  if (fs::create_directories(out / "logs", failure); failure) {
    throw InputError("cannot write to {}: {}", out.string(), failure.message());
  }
  for (const auto& entry : fs::directory_iterator(out / "logs")) {
    if (entry.path().extension() == ".log") fs::remove(entry);
  }
}

}  // namespace

void add_lab_option(CLI::App& command, std::string& name) {
  name = kDefaultLab;
  command.add_option("--lab", name, "Which lab, when several run side by side")
      ->envname("SEAWALL_LAB")
      ->capture_default_str();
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

void Launch::add_options(CLI::App& command) {
  command.add_option("--scale", scale, "Divides every rate, capacity and connection count")
      ->capture_default_str();
  command.add_option("--flood-scale", flood_scale, "Divides the flood and the sites' capacities instead");
  command.add_option("--seed", seed, "Replaces the scenario's seed")->check(CLI::NonNegativeNumber);
  command.add_option("--policy", policy, "planner, static, naive or playbook")->capture_default_str();
  command.add_option("--set", overrides, "Replaces keys of the scenario, as in sites.count=8")
      ->type_name("KEY=VALUE");
  command.add_option("--program", program, "The seawall to test; by default the one beside this program")
      ->check(CLI::ExistingFile);
  command
      .add_option("--settings", settings,
                  "A TOML file whose keys are laid over those of the mesh's mesh.toml")
      ->check(CLI::ExistingFile);
  command.add_option("--dashboard", dashboard_port,
                     "The dashboard's port on loopback; by default any free one");
}

run::LabOptions Launch::load() const {
  scenario::Overrides all = overrides;
  if (seed) all.push_back(fmt::format("seed={}", *seed));
  run::LabOptions options{.scenario = file.empty() ? scenario::parse_scenario("", "the defaults", all)
                                                   : scenario::load_scenario(file, all),
                          .scale = scale,
                          .flood_scale = flood_scale.value_or(scale),
                          .policy = model::parse_policy(policy),
                          .program = program.empty()
                                         ? fs::read_symlink("/proc/self/exe").replace_filename("seawall")
                                         : fs::absolute(program),
                          .settings = {settings.empty() ? "" : read_file(settings), settings}};
  check_scale("--scale", options.scale);
  check_scale("--flood-scale", options.flood_scale);
  if (options.policy == model::PolicyName::oracle)
    throw InputError("the policy oracle is for `seawall-lab model` only");
  if (::access(options.program.c_str(), X_OK) != 0) {
    throw InputError("cannot run {}: build it with `make`", options.program.string());
  }
  run::check_mesh(options);
  return options;
}

int Launch::start(run::LabOptions options, const std::function<int(run::Lab&)>& script) const {
  world::check_requirements();
  options.dashboard = run::DashboardDoor::open(dashboard_port);
  const world::LabDirectory directory(lab);
  options.out = out.empty() ? directory.path() : fs::absolute(out).lexically_normal();
  if (!options.rejoins) clear_output(options.out);
  return world::run_sealed(directory.path(), [&] {
    spdlog::set_default_logger(spdlog::basic_logger_mt("lab", options.out / "logs/lab.log"));
    spdlog::flush_on(spdlog::level::info);
    return script(*new run::Lab(std::move(options)));
  });
}

}  // namespace seawall::lab::cli
