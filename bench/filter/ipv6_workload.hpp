// The counterpart of workload.hpp in IPv6: as many rules and flows, and as large a share of blocked sources.
#pragma once

#include "bench/filter/workload.hpp"

namespace seawall::bench {

class Ipv6Workload {
 public:
  /// Everyone is in one of 150,000 /32s. Half the rules are /48s, 40% are /64s or single addresses, and the
  /// others lie between /29 and /63.
  explicit Ipv6Workload(uint64_t seed);

  /// Every frame has a new source.
  Flood flood(Mix mix);
  /// Opens the filter as Workload::open() does, and loads the rules and the flows.
  void fill(filter::Tables& tables);

 private:
  packet::Address draw_source();
  [[nodiscard]] bool is_blocked(const packet::Address& source) const;

  Random random_;
  std::vector<uint32_t> providers_;
  std::vector<rules::Change> rules_;
  absl::flat_hash_set<Prefix> blocked_;
};

}  // namespace seawall::bench
