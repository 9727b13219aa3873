// How the leading controller moves each range to the nodes that should have it: those of mesh.toml that are
// up, in their present runs. An edit of the file, a retirement, a death and a restart are all the same to it.
//
// Only force can make this unsafe, and only an operator forces. Any term may be opened or dropped at any
// time, and the worst that follows is that a range refuses claims.
#pragma once

#include <map>

#include "base/time.hpp"
#include "ledger/membership/roster.hpp"

namespace seawall::ledger {

/// What the nodes that are up have lately said.
using Healths = std::map<NodeId, Health>;

/// Of a node that is in no open term.
struct Absence {
  TermNumber since;  ///< The version of the first roster that was seen without it.
  Duration span{};   ///< For which the ledger has run since.
};
using Absences = std::map<NodeId, Absence>;

struct Placement {
  std::optional<Roster> next;      ///< With its version, if anything changes.
  std::string obstacle;            ///< What the ledger is waiting for, in words for an operator.
  size_t stuck_ranges = 0;         ///< They refuse claims.
  size_t moving_ranges = 0;        ///< A voter is still copying them.
  size_t waived_ranges = 0;        ///< In `next` they go on without keys that they may have had.
  RangeSet lost;                   ///< Stuck although all their nodes are up: too many disks have lost keys.
  std::set<std::string> given_up;  ///< The nodes that are down, and alone may know keys of waived ranges.
  bool has_unchecked_disks = false;
};

struct PlacementInputs {
  Roster wish;
  Healths healths;
  std::map<std::string, bool> retirements;  ///< Origins to retire or reinstate now.
  bool force = false;                       ///< Do without the nodes that are down, whatever only they know.
  RangeSet expired;                         ///< Lost for a whole retention, so no key is missed any more.
  std::uint64_t new_ledger = 1;             ///< Random.
  std::optional<KeyRecord> key_record;      ///< To take the place of the roster's.
  std::set<std::uint64_t> ledgers;  ///< Those that took keys within a retention, by the keepers' word.
  Absences absences;
  /// Where the versions go on, unless the next roster is the first or leaves a range stuck. Those may have
  /// been made without hearing of the true one, which must then outrank them.
  std::uint64_t least_version = 0;
  /// The store's founding if it replaces another, whose last rosters it may lack. Otherwise 0.
  std::uint64_t replaced_ms = 0;
  std::map<NodeId, TermNumber> last_terms;  ///< That each voter has known of, by the keepers' word.
  std::uint64_t resumed_ms = 0;  ///< When the store last started from a disk, which may have been old.
  /// Every site by name, with the Reaches.kept_since_ms of those that have been heard.
  std::map<std::string, std::optional<std::uint64_t>> sites;
  std::map<std::string, std::string> deleted_sites;  ///< As in the profile.
};

Placement place_ranges(const Roster& current, const PlacementInputs& inputs);

/// Since when ranges have been lost. No claim wins in one until it has a new term.
class LossClock {
 public:
  void note(const Roster& roster, const RangeSet& lost, Instant now);
  [[nodiscard]] RangeSet expired(const Roster& roster, Duration retention, Instant now) const;

 private:
  struct Loss {
    TermNumber term;
    Instant since;
  };
  std::map<Range, Loss> losses_;
};

/// How long nodes have been away. It counts only while this controller leads, so never too much.
class AbsenceClock {
 public:
  void note(const Roster& roster, bool ledger_runs, Instant now);
  [[nodiscard]] const Absences& absences() const { return absences_; }

 private:
  Absences absences_;
  std::uint64_t version_ = 0;
  Instant noted_;
};

}  // namespace seawall::ledger
