// How often one application has failed lately, and how many requests it may get for that.
//
// A server that fails at once is always the least busy. So one that fails clearly more than the best of its
// pool gets at most an even share, and less the more it fails. The best is never held back, so requests that
// would fail anywhere cannot take servers out.
#pragma once

#include <algorithm>
#include <cstddef>

namespace seawall::proxy {

class FailureRate {
 public:
  void count(bool has_failed) { rate_ += ((has_failed ? 1 : 0) - rate_) / kMemory; }
  [[nodiscard]] double value() const { return rate_; }

  /// Call it for each request to a pool of so many `members`, whose lowest rate is `best`.
  void earn_turn(double best, size_t members) {
    const double excess = rate_ - best;
    const double share = std::max(1 - excess, kLeastShare) / static_cast<double>(members);
    turn_ = excess < kChance ? 1 : turn_ + share;
  }
  [[nodiscard]] bool has_turn() const { return turn_ >= 1; }
  void take_turn() { turn_ = 0; }

 private:
  static constexpr double kMemory = 32;            // requests
  static constexpr double kChance = 0.2;           // by which like servers may differ
  static constexpr double kLeastShare = 1.0 / 16;  // so that a recovery is noticed

  double rate_ = 0;
  double turn_ = 1;
};

}  // namespace seawall::proxy
