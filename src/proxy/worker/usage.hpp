// What a gateway's shards use of the budgets that they have in common. Dividing those would leave each shard
// too little for one large decoder, and repeating them would multiply what clients can tie up.
//
// Each shard writes only its own part of a gauge, so a successor can take a dead shard's part off.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/address.hpp"
#include "ipc/shard_id.hpp"
#include "ipc/shared_memory.hpp"

namespace seawall::proxy {

class Usage {
 public:
  using Gauge = size_t;
  static constexpr Gauge kHeldBytes = 0;
  static constexpr Gauge kBytesInReserve = 1;
  static constexpr Gauge kLastRoom = 2;   ///< See DecoderMemory::follow().
  static constexpr Gauge kFarRanges = 3;  ///< Those that are reading through a body to reach their start.
  static constexpr Gauge kSocketBytes = 4;
  /// What is counted by source goes on two gauges, of which the smaller rarely includes another's.
  using Pair = std::array<Gauge, 2>;

  /// For the supervisor, which gives its fd() to each shard.
  static ipc::SharedMemory make_memory();

  /// It counts alone until it joins others.
  Usage();
  /// Call it before anything is counted.
  void join(UniqueFd memory, size_t shard);

  void add(Gauge gauge, std::int64_t amount) { table_->gauges[gauge][shard_] += amount; }
  [[nodiscard]] size_t total(Gauge gauge) const;
  /// Adds one unless that makes more than `most`. Two shards that want the last one together may both fail.
  bool try_take(Gauge gauge, size_t most);

  /// The bytes of a source's large bodies.
  void add(const IpAddress& source, std::int64_t bytes);
  [[nodiscard]] size_t total(const IpAddress& source) const {
    return total(gauges_of(kFirstOfBodies, source));
  }

  [[nodiscard]] Pair socket_gauges(const IpAddress& source, std::uint64_t route) const {
    return gauges_of(kFirstOfSockets, source, route);
  }
  [[nodiscard]] size_t total(Pair pair) const { return std::min(total(pair[0]), total(pair[1])); }

  [[nodiscard]] size_t shards() const { return table_->shards; }

  /// Each budget is this many times a worker's, however many shards there are.
  size_t workers = 1;

 private:
  static constexpr size_t kSourceGauges = 1024;  // in each of two tables
  static constexpr Gauge kFirstOfBodies = 5;
  static constexpr Gauge kFirstOfSockets = kFirstOfBodies + 2 * kSourceGauges;

  struct Table {
    std::atomic<std::uint64_t> seed;  // so that outsiders cannot work out which sources share gauges
    std::atomic<size_t> shards;
    std::array<std::array<std::atomic<std::int64_t>, ipc::kMostShards>, kFirstOfSockets + 2 * kSourceGauges>
        gauges;
  };

  [[nodiscard]] Pair gauges_of(Gauge first, const IpAddress& source, std::uint64_t route = 0) const;

  std::optional<ipc::SharedMemory> memory_;
  Table* table_ = nullptr;
  size_t shard_ = 0;
};

}  // namespace seawall::proxy
