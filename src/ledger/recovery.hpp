// A voter cannot tell that its disk is old, so after every start it reads the others' logs before it votes.
// Any vote of its own that helped a claim win is then back, because another voter voted for that claim too.
//
// It need not read them from the beginning. A claim wins within kClaimWindow or not at all, so one that this
// disk lacks began after any mark that the disk had been holding for longer than that.
#pragma once

#include <bitset>
#include <map>

#include "base/time.hpp"
#include "ledger/layout.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

constexpr Duration kClaimWindow = 6s;
/// How old another voter's mark must be before it is saved.
constexpr Duration kMarkDelay = kClaimWindow + 1s;

class Recovery {
 public:
  Recovery(NodeId self, const Layout& layout, const Head& head, std::uint64_t run);

  /// The pulls to send now.
  std::vector<std::pair<NodeId, Pull>> poll(Instant now);
  /// Call it once the page's updates are durable.
  void handle_page(NodeId from, const Gossip& gossip, Instant now);
  /// The source may have missed our last pull.
  void pull_again(NodeId source);

  [[nodiscard]] bool may_vote(Shard shard) const { return ready_[shard]; }
  [[nodiscard]] bool done() const { return done_; }
  [[nodiscard]] std::vector<NodeId> awaited() const;

 private:
  /// A round reads a log up to where it ended when the round began.
  struct Round {
    Mark end;
    Footing footing = UNSETTLED;
  };

  struct Source {
    Mark position;
    std::optional<Round> round;
    std::optional<Footing> merged;  ///< Its footing in the best round completed.
    std::uint64_t pull = 0;
    Instant next_pull;
  };

  [[nodiscard]] bool has_merged_enough(Shard shard) const;
  void review();

  NodeId self_;
  const Layout& layout_;
  bool settled_;  ///< Our own disk.
  std::map<NodeId, Source> sources_;
  std::uint64_t pulls_;  ///< Starts at random, so that no page meant for an earlier run is taken.
  std::bitset<kShardCount> ready_;
  bool done_ = false;
};

}  // namespace seawall::ledger
