// When a controller that has just started may bring up its etcd member, and how.
//
// Raft assumes that a disk never goes back in time, and a controller cannot tell whether its own has. So it
// never votes on its disk's word alone. If the others have a quorum, it joins afresh, without a vote until it
// has caught up. If nobody has, they first show how far their logs go, and only the smallest majority that
// holds the longest log starts. That majority must be unanimous, so it cannot elect a shorter one.
//
// A controller that is absent may hold a longer log still. The others go on without it only if the gateways
// testify that nobody has acted on more than they have (witnesses.hpp). They then take it out of the store
// before anything else is written, so that it can return only by joining afresh.
#pragma once

#include <compare>
#include <optional>
#include <span>

#include "base/time.hpp"
#include "config/mesh_config.hpp"

namespace seawall::store {

/// The end of a member's log, ordered as Raft orders logs. Zero for an empty disk.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// The numbers are part of the wire format.
enum class Phase : std::uint8_t {
  absent = 0,    ///< Not heard from.
  waiting = 1,   ///< etcd is not running.
  founding = 2,  ///< etcd runs on an empty disk, and has not had a leader yet.
  running = 3,   ///< etcd runs, but knows no leader or has no vote.
  serving = 4,
  resuming = 5,  ///< etcd runs, and has yet to remove the members of absent controllers.
};

struct Standing {
  config::NodeId controller;
  Phase phase = Phase::absent;
  std::optional<LogPosition> log;
};

enum class Entrance : std::uint8_t {
  wait,
  outdated,  ///< Wait, because every log that is present lacks witnessed writes.
  found,
  resume,
  rejoin,
};

/// `all` has every controller, `self` included. `stalled` is how long the same ones have been present with
/// none serving. `witnessed` is the gateways' testimony, if there is one.
Entrance choose_entrance(config::NodeId self, std::span<const Standing> all, Duration stalled,
                         std::optional<LogPosition> witnessed);

}  // namespace seawall::store
