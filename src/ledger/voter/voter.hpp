// The voting end of the claim protocol (models/claim.pml). A voter says yes to an attempt only if it knows of
// no other that holds the key, and says nothing until that is on its disk.
//
// It has no sockets, threads or clock. Call step() with whatever has arrived, and at next_step().
#pragma once

#include <functional>

#include "base/random.hpp"
#include "ledger/letter.hpp"
#include "ledger/voter/answer_check.hpp"
#include "ledger/voter/bookmark.hpp"
#include "ledger/voter/log_server.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {

class Voter {
 public:
  struct Settings {
    Duration retention = 1h;
    Duration answer_retention = Duration::max();
    size_t page_bytes = 64 << 10;
    /// Called when the book has been opened, to bring in what an earlier release stored.
    std::function<void(Book&)> on_open = [](Book&) {};
    /// The last process's. The first roster that this one is given must be no older.
    Bookmark earlier;
    std::function<Duration()> unix_time = [] { return Duration(); };
  };

  struct Status {
    std::uint64_t run = 0;            ///< 0 until its disk is open.
    std::vector<std::uint64_t> runs;  ///< As Book::runs().
    std::string disk_error;
    bool full = false;
    std::uint64_t short_disk_bytes = 0;  ///< As Store::short_disk_bytes().
    bool import_failed = false;
    RangeSet ranges;  ///< In whose open terms it votes.
    RangeSet lacking_keys;
    RangeSet lacking_answers;
    ByRange<TermNumber> complete{};
    std::uint64_t ledger = 0;     ///< Whose terms those are.
    std::vector<NodeId> awaited;  ///< Whose logs it has yet to read.
    std::uint64_t copied_records = 0;
    /// The keepers against whose word its log has been checked. That is empty if they had none.
    std::map<NodeId, Reach> kept;
    bool holds_keys = false;
    /// From its disk when that was opened, or else the first that it copied. Or null.
    std::shared_ptr<const Book::Specimen> specimen;
    /// The keys of its ranges that have an open attempt, by the owner's run. Under 0 are those known as lost.
    absl::flat_hash_map<std::uint64_t, size_t> open_keys;
    /// Those of them whose claims have not been renewed for a retention.
    absl::flat_hash_map<std::uint64_t, size_t> overdue_keys;
  };

  /// `seed` is random, and new for each Voter.
  Voter(NodeId self, std::uint64_t seed, storage::Store& store, Settings settings);
  Voter(const Voter&) = delete;
  Voter& operator=(const Voter&) = delete;

  /// All inputs share one commit. `now` is read after they arrived. Rosters are among them, in their turn.
  /// If `more_follows`, the commit is written while the next step works, which then returns this one's
  /// letters.
  Letters step(const std::vector<LetterView>& inputs, Instant now, bool more_follows = false);
  [[nodiscard]] Instant next_step() const { return next_step_; }
  void set_retention(Duration keys, Duration answers) {
    settings_.retention = keys;
    settings_.answer_retention = answers;
  }
  [[nodiscard]] Status status() const;
  /// How far its log had got at the last step, if its disk is open and it has a roster.
  [[nodiscard]] std::optional<Reach> reach() const;
  [[nodiscard]] Bookmark bookmark() const;
  /// Whether the last step voted for a claim, or one whose letters were held for it.
  [[nodiscard]] bool has_claimed() const { return has_claimed_; }

 private:
  /// What lasts while the disk works. One that failed may come back with less, so each opening is a new run.
  struct Run {
    Run(Member fresh, storage::Store& store, const Settings& settings, Instant now);

    Book book;
    RangeSet misses_answers;
    Member self;
    Follower follower;
    LogServer server;
    AnswerCheck check;
  };

  /// The items of a step whose keys have yet to be prefetched.
  struct Lookahead {
    std::string_view items;
    std::span<const LetterView> letters;
  };

  Letters work(std::span<const LetterView> inputs, Instant now, bool more_follows);
  Letters abstain(std::span<const LetterView> inputs);
  void handle(NodeId from, const Envelope& envelope, Letters& outputs, Instant now);
  void take_roster(std::string_view body);
  void take_reaches(std::span<const LetterView> inputs);
  void check_reaches();
  Follower::Wants copy_page(std::string_view items);
  void prefetch_ahead();
  void answer_batch(NodeId from, std::string_view batch, Letters& outputs);
  void cast_vote(const Item& ask, std::string& reply);
  Vote::Kind decide(const Item& ask, const Attempts& rivals, bool is_over);
  void hide_earlier_uses(Vote& vote);
  SurveyReply answer_survey(const Survey& survey);

  NodeId self_;
  Random runs_;
  storage::Store& store_;
  Settings settings_;
  std::uint64_t roster_version_ = 0;
  std::uint32_t rosters_retention_s_ = 0;
  Layout layout_;
  bool has_claimed_ = false;
  std::uint64_t aged_until_;           ///< It has heard of its absences that began by this version.
  std::map<NodeId, Reach> unchecked_;  ///< What keepers have said of this node's log.
  std::map<NodeId, Reach> kept_;

  std::optional<Run> run_;
  std::optional<Instant> failing_since_;
  Instant next_open_;
  Instant next_step_;
  std::string disk_error_;
  bool full_ = false;
  std::uint64_t copied_records_ = 0;
  std::shared_ptr<const Book::Specimen> specimen_;
  Letters held_;  ///< Until the commit that is being written is durable.
  Lookahead ahead_;
  Attempts rivals_;  ///< Kept so that its memory is used again.
};

}  // namespace seawall::ledger
