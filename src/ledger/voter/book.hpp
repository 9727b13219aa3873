// One voter's copy of the ledger: attempts by key, in a log that other voters read.
//
// Age is counted in the time that this voter or the ledger has run (gaps.hpp), so neither a jump of the wall
// clock nor a long outage makes it forget early. A copy brings its age with it.
//
// A claim does not expire, since its owner may be paused and still send the request. See
// resolve/claim_sweeper.hpp.
//
// The store cannot list keys, so those with an open attempt are also kept in memory. One that stays open is
// written again as the log grows, and opening finds them all near its end.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include <set>
#include "base/time.hpp"

#include "ledger/attempt.hpp"
#include "ledger/ledger.pb.h"
#include "ledger/storage/paged_vector.hpp"
#include "ledger/storage/store.hpp"
#include "ledger/voter/gaps.hpp"
#include "ledger/voter/recent_notes.hpp"

namespace seawall::ledger {

using storage::DiskError;
using storage::Position;

/// Every method may throw DiskError, after which the Book must be discarded.
class Book {
 public:
  /// A key whose leading attempt is open.
  struct Open {
    Position position = 0;        ///< Of its newest records.
    std::int32_t logged_s = 0;    ///< When those were written.
    std::uint64_t owner_run = 0;  ///< 0 once the owner has said that the outcome is lost.
    std::int32_t time_s = 0;      ///< These three are the attempt's.
    TermNumber stamp;
    storage::BlobId note = storage::kNoBlob;
  };

  /// A stored answer or note, by which a gateway can tell whether its secret is the one that made the keys.
  struct Specimen {
    Attempt attempt;
    std::string blob;
  };

  struct Hash {
    size_t operator()(const Key& key) const { return hash_of(key); }
  };
  using OpenKeys = absl::flat_hash_map<Key, Open, Hash, std::equal_to<>,
                                       storage::PageAllocator<std::pair<const Key, Open>>>;

  /// It goes on with the run of `earlier` instead, if that wrote the log last and the log has got so far.
  Book(storage::Store& store, std::uint64_t run, Duration retention, Instant now, const Mark& earlier = {},
       Duration unix_time = {});
  Book(const Book&) = delete;
  Book& operator=(const Book&) = delete;
  ~Book() { store_.before_eviction = nullptr; }

  /// Call it before each round of work.
  void set_time(Instant now, Duration unix_time = {});
  /// It has a seat, and hears the other voters.
  void note_service() { head_.set_served_s(now_s_); }
  /// It keeps keys for the longer of this and the roster's.
  void set_retention(Duration retention) {
    retention_ = std::max<Duration>(retention, head_.retention_s() * 1s);
  }
  void note_rosters_retention(std::uint32_t retention_s);
  [[nodiscard]] Duration retention() const { return retention_; }
  /// Answers may go sooner than their keys.
  void set_answer_retention(Duration retention) { answer_retention_ = retention; }

  /// These see what is not yet committed. A reference or view lasts until the next call.
  const Attempts& attempts(const Key& key);
  std::optional<std::string_view> blob(const Attempt& stored);
  /// Nothing if it does not know the attempt.
  std::optional<State> state_of(const Attempt& attempt);
  /// False if the key's records are damaged. It then has no attempts here, and may have had any.
  bool can_read(const Key& key);
  void prefetch(const Key& key, bool is_recent = false) {
    store_.prefetch(key, is_recent);
    open_.prefetch(key);
  }
  /// Logs the attempt, which has the form of a message, if it is news.
  void apply(const Attempt& attempt, std::string_view blob, Via via);
  /// Stores the answer of a known attempt again, if our copy is damaged or was deleted for want of space.
  void restore_answer(const Attempt& attempt, std::string_view answer);

  /// Writes again the open keys that need it, stamped no lower than `stamps`. Call it when the head is due.
  void rewrite_open_keys(const ByRange<TermNumber>& stamps);
  /// Whether the head will be saved with the next commit. That happens about once a second.
  [[nodiscard]] bool head_is_due() const;
  [[nodiscard]] const Head::Progress& progress() const { return head_.progress(); }
  void set_progress(Head::Progress progress);
  /// It keeps what it has, and stands for nothing until it has read the other voters' logs again.
  /// `known` is the reach that showed it to be an old copy, if one did.
  void disown_past(const Reach& known = {});
  /// The store of the first release was damaged, so some of its keys are not here.
  void note_failed_import();
  [[nodiscard]] bool import_failed() const { return head_.import_failed(); }
  /// The ledger has run for so long since it lost its seat in `term`.
  void note_absence(TermNumber term, Duration span);
  /// Makes every change durable, with one sync.
  void commit();
  /// The same in two halves, between which the next changes may be applied.
  void start_commit();
  void finish_commit();

