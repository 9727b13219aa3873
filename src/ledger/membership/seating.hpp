// Which nodes vote on which ranges.
//
// Each range ranks the nodes of a pool in an order of its own (rendezvous hashing), and its voters are the
// first that can vote. So a node that fails or returns moves only its own ranges, and those spread over all
// the others. Chance alone would give one node of ten about 1.4 times its share, so a node's surplus ranges
// put their next choice first.
#pragma once

#include "ledger/membership/roster.hpp"

namespace seawall::ledger {

class Seating {
 public:
  explicit Seating(const Seats& seats);

  /// The range's voters among the nodes that can vote.
  [[nodiscard]] std::vector<NodeId> place(Range range, const std::function<bool(NodeId)>& can_vote) const;

 private:
  struct Pool {
    size_t seats = 1;
    ByRange<std::vector<NodeId>> rankings;
  };

  std::vector<Pool> pools_;
};

}  // namespace seawall::ledger
