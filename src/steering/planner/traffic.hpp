// What networks send us, in a form that can be summed over them.
#pragma once

#include <array>

#include "steering/layout.hpp"

namespace seawall::steering {

using Quad = float __attribute__((vector_size(4 * sizeof(float))));

inline float sum_of(Quad quad) {
  return (quad[0] + quad[1]) + (quad[2] + quad[3]);
}

/// Each world has four guesses at the flood, which cost little more than one.
using Floods = Quad;
constexpr size_t kFloods = 4;

/// A number for each zone.
struct ByZone {
  void set(ZoneIndex zone, float value) { quads[zone / 4][zone % 4] = value; }
  [[nodiscard]] float sum() const { return sum_of(quads[0] + quads[1]); }
  [[nodiscard]] float dot(const ByZone& other) const {
    return sum_of(quads[0] * other.quads[0] + quads[1] * other.quads[1]);
  }

  std::array<Quad, 2> quads{};
};
static_assert(sizeof(ByZone) == kMaxZones * sizeof(float));

struct alignas(64) Traffic {
  Traffic& operator+=(const Traffic& more) { return add(more, 1); }
  Traffic& operator-=(const Traffic& less) { return add(less, -1); }

  Traffic& add(const Traffic& other, float sign) {
    bits_per_s += sign * other.bits_per_s;
    packets_per_s += sign * other.packets_per_s;
    clients.quads[0] += sign * other.clients.quads[0];
    clients.quads[1] += sign * other.clients.quads[1];
    return *this;
  }

  Floods bits_per_s{};
  Floods packets_per_s{};
  ByZone clients;  ///< Shares of all clients.
};

}  // namespace seawall::steering