  /// Those that wrote this log. None once there have been too many to keep.
  [[nodiscard]] std::vector<std::uint64_t> runs() const;
  [[nodiscard]] Mark end() const;
  /// How far the log had got at the last commit.
  [[nodiscard]] Reach reach() const;
  /// What a keeper knows of this log, out of all that it has kept for this voter. It has no runs if the
  /// keeper knows only other disks.
  [[nodiscard]] Reach own_part_of(Reach kept) const;
  /// Whether this is an old copy of a log that had got so far.
  [[nodiscard]] bool falls_short_of(const Reach& reach) const;
  /// The first record that may have been written after the mark was made, and is stamped `floor` or later.
  [[nodiscard]] Position position_after(const Mark& mark, TermNumber floor) const;
  /// The records from there on: some, unless that is the end. Some may be lost or fillers. Call it when the
  /// book has just been committed.
  std::span<const storage::Record> read(Position from, size_t limit);
  /// Adds the keys of redirects that were followed within `span`, and some others, from one part of the log.
  /// Returns where the next part begins, or 0 after the last.
  Position list_redirects(Position from, Duration span, std::set<Key>& keys);
  /// The newest that it finds. It tries the last records, a sample of the rest, and the open keys. Call it
  /// when the book has just been committed.
  std::optional<Specimen> specimen();
  [[nodiscard]] bool should_have_answer(const Attempt& stored) const;
  bool misses_answer(const Key& key);
  /// Whether an answer that should be there cannot be read. It tries some of every age, so it finds a file
  /// that has gone, and seldom one bad bit. Call it when the book has just been opened.
  bool misses_answers();
  /// Whether read() has passed over a record that may be stamped `floor` or later, and has not expired.
  [[nodiscard]] bool has_unreadable(TermNumber floor) const;
  /// A stored attempt in the form of a message. Nothing if it has expired.
  [[nodiscard]] std::optional<Attempt> for_sending(Attempt stored) const;

  /// Whether it has expired by the wall clock, and so perhaps at the other voters.
  [[nodiscard]] bool is_overdue(const Attempt& stored) const { return has_expired(now_s_ - stored.time_s); }
  [[nodiscard]] std::int32_t age_by_wall_clock(const Attempt& stored) const { return now_s_ - stored.time_s; }
  [[nodiscard]] bool reuses_key(const Attempt& later, const Attempt& outcome, const Attempts& attempts) const;

  [[nodiscard]] const OpenKeys& open_keys() const { return open_; }
  [[nodiscard]] bool has_outlasted_retention(const Open& open) const {
    return has_expired(age_since(open.time_s));
  }
  /// False only if all have expired, but for claims. That is known at most a retention after it was opened or
  /// took the last.
  [[nodiscard]] bool holds_keys() const {
    return store_.begin() < store_.end() && !has_expired(age_since(newest_s_));
  }
  [[nodiscard]] double records_per_s() const { return records_per_s_; }

 private:
  Attempts& load(const Key& key);
  [[nodiscard]] bool has_expired(std::int64_t age_s) const { return age_s > retention_ / 1s + 1; }
  [[nodiscard]] std::int64_t age_since(std::int64_t time_s) const {
    return now_s_ - time_s - gaps_.doubt_since(time_s);
  }
  void drop_expired();
  void drop_earlier_uses();
  void renew_supersessions();
  [[nodiscard]] bool has_note(const Attempt& open) const;
  void store_loaded();
  void note_if_open(const Key& key, Position position);
  [[nodiscard]] bool needs_rewriting(const Open& open, TermNumber stamp) const;
  void note_stamp(TermNumber stamp, Position position);
  void find_open_keys();
  /// Keeps those below `end` in memory, if they are about to go.
  void rescue_notes(storage::BlobId end);
  /// False if there is no room for them.
  bool rewrite_notes();
  void expire();
  /// False if there is nothing to commit.
  bool prepare_commit();

  storage::Store& store_;
  std::uint64_t run_;
  Duration retention_;
  Duration answer_retention_ = Duration::max();
  Head head_;
  Gaps gaps_{head_};
  bool head_changed_ = true;
  Instant running_since_;  ///< When it would have started, had it never stopped.
  Duration running_{};
  Duration unix_time_{};  ///< By then, or 0 if it is not known.
  std::int32_t now_s_ = 0;
  std::int32_t newest_s_ = 0;  ///< No attempt has changed since.

  Position expired_end_ = 0;  ///< Open keys below it keep the store from expiring so far.
  Position committed_end_ = 0;
  Position durable_end_ = 0;  ///< Behind that while a commit is being written.
  Position end_at_head_ = 0;
  double records_per_s_ = 0;

  std::optional<Key> loaded_key_;
  Attempts loaded_;
  bool is_readable_ = true;
  std::vector<storage::Record> records_;  ///< Kept so that its memory is used again.
  OpenKeys open_;
  RecentNotes recent_notes_;
  storage::BlobId rescued_end_ = 0;
  absl::flat_hash_map<storage::BlobId, std::string>
      rescued_;  ///< Evicted or expired notes, until they are written again.
};

}  // namespace seawall::ledger
