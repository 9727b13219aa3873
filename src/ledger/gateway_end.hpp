// A gateway's supervisor in the ledger: the Station that holds its voter, a Claimant for the operator's
// questions, and what its shards' Claimants need to know.
#pragma once

#include "ipc/shard_pool.hpp"
#include "ledger/claim/availability.hpp"
#include "ledger/claim/claimant.hpp"
#include "ledger/disk_shares.hpp"
#include "ledger/keys/key_owners.hpp"
#include "ledger/keys/use_marks.hpp"
#include "ledger/resolve/claim_sweeper.hpp"

namespace seawall::ledger {

using Findings = std::map<Key, Finding>;

class GatewayEnd {
 public:
  GatewayEnd(node::Node& node, ReadStatus read_status, ReadRedirect read_redirect);

  void supervise(ipc::ShardPool& shards);

  void look_up_all(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings);
  /// Gives for each key the finding of the last request that followed its redirects, or else its own.
  void look_up_latest(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings);
  void survey(const std::optional<Key>& after, size_t limit, Surveys::OnResult on_result);
  /// Those that were followed within `span`. Of a long log it gives only the oldest.
  void survey_redirects(Duration span, Surveys::OnResult on_result);

  /// A key that it has made from text is in the ledger, which proves its secret.
  void note_found_key();
  void resign();

  [[nodiscard]] NodeId id() const { return node_.self().id; }
  ClaimSweeper& sweeper() { return sweeper_; }
  [[nodiscard]] Claimant& claimant() const { return *claimant_; }
  [[nodiscard]] const Keyring& keyring() const { return claimant_->keyring(); }
  [[nodiscard]] bool has_new_secret() const;
  [[nodiscard]] bool has_unstored_outcomes() const;
  [[nodiscard]] bool doubts_secret() const { return editions_.is_in_doubt(); }
  [[nodiscard]] bool available() const {
    return availability_.available() && editions_.objection().empty() && !editions_.is_in_doubt();
  }
  /// The gateways out of reach that may own one of these. Nothing tells a dead one from one that is frozen or
  /// cut off, and will still send its request. One that mesh.toml lacks may be named "unknown".
  [[nodiscard]] std::set<std::string> silent_owners(const Attempts& attempts) const;
  [[nodiscard]] bool has_known(const std::string& gateway) const { return owners_.has_known(gateway); }
  /// Why the key must not be freed for that reason, unless those gateways are known to have stopped. Or
  /// empty.
  [[nodiscard]] std::string who_may_send(const Attempts& attempts,
                                         const std::set<std::string>& stopped) const;

 private:
  void check_reload() const;
  void check_secret();
  void follow_roster();
  void tick(Instant now);
  void receive(const mesh::Peer& from, const Envelope& envelope);
  void brief_owners();
  void tell_shards(std::string_view message);
  void count(mesh::LaneId lane, Tally tally);
  [[nodiscard]] size_t lost_outcomes() const;
  [[nodiscard]] http::Json status();
  void collect(node::Metrics& metrics);

  node::Node& node_;
  std::shared_ptr<Claimant> claimant_;
  KeyEditions& editions_ = claimant_->editions();
  Station station_;
  Availability availability_{claimant_->owner()};
  KeyOwners owners_{node_, station_};
  MarkWatch marks_{*claimant_};
  Surveys surveys_{station_};
  ClaimSweeper sweeper_{*this, station_, owners_, surveys_};
  Ticker ticker_;

  size_t shards_ = 0;
  bool is_stopping_ = false;
  std::string briefing_;  ///< The last, wrapped.
  std::string logged_objection_;
  std::array<std::uint64_t, kVerdictCount> verdicts_{};
  std::uint64_t dropped_answers_ = 0;
  DiskShares disk_shares_;
  Duration claim_time_{};  ///< Summed over the claims that won.
  std::map<mesh::LaneId, Tally> last_tallies_;
};

}  // namespace seawall::ledger
