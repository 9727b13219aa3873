// Whether changing the voters of a large ledger pauses any key, or forgets one.
//
// The old keys are written straight into the stopped voters' stores, as they would be a while after they were
// copied there: one record each, and their answers expired. All that follows goes through the running nodes.
#include "bench/figures.hpp"
#include "bench/ledger/testbed.hpp"
#include "identity/profile.hpp"
#include "ledger/keys/keyring.hpp"
#include "ledger/storage/log_store.hpp"

namespace seawall::bench {
namespace {

using namespace ledger;

constexpr std::uint64_t kRetries = 500;
constexpr std::uint64_t kCommitKeys = 16'384;

std::string answer_for(const std::string& key) {
  return key;
}

std::string old_key(std::uint64_t number) {
  return "old-" + std::to_string(number);
}

/// A stopped gateway's copy of the ledger.
struct Copy {
  Copy(const node::Directories& directories, int index)
      : id(config::node_id(fmt::format("gateway-{}", index))),
        keyring(Keyring::load(directories.config / identity::files::kLedgerKey)),
        layout(decode_stored(read_file(directories.state / "ledger-roster")).value()),
        store(directories.state / "ledger/store"),
        book(store, secret_number(), 24h, Clock::now()) {}

  /// Calls `use(key, request)` for every `step`th old key, if it is of this voter's ranges.
  void for_old_keys(std::uint64_t count, std::uint64_t step, const auto& use) const {
    for (std::uint64_t number = 0; number < count; number += step) {
      const std::string name = old_key(number);
      if (const Key key = keyring.key_of(payment(name)); layout.lists(id, range_of(key)))
        use(key, payment(name));
    }
  }

  void fill(std::uint64_t count) {
    std::uint64_t stored = 0;
    for_old_keys(count, 1, [&](const Key& key, const KeyedRequest& request) {
      book.prefetch(key);
      Attempt attempt{.key = key, .state = State::answered_elsewhere};
      attempt.set_binding(keyring.binding_of(request));
      book.apply(attempt, {}, Via::log);
      if (++stored % kCommitKeys == 0) commit();
    });
    commit();
  }

  void commit() {
    store.expire(0, store.blobs_end());
    book.rewrite_open_keys({});
    book.set_progress(book.progress());
    book.commit();
  }

