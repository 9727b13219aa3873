// Limits beside the cap, at which the heaviest sources give way first.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "admission/sources.hpp"

namespace seawall::admission {

/// A rate. It saves up a second's worth, and the heavier a source, the more of that it must leave.
class Bucket {
 public:
  bool take(double cost, Weight weight, double rate, Instant now) {
    const double kept_s = weight < kHeavy ? 0 : 0.25 + 0.5 * weight / kWeights;
    const Instant empty_at = std::max(empty_at_, now - 1s);
    if (rate <= 0 || to_seconds(now - empty_at) < kept_s) return false;
    empty_at_ = empty_at + from_seconds(cost / rate);
    return true;
  }

 private:
  Instant empty_at_;
};

/// Places that are held for a time. The more a source holds, the more it must leave free for the others.
class Slots {
 public:
  [[nodiscard]] std::uint32_t held_by(SourceId source) const {
    const auto found = held_.find(source);
    return found == held_.end() ? 0 : found->second;
  }
  [[nodiscard]] bool has_room(SourceId source, double limit) const {
    constexpr double kHeldForEachFree = 8;
    return count_ + 1 + std::floor(held_by(source) / kHeldForEachFree) <= std::ceil(limit);
  }
  void take(SourceId source) {
    ++held_[source];
    ++count_;
  }
  void give_back(SourceId source) {
    if (--held_[source] == 0) held_.erase(source);
    --count_;
  }
  [[nodiscard]] std::uint32_t count() const { return count_; }

 private:
  absl::flat_hash_map<SourceId, std::uint32_t> held_;
  std::uint32_t count_ = 0;
};

}  // namespace seawall::admission
