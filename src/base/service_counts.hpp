// What a service's clients got, and how long they waited. Shards count it, and gateways and controllers add
// it up.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/time.hpp"

namespace seawall {

enum class Served : std::uint8_t {
  answered,  ///< By the application or the ledger, with a status below 500.
  refused,   ///< By the gateway, so it was not carried out.
  failed,    ///< A server error, or no answer before the connection ended.
  bot,       ///< Refused, and its source does not behave like a client.
};
constexpr std::array<std::string_view, 4> kServedNames = {"answered", "refused", "failed", "bot"};

/// The upper ends of the buckets for waits. One more bucket takes the rest.
constexpr std::array<Duration, 11> kWaitBounds = {5ms,   10ms, 25ms, 50ms, 100ms, 250ms,
                                                  500ms, 1s,   2s,   5s,   10s};

struct ServiceCounts {
  std::array<std::uint64_t, kServedNames.size()> requests{};
  /// From a request's first byte to the head of its answer. Refusals are left out.
  std::array<std::uint64_t, kWaitBounds.size() + 1> waits{};
  std::uint64_t waited_us = 0;
  /// By a limit rule, or for a key that is in use. Nothing is amiss with the service, so `requests` omits
  /// them.
  std::uint64_t rejected = 0;

  void add(Served served) { ++requests[static_cast<size_t>(served)]; }
  void add_rejected() { ++rejected; }
  void add(Served served, Duration wait) {
    add(served);
    ++waits[std::ranges::lower_bound(kWaitBounds, wait) - kWaitBounds.begin()];
    waited_us += wait / 1us;
  }

  ServiceCounts& operator+=(const ServiceCounts& more) {
    std::ranges::transform(requests, more.requests, requests.begin(), std::plus());
    std::ranges::transform(waits, more.waits, waits.begin(), std::plus());
    waited_us += more.waited_us;
    rejected += more.rejected;
    return *this;
  }
};

}  // namespace seawall
