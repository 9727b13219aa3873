// What it costs to record and judge a full-size run. One process plays each machine in turn, on a synthetic
// history with faults planted in it, so the exchange over the network is left out.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "bench/figures.hpp"
#include "lab/checks/judge.hpp"
#include "lab/checks/parts.hpp"
#include "lab/history/recorder.hpp"
#include "tests/lab_judge/synthetic_run.hpp"

namespace seawall::lab {
namespace {

double cpu_seconds(const std::function<void()>& work) {
  const std::clock_t began = std::clock();
  work();
  return static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

double bytes_in(const Path& folder) {
  double bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder))
    bytes += entry.is_regular_file() ? entry.file_size() : 0;
  return bytes;
}

/// Returns the seconds that the slowest machine took to deal.
double record_and_deal(const test::SyntheticRun& run, const Path& parts, bench::Figures& figures) {
  double recording_s = 0;
  double recorded = 0;
  double slowest_deal_s = 0;
  for (int machine = 0; machine < run.machines(); ++machine) {
    const TempDirectory out(parts.parent_path());
    recording_s += cpu_seconds([&] {
      history::Recorder recorder(out.path(), "lab");
      run.record(machine, [&](const history::Record& record) { recorder.add(record); });
    });
    recorded += bytes_in(out.path());
    slowest_deal_s = std::max(slowest_deal_s,
                              cpu_seconds([&] { checks::deal(history::MachineHistory(out.path()), parts); }));
  }
  figures.at_most("judge.recording_us_per_request", 1e6 * recording_s / run.requests(), 5);
  figures.at_most("judge.history_bytes_per_request", recorded / run.requests(), 200);
  return slowest_deal_s;
}

bool found_what_was_planted(const test::SyntheticRun& run, const report::Report& report) {
  auto missed = run.planted();
  for (const report::Promise& promise : {report.promises->exactly_once, report.promises->cap}) {
    for (const report::Violation& example : promise.examples) {
      if (missed.contains(example.kind) &&
          example.summary.find(fmt::format("request {}", missed[example.kind])) != std::string::npos)
        missed.erase(example.kind);
    }
  }
  return report.valid && missed.empty() &&
         report.promises->exactly_once.violations + report.promises->cap.violations == run.planted().size();
}

void measure(int scale, std::uint64_t seed) {
  test::SyntheticRun::Shape shape;
  shape.rps /= scale;
  shape.connections /= scale;
  const test::SyntheticRun run(shape, seed);
  const TempDirectory scratch;
  const Path parts = scratch.path() / "parts";
  bench::Figures figures;
  const double deal_s = record_and_deal(run, parts, figures);

  std::vector<Path> summaries;
  double slowest_part_s = 0;
  double summary_bytes = 0;
  for (int part = 0; part < shape.clients; ++part) {
    const Path file = summaries.emplace_back(scratch.path() / std::to_string(part)) / checks::kSummaryFile;
    std::filesystem::create_directory(file.parent_path());
    slowest_part_s = std::max(
        slowest_part_s, cpu_seconds([&] { checks::write_summary(checks::summarise(parts, part), file); }));
    summary_bytes += std::filesystem::file_size(file);
  }
  report::Report report;
  const double merge_s = cpu_seconds([&] { report = checks::judge_directories(summaries, scratch.path()); });
  fmt::print(stderr,
             "{}\nThe slowest deal took {:.1f} s, the slowest part {:.1f} s, and the merge {:.2f} s.\n",
             report::verdict_text(report), deal_s, slowest_part_s, merge_s);

  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const std::string size = fmt::format("judge.at_1_to_{}", scale);
  figures.at_most(size + ".verdict_s", deal_s + slowest_part_s + merge_s, 300.0 / scale);
  figures.at_most(size + ".memory_gb", usage.ru_maxrss / 1e6, 32.0 / scale);
  figures.at_most(size + ".summaries_mb", summary_bytes / 1e6, 50);
  figures.at_least("judge.found_what_was_planted", found_what_was_planted(run, report) ? 1 : 0, 1);
  figures.print();
}

}  // namespace
}  // namespace seawall::lab

int main(int argc, char** argv) try {
  CLI::App app(
      "Records and judges a synthetic run. At --scale 1 that is 90 million requests, and takes half an hour "
      "and 13 GB in TMPDIR.");
  std::uint64_t seed = 1;
  int scale = 10;
  app.add_option("--scale", scale, "Divides the requests and the connections")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  app.add_option("--seed", seed, "Where the faults are planted");
  CLI11_PARSE(app, argc, argv);
  seawall::lab::measure(scale, seed);
  return 0;
} catch (const std::exception& error) {
  (void)std::fputs(error.what(), stderr);
  return 2;
}
