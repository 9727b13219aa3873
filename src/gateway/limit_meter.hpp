// Counts one value's requests under one limit, in a window that slides.
//
// Requests that come within a 31st of the period form a batch, which counts until a period after its last
// one. So no period holds more than the number, and a steady client gets at least 96% of it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace seawall::gateway {

struct alignas(8) Limit {
  std::uint32_t number = 0;
  std::uint32_t period_s = 0;

  bool operator==(const Limit&) const = default;
};

/// It lies in shared memory that starts as zeros. It has no locks, so a process may die at any point.
class LimitMeter {
 public:
  struct Batch {
    std::uint32_t requests = 0;
    Instant last;
  };

  void reset(Limit limit);
  /// It keeps its count if the period stays.
  void change(Limit limit);
  [[nodiscard]] Limit limit() const { return limit_; }
  [[nodiscard]] std::uint64_t used(Instant now) const;
  [[nodiscard]] bool has_room(Instant now) const { return used(now) < limit().number; }
  /// Counts a request, if there is room.
  bool spend(Instant now);
  /// Counts requests that have passed elsewhere.
  void add(Batch batch);

  /// Those that still count, the latest first.
  [[nodiscard]] std::vector<Batch> batches(Instant now) const;
  /// Takes from another meter's batches() as many requests as this one lacks.
  void catch_up(const std::vector<Batch>& theirs, Instant now);

  std::atomic<std::uint64_t> key;
  std::atomic<Instant> asked;
  std::atomic<std::uint32_t> untold;  ///< Spent here, and not yet sent to the other gateways.

 private:
  struct alignas(8) Slot {
    std::uint32_t requests = 0;
    std::uint32_t tick = 0;  // of the last one; it wraps

    [[nodiscard]] std::int32_t age(std::uint32_t now) const { return static_cast<std::int32_t>(now - tick); }
    [[nodiscard]] std::uint32_t counted_at(std::uint32_t now) const;
    [[nodiscard]] Slot with(std::uint32_t more, std::uint32_t now) const;
  };
  static constexpr int kSlots = 32;
  static constexpr int kTicksOfASlot = 32;
  static constexpr int kTicksOfAPeriod = (kSlots - 1) * kTicksOfASlot;

  [[nodiscard]] Duration tick_length() const;
  [[nodiscard]] std::uint32_t tick_at(Instant time) const { return time.time_since_epoch() / tick_length(); }
  std::atomic<Slot>& slot_at(std::uint32_t tick) { return slots_[tick / kTicksOfASlot % kSlots]; }

  std::atomic<Limit> limit_;
  std::array<std::atomic<Slot>, kSlots> slots_;
};

}  // namespace seawall::gateway
