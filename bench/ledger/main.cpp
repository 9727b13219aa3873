// One origin's keyed requests through the whole ledger. Afterwards a sample of the keys is retried at another
// origin, and each must get the answer that was stored.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "bench/figures.hpp"
#include "bench/ledger/store.hpp"
#include "bench/ledger/testbed.hpp"

using namespace seawall;
using bench::Gateway;
using bench::kOrigins;

namespace {

constexpr double kTargetRps = 120'000;
constexpr std::uint64_t kSampleEvery = 97;

/// As in the mission: log-normal, with a median of 600 bytes and a 99th percentile of 16,000.
std::string answer_for(const std::string& key) {
  Random random(stable_hash(key));
  std::string answer = key;
  answer.resize(std::clamp(600 * std::exp(1.411 * random.normal()), 32.0, 500'000.0), '.');
  return answer;
}

struct Result {
  std::vector<float> waits_ms;
  double seconds = 0;
  double loop_cpu_s = 0;
  double all_cpu_s = 0;
  std::uint64_t refused = 0;
};

void check_sample(Gateway& elsewhere, int width, std::uint64_t count) {
  for (std::uint64_t number = 0; number < count; number += kSampleEvery) {
    const std::string key = fmt::format("{}-{}", number % width, number);
    const ledger::Decision decision = elsewhere.retry(key);
    if (decision.answer != answer_for(key))
      throw Error("a retry of {} got {}", key, to_string(decision.verdict));
  }
}

Result measure(double rps, double seconds, int width) {
  bench::Testbed mesh(width);
  const double cpu_before_s = bench::process_cpu_seconds();

  const auto count = static_cast<std::uint64_t>(rps / width * seconds);
  std::vector<std::future<bench::Result>> running(width);
  for (int i = 0; i < width; ++i)
    running[i] = mesh.gateway(i).offer({fmt::format("{}-", i), rps / width, count, answer_for});
  Result total;
  for (auto& future : running) {
    const bench::Result part = future.get();
    total.waits_ms.insert(total.waits_ms.end(), part.waits_ms.begin(), part.waits_ms.end());
    total.seconds = std::max(total.seconds, part.seconds);
    total.loop_cpu_s += part.loop_cpu_s;
    total.refused += part.refused.size();
  }
  total.all_cpu_s = bench::process_cpu_seconds() - cpu_before_s;
  std::ranges::sort(total.waits_ms);
  std::this_thread::sleep_for(1s);
  if (total.refused == 0) check_sample(mesh.gateway(kOrigins * width - 1), width, count);
  return total;
}

void add_store_commands(CLI::App& app, bench::Figures& figures) {
  static bench::VoterLoad load;
  CLI::App& voters = *app.add_subcommand("voters", "Only voters, with their network and disk");
  voters.add_option("--rate", load.keys_per_s)->check(CLI::Range(100, 10'000'000));
  voters.add_option("--seconds", load.seconds)->check(CLI::Range(1, 86'400));
  voters.add_option("--seats", load.seats)->check(CLI::IsMember({1, 3}));
  voters.add_option("--senders", load.senders)->check(CLI::Range(1, 8));
  voters.add_option("--owners", load.owners, "Over all senders, and at most 254 at each")
      ->check(CLI::Range(8, 2000));
  voters.add_option("--retention", load.retention_s)->check(CLI::Range(1, 86'400));
  voters.add_option("--answer-retention", load.answer_retention_s)->check(CLI::Range(1, 86'400));
  voters.add_option("--answer-bytes", load.median_answer_bytes, "Their median")
      ->check(CLI::Range(0, 100'000));
  voters.callback([&] { bench::measure_voters(load, figures); });

  static std::uint64_t keys = 0;
  const auto add_with_keys = [&](const char* name, const char* description, auto measure) {
    CLI::App& command = *app.add_subcommand(name, description);
    command.add_option("keys", keys)->required()->check(CLI::Range(1000UL, 100'000'000'000UL));
    command.callback([&figures, measure] { measure(keys, figures); });
  };
  add_with_keys("index", "Memory for so many keys; each takes 17 bytes of disk", bench::measure_index);
  add_with_keys("recovery", "From a crash to voting; a key takes 115 bytes of disk", bench::measure_recovery);

  static Path directory;
  static Path witness;
  static double seconds = 3600;
  CLI::App& cuts = *app.add_subcommand("power-cuts", "Check that nothing confirmed is lost, and write on");
  cuts.add_option("directory", directory, "Which loses power; it needs 1 GB")->required();
  cuts.add_option("witness", witness, "A file that does not")->required();
  cuts.add_option("--seconds", seconds, "0 only checks");
  cuts.callback([] { bench::check_and_write(directory, witness, seconds); });
}

}  // namespace

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::err);
  // The three origins need 16 cores between them. A smaller machine is offered that part of the target.
  const double part = std::min(1.0, usable_cores() / 16.0);
  double rps = part * kTargetRps * 1.02;
  double seconds = 10;
  int width = static_cast<int>(std::ceil(4 * part));
  CLI::App app("Measures one origin's keyed requests through the ledger.");
  app.add_option("rate", rps, "Requests offered a second")->check(CLI::Range(100, 1'000'000));
  app.add_option("seconds", seconds)->check(CLI::Range(1, 3600));
  app.add_option("gateways", width, "At each origin")->check(CLI::Range(1, 10));
  std::uint64_t stored_keys = 0;
  app.add_option("--upkeep", stored_keys,
                 "Store so many keys, then remove, add and restart voters under the load")
      ->check(CLI::Range(1UL, 2'000'000'000UL));
  Path second_disk;
  app.add_option("--second-disk", second_disk, "With --upkeep, a folder for one gateway's ledger")
      ->check(CLI::ExistingDirectory);
  bench::Figures figures;
  add_store_commands(app, figures);
  CLI11_PARSE(app, argc, argv);
  if (!app.get_subcommands().empty()) {
    figures.print();
    return 0;
  }
  if (stored_keys > 0) {
    bench::measure_upkeep(stored_keys, rps, std::max(width, 2), second_disk);
    return 0;
  }

  if (argc == 1) {
    bench::measure_recovery(10'000'000, figures);
    bench::measure_index(50'000'000, figures);
    bench::measure_voters({}, figures);
  }
  const Result result = measure(rps, seconds, width);
  const auto count = static_cast<double>(result.waits_ms.size());
  const double won = count - result.refused;
  const auto wait_ms = [&](double share) {
    return result.waits_ms[static_cast<size_t>(share * (count - 1))];
  };
  fmt::print(stderr, "ledger: waits of {:.2f} ms median, {:.2f} p90, {:.2f} at most\n", wait_ms(0.5),
             wait_ms(0.9), wait_ms(1));
  fmt::print(
      stderr,
      "ledger: CPU for each request: {:.1f} us on its gateway's loop, {:.1f} us over all three origins\n",
      result.loop_cpu_s * 1e6 / won, result.all_cpu_s * 1e6 / won);
  figures.at_least("ledger_keyed_requests_per_s_at_one_origin", won / result.seconds, kTargetRps);
  figures.at_most("ledger_refused_requests", result.refused, 0);
  figures.at_most("ledger_wait_ms_p99", wait_ms(0.99), 10);
  figures.print();
}
