// A shard's part in the ledger: it claims its requests' keys at the voters. Its supervisor only tells it the
// roster and which owners have died, and hears its counts.
#pragma once

#include "base/loop.hpp"
#include "ledger/claim.hpp"

namespace seawall::node {
class ShardNode;
}

namespace seawall::ledger {

class ShardEnd {
 public:
  explicit ShardEnd(node::ShardNode& node);
  ~ShardEnd();

  /// Calls back exactly once, within a few seconds and never before it returns.
  void claim(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  /// How long claims are waiting for the voters to take more.
  [[nodiscard]] Duration lag(Instant now) const;

 private:
  void tick(Instant now);

  node::ShardNode& node_;
  std::shared_ptr<Claimant> claimant_;
  std::uint64_t reported_pending_ = 0;
  Timer timer_;
};

}  // namespace seawall::ledger
