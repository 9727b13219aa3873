#pragma once

#include <bitset>
#include <cstdint>

namespace seawall::mesh {

/// Remembers which of one sender's recent counters have arrived. Anything older counts as a replay.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kSize = 1 << 13;

  [[nodiscard]] bool is_fresh(std::uint64_t counter) const {
    return counter >= end_ || (end_ - counter <= kSize && !seen_[counter % kSize]);
  }

  /// Call it only for a packet that proved authentic.
  void record(std::uint64_t counter) {
    if (counter >= end_ + kSize) {
      seen_.reset();
      end_ = counter;
    }
    for (; end_ <= counter; ++end_) seen_[end_ % kSize] = false;
    seen_[counter % kSize] = true;
    ++recorded_;
  }

  /// Fetches what the two above will read.
  void prefetch(std::uint64_t counter) const {
    __builtin_prefetch(&end_);
    __builtin_prefetch(reinterpret_cast<const char*>(&seen_) + counter % kSize / 8);
  }

  /// How many packets the sender must have sent, and how many of them arrived.
  [[nodiscard]] std::uint64_t sent_count() const { return end_; }
  [[nodiscard]] std::uint64_t received_count() const { return recorded_; }

 private:
  std::uint64_t end_ = 0;
  std::uint64_t recorded_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace seawall::mesh
