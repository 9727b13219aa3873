// Rate limits on each sender, in constant memory.
//
// A meter whose time has passed says nothing, so a table need hold only the senders that are in debt, and a
// flood of R packets a second can keep no more than R / limit of them so. A sender without a meter takes the
// least indebted of its set, with the debt (the Space-Saving algorithm). So nobody escapes a limit by being
// evicted, and nobody pays for others unless a whole set is at its limit.
#pragma once

#include "filter/core/layout.hpp"

namespace seawall::filter {

/// Charges one packet to a cell, or returns false if it is over its rate (the generic cell rate algorithm).
inline bool charge(uint64_t& free_at_ns, Rate rate, uint64_t now_ns) {
  const uint64_t free_at = load(free_at_ns);
  if (free_at > now_ns + rate.burst_ns) return false;
  if (free_at > now_ns + rate.burst_ns / 2) {
    __atomic_fetch_add(&free_at_ns, rate.interval_ns, __ATOMIC_RELAXED);
  } else {
    // Far from the limit, a charge that another processor overwrites does no harm.
    const auto ahead = static_cast<int64_t>(free_at - now_ns);
    store(free_at_ns, now_ns + (ahead & ~opaque(ahead >> 63)) + rate.interval_ns);
  }
  return true;
}

/// The same for a cell that every processor charges at once, so that no charge may be overwritten.
inline bool charge_shared(uint64_t& free_at_ns, Rate rate, uint64_t now_ns) {
  const uint64_t free_at = load(free_at_ns);
  if (free_at > now_ns + rate.burst_ns) return false;
  if (free_at < now_ns) __sync_val_compare_and_swap(&free_at_ns, free_at, now_ns);
  __atomic_fetch_add(&free_at_ns, rate.interval_ns, __ATOMIC_RELAXED);
  return true;
}

/// The upper bits pick the table. No flood of forged packets reaches that of real connections.
enum class Limit : uint8_t {
  syns = 0x01,
  repeated_syns = 0x10,
  host,
  all_strangers,
  flow = 0x20,
  source,
  handshakes,
  refunds,
  strays,
};

/// `sender` has up to 56 bits.
constexpr uint64_t meter_key(Limit limit, uint64_t sender) {
  return sender << 8 | static_cast<uint8_t>(limit);
}

/// The key's own meter, or else the one that it would take.
inline Meter& find_meter(State& state, uint64_t key) {
  const uint64_t table = opaque(key >> 4 & 3);
  MeterSet& set = (*opaque(
      &state.scratch.meters[table < kMeterTables ? table : 0]))[scatter(state.geometry.secret, key) >>
                                                                (64 - kMeterSetBits)];
  Meter* freest = &set.meters[0];
#pragma unroll
  for (Meter& meter : set.meters) {
    if (load(meter.key) == key) return meter;
    if (load(meter.free_at_ns) < load(freest->free_at_ns)) freest = &meter;
  }
  return *freest;
}

/// Returns the meter's time after the charge, or zero if the sender is over its rate.
inline uint64_t charge_sender(State& state, uint64_t key, Rate rate, uint64_t now_ns) {
  Meter& meter = find_meter(state, key);
  const bool is_shared = static_cast<Limit>(key) == Limit::all_strangers;
  if (!(is_shared ? charge_shared(meter.free_at_ns, rate, now_ns) : charge(meter.free_at_ns, rate, now_ns)))
    return 0;
  store(meter.key, key);
  return load(meter.free_at_ns);
}

/// Takes one charge back, or returns false if the sender is not in debt.
inline bool refund_sender(State& state, uint64_t key, uint64_t interval_ns, uint64_t now_ns) {
  Meter& meter = find_meter(state, key);
  const uint64_t free_at = load(meter.free_at_ns);
  if (load(meter.key) != key || free_at <= now_ns) return false;
  const uint64_t debt = free_at - now_ns;
  __atomic_fetch_add(&meter.free_at_ns, -(debt < interval_ns ? debt : interval_ns), __ATOMIC_RELAXED);
  return true;
}

}  // namespace seawall::filter
