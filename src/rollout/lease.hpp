// Works out from the answers that a site has had, and the version it enforces, how long it may announce.
#pragma once

#include <map>

#include "rollout/protocol.hpp"

namespace seawall::rollout {

class Lease {
 public:
  /// `head` is the newest stored version. The first such answer since the site started bounds what an earlier
  /// run of it can have enforced, so nothing counts until it enforces that.
  void quorum_vouches(Instant asked, Version released, Version head);
  void gateway_vouches(NodeId gateway, Instant asked, Version released);
  void enforce(Version version, Roster roster);

  /// Nothing until the site has caught up. It never moves back.
  [[nodiscard]] std::optional<Instant> until() const { return until_; }
  [[nodiscard]] Version enforced() const { return enforced_; }

 private:
  struct Witness {
    Instant satisfied;                       ///< The latest question whose answer the site enforces.
    std::map<Version, Instant> unsatisfied;  ///< For each version that it lacks, the latest question.

    void note(Instant asked, Version released);
    void settle(Version enforced);
  };

  void update();

  Version enforced_;
  Roster roster_;
  std::optional<Version> floor_;
  Witness quorum_;
  std::map<NodeId, Witness> gateways_;
  std::optional<Instant> until_;
};

}  // namespace seawall::rollout