  NodeId id;
  Keyring keyring;
  Layout layout;
  storage::LogStore store;
  Book book;
};

/// With the mesh stopped, on a thread for each gateway.
void with_every_copy(Testbed& mesh, int gateways, const std::function<void(Copy&)>& use) {
  mesh.stop_all();
  std::vector<std::jthread> threads;
  threads.reserve(gateways);
  for (int index = 0; index < gateways; ++index) {
    threads.emplace_back([&, index] {
      Copy copy(mesh.directories(index), index);
      use(copy);
    });
  }
}

struct Change {
  std::string name;
  std::function<void()> make;
  int voters = 0;  ///< Afterwards.
  double limit_ms = 1000;
};

std::vector<Change> changes_for(Testbed& mesh, int width) {
  const int all = kOrigins * width;
  const int two_origins = 2 * width;
  const auto kill_origin = [=, &mesh] {
    for (int index = two_origins; index < all; ++index) mesh.kill(index);
  };
  const auto start_origin = [=, &mesh](bool with_empty_disks) {
    for (int index = two_origins; index < all; ++index) mesh.start(index, with_empty_disks);
  };
  return {
      {"nothing", [] {}, all},
      {"remove_gateway", [&] { mesh.kill(1), mesh.set_listed("gateway-1", false); }, all - 1},
      {"add_gateway", [&] { mesh.set_listed("gateway-1", true), mesh.start(1, true); }, all},
      {"lose_origin", kill_origin, two_origins},
      {"restart_gateway_meanwhile", [=, &mesh] { mesh.kill(width), mesh.start(width); }, two_origins, 15'000},
      {"empty_gateway_meanwhile", [=, &mesh] { mesh.kill(width), mesh.start(width, true); }, two_origins,
       15'000},
      {"regain_origin", [=] { start_origin(false); }, all},
      {"replace_gateway", [=, &mesh] { mesh.kill(width + 1), mesh.start(width + 1, true); }, all},
      {"retire_origin", [&] { mesh.set_retired("origin-2", true); }, two_origins + 1},
      {"reinstate_origin", [&] { mesh.set_retired("origin-2", false); }, all},
      {"remove_origin", [=, &mesh] { kill_origin(), mesh.set_listed("origin-2", false); }, two_origins + 1},
      {"add_origin", [=, &mesh] { mesh.set_listed("origin-2", true), start_origin(true); }, all},
      {"replace_origin", [=] { kill_origin(), start_origin(true); }, all}};
}

/// Old keys must stop their repeats, and those from just before the change must still have their answers.
size_t count_wrong_retries(Gateway& gateway, std::uint64_t old_keys, const Load& load, bool has_answers) {
  static Random random(1);
  size_t wrong = 0;
  const auto check = [&](const std::string& key, bool has_answer) {
    const Decision decision = gateway.retry(key);
    if (decision.answer == key || (!has_answer && decision.verdict == Verdict::answer_withheld)) return;
    fmt::print(stderr, "ledger: a retry of {} got {}\n", key, to_string(decision.verdict));
    ++wrong;
  };
  for (std::uint64_t retry = 0; retry < kRetries; ++retry) {
    check(old_key(random.below(old_keys)), false);
    check(load.prefix + std::to_string(random.below(load.rps / 2)), has_answers);
  }
  return wrong;
}

}  // namespace

void measure_upkeep(std::uint64_t stored_keys, double rps, int width, const Path& second_disk) {
  Testbed mesh(width, second_disk);
  const Instant start = Clock::now();
  with_every_copy(mesh, kOrigins * width, [&](Copy& copy) { copy.fill(stored_keys); });
  mesh.start_all();
  fmt::print(stderr, "ledger: stored {} keys in {:.0f} s\n", stored_keys, to_seconds(Clock::now() - start));

  Figures figures;
  size_t wrong_retries = 0;
  for (const Change& change : changes_for(mesh, width)) {
    const Load load{change.name, rps, UINT64_MAX, answer_for};
    auto running = mesh.gateway(0).offer(load);
    std::this_thread::sleep_for(1s);
    change.make();
    mesh.await_rest(change.voters, 2h);
    mesh.gateway(0).end_load();
    Result result = running.get();
    std::ranges::sort(result.waits_ms);
    // From the first refusal to the last, no key is taken to have been served.
    const auto [first, last] = std::ranges::minmax_element(result.refused);
    const double refusing_ms = result.refused.empty() ? 0 : 1e3 * (*last - *first) / rps;
    wrong_retries += count_wrong_retries(mesh.gateway(0), stored_keys, load,
                                         from_seconds(result.seconds) + 30s < Testbed::kAnswerRetention);
    fmt::print(stderr,
               "ledger: {}: at rest after {:.1f} s; waits of {:.1f} ms median, {:.1f} p99, {:.0f} at most; "
               "{} refused; {} wrong retries so far\n",
               change.name, result.seconds - 2.5, result.waits_ms[result.waits_ms.size() / 2],
               result.waits_ms[result.waits_ms.size() * 99 / 100], result.waits_ms.back(),
               result.refused.size(), wrong_retries);
    figures.at_most("ledger_pause_ms_" + change.name, refusing_ms + result.waits_ms.back(), change.limit_ms);
  }
  figures.at_most("ledger_sampled_retries_wrong", wrong_retries, 0);

  // One voter's no is enough for a retry, so that does not show that every new copy is whole.
  std::atomic<size_t> missing = 0;
  with_every_copy(mesh, kOrigins * width, [&](Copy& copy) {
    copy.for_old_keys(stored_keys, 101, [&](const Key& key, const KeyedRequest&) {
      missing += leading_attempt(copy.book.attempts(key)) == nullptr ? 1 : 0;
    });
  });
  figures.at_most("ledger_sampled_keys_missing_from_a_voter", missing, 0);
  figures.print();
}

}  // namespace seawall::bench
