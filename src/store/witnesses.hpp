// What a controller knows from the gateways, which keep a mark of how far the store has come.
//
// A write counts only once half of the gateways have its mark on disk. Any majority of them then has a mark
// that covers all that anyone has acted on, and so can say whether a controller's log is recent enough to
// resume from. models/resume.pml checks this together with entrance.hpp.
//
// Without half of the gateways, a write counts once so many controllers hold it that every majority has two
// copies, and so one on a good disk. A term needs neither: a lost one is outranked, and leases need a leader.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/time.hpp"
#include "store/epoch.hpp"
#include "store/store.hpp"

namespace seawall::store {

/// A committed place in the log.
struct Mark {
  Epoch epoch;
  Term term;
  LogPosition log;

  auto operator<=>(const Mark&) const = default;
};

/// How a write stands once it need wait no longer.
enum class Proof : std::uint8_t {
  none,          ///< Its term is over.
  witnessed,     ///< In time for any resumption to hear of it.
  needs_quorum,  ///< It counts only if a quorum read then shows that the store has not resumed without it.
};

/// What a write stores.
enum class Stake : bool { data, term };

class Witnesses {
 public:
  /// A write must be witnessed within this time of its start...
  static constexpr Duration kPatience = 2s;
  /// ...and testimony counts if asked for this long after the store stalled. So none comes too late for it.
  static constexpr Duration kSettling = 3s;

  void set_gateways(std::vector<config::NodeId> gateways) { gateways_ = std::move(gateways); }
  /// `mark` is on that gateway's disk, and zero if that is empty. `asked` is when the question was sent.
  /// `former` is its last mark of the store that `mark`'s was founded in place of, until that is adopted.
  /// `is_first` stands in for that if its disk knew no such store.
  void hear(config::NodeId gateway, Mark mark, Instant asked, Instant now, Mark former = {},
            bool is_first = false);
  /// The foundings whose data a present controller holds. A former mark of one counts in place of the newer,
  /// and a later founding's first mark as an empty disk.
  void set_held(std::set<std::uint64_t> foundings) { held_ = std::move(foundings); }
  /// That founding no longer gives way to a former one.
  void adopt(std::uint64_t founding) { adopted_ = founding; }
  [[nodiscard]] std::uint64_t adopted() const { return adopted_; }
  /// Whether its founding might yet give way: a gateway knows a former one, and too few have adopted it.
  [[nodiscard]] bool may_give_way(Epoch epoch) const;
  void set_controllers(size_t count) { controllers_ = count; }
  /// That controller's log holds all that was committed up to `extent`.
  void note_copy(config::NodeId controller, Extent extent, Instant now);
  /// For a write that was sent at `began`, and has now committed at or before `mark`.
  void await(Mark mark, Instant began, Instant now, std::function<void(Proof)> done,
             Stake stake = Stake::data);
  /// Gives up on witnesses that are late, or of whom too few are reachable.
  void tick(size_t reachable_gateways, Instant now);
  /// Ends the wait of every write.
  void abandon();

  /// Whether a new write could count, with so many controllers serving in `epoch`.
  [[nodiscard]] bool can_confirm(Epoch epoch, size_t serving, Instant now) const;
  /// What a leader asks the gateways to keep.
  [[nodiscard]] Mark committed() const { return committed_; }
  [[nodiscard]] bool has_heard(config::NodeId gateway) const { return answers_.contains(gateway); }
  [[nodiscard]] Term highest_term() const;
  /// Nothing until a gateway has shown a mark.
  [[nodiscard]] std::optional<Epoch> newest_epoch() const;
  /// The same, once a majority have said. A first mark counts, as it shows that its founding is not adopted.
  [[nodiscard]] std::optional<Epoch> sure_epoch(Instant stalled_since) const;
  /// How far a log must go for the store to resume from it, once a majority of gateways have said.
  [[nodiscard]] std::optional<Extent> testimony(Instant stalled_since) const;

 private:
  struct Answer {
    Instant asked;
    Mark mark;
    Mark former;
    bool is_first = false;

    auto operator<=>(const Answer&) const = default;
  };
  struct Waiting {
    Instant began;
    Instant committed;
    Stake stake;
    std::function<void(Proof)> done;
  };

  [[nodiscard]] size_t half() const { return (gateways_.size() + 1) / 2; }
  [[nodiscard]] std::vector<Answer> answers_as_given() const;
  /// With the marks that count.
  [[nodiscard]] std::vector<Answer> answers() const;
  [[nodiscard]] bool is_majority(const std::vector<Answer>& answers, Instant stalled_since) const;
  [[nodiscard]] size_t copies_needed(Epoch epoch) const;
  [[nodiscard]] size_t copies_of(Extent extent) const;
  void settle(Instant now);

  std::vector<config::NodeId> gateways_;
  std::map<config::NodeId, Answer> answers_;
  std::set<std::uint64_t> held_;
  std::uint64_t adopted_ = 0;
  size_t reachable_ = 0;
  size_t controllers_ = 0;
  std::map<config::NodeId, Extent> copies_;
  Mark committed_;
  std::multimap<Mark, Waiting> waiting_;
};

}  // namespace seawall::store
