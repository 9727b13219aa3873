// `seawall-lab check`: judges a recorded run again.
#include <fmt/format.h>

#include "lab/checks/judge.hpp"
#include "lab/cli/commands.hpp"

namespace seawall::lab::cli {

int judge_and_report(const std::vector<Path>& directories, const Path& out) {
  const report::Report report = checks::judge(history::History::load(directories));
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
  CLI::App* command =
      app.add_subcommand("check", "Judge a recorded run again, merging the histories of its machines");
  command->add_option("DIR", options->directories, "The output directory of each machine")->required();
  command->add_option("--out", options->out, "Where to write the report; by default the first DIR");
  on_command(*command, [options] {
    return judge_and_report(options->directories,
                            options->out.empty() ? options->directories.front() : options->out);
  });
}

}  // namespace seawall::lab::cli
