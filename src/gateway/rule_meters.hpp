// What a gateway's processes share about request rules: how much of each limit is used, and each rule's
// counts.
#pragma once

#include "gateway/limit_meter.hpp"
#include "rules/request_key.hpp"

namespace seawall::gateway {

/// It lies in shared memory that starts as zeros, where a set costs nothing until it is touched.
struct RuleMeters {
  static constexpr size_t kSets = 16384;
  using Set = std::array<LimitMeter, 16>;
  struct Counts {
    std::atomic<std::uint64_t> matched;
    std::atomic<std::uint64_t> refused;
  };

  /// Marks the key of a limit without `per`. Those are few, and no spray of values takes their places.
  static constexpr std::uint64_t kPlain = std::uint64_t{1} << 63;
  static constexpr std::uint64_t key_of(std::uint64_t rule, std::uint64_t value, bool is_per_value) {
    return is_per_value ? (rule ^ value) & ~kPlain : rule | kPlain;
  }

  LimitMeter* find(std::uint64_t key);
  /// Finds it, or takes another's place.
  LimitMeter& meter_for(std::uint64_t key, Limit limit, Instant now);
  /// As LimitMeter::spend(), and notes that the other gateways must be told.
  bool spend(LimitMeter& meter, Instant now);

  std::array<Set, kSets> sets;
  std::array<std::atomic<bool>, kSets> is_used;
  std::array<std::atomic<bool>, kSets> has_untold;
  /// Twice as many as rules, so that a new rule need not take those of one that a shard still has.
  /// Twice that again for a gateway that has the sites' rules beside its own.
  std::array<Counts, 4 * rules::kMaxRequestRules> counts;
};

}  // namespace seawall::gateway
