// A gateway's supervisor in the ledger: the Station that holds its voter, a Claimant for the operator's
// questions, and what its shards' Claimants need to know.
#pragma once

#include "ipc/shard_pool.hpp"
#include "ledger/availability.hpp"
#include "ledger/claimant.hpp"
#include "ledger/surveys.hpp"

namespace seawall::ledger {

class GatewayEnd {
 public:
  explicit GatewayEnd(node::Node& node);

  void supervise(ipc::ShardPool& shards);

  /// Gives a key's open attempts the outcome that an operator has found.
  void resolve(const Attempts& attempts, State state, std::string_view answer = {});
  void survey(const std::optional<Key>& after, size_t limit, Surveys::OnResult on_result);

  [[nodiscard]] Claimant& claimant() const { return *claimant_; }
  [[nodiscard]] bool available() const { return availability_.available(); }

 private:
  void receive(const mesh::Peer& from, const Envelope& envelope);
  void announce_shards();
  void tell_shards(std::string_view message);
  void count(mesh::LaneId lane, const Tally& tally);
  [[nodiscard]] size_t lost_outcomes() const;
  [[nodiscard]] http::Json status();
  void collect(node::Metrics& metrics);

  node::Node& node_;
  std::shared_ptr<Claimant> claimant_;
  Station station_;
  Availability availability_{claimant_->owner()};
  Surveys surveys_{station_};
  Owners::Gateway own_shards_;
  Ticker ticker_;

  std::array<std::uint64_t, kVerdictCount> verdicts_{};
  Duration claim_time_{};  ///< Summed over the claims that won.
  std::map<mesh::LaneId, std::uint64_t> pending_;
};

}  // namespace seawall::ledger
