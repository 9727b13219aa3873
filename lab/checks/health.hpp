// When each node could be expected to do its work, going by the faults that the lab caused. The promises
// have conditions ("live", "can reach a quorum", "a ledger majority"), and this is where they get their
// meaning.
#pragma once

#include <vector>

#include "lab/checks/limits.hpp"
#include "lab/checks/spans.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::checks {

/// A fault from when it was done until it was undone.
struct Outage {
  const history::Fault* fault = nullptr;
  Span span;

  /// Whether the node's process was not running.
  [[nodiscard]] bool stops_node() const;
  /// A partition, or a backhaul that loses most of its packets.
  [[nodiscard]] bool cuts_node_off() const;
};

struct SiteHealth {
  Spans live;        ///< Running and not paused.
  Spans announcing;  ///< To any neighbour.
  Spans working;     ///< Live, caught up since its last restart, and able to reach a quorum.
  Spans drained;
};

struct GatewayHealth {
  Spans serving;  ///< Untroubled and within reach of some site, so that its share of the cap is live.
  Spans out;      ///< Stopped or cut off.
  Spans failing;  ///< Cut off, or only just stopped. A connection that is open then may be lost with it.
  Spans draining;
  Spans killed;  ///< Its process has ended, and its connections with it.
};

struct Health {
  explicit Health(const history::History& history);

  /// How long a node gets to rejoin, once it is running and can reach what it must catch up from.
  static constexpr Duration kRejoin = 10s;

  std::vector<Outage> outages;
  std::vector<SiteHealth> sites;  ///< Of each of their machines.
  std::vector<GatewayHealth> gateways;
  std::vector<int> origin_of_gateway;
  std::vector<Spans> gateway_troubled;  ///< Stopped, cut off from anyone, or rejoining.
  Spans controller_quorum;              ///< A majority is untroubled, and has had the time to elect a leader.
  Spans gateway_majority;
  Spans ledger_majority;
  Spans backhaul_impaired;  ///< Some path between a site and a gateway may lose or delay packets.
};

}  // namespace seawall::lab::checks
