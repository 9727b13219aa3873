// Who sends the most, estimated from a few hundred sampled frames a second however large the flood is.
#pragma once

#include <deque>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"
#include "filter/core/layout.hpp"

namespace seawall::filter {

struct TopSource {
  Prefix source;
  double packets_per_s = 0;
  double bits_per_s = 0;
  double dropped_share = 0;
  Verdict commonest = Verdict::malformed;
};

class TopSources {
 public:
  static constexpr Duration kWindow = 10s;

  /// `share` is Sampling::share, which this steers.
  explicit TopSources(uint64_t& share);

  void add(const Record& sample, Instant now);
  /// Call about ten times a second, after the samples so far have been added.
  void adapt(Instant now);

  /// The busiest networks of `prefix_length` bits, by packets over the last kWindow. IPv6 networks have twice
  /// as many bits.
  [[nodiscard]] std::vector<TopSource> top(size_t count, int prefix_length) const;

 private:
  struct Sample {
    Instant time;
    Address source;
    uint32_t weight;
    uint16_t frame_bytes;
    Verdict verdict;
  };

  void sample_one_in(uint32_t period);

  uint64_t& share_;
  uint32_t period_ = 0;
  size_t since_adapting_ = 0;
  std::deque<Sample> samples_;
};

}  // namespace seawall::filter
