// The tables by which requests are weighed, in one piece of memory.
#pragma once

#include "admission/fairness/baseline.hpp"
#include "admission/fairness/rotation.hpp"

namespace seawall::admission {

struct Histories {
  static constexpr size_t kTraitValues = 1U << 17;
  static constexpr size_t kIpv6Networks = 1U << 15;

  static size_t bytes_for(size_t sources) {
    return Baseline::bytes_for(kTraitValues) + Rotations::bytes_for(kIpv6Networks) +
           Sources::bytes_for(sources);
  }
  explicit Histories(std::span<std::uint8_t> memory)
      : baseline(memory.first(Baseline::bytes_for(kTraitValues))),
        rotations(memory.subspan(Baseline::bytes_for(kTraitValues), Rotations::bytes_for(kIpv6Networks))),
        sources(memory.subspan(Baseline::bytes_for(kTraitValues) + Rotations::bytes_for(kIpv6Networks))) {}

  /// The source that this client counts as for now.
  [[nodiscard]] SourceId source_for(const IpAddress& client, Instant now) const {
    const SourceId own = source_of(client);
    const std::optional<SourceId> pool = rotations.pool_around(client, now);
    return pool && !sources.has_history(own, now) && !sources.is_banned(own, now) ? *pool : own;
  }

  Baseline baseline;
  Rotations rotations;
  Sources sources;
};

}  // namespace seawall::admission
