#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>

#include "base/time.hpp"

namespace seawall::admission {

/// The cap's second, and a thousandth for clocks that run at different rates.
constexpr Duration kCoolingTime = 1001ms;

/// Counts a gateway's permits in use. The application receives a request at some moment between its permit
/// being taken and its being known to have been read. So every request received within the last second still
/// holds its permit, and a limit on permits held is a limit on receipts in any second, whatever the delays.
///
/// All shards use one pool, without a lock. One that stops between any two steps can only leave a permit held
/// for too long. Zeroed memory is an empty pool.
class PermitPool {
 public:
  void take() { ++held_; }
  void give_back(int count = 1) { held_ -= count; }
  /// The permit comes free a cooling time after `read`.
  void cool(Instant read);
  /// Corrects an earlier cool(assumed), if `read` is before that.
  void cool_sooner(Instant assumed, Instant read);
  /// Corrects it either way. A permit that has come free meanwhile is taken again.
  void cool_instead(Instant assumed, Instant read);
  void advance(Instant now);

  [[nodiscard]] int held() const { return held_; }
  /// When `count` permits will have come free, or Instant::max() if that is not known to be by `limit`.
  [[nodiscard]] Instant free_at(int count, Instant limit) const;
  /// The permits that are cooling, by when they come free.
  [[nodiscard]] std::map<std::chrono::milliseconds, int> cooling() const;

 private:
  using Millisecond = std::uint64_t;
  static constexpr size_t kSlots = 2048;

  /// Undoes cool(assumed). False if that permit has come free.
  bool stop_cooling(Instant assumed);

  std::atomic<int> held_;
  std::atomic<Millisecond> swept_;
  /// A ring. Each slot has a millisecond and the number of permits that come free then.
  std::array<std::atomic<std::uint64_t>, kSlots> cooling_;
};

}  // namespace seawall::admission
