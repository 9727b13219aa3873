// The one order in which sources give way, whatever is scarce.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace seawall::admission {

/// How far a source is beyond what its history has earned, in doublings. 0 is within it.
using Weight = std::uint8_t;

constexpr size_t kWeights = 32;
/// A connection's first request counts as this in the demand. It also waits as this while light demand is
/// excess, since most such requests are then retries, and late already.
constexpr Weight kNewcomer = 1;
/// Weights below it are *light*.
constexpr Weight kHeavy = 2;
/// A handshake is many requests' work. So a source that opens more connections than it has earned, and does
/// not use them again, has a weight from here up, behind every source that does.
constexpr Weight kChurner = 18;
/// From this weight up, a source ignores refusals or opens far more connections than a client's retries do.
constexpr Weight kBot = kChurner + 3;
/// For a source that ignores its refusals, however little it sends.
constexpr Weight kFlooder = kWeights - 1;

/// Requests a second, by the weight of their sources.
struct Demand {
  std::array<float, kWeights> by_weight{};

  Demand& operator+=(const Demand& other) {
    std::ranges::transform(by_weight, other.by_weight, by_weight.begin(), std::plus());
    return *this;
  }

  /// Of the weights below `level`. A fraction takes that part of the next weight.
  [[nodiscard]] double below(double level = kFlooder) const {
    const auto whole = static_cast<size_t>(level);
    return std::accumulate(by_weight.begin(), by_weight.begin() + whole, 0.0) +
           (whole < kWeights ? (level - whole) * by_weight[whole] : 0);
  }

  /// The level up to which `capacity` serves the demand, lightest first. It never reaches the flooders.
  [[nodiscard]] double level_for(double capacity) const {
    for (size_t weight = 0; weight < kFlooder; ++weight) {
      if (by_weight[weight] > capacity) return weight + std::max(capacity, 0.0) / (by_weight[weight] + 1e-9);
      capacity -= by_weight[weight];
    }
    return kFlooder;
  }
};

}  // namespace seawall::admission
