// Whom a limit is charged to. One IPv6 sender may have a whole /48 or /32, so those have meters of their own.
#pragma once

#include "filter/core/layout.hpp"

namespace seawall::filter {

/// An IPv6 /48 may send this many times what one /64 may, and a /32 this many times.
constexpr uint32_t kSourcesInNetwork = 4;
constexpr uint32_t kSourcesInProvider = 16;
/// A /32 gets this many times the answers of one /48.
constexpr uint32_t kNetworksInProvider = 16;

// Each of these fits a meter_key().

/// An IPv4 address or an IPv6 /64.
constexpr uint64_t source_of(const State& /*state*/, uint32_t client) {
  return client;
}
inline uint64_t source_of(const State& state, const Address& client) {
  return uint64_t{1} << 55 | scatter(state.geometry.secret, client.high) >> 9;
}

/// An IPv4 /24 or an IPv6 /48.
constexpr uint64_t network_of(uint32_t client) {
  return client >> 8;
}
constexpr uint64_t network_of(const Address& client) {
  return uint64_t{1} << 48 | client.high >> 16;
}

/// An IPv6 /32. IPv4 has none.
constexpr uint64_t provider_of(uint32_t /*client*/) {
  return 0;
}
constexpr uint64_t provider_of(const Address& client) {
  return uint64_t{1} << 49 | client.high >> 32;
}

constexpr Rate times(uint32_t factor, Rate rate) {
  return {rate.interval_ns / factor, rate.burst_ns};
}

}  // namespace seawall::filter
