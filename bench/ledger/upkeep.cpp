// Whether changing the voters of a large ledger pauses any key.
#include "bench/figures.hpp"
#include "bench/ledger/testbed.hpp"

namespace seawall::bench {
namespace {

constexpr std::uint64_t kSamples = 2000;

std::string answer_for(const std::string& key) {
  return key;
}

struct Change {
  std::string name;
  std::function<void()> make;
  double limit_ms = 1000;
};

}  // namespace

void measure_upkeep(std::uint64_t stored_keys, double rps, int width) {
  Testbed mesh(width, false);
  const Result stored =
      mesh.gateway(0).offer({"stored-", 1e7, stored_keys, answer_for, /*most_open=*/2000}).get();
  fmt::print(stderr, "ledger: stored {} keys in {:.0f} s\n", stored_keys - stored.refused.size(),
             stored.seconds);

  const auto each_at_third_origin = [&](auto action) {
    for (int index = 2 * width; index < 3 * width; ++index) action(index);
  };
  const std::vector<Change> changes{
      {"nothing", [] {}},
      {"remove_gateway", [&] { mesh.kill(1), mesh.set_listed(1, false); }},
      {"add_gateway", [&] { mesh.set_listed(1, true), mesh.start(1, true); }},
      {"lose_origin", [&] { each_at_third_origin([&](int index) { mesh.kill(index); }); }},
      {"restart_gateway_meanwhile", [&] { mesh.kill(width), mesh.start(width); }, 15'000},
      {"empty_gateway_meanwhile", [&] { mesh.kill(width), mesh.start(width, true); }, 15'000},
      {"regain_origin", [&] { each_at_third_origin([&](int index) { mesh.start(index); }); }}};

  Figures figures;
  for (const Change& change : changes) {
    auto running = mesh.gateway(0).offer({change.name, rps, UINT64_MAX, answer_for});
    std::this_thread::sleep_for(1s);
    change.make();
    mesh.await_rest(2h);
    mesh.gateway(0).end_load();
    Result result = running.get();
    std::ranges::sort(result.waits_ms);
    // From the first refusal to the last, no key is taken to have been served.
    const auto [first, last] = std::ranges::minmax_element(result.refused);
    const double refusing_ms = result.refused.empty() ? 0 : 1e3 * (*last - *first) / rps;
    fmt::print(stderr,
               "ledger: {}: at rest after {:.1f} s; waits of {:.1f} ms median, {:.1f} p99, {:.0f} at most; "
               "{} refused\n",
               change.name, result.seconds - 2.5, result.waits_ms[result.waits_ms.size() / 2],
               result.waits_ms[result.waits_ms.size() * 99 / 100], result.waits_ms.back(),
               result.refused.size());
    figures.at_most("ledger_pause_ms_" + change.name, refusing_ms + result.waits_ms.back(), change.limit_ms);
  }

  size_t forgotten = 0;
  for (std::uint64_t number = 0; number < stored_keys; number += stored_keys / kSamples + 1) {
    const std::string key = "stored-" + std::to_string(number);
    forgotten +=
        std::ranges::count(stored.refused, number) == 0 && mesh.gateway(1).retry(key).answer != key ? 1 : 0;
  }
  figures.at_most("ledger_sampled_answers_forgotten", forgotten, 0);
  figures.print();
}

}  // namespace seawall::bench
