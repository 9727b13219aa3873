// Each group of commands lives in a file of its own, and adds itself to the program here.
// A command fails by throwing: InputError exits with 2, and any other error with 1.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/context.hpp"

namespace seawall::cli {

void add_init_command(CLI::App& app, Context& context);
void add_daemon_commands(CLI::App& app, Context& context);
void add_found_command(CLI::App& app, Context& context);
void add_restart_command(CLI::App& app, Context& context);
void add_status_command(CLI::App& app, Context& context);
void add_attacks_command(CLI::App& app, Context& context);
void add_trace_command(CLI::App& app, Context& context);
void add_rules_commands(CLI::App& app, Context& context);
void add_check_command(CLI::App& app, Context& context);
void add_filter_commands(CLI::App& app, Context& context);
void add_steering_commands(CLI::App& app, Context& context);
void add_standing_filter_command(CLI::App& steering, Context& context);
void add_reference_commands(CLI::App& app);
void add_ledger_commands(CLI::App& app, Context& context);

}  // namespace seawall::cli
