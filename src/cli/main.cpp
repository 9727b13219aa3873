#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "cli/commands.hpp"

namespace {

/// CLI11 takes them last first. It would read a header's pattern in square brackets as a list, so that is
/// quoted.
std::vector<std::string> arguments_for_parser(std::vector<std::string> words) {
  for (size_t i = 2; i < words.size(); ++i) {
    if (absl::EqualsIgnoreCase(words[i - 2], "header") && words[i].starts_with('['))
      words[i] = '"' + absl::StrReplaceAll(words[i], {{"\"", "\"\""}}) + '"';
  }
  return {words.rbegin(), words.rend()};
}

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
  app.add_flag("--json", context.json, "Print JSON")->trigger_on_parse();
  app.set_version_flag("--version", fmt::format("seawall {}", node::version()));
}

/// Names the command whose help to read, and a mistyped one, which CLI11 would only call missing.
InputError explain_misuse(const CLI::App& app, const CLI::ParseError& error) {
  std::string words = app.get_name();
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    words += " " + command->get_name();
  }
  const std::vector<std::string> unknown = app.remaining(true);
  if (unknown.empty()) return InputError("{}; see `{} --help`", error.what(), words);
  return InputError("cannot make sense of \"{}\"; see `{} --help`", unknown.front(), words);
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
  app.footer(
      "Every command takes --json and --config. The exit code is 1 for a failure, and 2 for bad input.");
  cli::add_init_command(app, context);
  cli::add_daemon_commands(app, context);
  cli::add_found_command(app, context);
  cli::add_status_command(app, context);
  cli::add_attacks_command(app, context);
  cli::add_trace_command(app, context);
  cli::add_rules_commands(app, context);
  cli::add_restart_command(app, context);
  cli::add_check_command(app, context);
  cli::add_filter_commands(app, context);
  cli::add_steering_commands(app, context);
  cli::add_reference_commands(app);
  cli::add_ledger_commands(app, context);

  try {
    app.parse(arguments_for_parser({argv + 1, argv + argc}));
    check_errno(std::fflush(stdout), "write the output");
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return error.get_exit_code() == 0 ? app.exit(error)
                                      : fail(context, explain_misuse(app, error), kBadInput);
  } catch (const InputError& error) {
    return fail(context, error, kBadInput);
  } catch (const std::exception& error) {
    return fail(context, error, kFailed);
  }
}
