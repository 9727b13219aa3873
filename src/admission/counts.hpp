// What a gateway's shards count together, in memory that they all map. So its limits are exact however many
// shards there are, and no thread has to see every request.
#pragma once

#include <climits>
#include <string_view>

#include "admission/bucket.hpp"
#include "admission/cap/permit_pool.hpp"
#include "base/address.hpp"

namespace seawall::admission {

using ShardIndex = std::uint8_t;
/// The supervisor's process has a Shard too, for its health checks and the permits that it inherits.
constexpr ShardIndex kSupervisorsShard = 255;

/// Shards go on for this long without their supervisor. Soon after, the other nodes may forget its
/// reservation and give its share to another gateway.
constexpr Duration kShareOutlastsSupervisor = 9s;

/// How far the wall clock is ahead of the monotonic one, which stands still while the machine is suspended.
/// It changes only then, or when the clock is set. A pause between the two readings can only make it too
/// small.
inline Duration wall_clock_lead() {
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  return wall - Clock::now().time_since_epoch();
}

/// What a shard and its predecessors have decided. Only the living one writes it.
struct Counters {
  std::uint64_t granted;
  std::uint64_t refused;
  std::uint64_t waited;
  std::uint64_t detoured;
  std::uint64_t moved;
  std::uint64_t shed;
  std::array<std::uint64_t, 10> padding;  ///< So that no two shards write to one cache line.
};

/// Zeroed memory is its initial state.
class Counts {
 public:
  /// Once so many have been seen, further ones share the numbers of others.
  static constexpr size_t kServices = 1024;
  static constexpr size_t kApplications = 4096;

  /// A number of requests or connections. Each shard's part is kept too, to be taken off when it dies.
  using Gauge = size_t;
  static constexpr Gauge kConnections = 0;
  static constexpr Gauge kUploads = 1;
  static constexpr Gauge kUnfinishedUploads = 2;
  static constexpr Gauge kUnreadLasting = 3;  ///< Unread, and not brief.
  static constexpr Gauge kUnread = 4;
  static constexpr Gauge kWaiting = 5;
  static constexpr Gauge waiting_with(Weight weight) { return kWaiting + 1 + weight; }
  static constexpr Gauge in_flight_for(size_t service) { return kFirstOfServices + kOfEachService * service; }
  static constexpr Gauge unread_for(size_t service) { return in_flight_for(service) + 1; }
  static constexpr Gauge unread_lasting_for(size_t service) { return in_flight_for(service) + 2; }
  static constexpr Gauge held_back_for(size_t service) { return in_flight_for(service) + 3; }
  /// Partners' requests that are held back or in flight.
  static constexpr Gauge partners_for(size_t service) { return in_flight_for(service) + 4; }
  /// Those in flight, and those held back, that are not brief.
  static constexpr Gauge lasting_for(size_t service) { return in_flight_for(service) + 5; }
  static constexpr Gauge lasting_held_back_for(size_t service) { return in_flight_for(service) + 6; }
  /// The part of a gauge that one source or route holds. It includes any others with the same hash, which
  /// outsiders cannot work out.
  [[nodiscard]] Gauge part_of(Gauge whole, std::uint64_t holder) const;
  [[nodiscard]] std::uint64_t hash_of(size_t whole, std::uint64_t holder) const;

  /// The supervisor writes it. It lowers it before it looks at what is held, and a shard takes a permit
  /// before it looks at this, so one of the two always sees the other.
  struct Limit {
    std::atomic<int> own;      ///< Permits, out of the gateway's own share.
    std::atomic<int> permits;  ///< With those that it has borrowed. It holds only `until` then.
    std::atomic<Instant> until;
    std::atomic<int> on_record;  ///< The most unread: see UnreadBound. 0 if no record is kept.
    std::atomic<int> home;       ///< As in Share, like the next.
    std::atomic<int> inherited;
  };

  /// From the supervisor's admission::Lease, and in the same order with the shards as Limit.
  struct Lease {
    std::atomic<int> kept;  ///< The most unread, and the most held after `until`. 0 if it needs no lease.
    std::atomic<Instant> until;
    /// An `until` that some shard has seen pass. Another may have been frozen since it read the clock.
    std::atomic<Instant> passed;
    std::atomic<Duration> wall_clock_lead;  ///< Since before the lease, or any loan, was asked for.

    [[nodiscard]] int most_unread() const {
      const int most = kept;
      return most > 0 ? most : INT_MAX;
    }
    [[nodiscard]] int most_held(Instant now) const {
      return std::max(now, passed.load()) < until.load() ? INT_MAX : most_unread();
    }
    [[nodiscard]] bool has_slept(Duration lead) const { return lead > wall_clock_lead.load() + 20ms; }
    /// Call both before a request stops counting as unread.
    void note_wall_clock(Duration lead) {
      if (has_slept(lead)) note_time(Instant::max());
    }
    void note_time(Instant now) {
      const Instant end = until;
      for (Instant seen = passed; now >= end && seen < end && !passed.compare_exchange_weak(seen, end);) {
      }
    }
  };

