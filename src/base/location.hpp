#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

namespace seawall {

/// A place on Earth, in degrees.
struct Location {
  double latitude = 0;
  double longitude = 0;

  bool operator==(const Location&) const = default;
};

/// The great-circle distance.
inline double distance_km(Location a, Location b) {
  constexpr double kEarthRadiusKm = 6371;
  constexpr double kRadians = std::numbers::pi / 180;
  const double cosine = std::sin(a.latitude * kRadians) * std::sin(b.latitude * kRadians) +
                        std::cos(a.latitude * kRadians) * std::cos(b.latitude * kRadians) *
                            std::cos((a.longitude - b.longitude) * kRadians);
  return kEarthRadiusKm * std::acos(std::clamp(cosine, -1.0, 1.0));
}

}  // namespace seawall
