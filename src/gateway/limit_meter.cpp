#include "gateway/limit_meter.hpp"

#include <algorithm>

namespace seawall::gateway {

// Another process may have read the clock later.
std::uint32_t LimitMeter::Slot::counted_at(std::uint32_t now) const {
  return age(now) <= kTicksOfAPeriod && age(now) > -2 * kTicksOfAPeriod ? requests : 0;
}

LimitMeter::Slot LimitMeter::Slot::with(std::uint32_t more, std::uint32_t now) const {
  const std::uint32_t kept = counted_at(now);
  return {kept + std::min(more, UINT32_MAX - kept), kept > 0 && age(now) < 0 ? tick : now};
}

Duration LimitMeter::tick_length() const {
  return Duration(limit().period_s * 1s) / kTicksOfAPeriod + 1ns;
}

void LimitMeter::reset(Limit limit) {
  limit_ = limit;
  untold = 0;
  for (auto& slot : slots_) slot.store({}, std::memory_order_relaxed);
}

void LimitMeter::change(Limit limit) {
  if (limit_.exchange(limit).period_s != limit.period_s) reset(limit);
}

std::uint64_t LimitMeter::used(Instant now) const {
  const std::uint32_t tick = tick_at(now);
  std::uint64_t sum = 0;
  for (const Slot slot : slots_) sum += slot.counted_at(tick);
  return sum;
}

bool LimitMeter::spend(Instant now) {
  const std::uint32_t tick = tick_at(now);
  for (Slot old = slot_at(tick); has_room(now);) {
    if (slot_at(tick).compare_exchange_weak(old, old.with(1, tick))) return true;
  }
  return false;
}

void LimitMeter::add(Batch batch) {
  const std::uint32_t tick = tick_at(batch.last);
  Slot old = slot_at(tick);
  while (!slot_at(tick).compare_exchange_weak(old, old.with(batch.requests, tick))) {
  }
}

std::vector<LimitMeter::Batch> LimitMeter::batches(Instant now) const {
  const std::uint32_t tick = tick_at(now);
  const Instant end_of_tick = now - now.time_since_epoch() % tick_length() + tick_length() - 1ns;
  std::vector<Batch> found;
  for (const Slot slot : slots_) {
    if (slot.counted_at(tick) > 0)
      found.push_back({slot.requests, std::min(end_of_tick - slot.age(tick) * tick_length(), now)});
  }
  std::ranges::sort(found, std::greater(), &Batch::last);
  return found;
}

void LimitMeter::catch_up(const std::vector<Batch>& theirs, Instant now) {
  std::int64_t lacking = -static_cast<std::int64_t>(used(now));
  for (const Batch& batch : theirs) lacking += batch.requests;
  for (Batch batch : theirs) {
    if (lacking <= 0) return;
    batch.requests = std::min<std::int64_t>(batch.requests, lacking);
    lacking -= batch.requests;
    add(batch);
  }
}

}  // namespace seawall::gateway
