// A shard's part in the ledger: it claims its requests' keys at the voters. Its supervisor only sends it the
// roster and a Briefing, and gets a Tally back.
#pragma once

#include <list>

#include "base/loop.hpp"
#include "ledger/claim/claim.hpp"
#include "ledger/kept_request.hpp"

namespace seawall::node {
class ShardNode;
}

namespace seawall::ledger {

class Briefing;

class ShardEnd {
 public:
  explicit ShardEnd(node::ShardNode& node, ReadStatus read_status = {}, ReadRedirect read_redirect = {});
  ~ShardEnd();

  /// Calls back exactly once, within a few seconds and never before it returns.
  void claim(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  /// Sends what has gathered, without waiting for the end of the period.
  void flush();
  /// How long claims are waiting for the voters to take more.
  [[nodiscard]] Duration lag(Instant now) const;
  /// As Ledger::available().
  [[nodiscard]] bool available() const { return is_available_; }
  /// Whether an exit now would lose what has become of some request.
  [[nodiscard]] bool has_unstored_outcomes() const;
  /// Call it when the supervisor has gone. The next run then delivers the outcomes that this one cannot.
  void leave_outcomes();

 private:
  struct Waiting {
    std::unique_ptr<KeptRequest> request;
    std::function<void(Decision)> on_decision;
    Instant deadline;
  };

  void start(const Briefing& briefing);
  void follow(const Briefing& briefing);
  void tick(Instant now);
  void report();

  node::ShardNode& node_;
  ReadStatus read_status_;
  ReadRedirect read_redirect_;
  std::string early_roster_;
  std::shared_ptr<Claimant> claimant_;  ///< From the first briefing.
  bool is_available_ = false;
  bool is_stopping_ = false;
  std::list<Waiting> waiting_;  ///< For the first briefing.
  Timer timer_;
};

}  // namespace seawall::ledger
