// Who votes on which key, and whose votes are enough (models/claim.pml).
//
// A range's voters change in terms. A claim wins with a quorum of the open term, if those who said yes also
// know between them of every claim that won in an earlier one. A voter that has read enough logs to know them
// all is "complete" for the open term, and its yes alone stands for the past. So a new voter votes at once,
// beside an old one, and copies the keys at leisure.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "config/mesh_config.hpp"
#include "ledger/attempt.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

using config::NodeId;

/// One opening of a node's disk. After the next, the node cannot tell whether it has lost any votes.
struct Member {
  NodeId node;
  std::uint64_t run = 0;

  auto operator<=>(const Member&) const = default;
};

struct Term {
  TermNumber number;
  size_t quorum = 0;  ///< A claim that won in this term is on so many of the members' disks.
  std::vector<Member> members;
  std::vector<Member> bystanders;  ///< The other nodes of earlier terms, as they were running when it opened.

  [[nodiscard]] bool has(Member member) const { return std::ranges::count(members, member) > 0; }
  auto operator<=>(const Term&) const = default;
};

/// One that was heard while it was in the open term, so that it votes in no earlier one any more.
struct Witness {
  Member member;
  TermNumber complete;
};
using Witnesses = absl::InlinedVector<Witness, 4>;

struct History {
  TermNumber base;  ///< Earlier terms are no longer listed, so only a complete voter knows their claims.
  std::vector<Term> terms;  ///< The last is open.

  [[nodiscard]] const Term& open() const { return terms.back(); }
  /// The nodes of all terms.
  [[nodiscard]] std::vector<NodeId> nodes() const;
  /// Whether one of them knows of each claim that won before the open term.
  [[nodiscard]] bool past_is_known_to(const Witnesses& witnesses) const;
  [[nodiscard]] bool is_quorum(const Witnesses& witnesses) const;
  [[nodiscard]] bool decides(const Witnesses& witnesses) const {
    return is_quorum(witnesses) && past_is_known_to(witnesses);
  }

  auto operator<=>(const History&) const = default;
};

/// A roster's histories, ready for use. Until there are any, every range has term 0, which nobody can win.
class Layout {
 public:
  explicit Layout(const Roster& roster = {});

  [[nodiscard]] std::uint64_t ledger() const { return ledger_; }
  [[nodiscard]] const History& history(Range range) const { return groups_[group_of_[range]].history; }
  [[nodiscard]] const Term& open_term(Range range) const { return history(range).open(); }
  /// The same as history(range).nodes().
  [[nodiscard]] std::span<const NodeId> voters(Range range) const { return groups_[group_of_[range]].nodes; }
  [[nodiscard]] bool lists(NodeId node, Range range) const {
    return std::ranges::count(voters(range), node) > 0;
  }
  [[nodiscard]] const std::set<NodeId>& all_voters() const { return all_voters_; }
  /// Those whose open term has this member.
  [[nodiscard]] RangeSet ranges_of(Member member) const;
  /// One range for each different history.
  [[nodiscard]] std::vector<Range> samples() const;

 private:
  struct Group {
    History history;
    std::vector<NodeId> nodes;
  };

  std::uint64_t ledger_;
  std::vector<Group> groups_;
  ByRange<size_t> group_of_{};
  std::set<NodeId> all_voters_;
};

void set_histories(Roster& roster, const ByRange<History>& histories);

}  // namespace seawall::ledger
