// What a gateway's shards count together, in memory that they all map. So its limits are exact however many
// shards there are, and no thread has to see every request.
#pragma once

#include "admission/bucket.hpp"
#include "admission/permit_pool.hpp"

namespace seawall::admission {

using ShardIndex = std::uint8_t;
/// The supervisor's process has a Shard too, for its health checks.
constexpr ShardIndex kSupervisorsShard = 255;

/// Zeroed memory is its initial state.
class Counts {
 public:
  /// Services from here up share the counts of lower ones.
  static constexpr size_t kServices = 1024;

  /// A number of requests. Each shard's part is kept too, to be taken off when it dies.
  using Gauge = size_t;
  static constexpr Gauge kUnread = 0;
  static constexpr Gauge kStuck = 1;  ///< Unread for longer than a probe's news takes.
  static constexpr Gauge kLateGets = 2;
  static constexpr Gauge kUploads = 3;
  static constexpr Gauge kWaiting = 4;
  static constexpr Gauge kConnections = 5;
  static constexpr Gauge waiting_with(Weight weight) { return 6 + weight; }
  static constexpr Gauge in_flight_for(size_t service) { return 6 + kWeights + 3 * (service % kServices); }
  static constexpr Gauge unread_for(size_t service) { return in_flight_for(service) + 1; }
  static constexpr Gauge stuck_for(size_t service) { return in_flight_for(service) + 2; }

  /// The supervisor writes it. It lowers it before it looks at what is held, and a shard takes a permit
  /// before it looks at this, so one of the two always sees the other.
  struct Limit {
    std::atomic<int> own;      ///< Permits, out of the gateway's own share.
    std::atomic<int> permits;  ///< With those that it has borrowed. It holds only `until` then.
    std::atomic<Instant> until;
  };

  [[nodiscard]] int operator[](Gauge gauge) const { return totals_[gauge]; }
  void add(ShardIndex shard, Gauge gauge, int amount) {
    if (amount == 0) return;
    parts_[shard][gauge] += amount;
    totals_[gauge] += amount;
  }
  /// For a shard that has died.
  int remove(ShardIndex shard, Gauge gauge) {
    const int part = parts_[shard][gauge];
    add(shard, gauge, -part);
    return part;
  }

  [[nodiscard]] int permits(Instant now) const {
    return now < limit.until.load() ? limit.permits : limit.own;
  }
  /// The waiting requests that are lighter than `weight`.
  [[nodiscard]] int waiting_below(Weight weight) const {
    int count = 0;
    if ((*this)[kWaiting] == 0) return count;
    for (Weight each = 0; each < weight; ++each) count += (*this)[waiting_with(each)];
    return count;
  }

  static constexpr Gauge kGauges = 6 + kWeights + 3 * kServices;

  Limit limit;
  PermitPool pool;
  std::atomic<Instant> paced_until;
  Bucket detours;
  Bucket ledger;
  std::array<Bucket, kServices> rates;

 private:
  std::array<std::atomic<int>, kGauges> totals_;
  std::array<std::array<int, kGauges>, kSupervisorsShard + 1> parts_;
};

}  // namespace seawall::admission
