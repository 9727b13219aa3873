#include "ledger/voter/voter_thread.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/cadence.hpp"
#include "ledger/old_store.hpp"
#include "ledger/storage/log_store.hpp"

namespace seawall::ledger {

constexpr Duration kCommitPeriod = 2ms;
/// A commit so large is followed by two periods, since it has large answers, and so a second sync.
constexpr size_t kHeavyBytes = 256 << 10;
constexpr Duration kStatusPeriod = 200ms;
constexpr Duration kStall = 3s;
/// The least time between two words to the keepers, from a voter that needs no receipts. A disk that loses
/// less than this can pass for whole.
constexpr Duration kReachPeriod = 50ms;

VoterThread::VoterThread(NodeId self, const Path& directory, bool has_copies, config::LedgerSettings settings,
                         std::function<void(Letters)> send, BookmarkFile bookmark)
    : self_(self),
      store_(std::make_unique<storage::LogStore>(directory / "store")),
      bookmark_(std::move(bookmark)),
      voter_(
          self, secret_number(), *store_,
          {.retention = settings.retention,
           .answer_retention = settings.answer_retention,
           .on_open = [directory, has_copies](Book& book) { import_old_store(directory, has_copies, book); },
           .earlier = bookmark_.last(),
           .unix_time = [] { return std::chrono::system_clock::now().time_since_epoch(); }}),
      send_(std::move(send)),
      settings_(settings),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void VoterThread::add(NodeId from, std::string_view message) {
  const std::lock_guard lock(mutex_);
  inbox_.add({from, message});
}

void VoterThread::deliver(NodeId from, std::string_view message) {
  add(from, message);
  wake();
}

void VoterThread::configure(config::LedgerSettings settings, ReceiptNeed need) {
  const std::lock_guard lock(mutex_);
  settings_ = settings;
  receipt_need_ = need;
}

VoterThread::Status VoterThread::status() const {
  const std::lock_guard lock(mutex_);
  Status status = status_;
  status.published = published_;
  if (!status.is_opening && Clock::now() - published_ > kStall) {
    status.run = 0;
    status.disk_error = "it has not finished a read or a write for seconds";
  }
  return status;
}

void VoterThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "ledger");
  Inbox::Bundle arrivals;
  bool has_backlog = false;
  ReceiptNeed need;
  const auto needs_receipts = [&] {
    return need.is_needed || voter_.bookmark().roster_version > need.roster_version;
  };
  Cadence commits(kCommitPeriod);
  while (!stop.stop_requested() || !arrivals.letters.empty()) {
    // A status or a reach tells only of what is durable.
    const bool is_status_due = Clock::now() >= published_ + kStatusPeriod;
    const bool overlaps = has_backlog && !is_status_due && !needs_receipts();
    Letters letters = voter_.step(arrivals.letters, Clock::now(), overlaps);
    bookmark_.write(voter_.bookmark());
    if (!overlaps) tell_reach(letters, needs_receipts(), Clock::now());
    if (!letters.empty()) send_(std::move(letters));
    if (is_status_due) publish_status();

    if (!has_backlog) std::this_thread::sleep_until(commits.next());
    std::unique_lock lock(mutex_);
    arrived_.wait_until(lock, stop, voter_.next_step(), [this] { return !inbox_.empty(); });
    inbox_.exchange(arrivals);
    has_backlog = !inbox_.empty();
    need = receipt_need_;
    voter_.set_retention(settings_.retention, settings_.answer_retention);
    commits.beat(Clock::now());
    if (arrivals.bytes.size() >= kHeavyBytes) commits.beat(Clock::now());
  }
}

void VoterThread::tell_reach(Letters& letters, bool needs_receipts, Instant now) {
  const std::pair place(voter_.bookmark().run, voter_.bookmark().end);
  const bool wants_receipt = needs_receipts && voter_.has_claimed();
  const bool is_due = wants_receipt || (place != told_ && (needs_receipts || now - told_at_ >= kReachPeriod));
  auto reach = is_due ? voter_.reach() : std::nullopt;
  if (!reach) return;
  reach->set_wants_receipt(wants_receipt);
  told_ = place;
  if (reach->end() > 0) told_at_ = now;  // a ledger's first key is told at once
  letters.insert(letters.begin(), {self_, wrap(Kind::reach, *reach)});
}

void VoterThread::publish_status() {
  const Status status{voter_.status(), store_->size_bytes(), false};
  if (!status.disk_error.empty() && status_.disk_error.empty()) {
    spdlog::error("the ledger's disk failed, and will be tried again every second: {}", status.disk_error);
  }
  if (status.full && !status_.full)
    spdlog::error("the ledger's disk is nearly full, so it takes no new keys");
  if (status.lacking_keys.none() && status_.lacking_keys.any())
    spdlog::info("the ledger has every key of its {} ranges", status.ranges.count());
  const std::lock_guard lock(mutex_);
  status_ = status;
  published_ = Clock::now();
}

}  // namespace seawall::ledger
