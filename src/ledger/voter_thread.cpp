#include "ledger/voter_thread.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/cadence.hpp"
#include "ledger/old_store.hpp"
#include "ledger/storage/log_store.hpp"

namespace seawall::ledger {

constexpr Duration kCommitPeriod = 2ms;
constexpr Duration kStatusPeriod = 200ms;
constexpr Duration kStall = 3s;
/// The least time between two words to the keepers, from a voter that needs no receipts.
constexpr Duration kReachPeriod = 10s;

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
           .earlier = bookmark_.last()}),
      send_(std::move(send)),
      settings_(settings),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void VoterThread::deliver(NodeId from, std::string_view message) {
  Letter letter{from, std::string(message)};
  {
    const std::lock_guard lock(mutex_);
    inbox_.push_back(std::move(letter));
  }
  arrived_.notify_one();
}

void VoterThread::configure(config::LedgerSettings settings, bool needs_receipts) {
  const std::lock_guard lock(mutex_);
  settings_ = settings;
  needs_receipts_ = needs_receipts;
}

VoterThread::Status VoterThread::status() const {
  const std::lock_guard lock(mutex_);
  Status status = status_;
  if (!status.is_opening && Clock::now() - published_ > kStall) {
    status.run = 0;
    status.disk_error = "it has not finished a read or a write for seconds";
  }
  return status;
}

void VoterThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "ledger");
  Letters arrivals;
  bool needs_receipts = false;
  Cadence commits(kCommitPeriod);
  while (!stop.stop_requested() || !arrivals.empty()) {
    Letters letters = voter_.step(std::exchange(arrivals, {}), Clock::now());
    bookmark_.write(voter_.bookmark());
    tell_reach(letters, needs_receipts, Clock::now());
    if (!letters.empty()) send_(std::move(letters));
    if (Clock::now() >= published_ + kStatusPeriod) publish_status();

    std::this_thread::sleep_until(commits.next());
    std::unique_lock lock(mutex_);
    arrived_.wait_until(lock, stop, voter_.next_step(), [this] { return !inbox_.empty(); });
    arrivals.swap(inbox_);
    needs_receipts = needs_receipts_;
    voter_.set_retention(settings_.retention, settings_.answer_retention);
    commits.beat(Clock::now());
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
