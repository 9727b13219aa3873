// Sizes and service times, as a scenario gives them.
#pragma once

#include "base/random.hpp"
#include "lab/scenario/scenario.hpp"

namespace seawall::lab::traffic {

/// Log-normal, through the given median and 99th percentile.
inline double draw(scenario::Spread spread, Random& random) {
  constexpr double kSigmasTo99th = 2.3263;
  if (spread.median <= 0) return 0;
  return spread.median * std::pow(spread.p99 / spread.median, random.normal() / kSigmasTo99th);
}

}  // namespace seawall::lab::traffic
