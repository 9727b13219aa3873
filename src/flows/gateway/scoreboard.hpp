// The bytes of one direction that have arrived beyond a gap, so that new ones can be told from repeats.
#pragma once

#include <algorithm>
#include <vector>

#include "flows/sequence.hpp"

namespace seawall::flows {

class Scoreboard {
 public:
  /// Whether `range` has a byte that is neither before `next`, the first missing one, nor already noted.
  bool add(packet::SequenceRange range, std::uint32_t next) {
    std::erase_if(ranges_, [next](const auto& old) { return !is_after(old.end, next); });
    advance(range.first, next);
    if (!is_after(range.end, range.first)) return false;
    const auto covers = [&range](const auto& old) {
      return !is_after(old.first, range.first) && !is_after(range.end, old.end);
    };
    if (std::ranges::any_of(ranges_, covers)) return false;
    // When there are too many, all count as one.
    const bool is_full = ranges_.size() == kMostRanges;
    std::erase_if(ranges_, [&](const auto& old) {
      if (!is_full && (is_after(old.first, range.end) || is_after(range.first, old.end))) return false;
      if (is_after(range.first, old.first)) range.first = old.first;
      advance(range.end, old.end);
      return true;
    });
    ranges_.push_back(range);
    return true;
  }

  [[nodiscard]] bool overlaps(packet::SequenceRange range) const {
    return std::ranges::any_of(ranges_, [&range](const auto& old) {
      return is_after(range.end, old.first) && is_after(old.end, range.first);
    });
  }

 private:
  static constexpr size_t kMostRanges = 64;

  std::vector<packet::SequenceRange> ranges_;
};

}  // namespace seawall::flows
