// The upstream filters that a site was last ordered to ask for. A list of known clients that nobody renews
// would police more and more of the real ones, so policers last only while a leader repeats them.
#pragma once

#include <algorithm>

#include "announce/upstream_filter.hpp"
#include "base/time.hpp"

namespace seawall::steering {

class HeldFilters {
 public:
  void take(announce::FiltersByNeighbour filters, std::uint64_t generation, Instant now) {
    filters_ = std::move(filters);
    generation_ = generation;
    taken_at_ = now;
  }

  /// A sibling has passed on newer orders. Those of another store may have the same generation.
  void outdate() { generation_ = 0; }

  /// `generation` is that of the site's orders, which a sibling passes on without their filters.
  [[nodiscard]] bool need_repeating(std::uint64_t generation, Instant now) const {
    const auto polices = [](const auto& entry) { return entry.second.rest_bps.has_value(); };
    return generation != generation_ ||
           (now - taken_at_ > kPolicersGoodFor / 3 && std::ranges::any_of(filters_, polices));
  }

  [[nodiscard]] announce::FiltersByNeighbour at(Instant now) const {
    announce::FiltersByNeighbour filters = filters_;
    if (now - taken_at_ < kPolicersGoodFor) return filters;
    for (auto& [neighbour, filter] : filters) filter = {filter.drop_junk};
    return filters;
  }

 private:
  static constexpr Duration kPolicersGoodFor = 3min;

  announce::FiltersByNeighbour filters_;
  std::uint64_t generation_ = 0;
  Instant taken_at_;
};

}  // namespace seawall::steering
