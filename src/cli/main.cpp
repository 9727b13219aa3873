#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "cli/commands.hpp"

namespace {

using namespace seawall;

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

void add_global_options(CLI::App& app, cli::Context& context) {
  node::Directories& folders = context.directories;
  app.add_option("--config", folders.config, "A profile that `seawall init` wrote")
      ->envname("SEAWALL_CONFIG")
      ->type_name("DIR")
      ->default_str(folders.config);
  app.add_option("--state", folders.state, "Where a daemon keeps its data")
      ->type_name("DIR")
      ->default_str(folders.state);
  app.add_option("--runtime", folders.runtime, "Where a daemon keeps its sockets")
      ->type_name("DIR")
      ->default_str(folders.runtime);
  app.add_flag("--json", context.json, "Print JSON");
  app.set_version_flag("--version", fmt::format("seawall {}", node::version()));
}

int fail(const cli::Context& context, const std::exception& error, int exit_code) {
  context.print({{"error", error.what()}}, [&] { fmt::print(stderr, "seawall: {}\n", error.what()); });
  return exit_code;
}

}  // namespace

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("seawall"));
  spdlog::set_pattern("%Y-%m-%d %T.%e %^%l%$: %v");
  spdlog::cfg::load_env_levels();

  cli::Context context;
  CLI::App app("Seawall, a self-hosted anycast DDoS scrubbing network", "seawall");
  app.require_subcommand(1)->fallthrough();
  add_global_options(app, context);
  cli::add_init_command(app, context);
  cli::add_daemon_commands(app, context);
  cli::add_status_command(app, context);
  cli::add_rules_commands(app, context);
  cli::add_restart_command(app, context);
  cli::add_check_command(app, context);
  cli::add_filter_commands(app, context);
  cli::add_steering_commands(app, context);
  cli::add_reference_commands(app);
  cli::add_ledger_commands(app, context);

  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  } catch (const InputError& error) {
    return fail(context, error, kBadInput);
  } catch (const std::exception& error) {
    return fail(context, error, kFailed);
  }
}
