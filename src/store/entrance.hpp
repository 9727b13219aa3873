// When a controller may bring up its etcd member, and how. models/resume.pml checks this.
//
// Raft assumes that a disk never goes back in time, and a controller cannot tell whether its own has. So a
// member that has stopped never votes again. If the others have a quorum, its controller joins afresh.
//
// If nobody has, the store starts a new epoch. The controller with the longest log proposes it. Whoever hears
// of a later epoch stops its etcd, and promises to take part in no earlier one. Once a majority of the
// configured controllers have, the proposer starts as the only member, and the others join. So it does not
// matter who etcd's members were.
//
// A controller that is absent may hold a longer log still. The others go on without it only if the gateways
// testify that nobody has acted on more than they have (witnesses.hpp).
#pragma once

#include <optional>
#include <set>
#include <span>

#include "base/time.hpp"
#include "store/epoch.hpp"

namespace seawall::store {

/// The numbers are part of the wire format.
enum class Phase : std::uint8_t {
  absent = 0,   ///< Not heard from.
  waiting = 1,  ///< etcd is not running.
  running = 3,  ///< etcd has a vote, but knows no leader or does not answer.
  serving = 4,
  resuming = 5,   ///< etcd is starting as the only member of a new epoch.
  joining = 6,    ///< It has no vote yet.
  proposing = 7,  ///< etcd is not running, and this run of the controller proposed the promised epoch.
};

struct Standing {
  config::NodeId controller;
  Phase phase = Phase::absent;
  std::optional<Extent> disk;
  Epoch promised;
  bool is_foreign = false;  ///< Its data was written under another authority.

  [[nodiscard]] bool has_store() const {
    const bool runs_etcd = phase != Phase::absent && phase != Phase::waiting && phase != Phase::proposing;
    return runs_etcd || disk > Extent{};
  }
  /// A disk that cannot be read is not blank.
  [[nodiscard]] bool is_blank() const { return disk && !has_store(); }
};

enum class Entrance : std::uint8_t {
  wait,
  outdated,  ///< Wait, because an absent controller has more than any that is present.
  found,     ///< Every disk is blank. Propose, but only on the operator's order (founding.hpp).
  propose,
  resume,
  rejoin,
};

/// Whether a majority have empty disks or have been removed, so that no disk that is left need hold the last
/// writes. `last_peers` are the other controllers as of when this one last served.
bool has_lost_a_quorum(std::span<const Standing> all, const std::set<config::NodeId>& last_peers);

/// `all` has every controller, `own` included. `stalled` is how long the same ones have been present with
/// none serving. `witnessed` is the gateways' testimony, if there is one.
Entrance choose_entrance(const Standing& own, std::span<const Standing> all, Duration stalled,
                         std::optional<Extent> witnessed);

}  // namespace seawall::store
