// What it costs to record and judge a full-size run. One process plays each machine in turn, on a synthetic
// history with faults planted in it, so the exchange over the network is left out.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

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

void record_and_deal(const test::SyntheticRun& run, const Path& parts) {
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
  fmt::print("Making and recording: {:.2f} µs and {:.0f} bytes a request, {:.1f} GB in all\n",
             1e6 * recording_s / run.requests(), recorded / run.requests(), recorded / 1e9);
  fmt::print("Dealing: {:.1f} s on the slowest machine, {:.1f} GB in all\n", slowest_deal_s,
             bytes_in(parts) / 1e9);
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

int measure(const test::SyntheticRun::Shape& shape, std::uint64_t seed) {
  const test::SyntheticRun run(shape, seed);
  const TempDirectory scratch;
  const Path parts = scratch.path() / "parts";
  record_and_deal(run, parts);

  std::vector<Path> summaries;
  for (int part = 0; part < shape.clients; ++part) {
    const Path file = summaries.emplace_back(scratch.path() / std::to_string(part)) / checks::kSummaryFile;
    std::filesystem::create_directory(file.parent_path());
    const double seconds = cpu_seconds([&] { checks::write_summary(checks::summarise(parts, part), file); });
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    fmt::print(
        "Part {}: {:.0f} MB of records, {:.1f} s, a summary of {} kB; at most {:.1f} GB of memory so far\n",
        part, bytes_in(history::part_folder(parts, part)) / 1e6, seconds,
        std::filesystem::file_size(file) / 1000, usage.ru_maxrss / 1e6);
    (void)std::fflush(stdout);
  }
  report::Report report;
  fmt::print("Merging: {:.2f} s\n",
             cpu_seconds([&] { report = checks::judge_directories(summaries, scratch.path()); }));
  const bool found = found_what_was_planted(run, report);
  fmt::print("{}\nThe violations are {}the planted ones.\n", report::verdict_text(report),
             found ? "" : "NOT ");
  return found ? 0 : 1;
}

}  // namespace
}  // namespace seawall::lab

int main(int argc, char** argv) try {
  CLI::App app(
      "Records and judges a synthetic run of 90 million requests. It needs 15 GB in TMPDIR, and 8 GB of "
      "memory.");
  seawall::lab::test::SyntheticRun::Shape shape;
  std::uint64_t seed = 1;
  int scale = 1;
  app.add_option("--scale", scale, "Divides the requests and the connections")->check(CLI::Range(1, 100));
  app.add_option("--seed", seed, "Where the faults are planted");
  CLI11_PARSE(app, argc, argv);
  shape.rps /= scale;
  shape.connections /= scale;
  return seawall::lab::measure(shape, seed);
} catch (const std::exception& error) {
  (void)std::fputs(error.what(), stderr);
  return 2;
}
