// What the proxy in a shard tells its supervisor, a few times a second while anything changes.
#pragma once

#include "gateway/service_levels.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::gateway {

struct ShardReport {
  /// Since the last report.
  struct Counts {
    proxy::Counters proxy;
    std::uint64_t refused_connections = 0;
    std::uint64_t refused_for_room = 0;  ///< Those of them that show an outage.
    std::uint64_t later_requests = 0;    ///< On connections that had been used before.
    std::uint64_t detours = 0;
    std::uint64_t detour_bytes_out = 0;
    std::uint64_t detour_bytes_in = 0;

    Counts& operator+=(const Counts& more) {
      for (size_t i = 0; i < proxy.values.size(); ++i) proxy.values[i] += more.proxy.values[i];
      refused_connections += more.refused_connections;
      refused_for_room += more.refused_for_room;
      later_requests += more.later_requests;
      detours += more.detours;
      detour_bytes_out += more.detour_bytes_out;
      detour_bytes_in += more.detour_bytes_in;
      return *this;
    }
  };

  /// At present. Summed over shards, the last four count those that are so.
  struct Levels {
    std::uint64_t requests = 0;          ///< That wait for a verdict or an answer.
    std::uint64_t at_applications = 0;   ///< Streams included.
    ServiceLevels unanswered;            ///< As in RequestAdmitter::count_unanswered().
    std::uint64_t congested = 0;         ///< Answers are piling up on the way to another gateway.
    std::uint64_t transferring = 0;      ///< A request or an answer on its way holds the drain.
    std::uint64_t awaiting_outcome = 0;  ///< The end of the drain would lose one.
    std::uint64_t lingering = 0;  ///< Or a body that an application has accepted. Only its last stage waits.

    Levels& operator+=(const Levels& more) {
      requests += more.requests;
      at_applications += more.at_applications;
      unanswered += more.unanswered;
      congested += more.congested;
      transferring += more.transferring;
      awaiting_outcome += more.awaiting_outcome;
      lingering += more.lingering;
      return *this;
    }
  };

  Counts counts;
  Levels levels;
  /// A source that was refused for room, if this shard knows of no other. See Crowding.
  std::uint64_t crowded_out = 0;
};
static_assert(std::has_unique_object_representations_v<ShardReport>);

}  // namespace seawall::gateway
