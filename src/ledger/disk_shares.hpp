// Which sources' long answers would push those of others off a voter's disk. None do while all disks have
// room.
#pragma once

#include <map>
#include <vector>

#include "base/time.hpp"
#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

class DiskShares {
 public:
  static constexpr size_t kMaxSources = 1024;

  void count(std::uint64_t source, std::uint64_t bytes) { stored_[source] += static_cast<double>(bytes); }
  /// As Store::short_disk_bytes(). It is forgotten unless it is repeated.
  void note_disk(NodeId voter, std::uint64_t short_disk_bytes, Instant now);
  /// Counts fade over the answers' retention.
  void tick(Duration retention, Instant now);

  /// Those that have filled a quarter of a disk that is short, in order.
  [[nodiscard]] std::vector<std::uint64_t> heavy_sources() const;

 private:
  struct ShortDisk {
    std::uint64_t bytes = 0;
    Instant heard;
  };

  std::map<std::uint64_t, double> stored_;  ///< Bytes by source.
  std::map<NodeId, ShortDisk> short_disks_;
  Instant faded_;
};

}  // namespace seawall::ledger
