// Which store a disk, a mark or a connection belongs to, and how far that store has come.
#pragma once

#include <compare>
#include <cstdint>

#include "config/mesh_config.hpp"

namespace seawall::store {

/// Names one start of the store from one disk. The times are Unix milliseconds, raised above any that were
/// heard of. A store that 0.2.0 started has zeros.
struct Epoch {
  std::uint64_t founded_ms = 0;  ///< Of the last founding or forcing, which so outranks all that it replaced.
  std::uint64_t resumed_ms = 0;
  config::NodeId by;
  bool is_forced = false;
  bool follows_forcing = false;  ///< Its store was forced, founded by force, or another authority's.

  /// Whether the mesh may have had a store before this one, with writes that this one lacks.
  [[nodiscard]] bool replaces_another() const { return is_forced || follows_forcing; }
  auto operator<=>(const Epoch&) const = default;
};

/// The end of a member's log, ordered as Raft orders logs. Zero for an empty disk.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// Positions compare only within an epoch.
struct Extent {
  Epoch epoch;
  LogPosition log;

  auto operator<=>(const Extent&) const = default;
};

}  // namespace seawall::store