  /// The gateway's part of one of a service's limits, from a Division.
  struct Part {
    std::atomic<int> home;  ///< The most while the supervisor is silent. 0 for no limit.
    std::atomic<int> usable;
  };

  /// How a service stands to its own limits.
  struct Service {
    Part rate;
    Part in_flight;
    Part lasting;  ///< Of those places.
    Bucket asked;  ///< At `max_rps`.
    Bucket surplus;
    std::atomic<Instant> flooded_until;
    std::atomic<int> partners_granted;  ///< Since the supervisor last looked.
    PermitPool granted;                 ///< The places in `rate`.
  };

  /// What one shard has sent to one application. Only that shard writes it while it lives.
  struct Sent {
    std::atomic<int> unread;
    std::atomic<std::uint32_t> service;  ///< Of the last request.
    std::atomic<Instant> last_read;
  };

  /// Every process gets the same number for a name, and no reload changes that of a service which goes on.
  size_t number_of(std::string_view service);
  size_t number_of(const Endpoint& application);
  /// For the supervisor, before any shard is told of the name.
  void assign(std::string_view service, size_t number);

  [[nodiscard]] int operator[](Gauge gauge) const { return totals_[gauge]; }
  void add(ShardIndex shard, Gauge gauge, int amount) {
    if (amount == 0) return;
    parts_[shard][gauge] += amount;
    totals_[gauge] += amount;
  }
  /// To a gauge, and to one holder's part of it.
  void add(ShardIndex shard, Gauge gauge, std::uint64_t holder, int amount) {
    add(shard, gauge, amount);
    add(shard, part_of(gauge, holder), amount);
  }
  /// It is exact while that shard is stopped.
  [[nodiscard]] bool has_any_in_flight(ShardIndex shard) const {
    for (size_t service = 0; service < kServices; ++service) {
      if (parts_[shard][in_flight_for(service)] > 0) return true;
    }
    return false;
  }
  /// These three are for a shard that has died. Its permits and places come free, so first take as many.
  [[nodiscard]] int left_in_flight_by(ShardIndex shard, size_t service) const {
    return parts_[shard][in_flight_for(service)];
  }
  [[nodiscard]] int left_unread_by(ShardIndex shard) const { return parts_[shard][kUnread]; }
  void remove(ShardIndex shard);

  /// Whether a gauge has room for one of a source's, which it may count already. The more a source holds, the
  /// more it must leave free for the others.
  [[nodiscard]] bool has_room(Gauge gauge, std::uint64_t source, double most, bool is_counted = false) const;
  /// Whether a service has in flight all of this gateway's part of its own limit.
  [[nodiscard]] bool has_used_its_places(size_t service) const {
    const Part& part = services[service].in_flight;
    return part.home > 0 && totals_[in_flight_for(service)] >= part.usable;
  }
  [[nodiscard]] int permits(Instant now) const {
    const Instant until = limit.until;
    if (now >= until + kShareOutlastsSupervisor) return 0;
    return std::min((now < until ? limit.permits : limit.own).load(), lease.most_held(now));
  }
  [[nodiscard]] int most_unread() const {
    const int on_record = limit.on_record;
    return std::min({limit.own.load(), lease.most_unread(), on_record > 0 ? on_record : INT_MAX});
  }
  /// The waiting requests that are lighter than `weight`.
  [[nodiscard]] int waiting_below(Weight weight) const {
    int count = 0;
    if ((*this)[kWaiting] == 0) return count;
    for (Weight each = 0; each < weight; ++each) count += (*this)[waiting_with(each)];
    return count;
  }

  std::uint64_t seed;  ///< For part_of(). It is set before any shard starts.
  Limit limit;
  Lease lease;
  PermitPool pool;
  std::atomic<Instant> paced_until;
  Bucket detours;
  std::array<std::atomic<std::uint64_t>, 4093> notices;  ///< For Lines.
  std::array<Service, kServices> services;
  std::array<Counters, kSupervisorsShard + 1> counters;
  std::array<std::array<Sent, kApplications>, kSupervisorsShard + 1> sent;

 private:
  static constexpr Gauge kFirstOfServices = kWaiting + 1 + kWeights;
  static constexpr size_t kOfEachService = 7;
  static constexpr Gauge kFirstOfHolders = kFirstOfServices + kOfEachService * kServices;
  static constexpr int kHolderBits = 12;
  /// One for each gauge below kUnread, one for all in_flight_for(), and one for all unread_for().
  static constexpr size_t kHolderTables = kUnread + 2;
  static constexpr Gauge kGauges = kFirstOfHolders + (kHolderTables << kHolderBits);

  std::array<std::atomic<std::uint64_t>, kServices> service_hashes_;
  std::array<std::atomic<std::uint16_t>, kServices> service_shifts_;  // from a name's place to its number
  std::array<std::atomic<std::uint64_t>, kApplications> application_hashes_;
  std::array<std::atomic<int>, kGauges> totals_;
  std::array<std::array<int, kGauges>, kSupervisorsShard + 1> parts_;
};

}  // namespace seawall::admission
