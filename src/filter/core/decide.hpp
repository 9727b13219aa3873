// The second stage: the verdict, from the flows, the lease, the rules, the doors and the limits, in that
// order.
//
// `Memory` is what differs between XDP and native code: see xdp/memory.hpp and tables/memory.hpp.
#pragma once

#include "filter/core/flow_lookup.hpp"
#include "filter/core/inspect.hpp"
#include "filter/core/regulars.hpp"
#include "filter/core/syn_limit.hpp"
#include "filter/core/windows.hpp"
#include "packet/flow_hash.hpp"

namespace seawall::filter {

struct Decision {
  Verdict verdict = Verdict::malformed;
  Verdict waived = Verdict::host;  ///< If this is a drop, it is what count-only mode spared the packet.
  GatewaySlot gateway = 0;         ///< For Verdict::syn_answered.
  uint64_t time_ns = 0;            ///< For a packet that is forwarded.
  bool is_shown = false;           ///< It has no flow and is dropped, but the daemon gets a copy.
};

/// Names a flow together with the cookie that a segment of it bears.
template <class AnyAddress>
uint64_t handshake_tag(const State& state, const Inspection<AnyAddress>& seen) {
  return scatter(state.geometry.secret, flow_entry(state.geometry, seen.flow, seen.service_index)) ^
         seen.acknowledgement;
}

/// The flow is mixed first, or a forger could choose a sequence number that gives his SYN another's hash.
inline uint64_t syn_hash(const State& state, uint64_t flow_key, uint32_t sequence) {
  return scatter(state.geometry.secret, scatter(state.geometry.secret, flow_key) + sequence);
}

template <class AnyFlow>
uint32_t queue_of(const State& state, const AnyFlow& flow) {
  return packet::range_of(packet::hash_flow(flow, state.queues.seed), state.queues.count);
}

inline uint64_t& recent_handshake(State& state, uint64_t tag) {
  return state.scratch.recent_handshakes[tag >> (64 - kRecentHandshakeBits)];
}

template <class Memory, class AnyAddress>
class Judge {
 public:
  Judge(const Memory& memory, const Frame& frame, const Inspection<AnyAddress>& seen)
      : memory_(memory), frame_(frame), seen_(seen) {}

  Decision decide() {
    decision_.verdict = verdict();
    return decision_;
  }

 private:
  Verdict verdict() {
    Verdict verdict = seen_.verdict;
    if (verdict == Verdict::host) return for_host();
    if (is_forwarded(verdict)) verdict = recognise();

    // A frame that is dropped anyway is spared the lookup, unless some rule wants to count it.
    const bool is_wanted = !is_dropped(verdict);
    const bool is_stray = verdict == Verdict::unknown_flow && may_show();
    if (!is_wanted && !is_stray &&
        !(seen_.is_protected && rules_in_force(state()).has(RulesWord::kAnyCountRule)))
      return verdict;
    const Decider decider = find_decider(memory_, seen_.source, [this] { return facts_of(frame_, seen_); });
    // It may draw a reset, which counts among the answers that a forger can aim at one network.
    decision_.is_shown = is_stray &&
                         (ruling_of(decider) == Ruling::none || ruling_of(decider) == Ruling::allow) &&
                         admits(Limit::syns, network_of(seen_.source), state().policy.syn_rate);
    if (!is_wanted) return verdict;

    decision_.time_ns = memory_.now_ns();
    if (now_ns() >= load(state().alive_until_ns)) return Verdict::daemon_silent;
    if (now_ns() >= load(state().serve_until_ns)) return Verdict::no_lease;
    if (verdict == Verdict::syn_answered && now_ns() >= load(state().answer_until_ns))
      return Verdict::no_lease;

    const Ruling ruling = ruling_of(decider);
    if (ruling == Ruling::overtaken) return Verdict::rules_busy;
    if (ruling == Ruling::drop && enforce(Verdict::rule_drop)) return Verdict::rule_drop;
    if (ruling == Ruling::limit && !within_limit(memory_, decider, now_ns()) &&
        enforce(Verdict::rule_limit)) {
      return Verdict::rule_limit;
    }
    const bool is_allowed = ruling == Ruling::allow;
    return verdict == Verdict::syn_answered ? for_syn(is_allowed) : for_segment(verdict, is_allowed);
  }

