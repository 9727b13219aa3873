// `seawall-lab check`: judges a recorded run again. `seawall-lab history` prints its records.
#include <fmt/format.h>

#include "lab/checks/parts.hpp"
#include "lab/cli/commands.hpp"

namespace seawall::lab::cli {
namespace {

int print_history(const Path& directory) {
  if (!history::MachineHistory::is_in(directory))
    throw InputError("{} holds no history: name the --out directory of a run", directory.string());
  for (const Path& file : history::record_files(directory / "history")) {
    const auto gap = history::read_records(
        file, [](const history::Record& record) { fmt::print("{}\n", history::to_line(record)); });
    if (gap) fmt::print(stderr, "seawall-lab: {}\n", *gap);
  }
  return 0;
}

void add_history(CLI::App& app) {
  const auto directory = std::make_shared<Path>();
  CLI::App& command = *app.add_subcommand("history", "Print what one machine recorded, as lines of JSON");
  command.add_option("DIR", *directory, "Its output directory")->required();
  on_command(command, [directory] { return print_history(*directory); });
}

}  // namespace

int judge_own_part(const Path& out, history::Exchange exchange) {
  const Instant began = Clock::now();
  const TempDirectory folder(out);
  exchange.folder = folder.path();
  Instant dealt;
  const std::vector<int> absent = history::exchange_parts(exchange, [&] {
    checks::deal(history::MachineHistory(out), folder.path());
    dealt = Clock::now();
  });
  if (!absent.empty()) fmt::print("Could not exchange records with machine {}.\n", fmt::join(absent, ", "));
  const Instant exchanged = Clock::now();
  if (exchange.own < exchange.parts)
    checks::write_summary(checks::summarise(folder.path(), exchange.own), out / checks::kSummaryFile);
  fmt::print(
      "Dealt out the records in {:.1f} s, exchanged them in {:.1f} s, and judged in {:.1f} s.\n"
      "Bring DIR/{} of the first {} machine(s) together, each in a directory of its own, and give those to "
      "`seawall-lab check`.\n",
      to_seconds(dealt - began), to_seconds(exchanged - dealt), to_seconds(Clock::now() - exchanged),
      checks::kSummaryFile, exchange.parts);
  return absent.empty() ? 0 : kInvalidRun;
}

int judge_and_report(const std::vector<Path>& directories, const Path& out) {
  const report::Report report = checks::judge_directories(directories, out);
  report::write_report(report, out);
  fmt::print("{}\nReport: {}\n", report::verdict_text(report), (out / "report.html").string());
  return report::exit_code(report);
}

void add_check(CLI::App& app) {
  struct Options {
    std::vector<Path> directories;
    Path out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "check", "Judge a recorded run again, from the histories or the summaries of its machines");
  command->add_option("DIR", options->directories, "The output directory of each machine")->required();
  command->add_option("--out", options->out, "Where to write the report; by default the first DIR");
  on_command(*command, [options] {
    return judge_and_report(options->directories,
                            options->out.empty() ? options->directories.front() : options->out);
  });
  add_history(app);
}

}  // namespace seawall::lab::cli
