// The commands of `seawall-lab`. Each file of this folder adds its own to the parser.
#pragma once

#include <CLI/CLI.hpp>

#include "base/files.hpp"
#include "lab/history/exchange.hpp"
#include "lab/report/exit_code.hpp"

namespace seawall::lab::cli {

/// Makes `action`, which returns the exit code, what the command does.
void on_command(CLI::App& command, std::function<int()> action);

/// run, demo and requirements, and the hidden worker.
void add_run(CLI::App& app);
void add_node(CLI::App& app);
/// up and down.
void add_up(CLI::App& app);
/// exec, ctl, do and show. `passed_on` is what follows "--".
void add_visit(CLI::App& app, std::vector<std::string> passed_on);
/// check and history.
void add_check(CLI::App& app);
void add_model(CLI::App& app);

/// Judges the histories in `directories`, writes the report to `out`, prints the verdict and returns the exit
/// code.
int judge_and_report(const std::vector<Path>& directories, const Path& out);
/// After a run on several machines: exchanges records with the others, and writes the summary of this
/// machine's part, if it has one. Returns the exit code.
int judge_own_part(const Path& out, history::Exchange exchange);

}  // namespace seawall::lab::cli
