// The releases that answers wait for. One is stored when every voter that may hold the claim has confirmed
// it, or a quorum has, since any retry hears one of those.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ledger/claim/ticket.hpp"

namespace seawall::ledger {

class Releases {
 public:
  /// Of the owner's, so that a pause of this process does not count. They outlast a short one of the voters.
  static constexpr std::uint64_t kPatienceTicks = 20;

  explicit Releases(std::uint64_t owner_run) : owner_run_(owner_run) {}

  /// Ends the ticket's hold once its release is stored or overdue.
  void await(const Ticket& ticket);
  /// The voter has these updates on its disk.
  void confirm(NodeId voter, std::string_view updates, const Layout& layout);
  /// One that needs a voter which `is_lost` is overdue at once.
  void tick(const std::function<bool(NodeId, Range)>& is_lost);
  [[nodiscard]] bool empty() const { return awaited_.empty(); }

 private:
  struct Release {
    std::shared_ptr<Holds> holds;
    Ticket::Voters holders;
    Range range = 0;
    Ticket::Voters confirmed;
    std::uint64_t ticks = 0;
  };

  std::uint64_t owner_run_;
  absl::flat_hash_map<std::uint64_t, Release> awaited_;  ///< By attempt number.
};

}  // namespace seawall::ledger
