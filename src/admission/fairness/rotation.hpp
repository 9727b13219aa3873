// Finds the IPv6 networks in which somebody may keep taking new addresses. Anyone can have a /48 or a /32,
// and each of its /64s would pass for a new customer. So such a network's strangers are pooled: all count as
// one source, like the clients behind a NAT. That holds for a /48 with more than a few, for a /32 with far
// more than it usually has, and for either once it has drawn one ban after another.
//
// A stranger is a /64 with no history. Those that have one stay sources of their own.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "admission/fairness/sources.hpp"

namespace seawall::admission {

/// One network. The requests of a /32 are the strangers that have connected from it.
struct RotationEntry : HistoryEntry {
  static constexpr double kHistoryS = 600;

  Instant pooled_until;
  // These fade as a source's history does:
  float strangers = 0;
  float bans = 0;

  void fade(float age_s, float /*fast*/, float /*past*/) {
    const float kept = std::exp(-age_s / static_cast<float>(SourceEntry::kHistoryS));
    strangers *= kept;
    bans *= kept;
  }
  [[nodiscard]] std::pair<bool, float> notability(Instant now) const {
    return {now < pooled_until, strangers + history + kFree * bans};
  }
};

class Rotations : public HistoryTable<RotationEntry> {
 public:
  using HistoryTable::HistoryTable;

  /// The widest pooled network that holds this client, be it a stranger or not.
  [[nodiscard]] std::optional<SourceId> pool_around(const IpAddress& client, Instant now) const;
  /// Call it once for each stranger that connects within a few minutes.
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
