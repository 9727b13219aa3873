// The most of each thing that a mesh may have, since the filter's tables are of fixed size. Freestanding.
#pragma once

#include <stdint.h>

namespace seawall::config {

constexpr uint32_t kMaxPrefixes = 64;  ///< In each family, like the next.
constexpr uint32_t kMaxServices = 64;
constexpr uint32_t kMaxNeighbours = 63;
constexpr uint32_t kMaxTrusted = 256;
constexpr uint32_t kMaxHostPorts = 8;
constexpr uint32_t kGatewaySlots = 32;  ///< As many as a cookie can name.

}  // namespace seawall::config
