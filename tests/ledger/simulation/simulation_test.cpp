// The ledger and the cap under random faults. A seed fixes the mesh, the load and the faults:
//   SEAWALL_SEEDS=0-9999 build/test-bin/ledger_tests --gtest_filter='Simulation/*'
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "tests/ledger/mesh_shape.hpp"
#include "tests/ledger/simulation/nemesis.hpp"

namespace seawall::simulation {
namespace {

using ledger::Verdict;

constexpr Duration kStormSpan = 25s;
constexpr std::uint32_t kCap = 24;

config::MeshConfig draw_mesh(Random& random) {
  constexpr std::array<std::pair<int, int>, 12> kShapes{
      {{3, 1}, {3, 1}, {3, 2}, {3, 2}, {2, 1}, {2, 2}, {1, 2}, {1, 4}, {4, 1}, {5, 1}, {3, 3}, {1, 1}}};
  const auto [origins, gateways] = kShapes[random.below(kShapes.size())];
  return ledger::mesh_of(origins, gateways, kCap);
}

class Run {
 public:
  explicit Run(std::uint64_t seed)
      : random_(seed), cluster_(draw_mesh(random_), random_), nemesis_(cluster_, random_) {
    cluster_.slow_clients_s = random_.chance(0.3) ? 0.7 : 0.001;
    cluster_.page_bytes = random_.chance(0.5) ? 300 : cluster_.page_bytes;
    cluster_.shards = random_.chance(0.5) ? 1 : 3;
    for (size_t node = 0; node < cluster_.size(); ++node) cluster_.start(node);
    storm();
    nemesis_.stop();
    cluster_.slow_clients_s = 0.001;
    cluster_.time.run_for(15s);
    if (!cluster_.is_at_rest()) violations += "the voters did not come to rest\n";
    if (cluster_.waived_ranges > 0) violations += "the controller gave up on keys\n";
    check_recovery();
    check_lost_outcomes();
    check_keys();
    check_cap();
  }

  std::string violations;
  [[nodiscard]] const std::string& diary() const { return nemesis_.diary(); }
  [[nodiscard]] const History& history() const { return cluster_.history; }

 private:
  size_t any_gateway() { return random_.below(cluster_.gateway_count); }

  /// Each key is tried at several gateways, at once or seconds apart. Unkeyed load presses on one gateway at
  /// a time.
  void storm() {
    size_t busy = 0;
    for (int step = 0; step < kStormSpan / 50ms; ++step) {
      if (random_.chance(0.01)) busy = any_gateway();
      for (int i = 0; i < 2; ++i) cluster_.request(busy, "");
      const std::string key = fmt::format("{}{}", step % 5 == 0 ? Cluster::kRepeatable : 'k', step);
      const int tries = random_.chance(0.4) ? 3 : 0;
      for (int i = 0; i < tries; ++i) {
        const double delay_s = i == 0 ? 0 : 0.005 * std::pow(2000, random_.uniform());
        cluster_.time.after(from_seconds(delay_s), [this, key] { cluster_.request(any_gateway(), key); });
      }
      cluster_.time.run_for(50ms);
    }
  }

  /// With every fault undone, each key is tried once more, and so is a new one at each gateway.
  void check_recovery() {
    History& history = cluster_.history;
    for (size_t gateway = 0; gateway < cluster_.gateway_count; ++gateway)
      history.keys[fmt::format("new-{}", gateway)];
    std::map<std::string, std::pair<size_t, bool>>
        before;  // verdicts so far, and whether the key must be free
    for (const auto& [key, seen] : history.keys) {
      before[key] = {seen.verdicts.size(), seen.answers.empty() && !seen.owner_died};
      cluster_.request(before.size() % cluster_.gateway_count, key);
    }
    cluster_.time.run_for(6s);
    for (const auto& [key, seen] : history.keys) {
      const auto [earlier, must_be_free] = before.at(key);
      if (seen.verdicts.size() != earlier + 1 || seen.verdicts.back() == Verdict::unavailable) {
        violations += fmt::format("the ledger did not resume for key {}\n", key);
      } else if (must_be_free && seen.verdicts.back() != Verdict::proceed) {
        violations += fmt::format("key {} was used up though it was never sent\n", key);
      }
    }
  }

  /// A key is listed, with its note, exactly if a repeat finds it neither free nor answered.
  void check_lost_outcomes() {
    const std::set<ledger::Key> listed = cluster_.survey();
    for (const auto& [key, seen] : history().keys) {
      if (seen.verdicts.empty() || seen.verdicts.back() == Verdict::proceed) continue;
      const bool is_lost =
          seen.verdicts.back() == Verdict::outcome_lost || seen.verdicts.back() == Verdict::running;
      if (is_lost != listed.contains(cluster_.hash_of(key)))
        violations +=
            fmt::format("key {} got {}, and the list disagrees\n", key, to_string(seen.verdicts.back()));
    }
  }

  void check_keys() {
    for (const auto& [key, seen] : history().keys) {
      if ((key[0] == Cluster::kRepeatable ? seen.origins.size() : seen.answers.size()) > 1)
        violations += fmt::format("key {} reached an application twice\n", key);
      for (const std::string& replay : seen.replays) {
        if (std::ranges::count(seen.answers, replay) == 0)
          violations += fmt::format("key {} got a wrong answer\n", key);
      }
    }
  }

  void check_cap() {
    for (const auto& [origin, receipts] : history().receipts) {
      for (size_t i = kCap; i < receipts.size(); ++i) {
        if (receipts[i] - receipts[i - kCap] > 1s) continue;
        violations += fmt::format("origin {} was over its cap\n", origin);
        break;
      }
    }
  }

  Random random_;
  Cluster cluster_;
  Nemesis nemesis_;
};

/// "N" or "FIRST-LAST".
std::pair<std::uint64_t, std::uint64_t> seed_range() {
  const char* chosen = std::getenv("SEAWALL_SEEDS");
  const std::vector<std::string> ends = absl::StrSplit(chosen != nullptr ? chosen : "0-59", '-');
  return {std::stoull(ends.front()), std::stoull(ends.back())};
}

/// The seeds are dealt to several tests, which can run side by side.
constexpr std::uint64_t kParts = 6;
class Schedules : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Simulation, Schedules, testing::Range<std::uint64_t>(0, kParts));

TEST_P(Schedules, KeepThePromisesOfTheLedgerAndTheCap) {
  const auto [first, last] = seed_range();
  if (first + GetParam() > last) GTEST_SKIP() << "no seed is left for this part";
  size_t sent = 0;
  size_t replayed = 0;
  for (std::uint64_t seed = first + GetParam(); seed <= last; seed += kParts) {
    const simulation::Run run(seed);
    ASSERT_EQ(run.violations, "") << "SEAWALL_SEEDS=" << seed << '\n' << run.diary();
    for (const auto& [key, seen] : run.history().keys) {
      sent += seen.answers.size();
      replayed += seen.replays.size();
    }
  }
  fmt::print("{} keys sent, {} answers replayed\n", sent, replayed);
  EXPECT_GT(sent, 0);
  EXPECT_GT(replayed, 0);
}

TEST(Simulation, ASeedGivesTheSameRunEveryTime) {
  const simulation::Run once(7);
  const simulation::Run again(7);
  EXPECT_EQ(once.diary(), again.diary());
  EXPECT_EQ(once.history().receipts, again.history().receipts);
}

}  // namespace
}  // namespace seawall::simulation
