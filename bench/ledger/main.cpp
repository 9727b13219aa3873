// One origin's keyed requests through the whole ledger. Afterwards a sample of the keys is retried at another
// origin, and each must get the answer that was stored.
#include <sched.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/error.hpp"
#include "bench/figures.hpp"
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

double process_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

int usable_cores() {
  cpu_set_t allowed;
  check_errno(::sched_getaffinity(0, sizeof allowed, &allowed), "count the cores");
  return CPU_COUNT(&allowed);
}

Result measure(double rps, double seconds, int width) {
  bench::Testbed mesh(width, true);
  const double cpu_before_s = process_cpu_seconds();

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
  total.all_cpu_s = process_cpu_seconds() - cpu_before_s;
  std::ranges::sort(total.waits_ms);
  std::this_thread::sleep_for(1s);
  if (total.refused == 0) check_sample(mesh.gateway(kOrigins * width - 1), width, count);
  return total;
}

}  // namespace

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::off);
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
  CLI11_PARSE(app, argc, argv);
  if (stored_keys > 0) {
    bench::measure_upkeep(stored_keys, rps, std::max(width, 2));
    return 0;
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
  bench::Figures figures;
  figures.at_least("ledger_keyed_requests_per_s_at_one_origin", won / result.seconds, kTargetRps);
  figures.at_most("ledger_refused_requests", result.refused, 0);
  figures.at_most("ledger_wait_ms_p99", wait_ms(0.99), 10);
  figures.print();
}
