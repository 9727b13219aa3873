// Rate limits in constant memory, and the second chance that a SYN gets when its source is being forged.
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

inline uint32_t meter_index(const State& state, uint64_t key) {
  return scatter(state.geometry.secret, key) >> (64 - kMeterBits);
}

inline uint64_t& meter_of(Meters& meters, const State& state, uint64_t key) {
  return meters[meter_index(state, key)];
}

inline uint32_t syn_meter(const State& state, uint32_t client) {
  return meter_index(state, client >> 8);
}

/// Whether this very SYN was turned away before, a quarter of a second ago or more. A real client repeats its
/// SYN, and a flood rarely does. A first sighting is noted, and kept long enough for that repeat.
inline bool is_repeated(Scratch& scratch, uint64_t syn_hash, uint64_t now_ns) {
  constexpr uint32_t kTickShift = 26;  // 67 ms
  constexpr uint32_t kTickMask = 0x3ff;
  constexpr uint32_t kEarliestTicks = 4;
  constexpr uint32_t kKeptTicks = 24;

  uint32_t& cell = scratch.deferred_syns[syn_hash >> (64 - kDeferredSynBits)];
  const uint32_t noted = load(cell);
  const uint32_t tick = now_ns >> kTickShift & kTickMask;
  const uint32_t age = (tick - noted) & kTickMask;
  const uint32_t tag = static_cast<uint32_t>(syn_hash >> 8) & ~kTickMask;
  const bool repeated = (noted & ~kTickMask) == tag && age >= kEarliestTicks;
  if (repeated || noted == 0 || age > kKeptTicks) store(cell, tag | tick);
  return repeated;
}

/// Bounds the answers that forged SYNs can aim at one /24. Repeated SYNs have an allowance of their own.
/// `Memory` may have paid for some in advance.
template <class Memory>
bool may_answer(const Memory& memory, uint32_t client, uint64_t syn_hash, uint64_t now_ns) {
  State& state = memory.state();
  const uint32_t meter = syn_meter(state, client);
  if (memory.take_prepaid_syn(meter)) return true;
  const Rate rate = state.policy.syn_rate;
  if (charge(state.scratch.syns[meter], rate, now_ns)) return true;
  return is_repeated(state.scratch, syn_hash, now_ns) &&
         charge(state.scratch.repeated_syns[meter], rate, now_ns);
}

}  // namespace seawall::filter
