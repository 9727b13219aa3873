// How many claims an owner may have before its voters at once.
//
// Voters that are given more than they can do answer everything too late, and then no claim wins at all. So
// the number behaves like TCP's window: it doubles each round trip while it is used and claims are quick, and
// halves when they are slow.
#pragma once

#include <algorithm>
#include <cstdint>

namespace seawall::ledger {

class Throttle {
 public:
  /// A gateway's `owners` divide the floor between them, so that together they can back off as far as one.
  explicit Throttle(size_t owners) : fewest_(std::max(kFirst / owners, kFewest)) {}

  [[nodiscard]] bool allows_another(size_t pending) const { return pending < limit_; }

  void on_quick(size_t pending) {
    if (pending >= limit_ / 2) limit_ = std::min(limit_ + 1, kMost);
  }

  /// The cut is from what is in use, which for one owner of many is far below its first limit. Attempts made
  /// before the last cut are expected to be slow, and do not cut again.
  void on_slow(size_t pending, std::uint64_t attempt, std::uint64_t newest_attempt) {
    if (attempt <= cut_at_) return;
    limit_ = std::max(std::min(limit_, pending) / 2, fewest_);
    cut_at_ = newest_attempt;
  }

 private:
  static constexpr size_t kFewest = 16;
  static constexpr size_t kFirst = 2048;
  static constexpr size_t kMost = 65'536;

  size_t fewest_;
  size_t limit_ = kFirst;
  std::uint64_t cut_at_ = 0;
};

}  // namespace seawall::ledger