  /// A client whose flow is lost keeps sending its data, and is owed a reset.
  bool may_show() {
    const uint32_t header_end = seen_.transport_offset + sizeof(packet::TcpHeader) + seen_.option_bytes;
    if ((seen_.tcp_flags & (packet::kAck | packet::kRst)) != packet::kAck ||
        uint32_t{seen_.ip_offset} + seen_.ip_bytes <= header_end) {
      return false;
    }
    decision_.time_ns = memory_.now_ns();
    return charge(state().scratch.strays, state().policy.stray_rate, now_ns());
  }

  Verdict for_host() {
    if (seen_.stranger == 0) return Verdict::host;
    // IPv4, link-local IPv6 and other IPv6 have meters apart, and so have answers. So a flood shuts out
    // neither neighbour discovery nor an operator who has logged in.
    constexpr uint64_t kLinkLocal = inspection::kLinkLocal >> 54;
    const uint64_t first_ten_bits = seen_.stranger >> 46 & 0x3ff;
    const uint64_t family = first_ten_bits == 0 ? 0 : first_ten_bits == kLinkLocal ? 1 : 2;
    const uint64_t kind = family + (seen_.is_awaited ? 4 : 0);
    decision_.time_ns = memory_.now_ns();
    const bool is_over = !admits(Limit::host, seen_.stranger, state().policy.host_rate) ||
                         !admits(Limit::all_strangers, kind, state().policy.all_strangers_rate);
    return is_over && enforce(Verdict::host_limit) ? Verdict::host_limit : Verdict::host;
  }

  /// Whether a segment completes a handshake, belongs to a flow, or neither.
  Verdict recognise() {
    const bool is_known = holds_flow(memory_, flow_key());
    const Verdict otherwise = is_known ? seen_.verdict : Verdict::unknown_flow;
    if ((seen_.tcp_flags & (packet::kAck | packet::kRst)) != packet::kAck) return otherwise;
    const Cookie cookie(seen_.acknowledgement - 1);
    const CookieKeys& keys = state().gateways[cookie.gateway()];
    if (!is_known && holds_under_former_key(cookie)) return Verdict::handshake;
    if (!keys.keys[cookie.key_index()].is_set()) return otherwise;
    if (cookie.holds(keys, seen_.flow, seen_.sequence - 1)) return Verdict::handshake;
    // The second segment of a first flight arrives before the daemon has added its flow.
    const uint64_t tag = handshake_tag(state(), seen_);
    return !is_known && load(recent_handshake(state(), tag)) == tag ? Verdict::established : otherwise;
  }

  /// Such a client is owed a reset, and may have nothing else to show for its connection.
  [[nodiscard]] bool holds_under_former_key(Cookie cookie) const {
    // In two steps, or the compiler joins the indices with an "or", which Linux 6.1's verifier cannot bound.
    const FormerKeys& keys = (*opaque(&state().former_keys[cookie.gateway()]))[cookie.key_index()];
#pragma nounroll
    for (uint32_t i = 0; i < kMaxFormerKeys && keys[i].is_set(); ++i) {
      if (cookie.sign(keys[i], seen_.flow, seen_.sequence - 1).value() == cookie.value()) return true;
    }
    return false;
  }

  [[nodiscard]] uint8_t door_for(uint64_t hash, bool is_allowed) const {
    const uint32_t service = seen_.service_index % kMaxEndpoints;
    const uint32_t cell = hash >> 40 & (kDoorCells - 1);
    const uint8_t door = load(state().doors[service][cell]);
    if (door != kDoorShut || !(is_allowed || memory_.is_regular(seen_.source))) return door;
    return load(state().regulars.doors[service][cell]);
  }

