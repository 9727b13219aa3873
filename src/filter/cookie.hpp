// The SYN cookie: the sequence number of a SYN-ACK, which any site and the chosen gateway can check without
// having seen the SYN. Freestanding.
//
//   31      27  26  25     21  20                    0
//   | gateway | key | options |          MAC          |
//
// The options are 1 and four bits of scaling for the tunnel's full MSS. For a smaller one they are 0, a bit
// for the MSS, and three bits of scaling, which then hold only even window scales.
//
// The MAC is SipHash-1-3, under a key of that gateway's present run, of the flow, the client's initial
// sequence number and the five option bits. So a cookie dies with its run, and no neighbouring sequence
// number passes for the first.
#pragma once

#include "config/limits.hpp"
#include "filter/core/siphash.hpp"
#include "packet/headers.hpp"

namespace seawall::filter {

/// A gateway's number in cookies. Every site and the gateway itself must agree on it.
using GatewaySlot = uint8_t;
using config::kGatewaySlots;

/// What every SYN-ACK promises, and an adopted socket must therefore match.
constexpr uint16_t kServerWindow = 65535;
constexpr uint8_t kServerWindowScale = 7;  ///< If the cookie's options have a window scale.

constexpr uint8_t kNoWindowScale = 0xff;

/// What a client offered. A cookie may round a value down, which costs speed at worst.
struct CookieOptions {
  uint16_t mss = 536;
  uint8_t window_scale = kNoWindowScale;
  bool sack = false;

  constexpr bool operator==(const CookieOptions&) const = default;
};

struct CookieKey {
  uint64_t low = 0;
  uint64_t high = 0;

  /// The all-zero key stands for "none", and no cookie holds under it.
  [[nodiscard]] constexpr bool is_set() const { return (low | high) != 0; }
  constexpr bool operator==(const CookieKey&) const = default;
};

/// A gateway has two keys at a time. To rotate, it replaces the one that is not signing and then signs with
/// it.
struct CookieKeys {
  CookieKey keys[2];
  uint32_t signing = 0;  ///< 0 or 1
};

class Cookie {
 public:
  static constexpr uint32_t kMacBits = 21;

  /// From the wire: the acknowledgement number of the client's first segments, less one.
  constexpr explicit Cookie(uint32_t value) : value_(value) {}

  /// Everything but the MAC, which sign() adds.
  static constexpr Cookie draft(GatewaySlot gateway, uint32_t key_index, CookieOptions offered) {
    return Cookie((uint32_t{gateway} << 6 | key_index << 5 | encode(offered)) << kMacBits);
  }

  /// `client_isn` is the sequence number of the SYN: that of the client's first segments, less one.
  [[nodiscard]] constexpr Cookie sign(const CookieKey& key, const packet::Ipv4Flow& flow,
                                      uint32_t client_isn) const {
    const Message message = message_for(flow, client_isn);
    uint64_t hash = 0;
    siphash15(key.low, key.high, message.low, message.high, hash);
    return with_mac(hash);
  }

  [[nodiscard]] constexpr Cookie sign(const CookieKey& key, const packet::Flow& flow,
                                      uint32_t client_isn) const {
    if (flow.service.is_v4()) return sign(key, narrow(flow), client_isn);
    // The client's whole address is hashed. The service's is not the sender's to choose, so a digest will do.
    const auto service = static_cast<uint32_t>(
        (flow.service.high * 0x9e3779b97f4a7c15 + flow.service.low) * 0xbf58476d1ce4e5b9 >> 32);
    const Message message = message_for({0, service, flow.client_port, flow.service_port}, client_isn);
    uint64_t hash = 0;
    siphash15(key.low, key.high, message.low, message.high, hash, flow.client.high, flow.client.low);
    return with_mac(hash);
  }

  template <class AnyFlow = packet::Flow>
  [[nodiscard]] constexpr bool holds(const CookieKeys& keys, const AnyFlow& flow, uint32_t client_isn) const {
    const CookieKey& key = keys.keys[key_index()];
    return key.is_set() && sign(key, flow, client_isn).value_ == value_;
  }

  [[nodiscard]] constexpr uint32_t value() const { return value_; }
  [[nodiscard]] constexpr GatewaySlot gateway() const { return value_ >> 27; }
  [[nodiscard]] constexpr uint32_t key_index() const { return value_ >> 26 & 1; }

  /// What the SYN-ACK agreed to. Timestamps take no bit: they are on if the client's segments carry them.
  [[nodiscard]] constexpr CookieOptions options() const {
    const uint32_t bits = value_ >> kMacBits & 31;
    const uint32_t coarse = bits & 7;
    const uint32_t scaling = bits >= 16 ? bits - 16 : coarse < 2 ? coarse : 2 * coarse;
    return {.mss = bits >= 16  ? kFullMss
                   : bits >= 8 ? kSmallMss
                               : kLeastMss,
            .window_scale = scaling < 2 ? kNoWindowScale : static_cast<uint8_t>(scaling),
            .sack = scaling != 0};
  }

  /// The SYN-ACK's timestamp, from which the gateway's clock for this flow must go on. It is even, because
  /// Linux reads the lowest bit of TCP_TIMESTAMP as "in microseconds", and never zero, which means "no echo".
  [[nodiscard]] constexpr uint32_t timestamp() const { return (value_ | 1) << 1; }

  /// The two halves of sign(), for callers that hash many cookies at once.
  struct Message {
    uint64_t low;
    uint64_t high;
  };
  [[nodiscard]] constexpr Message message_for(const packet::Ipv4Flow& flow, uint32_t client_isn) const {
    const uint32_t service = flow.service ^ flow.service_port * 0x9e3779b1U;
    return {.low = uint64_t{flow.client} << 32 | client_isn,
            .high = uint64_t{value_ >> kMacBits & 0xff} << 48 | uint64_t{flow.client_port} << 32 | service};
  }
  [[nodiscard]] constexpr Cookie with_mac(uint64_t hash) const {
    return Cookie((value_ & ~kMacMask) | (static_cast<uint32_t>(hash) & kMacMask));
  }

 private:
  static constexpr uint32_t kMacMask = (1U << kMacBits) - 1;

  static constexpr uint16_t kFullMss = 1340;
  static constexpr uint16_t kSmallMss = 1220;
  static constexpr uint16_t kLeastMss = 536;
  static constexpr uint32_t kMaxWindowScale = 14;

  /// 0 is "no SACK and no window scale", 1 is SACK alone, and any other is SACK with that window scale. The
  /// gateway would see a half of the client's window for each step by which this fell short.
  static constexpr uint32_t scaling_of(CookieOptions offered) {
    if (!offered.sack) return 0;
    if (offered.window_scale == kNoWindowScale || offered.window_scale < 2) return 1;
    return offered.window_scale < kMaxWindowScale ? offered.window_scale : kMaxWindowScale;
  }

  static constexpr uint32_t encode(CookieOptions offered) {
    const uint32_t scaling = scaling_of(offered);
    if (offered.mss >= kFullMss) return 16 | scaling;
    return (offered.mss >= kSmallMss ? 8 : 0) | (scaling == 1 ? 1 : scaling / 2);
  }

  uint32_t value_;
};

}  // namespace seawall::filter
