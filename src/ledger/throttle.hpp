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
  [[nodiscard]] bool allows_another(size_t pending) const { return pending < limit_; }

  void on_quick(size_t pending) {
    if (pending >= limit_ / 2) limit_ = std::min(limit_ + 1, kMost);
  }

  /// Attempts made before the last cut are expected to be slow, and do not cut again.
  void on_slow(std::uint64_t attempt, std::uint64_t newest_attempt) {
    if (attempt <= cut_at_) return;
    limit_ = std::max(limit_ / 2, kFewest);
    cut_at_ = newest_attempt;
  }

 private:
  static constexpr size_t kFewest = 2048;
  static constexpr size_t kMost = 65'536;

  size_t limit_ = kFewest;
  std::uint64_t cut_at_ = 0;
};

}  // namespace seawall::ledger
