// Runs a Voter on a thread of its own, so that the loop never waits for the disk. Whatever arrives during one
// sync, or under load within 2 ms of its start, goes into the next: commits grow with the load, up to a
// bundle. Behind a backlog, each is written while the next is made.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/files.hpp"
#include "config/ledger_settings.hpp"
#include "ledger/voter/inbox.hpp"
#include "ledger/voter/voter.hpp"

namespace seawall::ledger {

class VoterThread {
 public:
  struct Status : Voter::Status {
    std::uint64_t size_bytes = 0;
    bool is_opening = true;  ///< Its first step may take long.
    Instant published;
  };

  /// If receipts are needed, every commit has a reach, which wants one if the voter has voted for a claim. So
  /// it has under a later roster than this was judged by, which an owner may bring with its claims.
  struct ReceiptNeed {
    bool is_needed = false;
    std::uint64_t roster_version = 0;
  };

  /// `send` is called on the thread. The first letter may be a Kind::reach, which is for the keepers.
  /// `has_copies` says that other voters share the keys of a store in format 1 or 2.
  VoterThread(NodeId self, const Path& directory, bool has_copies, config::LedgerSettings settings,
              std::function<void(Letters)> send, BookmarkFile bookmark = {});

  /// The message may wait for wake(), so that those which come together make one commit.
  void add(NodeId from, std::string_view message);
  void wake() { arrived_.notify_one(); }
  /// Does both.
  void deliver(NodeId from, std::string_view message);
  void configure(config::LedgerSettings settings, ReceiptNeed need);
  [[nodiscard]] Status status() const;

 private:
  void run(const std::stop_token& stop);
  void publish_status();
  void tell_reach(Letters& letters, bool needs_receipts, Instant now);

  NodeId self_;
  std::unique_ptr<storage::Store> store_;
  BookmarkFile bookmark_;
  Voter voter_;
  std::function<void(Letters)> send_;
  std::pair<std::uint64_t, std::uint64_t> told_;  ///< The run, and the log's end.
  Instant told_at_;

  mutable std::mutex mutex_;
  std::condition_variable_any arrived_;
  Inbox inbox_;  ///< Bounded by the owners' outboxes, and by the rate of its own pulls.
  config::LedgerSettings settings_;
  ReceiptNeed receipt_need_;
  Status status_;
  Instant published_;
  std::jthread thread_;
};

}  // namespace seawall::ledger
