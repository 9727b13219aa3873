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
enum class WriteKind : bool { data, term };

class Witnesses {
 public:
  /// A write must be witnessed within this time of its start...
  static constexpr Duration kPatience = 2s;
  /// ...and testimony counts if asked for this long after the store stalled. So none comes too late for it.
  static constexpr Duration kSettling = 3s;

  void set_gateways(std::vector<config::NodeId> gateways) { gateways_ = std::move(gateways); }
  /// `mark` is on that gateway's disk, and zero if that is empty. `asked` is when the question was sent.
  void hear(config::NodeId gateway, Mark mark, Instant asked, Instant now);
  void set_controllers(size_t count) { controllers_ = count; }
  /// That controller's log holds all that was committed up to `extent`.
  void note_copy(config::NodeId controller, Extent extent, Instant now);
  /// For a write that was sent at `began`, and has now committed at or before `mark`.
  void await(Mark mark, Instant began, Instant now, std::function<void(Proof)> done,
             WriteKind kind = WriteKind::data);
  /// Gives up on witnesses that are late, or of whom too few are reachable.
  void tick(size_t reachable_gateways, Instant now);
  /// Ends the wait of every write.
  void abandon();

  /// Whether a new write could count, with so many controllers serving in `epoch`.
  [[nodiscard]] bool can_confirm(Epoch epoch, size_t serving, Instant now) const;
  /// What a leader asks the gateways to keep.
  [[nodiscard]] Mark committed() const { return committed_; }
  [[nodiscard]] Term highest_term() const;
  /// Nothing until a gateway has shown a mark.
  [[nodiscard]] std::optional<Epoch> newest_epoch() const;
  [[nodiscard]] bool have_all_answered() const {
    return !gateways_.empty() && answers().size() == gateways_.size();
  }
  /// How far a log must go for the store to resume from it, once a majority of gateways have said.
  [[nodiscard]] std::optional<Extent> testimony(Instant stalled_since) const;

 private:
  struct Answer {
    Instant asked;
    Mark mark;

    auto operator<=>(const Answer&) const = default;
  };
  struct Waiting {
    Instant began;
    Instant committed;
    WriteKind kind;
    std::function<void(Proof)> done;
  };

  [[nodiscard]] size_t half() const { return (gateways_.size() + 1) / 2; }
  [[nodiscard]] std::vector<Answer> answers() const;
  [[nodiscard]] size_t copies_needed(Epoch epoch) const;
  [[nodiscard]] size_t copies_of(Extent extent) const;
  void settle(Instant now);

  std::vector<config::NodeId> gateways_;
  std::map<config::NodeId, Answer> answers_;
  size_t reachable_ = 0;
  size_t controllers_ = 0;
  std::map<config::NodeId, Extent> copies_;
  Mark committed_;
  std::multimap<Mark, Waiting> waiting_;
};

}  // namespace seawall::store