  Verdict for_syn(bool is_allowed) {
    const uint64_t hash = syn_hash(state(), flow_key(), seen_.sequence);
    const uint8_t door = door_for(hash, is_allowed);
    decision_.gateway = (door - 1U) % kGatewaySlots;
    const CookieKeys& keys = state().gateways[decision_.gateway];
    if (door == kDoorSilent || (door != kDoorShut && !keys.keys[keys.signing & 1].is_set())) {
      return Verdict::no_gateway;
    }
    if (!may_answer(memory_, seen_.source, hash, now_ns()) && enforce(Verdict::syn_limit)) {
      return Verdict::syn_limit;
    }
    return door == kDoorShut || lacks_cpu_for(hash) ? Verdict::syn_refused : Verdict::syn_answered;
  }

  [[nodiscard]] bool lacks_cpu_for(uint64_t hash) const {
    return hash >> 49 < load(state().refused_syns[queue_of(state(), seen_.flow) % kMaxQueues]);
  }

  /// Only packets of a source's own flows are charged to it. Once a gateway has seen forgeries on a flow's
  /// ports, they must have its numbers too.
  Verdict for_segment(Verdict verdict, bool is_allowed) {
    const Policy& policy = state().policy;
    if (seen_.ip_bytes > kMaxForwardedBytes) return Verdict::oversized;
    const auto exceeds = [&](Limit limit, Rate rate, Verdict drop) {
      return !is_allowed && !admits_client(limit, rate) && enforce(drop);
    };
    const uint64_t flow = flow_key() >> 16 << 8 | seen_.service_index;
    if (verdict != Verdict::handshake && now_ns() < load(state().windows_until_ns) &&
        Window(state(), seen_.flow).excludes(seen_.sequence, seen_.acknowledgement, now_ns())) {
      // These few tell the gateway that the flood goes on.
      constexpr Rate kStrayRate = {.interval_ns = 100'000'000, .burst_ns = 100'000'000};
      return !admits(Limit::strays, flow, kStrayRate) && enforce(Verdict::flow_limit) ? Verdict::flow_limit
                                                                                      : verdict;
    }
    if (!is_allowed && !admits(Limit::flow, flow, policy.flow_rate) && enforce(Verdict::flow_limit)) {
      return Verdict::flow_limit;
    }
    const Rate source_rate = {policy.source_rate.interval_ns << (load(state().source_halvings) & 15),
                              policy.source_rate.burst_ns};
    if (exceeds(Limit::source, source_rate, Verdict::source_limit)) {
      return Verdict::source_limit;
    }
    if (verdict != Verdict::handshake) return verdict;
    if (exceeds(Limit::handshakes, policy.handshake_rate, Verdict::handshake_limit)) {
      return Verdict::handshake_limit;
    }
    const uint64_t tag = handshake_tag(state(), seen_);
    if (load(recent_handshake(state(), tag)) == tag) return verdict;
    store(recent_handshake(state(), tag), tag);
    refund_syn(memory_, seen_.flow.client, now_ns());
    return verdict;
  }

  [[nodiscard]] bool admits(Limit limit, uint64_t sender, Rate rate) const {
    return memory_.charge_sender(meter_key(limit, sender), rate, now_ns()) != 0;
  }

  /// The narrowest is charged first, so one sender uses only its own part of the wider meters. A regular is
  /// not held back for its provider's other customers.
  [[nodiscard]] bool admits_client(Limit limit, Rate rate) const {
    const AnyAddress& client = seen_.flow.client;
    if (!admits(limit, source_of(state(), client), rate)) return false;
    if constexpr (!kIsIpv6<AnyAddress>) return true;
    if (!admits(limit, network_of(client), times(kSourcesInNetwork, rate))) return false;
    return admits(limit, provider_of(client), times(kSourcesInProvider, rate)) || memory_.is_regular(client);
  }

  /// Whether to go through with a drop that count-only mode would waive.
  bool enforce(Verdict drop) {
    if (state().policy.count_only == 0) return true;
    if (!is_dropped(decision_.waived)) decision_.waived = drop;
    return false;
  }

  [[nodiscard]] uint64_t flow_key() const {
    return flow_entry(state().geometry, seen_.flow, seen_.service_index);
  }
  [[nodiscard]] uint64_t now_ns() const { return decision_.time_ns; }
  [[nodiscard]] State& state() const { return memory_.state(); }

  const Memory& memory_;
  const Frame& frame_;
  const Inspection<AnyAddress>& seen_;
  Decision decision_;
};

}  // namespace seawall::filter
