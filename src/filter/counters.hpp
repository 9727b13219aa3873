// What a site's filter has seen on each link.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "filter/verdict.hpp"

namespace seawall::filter {

/// An index into config::Machine::neighbours. One past the last stands for any other sender on their
/// interfaces.
using LinkIndex = std::uint8_t;

struct Tally {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;  ///< Of Ethernet frames, without preamble, checksum or gap.

  Tally& operator+=(const Tally& other) {
    packets += other.packets;
    bytes += other.bytes;
    return *this;
  }
};

/// Totals since the filter was loaded.
struct LinkCounters {
  std::array<Tally, kVerdictCount> by_verdict{};
  /// Packets that count-only mode spared a drop, by the verdict of that drop.
  std::array<std::uint64_t, kVerdictCount> waived{};

  [[nodiscard]] const Tally& operator[](Verdict verdict) const {
    return by_verdict[static_cast<size_t>(verdict)];
  }

  /// All that reached the filter on this link.
  [[nodiscard]] Tally offered() const {
    Tally sum;
    for (const Tally& tally : by_verdict) sum += tally;
    return sum;
  }

  /// What it passed to the daemon or the host.
  [[nodiscard]] Tally passed() const {
    Tally sum;
    for (const Verdict verdict : {Verdict::host, Verdict::handshake, Verdict::established, Verdict::too_big})
      sum += (*this)[verdict];
    return sum;
  }
};

}  // namespace seawall::filter
