// The rule log's layout in the controllers' store, and the queue through which one leader writes it.
//
//   rules/state/SEQUENCE         stored::State, as of that write
//   rules/list/ID                a list's name
//   rules/snapshot/VERSION/PAGE  every record as of that version
//   rules/log/VERSION/PAGE       what each later version changed
//   rules/receipt/VERSION        stored::Receipt
//   rules-undo/VERSION/PAGE      what it replaced; read only for an undo
//
// Several writes are in flight together, so that a version never waits for the round trip of the one before.
// They may take effect in any order, and so a write counts only once all before it have: the state is the
// last of an unbroken run. A large version spans several writes, and the last of them moves the head.
#pragma once

#include <deque>
#include <map>

#include "rollout/history.hpp"
#include "rules/backup.hpp"
#include "rules/book.hpp"
#include "store/store.hpp"

namespace seawall::rollout {

constexpr std::uint32_t kStoredFormat = 1;

/// All that a new leader starts from.
struct StoredLog {
  stored::State state;
  std::map<rules::ListId, std::string> lists;
  Version base;  ///< Of the snapshot.
  rules::Pages snapshot;
  std::vector<rules::Pages> versions;  ///< From the one after the snapshot up to the head.
  std::vector<stored::Receipt> receipts;
};

/// Each passes nothing if no quorum answered.
void read_state(store::Store& store, std::function<void(std::optional<stored::State>)> done);
void read_undo(store::Store& store, Version version, std::function<void(std::optional<rules::Pages>)> done);
void read_log(store::Store& store, std::function<void(std::optional<std::vector<store::Entry>>)> done);
/// Throws Error for a later format, or damage.
StoredLog parse_log(std::vector<store::Entry> entries);

/// Moves the log's numbers far above `seen`, so that every node takes a snapshot. No LogWriter may be at
/// work.
void skip_ahead(store::Store& store, store::Term term, stored::State state, Version seen,
                std::function<void()> done);

struct ClockReading {
  rules::LogTime seconds = 0;
  std::int64_t turned_unix_ms = 0;  ///< When that second began.
  bool times_rules = false;         ///< Then each second is stored.
};

class LogWriter {
 public:
  /// `on_stored` is called after each write that took effect. After one that failed, nothing more is written.
  LogWriter(store::Store& store, store::Term term, stored::State state, std::function<void()> on_stored);

  /// Queues the next version. With `roster`, that version brings in a new one.
  void add_version(const stored::Receipt& receipt, const rules::Edited& edited,
                   const History::Evicted& evicted, std::optional<Roster> roster);
  /// Goes out a little at a time, so that it delays no version. Then the log that it covers is erased.
  void add_snapshot(DeltaPtr snapshot);
  /// A new release is written at once, and the others with the next write.
  void advance(Version released, Version acknowledged, ClockReading clock, rules::Capacity capacity);

  /// Ends a hold, with a skip to the head, so that no node passes through the versions before it.
  void resume();
  /// Forgets that anything was lost.
  void accept_loss();
  /// Records that the log has been checked against the other nodes.
  void note_checked();
  void note_proven();
  /// Adds to the stored sites. A profile that has deleted more of them is newer, and replaces the list.
  void note_sites(const std::vector<NodeId>& sites, std::uint32_t deleted_sites);

  [[nodiscard]] bool has_written() const { return has_erased_leftovers_; }
  [[nodiscard]] bool has_stored_resumption() const {
    return !stored_.on_hold() && stored_.lost_in_term() == next_.lost_in_term();
  }
  [[nodiscard]] bool is_idle() const { return flights_.empty(); }
  [[nodiscard]] const stored::State& stored() const { return stored_; }
  [[nodiscard]] bool is_writing_snapshot() const { return snapshot_ != nullptr; }

 private:
  /// Part of a version.
  struct Step {
    store::Write write;
    std::optional<Version> head;
    std::optional<Roster> roster;
    Version after;  ///< It erases some of this version, and must not overtake it.
  };
  struct Flight {
    stored::State state;
    bool committed = false;
  };

  void write_next();
  void take_steps(store::Write& write);
  void take_snapshot_pages(store::Write& write);
  void send(store::Write write);
  void land(std::uint64_t sequence);

  store::Store& store_;
  store::Term term_;
  store::Term first_term_;
  std::function<void()> on_stored_;
  stored::State stored_;
  stored::State next_;
  std::deque<Step> steps_;
  std::deque<Flight> flights_;
  bool has_erased_leftovers_ = false;
  bool clock_times_rules_ = false;
  bool has_unsent_sites_ = false;
  DeltaPtr snapshot_;
  size_t next_snapshot_page_ = 0;
  std::uint64_t last_snapshot_write_ = 0;
  std::uint64_t erased_before_state_ = 0;
  std::uint64_t erased_before_snapshot_ = 0;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout
