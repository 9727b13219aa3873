#pragma once

#include "cli/commands.hpp"

namespace seawall::cli {

/// `explain`, and the subcommands of `rules` that change no rule.
void add_rules_queries(CLI::App& app, CLI::App& rules, Context& context);
void add_request_rule_queries(CLI::App& rules, Context& context);

}  // namespace seawall::cli
