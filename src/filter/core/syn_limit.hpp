// Bounds the answers that forged SYNs can aim at one network, without holding up its real clients. An IPv6
// SYN is also charged to its provider, unless it is a regular's.
//
//   SYN ─▶ watched, or sampled? ─▶ its network's meter ─▶ seen before? ─▶ a second meter
//
// A handshake shows that its answer was wanted, and is refunded. journal/decisions/filter/budgets.md has the
// reasons.
#pragma once

#include "filter/core/meter.hpp"
#include "filter/core/networks.hpp"

namespace seawall::filter {

/// A network whose clients complete their handshakes gets this many times the limit besides.
constexpr uint32_t kRefundsPerAnswer = 8;

/// Whether this very SYN was turned away before, a quarter of a second ago or more. A real client repeats its
/// SYN, and a flood rarely does. A first sighting is noted, and kept long enough for that repeat.
template <class Memory>
bool is_repeated(const Memory& memory, uint64_t syn_hash, uint64_t now_ns) {
  constexpr uint32_t kTickShift = 26;  // 67 ms
  constexpr uint32_t kTickMask = 0x3ff;
  constexpr uint32_t kEarliestTicks = 4;
  constexpr uint32_t kKeptTicks = 17;

  const Region table = memory.state().geometry.deferred_syns;
  Line* line = memory.line(table.first + ((syn_hash >> 32) * table.count >> 32));
  if (line == nullptr) return false;
  const uint32_t tick = now_ns >> kTickShift & kTickMask;
  const uint32_t tag = static_cast<uint32_t>(syn_hash) & ~kTickMask;
  uint64_t oldest = 0;  // its age, then four bits for its place
#pragma unroll
  for (uint32_t place = 0; place < kNotesPerLine; ++place) {
    const uint32_t note = load(line->notes[place]);
    const uint32_t age = (tick - note) & kTickMask;
    if ((note & ~kTickMask) == tag) {
      if (age >= kEarliestTicks) store(line->notes[place], tag | tick);
      return age >= kEarliestTicks;
    }
    // Without branches, of which the verifier would try every combination. Zero was never used.
    const uint64_t rank = (age | (opaque(uint64_t{note} - 1) >> 32 & kTickMask)) << 4 | place;
    const auto lead = opaque(static_cast<int64_t>(rank - oldest));
    oldest += lead & ~opaque(lead >> 63);
  }
  if (oldest >> 4 > kKeptTicks) store(line->notes[opaque(oldest) % kNotesPerLine], tag | tick);
  return false;
}

/// The time, in units of about a second, until which every SYN of the networks of this cell is metered.
inline uint32_t& watched_until(State& state, uint64_t network) {
  return state.scratch.watched[scatter(state.geometry.secret, network) >> (64 - kWatchBits)];
}
constexpr uint32_t kWatchTimeShift = 30;

/// A network is watched from a quarter of its burst on.
template <class Memory>
bool charge_and_watch(const Memory& memory, uint64_t network, Rate rate, uint64_t now_ns) {
  const uint64_t free_at = memory.charge_sender(meter_key(Limit::syns, network), rate, now_ns);
  if (free_at == 0 || free_at > now_ns + rate.burst_ns / 4) {
    uint32_t& watched = watched_until(memory.state(), network);
    const uint32_t until = (now_ns >> kWatchTimeShift) + 2;
    if (load(watched) != until) store(watched, until);
  }
  return free_at != 0;
}

/// Charges a SYN that stands for `weight` of them. `provider` may be zero.
template <class Memory>
bool meter_syn(const Memory& memory, uint64_t network, uint64_t provider, uint64_t syn_hash, uint64_t weight,
               uint64_t now_ns) {
  const Rate& rate = memory.state().policy.syn_rate;
  const auto both = [&](Rate each, auto charge) {
    return charge(network, each) && (provider == 0 || charge(provider, times(kNetworksInProvider, each)));
  };
  return both({rate.interval_ns * weight, rate.burst_ns},
              [&](uint64_t sender, Rate own) { return charge_and_watch(memory, sender, own, now_ns); }) ||
         (is_repeated(memory, syn_hash, now_ns) && both(rate, [&](uint64_t sender, Rate own) {
            return memory.charge_sender(meter_key(Limit::repeated_syns, sender), own, now_ns) != 0;
          }));
}

/// A meter is a cache miss, and a write that takes the line from other cores. So a network far from its limit
/// is charged for a random sample of its SYNs.
template <class Memory, class AnyAddress>
bool may_answer(const Memory& memory, const AnyAddress& client, uint64_t syn_hash, uint64_t now_ns) {
  State& state = memory.state();
  const auto is_watched = [&](uint64_t network) {
    return load(watched_until(state, network)) > now_ns >> kWatchTimeShift;
  };
  uint64_t provider = provider_of(client);
  uint64_t weight = 1;
  if (!is_watched(network_of(client)) && (provider == 0 || !is_watched(provider))) {
    weight = state.policy.syn_sampling;
    if ((scatter(state.geometry.secret, syn_hash + memory.next_serial()) >> 32 & (weight - 1)) != 0)
      return true;
  }
  if (provider != 0 && memory.is_regular(client)) provider = 0;
  return memory.meter_syn(network_of(client), provider, syn_hash, weight, now_ns);
}

/// Refunds have a limit too, since a host in that network could replay its handshakes.
template <class Memory, class AnyAddress>
void refund_syn(const Memory& memory, const AnyAddress& client, uint64_t now_ns) {
  const auto refund = [&](uint64_t sender, Rate rate) {
    const auto key = [sender](Limit limit) { return meter_key(limit, sender); };
    if (memory.charge_sender(key(Limit::refunds), times(kRefundsPerAnswer, rate), now_ns) == 0) return false;
    if (!memory.refund_sender(key(Limit::repeated_syns), rate.interval_ns, now_ns))
      static_cast<void>(memory.refund_sender(key(Limit::syns), rate.interval_ns, now_ns));
    return true;
  };
  const Rate rate = memory.state().policy.syn_rate;
  if (refund(network_of(client), rate) && provider_of(client) != 0)
    refund(provider_of(client), times(kNetworksInProvider, rate));
}

}  // namespace seawall::filter
