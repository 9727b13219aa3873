// One origin's keyed requests through the whole ledger: three origins, each gateway a node with its own loop
// and voter thread, over loopback UDP. Two origins keep their ledgers on this machine's disk, so every
// majority waits for a real sync. The third, to spare that disk, keeps its own in memory.
//
// Afterwards a sample of the keys is retried at another origin, and each must get the answer that was stored.
#include <rocksdb/env.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "bench/figures.hpp"
#include "ledger/ledger.hpp"
#include "tests/support/loopback_mesh.hpp"

using namespace seawall;

namespace {

constexpr int kOrigins = 3;
constexpr double kTargetRps = 120'000;
constexpr std::uint64_t kSampleEvery = 97;

/// As in the mission: log-normal, with a median of 600 bytes and a 99th percentile of 16,000.
std::string answer_for(const std::string& key) {
  Random random(stable_hash(key));
  std::string answer = key;
  answer.resize(std::clamp(600 * std::exp(1.411 * random.normal()), 32.0, 500'000.0), '.');
  return answer;
}

ledger::KeyedRequest payment(const std::string& key) {
  return {"pay", key, "", "token", "POST", "/charges", key};
}

struct Result {
  std::vector<double> waits_ms;
  double seconds = 0;
  double loop_cpu_s = 0;
  double all_cpu_s = 0;
  std::uint64_t refused = 0;
};

class Gateway {
 public:
  explicit Gateway(const node::Directories& directories)
      : node_(config::Role::gateway, directories), ledger_(node_, {}), thread_([this] { node_.run(); }) {}
  ~Gateway() { node_.stop(); }

  bool is_ready() {
    std::promise<bool> ready;
    post(node_.loop(),
         [&] { ready.set_value(ledger_.available() && node_.status()["ledger"]["voter"] == "voting"); });
    return ready.get_future().get();
  }

  /// Open loop: a request's wait counts from when it was due.
  std::future<Result> offer(const std::string& prefix, double rps, std::uint64_t count) {
    post(node_.loop(), [=, this] {
      result_.loop_cpu_s = -bench::thread_cpu_seconds();
      ticker_.emplace(node_.loop(), 250us, [=, this, start = Clock::now(), sent = 0UL](Instant now) mutable {
        for (; sent < std::min<double>(count, to_seconds(now - start) * rps); ++sent) {
          send(prefix + std::to_string(sent), start + from_seconds(sent / rps), start, count);
        }
      });
    });
    return done_.get_future();
  }

  std::future<ledger::Decision> retry(const std::string& key) {
    const auto decided = std::make_shared<std::promise<ledger::Decision>>();
    post(node_.loop(), [=, this] {
      ledger_.claim(payment(key), [decided](ledger::Decision decision) {
        decision.claim.reset();
        decided->set_value(std::move(decision));
      });
    });
    return decided->get_future();
  }

 private:
  void send(const std::string& key, Instant due, Instant start, std::uint64_t count) {
    ledger_.claim(payment(key), [=, this](ledger::Decision decision) {
      result_.waits_ms.push_back(to_milliseconds(Clock::now() - due));
      if (decision.claim) {
        decision.claim->mark_sent();
        decision.claim->complete(answer_for(key));
      } else {
        ++result_.refused;
      }
      if (result_.waits_ms.size() < count) return;
      result_.seconds = to_seconds(Clock::now() - start);
      result_.loop_cpu_s += bench::thread_cpu_seconds();
      done_.set_value(std::move(result_));
    });
  }

  node::Node node_;
  ledger::Ledger ledger_;
  std::optional<Ticker> ticker_;
  Result result_;
  std::promise<Result> done_;
  std::jthread thread_;
};

void check_sample(Gateway& elsewhere, int width, std::uint64_t count) {
  for (std::uint64_t number = 0; number < count; number += kSampleEvery) {
    const std::string key = fmt::format("{}-{}", number % width, number);
    const ledger::Decision decision = elsewhere.retry(key).get();
    if (decision.answer != answer_for(key))
      throw Error("a retry of {} got {}", key, to_string(decision.verdict));
  }
}

/// RocksDB's threads belong to the process. Each voter gets as many as it would have in one of its own.
void add_threads_for(int voters) {
  rocksdb::Env& process = *rocksdb::Env::Default();
  for (const auto pool : {rocksdb::Env::HIGH, rocksdb::Env::LOW})
    process.SetBackgroundThreads(voters * process.GetBackgroundThreads(pool), pool);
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
  const test::LoopbackMesh files({.sites = 1, .origins = kOrigins, .gateways_per_origin = width});
  const TempDirectory memory("/dev/shm");
  std::vector<std::unique_ptr<Gateway>> gateways;
  for (int i = 0; i < kOrigins * width; ++i) {
    node::Directories directories = files.directories(fmt::format("gateway-{}", i));
    if (i >= 2 * width) directories.state = memory.path() / std::to_string(i);
    gateways.push_back(std::make_unique<Gateway>(directories));
  }
  for (const Instant limit = Clock::now() + 60s; !std::ranges::all_of(gateways, &Gateway::is_ready);) {
    if (Clock::now() > limit) throw Error("the voters were not all voting after a minute");
    std::this_thread::sleep_for(100ms);
  }
  add_threads_for(kOrigins * width);
  const double cpu_before_s = process_cpu_seconds();

  const auto count = static_cast<std::uint64_t>(rps / width * seconds);
  std::vector<std::future<Result>> running(width);
  for (int i = 0; i < width; ++i) running[i] = gateways[i]->offer(fmt::format("{}-", i), rps / width, count);
  Result total;
  for (auto& future : running) {
    const Result part = future.get();
    total.waits_ms.insert(total.waits_ms.end(), part.waits_ms.begin(), part.waits_ms.end());
    total.seconds = std::max(total.seconds, part.seconds);
    total.loop_cpu_s += part.loop_cpu_s;
    total.refused += part.refused;
  }
  total.all_cpu_s = process_cpu_seconds() - cpu_before_s;
  std::ranges::sort(total.waits_ms);
  std::this_thread::sleep_for(1s);
  if (total.refused == 0) check_sample(*gateways.back(), width, count);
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
  CLI11_PARSE(app, argc, argv);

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
