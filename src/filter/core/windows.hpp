// Rough sequence numbers of the few flows that are being flooded, so that forged segments use up no allowance
// of their client. The daemon writes them while a gateway asks it to.
//
// An entry is one word, so no reader sees half of it. A later flow takes the place of an earlier one.
//
//   | tag (30 bits) | time in about seconds (20) | sequence number (7) | acknowledgement number (7) |
#pragma once

#include "filter/core/layout.hpp"
#include "packet/flow_hash.hpp"

namespace seawall::filter {

class Window {
 public:
  template <class AnyFlow>
  Window(State& state, const AnyFlow& flow)
      : hash_(scatter(state.geometry.secret, key_of(flow, state.geometry.secret))),
        entry_(state.windows[hash_ >> (64 - kWindowBits)]) {}

  /// For one to two seconds.
  void set(uint32_t sequence, uint32_t acknowledgement, uint64_t now_ns) const {
    store(entry_,
          tag() << 34 | (now_ns >> 30 & kTimeMask) << 14 | sequence >> 25 << 7 | acknowledgement >> 25);
  }

  /// A number is inside if it is within 32 MiB, and outside if it is beyond 64.
  [[nodiscard]] bool excludes(uint32_t sequence, uint32_t acknowledgement, uint64_t now_ns) const {
    const uint64_t entry = load(entry_);
    if (entry >> 34 != tag() || (((now_ns >> 30) - (entry >> 14)) & kTimeMask) > 1) return false;
    const auto is_far = [](uint64_t number, uint64_t mark) {
      return (((number >> 25) - mark + 1) & 127) > 2;
    };
    return is_far(sequence, entry >> 7) || is_far(acknowledgement, entry);
  }

 private:
  static constexpr uint64_t kTimeMask = (1U << 20) - 1;

  /// The same for an IPv4 flow in either form.
  template <class AnyFlow>
  static uint64_t key_of(const AnyFlow& flow, uint64_t secret) {
    return uint64_t{packet::hash_flow(flow, secret)} << 16 | flow.client_port;
  }

  [[nodiscard]] uint64_t tag() const { return (hash_ >> 16 & ((1U << 30) - 1)) | 1; }

  uint64_t hash_;
  uint64_t& entry_;
};

}  // namespace seawall::filter
