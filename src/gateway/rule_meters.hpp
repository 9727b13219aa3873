// What a gateway's processes share about request rules: how much of each limit is used, and each rule's
// counts.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.hpp"
#include "rules/request_key.hpp"

namespace seawall::gateway {

/// It lies in shared memory that starts as zeros. It has no locks, so a process may die at any point.
struct RuleMeters {
  /// One limit for one value, by the generic cell rate algorithm. Times are in nanoseconds.
  struct Meter {
    std::atomic<std::uint64_t> key;
    std::atomic<std::int64_t> paid_off;  ///< When the whole allowance will be back.
    std::atomic<std::int64_t> untold;    ///< Spent here, and not yet sent to the other gateways.

    [[nodiscard]] std::int64_t debt(std::int64_t now) const { return std::max(paid_off.load(), now) - now; }
    /// Does nothing, and returns false, if the debt would pass `most`.
    bool spend(std::int64_t cost, std::int64_t most, std::int64_t now) {
      for (std::int64_t old = paid_off; std::max(old, now) - now <= most - cost;) {
        if (paid_off.compare_exchange_weak(old, std::max(old, now) + cost)) return true;
      }
      return false;
    }
  };
  struct Counts {
    std::atomic<std::uint64_t> matched;
    std::atomic<std::uint64_t> refused;
  };

  static std::int64_t nanoseconds(Instant time) { return time.time_since_epoch() / 1ns; }

  /// A new key takes the place of the one in its set that owes least, so a spray of values does not free one
  /// that is at its limit.
  Meter& meter_for(std::uint64_t key) {
    auto& set = sets[key % sets.size()];
    Meter* least = set.data();
    for (Meter& meter : set) {
      if (meter.key == key) return meter;
      if (meter.paid_off < least->paid_off) least = &meter;
    }
    if (least->key.exchange(key) != key) least->paid_off = least->untold = 0;
    return *least;
  }

  std::array<std::array<Meter, 8>, 16384> sets;
  /// Twice as many as rules, so that a new rule need not take those of one that a shard still has.
  std::array<Counts, 2 * rules::kMaxRequestRules> counts;
};

}  // namespace seawall::gateway
