// Which runs of gateways may still be sending the requests that they have claimed.
//
// This gateway's own sessions do not show that. It has none with a gateway that its mesh.toml lacks as yet,
// or whose certificate is being renewed. So gateways tell each other whom they hear, and which of those
// runs' shards have ended.
#pragma once

#include <map>

#include "ledger/attempt.hpp"
#include "ledger/claim/owner_run.hpp"
#include "ledger/membership/station.hpp"

namespace seawall::ledger {

class Sightings;

constexpr const char* kUnknownGateway = "unknown";

class KeyOwners {
 public:
  struct Run {
    std::string gateway;
    Instant seen;   ///< By this gateway itself. Only that is passed on, since each trip makes it later.
    Instant heard;  ///< By anybody.
    Instant successor_heard;
    std::vector<std::uint32_t> generations;  ///< By shard. The earlier ones have ended.

    /// Its gateway has started again, perhaps on another host.
    [[nodiscard]] bool is_replaced() const { return successor_heard > heard; }
  };

  KeyOwners(node::Node& node, Station& station);

  /// One of this gateway's. Every earlier process with its index has ended.
  void note_shard(ipc::ShardId shard);
  void report_now();
  void receive(NodeId from, const Sightings& sightings);
  void tick(Instant now);

  /// A run that nobody has heard for as long as a session lasts is left out.
  void list_live(Briefing& briefing) const;
  /// The gateway of an owner that is not known to have ended, or nothing. One that mesh.toml lacks may be
  /// kUnknownGateway.
  [[nodiscard]] std::optional<std::string> may_be_at(std::uint64_t owner) const;
  [[nodiscard]] bool has_known(const std::string& gateway) const {
    return std::ranges::any_of(runs_, [&](const auto& run) { return run.second.gateway == gateway; });
  }

 private:
  [[nodiscard]] bool is_live(std::uint64_t number, const Run& run) const;

  node::Node& node_;
  Station& station_;
  std::map<std::uint64_t, Run> runs_;
  std::map<NodeId, std::set<std::uint64_t>> ended_;  ///< As earlier_runs.hpp has told each gateway.
  size_t reachable_ = 0;
  Instant next_report_;
};

}  // namespace seawall::ledger
