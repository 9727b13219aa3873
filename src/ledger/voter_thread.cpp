#include "ledger/voter_thread.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/cadence.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {

constexpr Duration kCommitPeriod = 2ms;
constexpr Duration kStall = 3s;

VoterThread::VoterThread(NodeId self, Layout layout, const Path& directory, Duration retention,
                         std::function<void(Letters)> send)
    : disk_(directory, layout.seat_count() > 1, retention),
      voter_(self, secret_number(), std::move(layout), disk_, retention),
      send_(std::move(send)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void VoterThread::deliver(NodeId from, ByteView message) {
  std::string copy(as_text(message));
  {
    const std::lock_guard lock(mutex_);
    inbox_.emplace_back(from, std::move(copy));
  }
  arrived_.notify_one();
}

VoterThread::Status VoterThread::status() const {
  const std::lock_guard lock(mutex_);
  Status status = status_;
  if (Clock::now() - published_ > kStall) {
    status.voting = false;
    status.disk_error = "it has not finished a read or a write for seconds";
  }
  return status;
}

void VoterThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "ledger");
  std::vector<Voter::Input> arrivals;
  Instant next_status;
  Cadence commits(kCommitPeriod);
  while (!stop.stop_requested() || !arrivals.empty()) {
    const Voter::Output output = voter_.step(std::exchange(arrivals, {}), Clock::now());

    Letters letters;
    for (const auto& [to, reply] : output.replies) letters.emplace_back(to, wrap(Kind::reply, reply));
    for (const auto& [to, gossip] : output.gossip) letters.emplace_back(to, wrap(Kind::to_voter, gossip));
    if (!letters.empty()) send_(std::move(letters));
    if (!status_.voting || Clock::now() >= next_status) {
      publish_status();
      next_status = Clock::now() + kVoterTick / 2;
    }

    std::this_thread::sleep_until(commits.next());
    std::unique_lock lock(mutex_);
    arrived_.wait_for(lock, stop, kVoterTick, [this] { return !inbox_.empty(); });
    arrivals.swap(inbox_);
    commits.beat(Clock::now());
  }
  voter_.close(Clock::now());
}

void VoterThread::publish_status() {
  const Status status{voter_.status(), disk_.size_bytes()};
  if (!status.disk_error.empty() && status_.disk_error.empty()) {
    spdlog::error("the ledger's disk failed, and will be tried again every second: {}", status.disk_error);
  }
  if (status.full && !status_.full)
    spdlog::error("the ledger's disk is nearly full, so it takes no new keys");
  if (status.voting && !status_.voting) {
    spdlog::info("the ledger is voting, having merged {} updates", status.merged_updates);
  }
  const std::lock_guard lock(mutex_);
  status_ = status;
  published_ = Clock::now();
}

}  // namespace seawall::ledger
