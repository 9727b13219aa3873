// One voter's copy of the ledger: a numbered log of updates, and an index of records by key.
//
// Answers, which are most of the bytes, are written only to the log, in order, and leave it by whole files.
// The log is also what another voter reads to catch up. Age is counted in this voter's running time, so
// neither a jump of the wall clock nor a long outage makes it forget early.
//
// A commit makes the log durable, and the index follows within seconds. Opening replays the difference.
#pragma once

#include "base/time.hpp"
#include "ledger/disk.hpp"
#include "ledger/fresh_records.hpp"
#include "ledger/record.hpp"

namespace seawall::ledger {

/// Every method may throw DiskError, after which the Book must be discarded.
class Book {
 public:
  Book(Disk& disk, std::uint64_t run, Duration retention, Instant now);

  /// These see updates that are not yet committed. The reference lasts until the next call.
  const Record& record(const Key& key) { return load(key); }
  std::string answer(const Key& key, const Attempt& attempt);

  /// Logs the update if it is news.
  void apply(const Key& key, const Update& update);
  /// Makes every change durable, with one sync. Without changes it only saves the age now and then.
  void commit(Instant now);
  /// A commit that leaves nothing to replay.
  void commit_whole_index(Instant now);

  [[nodiscard]] const Head& head() const { return head_; }
  void set_settled_layout(std::uint64_t layout);
  /// Saved with the next commit that happens anyway.
  void set_mark(std::uint32_t voter, const Mark& mark) { (*head_.mutable_marks())[voter] = mark; }

  /// The first entry that may have been written after the mark was made.
  [[nodiscard]] std::uint64_t entry_after(const Mark& mark) const;
  Entry read_entry(std::uint64_t number);

 private:
  Record& load(const Key& key);
  /// Returns whether the attempt, which that entry holds, was news.
  bool index(const Key& key, const Attempt& attempt, std::uint64_t entry);
  void replay_unindexed();
  /// Returns whether a new step of age begins.
  bool age(Instant now);

  Disk& disk_;
  Duration retention_;
  Head head_;
  bool head_changed_ = true;
  Instant running_since_;  ///< When it would have started, had it never stopped.
  Instant last_commit_;

  FreshRecords fresh_;
  std::optional<Key> loaded_key_;
  Record loaded_;
  std::vector<std::string> new_entries_;  ///< Serialised.
};

}  // namespace seawall::ledger
