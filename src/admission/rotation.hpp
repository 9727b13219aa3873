// Finds the IPv6 networks in which somebody keeps taking new addresses. Anyone can have a /48 or a /32, and
// each of its /64s would pass for a new customer. So while a network brings far more strangers than it
// usually does, or draws one ban after another, they are pooled: all count as one source, like the clients
// behind a NAT.
//
// A stranger is a /64 with no history. Those that have one stay sources of their own.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "admission/sources.hpp"

namespace seawall::admission {

/// Its requests are the strangers that have connected from one network.
struct RotationEntry : HistoryEntry {
  static constexpr double kHistoryS = 600;

  Instant pooled_until;
  float bans = 0;

  void fade(float age_s, float /*fast*/, float /*past*/) {
    bans *= std::exp(-age_s / static_cast<float>(SourceEntry::kHistoryS));
  }
  [[nodiscard]] std::pair<bool, float> notability(Instant now) const {
    return {now < pooled_until, recent.asked + history + kFree * bans};
  }
};

class Rotations : public HistoryTable<RotationEntry> {
 public:
  using HistoryTable::HistoryTable;

  /// The widest pooled network that holds this client, be it a stranger or not.
  [[nodiscard]] std::optional<SourceId> pool_around(const IpAddress& client, Instant now) const;
  /// Call it once for each stranger that connects within a few seconds.
  void record_stranger(const IpAddress& client, Instant now);
  void record_ban(SourceId source, Instant now);
  /// The pool is still misbehaving, though it may bring no new addresses.
  void keep_pooled(SourceId pool, Instant now);

 private:
  void count(RotationEntry& entry, double credit) const;
};

/// The supervisor's side.
class RotationWatch {
 public:
  RotationWatch(Rotations& rotations, Sources& sources) : rotations_(rotations), sources_(sources) {}

  void on_opened(const IpAddress& client, Instant now);
  /// Call it before Sources::record(). It keeps bans off a pool that would hit others too.
  void on_usage(SourceId source, const Usage& usage, Instant now);

 private:
  Rotations& rotations_;
  Sources& sources_;
  absl::flat_hash_set<SourceId> counted_;
  Instant counted_since_;
};

}  // namespace seawall::admission
