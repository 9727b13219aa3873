#include "admission/cap/permit_pool.hpp"

#include <algorithm>
#include <utility>

namespace seawall::admission {
namespace {

constexpr int kCountBits = 24;

std::uint64_t due_of(std::uint64_t slot) {
  return slot >> kCountBits;
}

int count_of(std::uint64_t slot) {
  return static_cast<int>(slot % (1U << kCountBits));
}

std::uint64_t end_of_cooling(Instant read) {
  return std::chrono::ceil<std::chrono::milliseconds>((read + kCoolingTime).time_since_epoch()).count();
}

}  // namespace

void PermitPool::cool(Instant read) {
  const Millisecond due = end_of_cooling(read);
  if (due <= swept_) return give_back();
  std::atomic<std::uint64_t>& slot = cooling_[due % kSlots];
  std::uint64_t seen = slot;
  while (
      !slot.compare_exchange_weak(seen, (std::max(due, due_of(seen)) << kCountBits) + count_of(seen) + 1)) {
  }
}

void PermitPool::cool_sooner(Instant assumed, Instant read) {
  if (read < assumed && stop_cooling(assumed)) cool(read);
}

void PermitPool::cool_instead(Instant assumed, Instant read) {
  if (!stop_cooling(assumed)) take();
  cool(read);
}

bool PermitPool::stop_cooling(Instant assumed) {
  const Millisecond due = end_of_cooling(assumed);
  std::atomic<std::uint64_t>& slot = cooling_[due % kSlots];
  for (std::uint64_t seen = slot; due_of(seen) == due && count_of(seen) > 0;) {
    if (slot.compare_exchange_weak(seen, seen - 1)) return true;
  }
  return false;
}

void PermitPool::advance(Instant now) {
  const Millisecond until = now.time_since_epoch() / 1ms;
  Millisecond swept = swept_;
  if (until <= swept) return;
  for (Millisecond back = 0; back < std::min<Millisecond>(until - swept, kSlots); ++back) {
    std::atomic<std::uint64_t>& slot = cooling_[(until - back) % kSlots];
    for (std::uint64_t seen = slot; due_of(seen) <= until && count_of(seen) > 0;) {
      if (slot.compare_exchange_weak(seen, 0)) held_ -= count_of(std::exchange(seen, 0));
    }
  }
  while (swept < until && !swept_.compare_exchange_weak(swept, until)) {
  }
}

std::map<std::chrono::milliseconds, int> PermitPool::cooling() const {
  std::map<std::chrono::milliseconds, int> counts;
  for (const std::uint64_t slot : cooling_) {
    if (count_of(slot) > 0) counts[std::chrono::milliseconds(due_of(slot))] = count_of(slot);
  }
  return counts;
}

Instant PermitPool::free_at(int count, Instant limit) const {
  const Millisecond first = swept_ + 1;
  const auto last = std::min<Millisecond>(limit.time_since_epoch() / 1ms, first + kSlots - 1);
  for (Millisecond due = first; due <= last; ++due) {
    count -= count_of(cooling_[due % kSlots].load(std::memory_order_relaxed));
    if (count <= 0) return Instant(std::chrono::milliseconds(due));
  }
  return Instant::max();
}

}  // namespace seawall::admission
