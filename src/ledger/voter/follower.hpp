// Keeps a voter complete, by reading the logs of the other voters of its ranges.
//
// It reads them all the time, about a second behind, and finds next to nothing new. So when a term closes,
// perhaps because a voter has died, one more page from each of the others makes it complete for the next.
// A voter that is far behind reads one complete log instead of all, and takes over that source's places in
// the others. The answers follow in a second pass, since they are most of the bytes and no vote needs them.
//
// Every member has every answer. Nearly all come from their owners. The second pass is owed to a source when
// we join a range, when the source is leaving it, and when its keys show an answer that we lack.
#pragma once

#include <map>

#include "base/time.hpp"
#include "ledger/membership/layout.hpp"
#include "ledger/voter/pace.hpp"

namespace seawall::ledger {

class Follower {
 public:
  /// The range and stamp of each answer that a page mentions, and that the book lacks.
  using Wants = std::vector<std::pair<Range, TermNumber>>;

  /// `seed` is random, and new for each Follower.
  Follower(Member self, const Head::Progress& saved, std::uint64_t seed);

  /// It must outlive the next call of this.
  void set_layout(const Layout& layout);
  /// A source that has been silent for so long has no answer that is still wanted.
  void set_answer_retention(Duration retention) { answer_retention_ = retention; }
  /// The pulls to send now.
  std::vector<std::pair<NodeId, Pull>> poll(Instant now);
  /// Call it once the page's attempts are in the book.
  void handle_page(NodeId from, const Page& page, const Wants& wants, Instant now);
  /// Reads every answer of the range again.
  void copy_answers_again(Range range);
  /// Pulls and pages may have been lost.
  void handle_session(NodeId source);

  /// It has every claim that won before this term.
  [[nodiscard]] TermNumber complete(Range range) const { return complete_[range]; }
  [[nodiscard]] const ByRange<TermNumber>& complete() const { return complete_; }
  [[nodiscard]] TermNumber answers_complete(Range range) const { return answers_complete_[range]; }
  [[nodiscard]] std::uint64_t ledger() const { return ledger_; }
  [[nodiscard]] const RangeSet& ranges() const { return ranges_; }
  /// Its ranges for which it is not yet complete.
  [[nodiscard]] RangeSet lacking_keys() const;
  [[nodiscard]] RangeSet lacking_answers() const;
  /// Those whose logs it has yet to read.
  [[nodiscard]] std::vector<NodeId> awaited() const;

  void add_cursors(const RangeSet& ranges, google::protobuf::RepeatedPtrField<Cursor>& cursors) const;
  /// Whether save() has more to say than where the cursors have got to.
  [[nodiscard]] bool has_advanced() const { return has_advanced_; }
  Head::Progress save();

 private:
  struct Position {
    std::uint64_t run = 0;
    std::uint64_t position = 0;

    auto operator<=>(const Position&) const = default;
  };

  /// One pass over one source's log, for one range.
  struct Pass {
    Position at;
    Position until;          ///< Where to stop. For keys, the end as it was at the last pull.
    std::uint64_t pull = 0;  ///< The one under way.
  };

  struct Place {
    Pass keys;
    Pass answers;
    bool owes_answers = false;
    TermNumber owed_from;         ///< The lowest stamp that is owed.
    TermNumber answers_complete;  ///< The source's, when we last had all its answers.
    TermNumber listed_in;         ///< The last open term that listed it.
    bool is_behind = false;       ///< The last pull's time ran out.
    TermNumber complete;          ///< The source's.
    TermNumber heard_in;          ///< Its term when we last reached its log's end,
    Witness witness;              ///< and what it was then.
    TermNumber asked_in;          ///< Our term at the last pull.
  };

  struct Flight {
    RangeSet ranges;
    bool answers = false;
    std::uint32_t pages = 0;
    Instant heard;
  };

  struct Source {
    ByRange<Place> places;
    std::map<std::uint64_t, Flight> flights;
    std::uint64_t run = 0;
    Pace pace;
    Duration round_trip = Duration::max();
    std::optional<Instant> silent_since;
    bool is_gone = false;  ///< Silent for as long as answers are kept.
    Instant next_round;
  };

  [[nodiscard]] TermNumber open_term(Range range) const { return layout_->open_term(range).number; }
  [[nodiscard]] bool is_current(Range range) const { return complete_[range] >= open_term(range); }
  [[nodiscard]] bool follows(NodeId source, Range range) const;
  [[nodiscard]] bool has_better_source(NodeId source, Range range) const;
  void poll_source(NodeId node, Source& source, Instant now, std::vector<std::pair<NodeId, Pull>>& pulls);
  std::vector<Pull> make_pulls(Source& source, std::vector<Range> ranges, bool answers, Instant now);
  static void owe_answers(Place& place, TermNumber from, Position until);
  [[nodiscard]] bool has_answers_of_base(Range range) const;
  static void end_flight(Source& source, std::uint64_t pull);
  void handle_last(NodeId from, const Flight& flight, const Page& page);
  void inherit(const Cursor& cursor, const RangeSet& ranges);
  void review(Range range);

  Member self_;
  std::uint64_t ledger_;
  const Layout* layout_ = nullptr;
  RangeSet ranges_;
  ByRange<TermNumber> complete_{};
  ByRange<TermNumber> answers_complete_{};  ///< It has copied the answers that are stamped lower.
  std::map<NodeId, Source> sources_;
  std::uint64_t pulls_;  ///< Starts at random, so that no page meant for an earlier run is taken.
  Duration answer_retention_ = Duration::max();
  bool has_advanced_ = false;
  Instant next_poll_;
};

}  // namespace seawall::ledger
