#pragma once

#include <atomic>

#include "admission/fairness/weight.hpp"
#include "base/time.hpp"

namespace seawall::admission {

/// A rate. It saves up a second's worth, and the heavier a source, the more of that it must leave.
class Bucket {
 public:
  [[nodiscard]] bool has_some(Weight weight, Instant now) const {
    return empty_at_.load() + kept_from(weight) <= now;
  }
  bool take(double cost, Weight weight, double rate, Instant now) {
    for (Instant seen = empty_at_;;) {
      const Instant empty_at = std::max(seen, now - 1s);
      if (rate <= 0 || now < empty_at + kept_from(weight)) return false;
      if (empty_at_.compare_exchange_weak(seen, empty_at + from_seconds(cost / std::max(rate, kLeastRate))))
        return true;
    }
  }

 private:
  static Duration kept_from(Weight weight) {
    return from_seconds(weight < kHeavy ? 0 : 0.25 + 0.5 * weight / kWeights);
  }

  /// A rate that has decayed to nearly nothing must not leave a debt that outlasts its recovery.
  static constexpr double kLeastRate = 1.0 / 32;

  std::atomic<Instant> empty_at_;
};

}  // namespace seawall::admission
