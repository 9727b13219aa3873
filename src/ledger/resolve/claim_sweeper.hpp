// Silence ends no claim: a gateway that is paused or cut off may send the request at any later time. So
// voters keep a claim until its owner settles it, or until it is marked as lost here, which starts its
// retention. That takes proof that the owner has ended or no longer has it, or an operator's word.
#pragma once

#include "ledger/claim/claimant.hpp"
#include "ledger/keys/key_owners.hpp"
#include "ledger/resolve/surveys.hpp"

namespace seawall::ledger {

class GatewayEnd;

class ClaimSweeper {
 public:
  /// With the number of claims that were ended, or nothing if some may be left.
  using OnDone = std::function<void(std::optional<size_t>)>;

  ClaimSweeper(GatewayEnd& gateway, const Station& station, const KeyOwners& owners, Surveys& surveys)
      : gateway_(gateway), station_(station), owners_(owners), surveys_(surveys) {}

  void tick(Instant now);
  /// Ends the claims of that gateway's runs which nobody hears.
  void give_up(const std::string& name, OnDone on_done);
  /// By silent gateway, how many of this voter's keys it has held for longer than the retention.
  [[nodiscard]] std::map<std::string, size_t> awaited() const;

 private:
  struct Sweep;

  void survey(const std::shared_ptr<Sweep>& sweep);
  void review(const std::shared_ptr<Sweep>& sweep, const Attempt& claim);
  void end_claim(const std::shared_ptr<Sweep>& sweep, Attempt claim);
  void finish_step(const std::shared_ptr<Sweep>& sweep);

  GatewayEnd& gateway_;
  const Station& station_;
  const KeyOwners& owners_;
  Surveys& surveys_;
  std::set<std::uint64_t> ended_;  ///< At the last tick, and they had claims.
  Instant next_sweep_;
};

}  // namespace seawall::ledger
