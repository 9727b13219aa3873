#pragma once

#include <atomic>

#include "admission/weight.hpp"
#include "base/time.hpp"

namespace seawall::admission {

/// A rate. It saves up a second's worth, and the heavier a source, the more of that it must leave.
class Bucket {
 public:
  bool take(double cost, Weight weight, double rate, Instant now) {
    const double kept_s = weight < kHeavy ? 0 : 0.25 + 0.5 * weight / kWeights;
    for (Instant seen = empty_at_;;) {
      const Instant empty_at = std::max(seen, now - 1s);
      if (rate <= 0 || to_seconds(now - empty_at) < kept_s) return false;
      if (empty_at_.compare_exchange_weak(seen, empty_at + from_seconds(cost / std::max(rate, kLeastRate))))
        return true;
    }
  }

 private:
  /// A rate that has decayed to nearly nothing must not leave a debt that outlasts its recovery.
  static constexpr double kLeastRate = 1.0 / 32;

  std::atomic<Instant> empty_at_;
};

}  // namespace seawall::admission
