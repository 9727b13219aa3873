// The two tables by which requests are weighed, in one piece of memory.
#pragma once

#include "admission/baseline.hpp"
#include "admission/sources.hpp"

namespace seawall::admission {

struct Histories {
  static constexpr size_t kTraitValues = 1U << 17;

  static size_t bytes_for(size_t sources) {
    return Baseline::bytes_for(kTraitValues) + Sources::bytes_for(sources);
  }
  explicit Histories(std::span<std::uint8_t> memory)
      : baseline(memory.first(Baseline::bytes_for(kTraitValues))),
        sources(memory.subspan(Baseline::bytes_for(kTraitValues))) {}

  Baseline baseline;
  Sources sources;
};

}  // namespace seawall::admission
