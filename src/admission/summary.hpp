// All that passes between a shard and its supervisor: a summary each tick, and an allowance in reply.
#pragma once

#include <map>
#include <vector>

#include "admission/request.hpp"

namespace seawall::admission {

constexpr Duration kTickPeriod = 100ms;

/// Counts are since the shard's last summary.
struct Summary {
  std::uint64_t allowance = 0;  ///< The number of the last that it has taken up.
  std::uint32_t held = 0;       ///< Permits.
  std::uint32_t unread = 0;     ///< Those of them whose requests are not known to have been read.
  std::uint32_t waiting = 0;
  std::uint32_t waiting_light = 0;
  std::vector<std::uint32_t> in_flight;  ///< By service.

  Demand asked;                      ///< Requests, with guests and without those that went on a detour.
  std::uint32_t first_requests = 0;  ///< Light ones.
  std::uint32_t detours = 0;
  std::uint32_t guests = 0;
  double opening = 1;  ///< How far its CPU lets the door be open.
  bool sheds = false;  ///< It is short of CPU for the heaviest sources.
  std::vector<std::pair<SourceId, Usage>> usage;
};

/// A gateway at another origin, and its origin's room for one service.
struct Detour {
  NodeId gateway;
  Demand demand;
  double capacity = 0;
  bool is_draining = false;  ///< It would cut a request that lasts.
};

struct Allowance {
  struct Service {
    bool healthy = true;
    /// Demand from this weight up does not fit into the origins that have the service.
    Weight excess_from = kFlooder;
    /// And from this weight up, lighter demand alone overfills them.
    Weight hopeless_from = kFlooder;
    double max_in_flight = HUGE_VAL;
    double max_rps = 0;  ///< 0 for no limit.
    std::vector<Detour> detours;
    /// Gateways at this origin, for what a loan cannot make room for.
    std::vector<Detour> siblings;
  };

  std::uint64_t number = 0;
  std::uint32_t own = 0;      ///< Permits, out of the gateway's own share.
  std::uint32_t permits = 0;  ///< With those that it has borrowed. It holds only `until` then.
  Instant until;
  /// The last permits, which churners and flooders leave free so that a bunch of light requests need not
  /// wait.
  std::uint32_t headroom = 0;
  bool overloaded = false;  ///< Light demand has exceeded the caps for longer than a burst would.
  bool refuse_flooders = false;
  bool short_of_flows = false;         ///< The sites' tables are nearly full.
  double moving_share = 0;             ///< Of the answers, after which the connection should close.
  std::map<size_t, Service> services;  ///< By number.
};

}  // namespace seawall::admission
