// The filter's memory as an XDP program reaches it. Include it once, from the file that holds the program.
#pragma once

#include "filter/core/answer.hpp"
#include "filter/core/regulars.hpp"
#include "filter/core/syn_limit.hpp"
#include "filter/xdp/bpf.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
// As plain words, since the kernel rejects type information with C++ members in it.
alignas(64) uint64_t seawall_state[sizeof(seawall::filter::State) / sizeof(uint64_t)];
SEAWALL_MAP(seawall_lines, BPF_MAP_TYPE_ARRAY, 1, BPF_F_MMAPABLE, 4, sizeof(seawall::filter::Line));

// The verifier checks a global function once, and not once for each path that leads to it. But a call is dear
// on processors that guard their returns, so the common paths make none.
uint64_t seawall_count_hit(uint64_t key);
uint64_t seawall_consult_prefix(uint64_t rules_word, uint64_t key, const seawall::filter::Facts* facts);
uint64_t seawall_search_rules(uint64_t rules_word, uint32_t source, uint64_t sizes,
                              const seawall::filter::Facts* facts);
uint64_t seawall_read_offer(xdp_md* context, uint64_t offset, uint64_t end);
uint64_t seawall_charge_sender(uint64_t key, uint64_t interval_ns, uint64_t burst_ns, uint64_t now_ns);
uint64_t seawall_refund_sender(uint64_t key, uint64_t interval_ns, uint64_t now_ns);
uint64_t seawall_meter_syn(uint64_t network, uint64_t provider, uint64_t syn_hash, uint64_t weight,
                           uint64_t now_ns);
uint64_t seawall_search_latest(uint64_t high, uint64_t low, const seawall::filter::Facts* facts);
uint64_t seawall_search_ipv6_rules(uint64_t rules_word, uint64_t high, uint64_t low,
                                   const seawall::filter::Facts* facts);
uint64_t seawall_find_name(uint64_t rules_word, uint64_t high, uint64_t low, uint64_t kind);
uint64_t seawall_is_ipv6_regular(uint64_t high);
}

namespace seawall::filter {

inline Frame first_buffer(const xdp_md* context) {
  auto* begin = reinterpret_cast<uint8_t*>(static_cast<uint64_t>(context->data));
  auto* end = reinterpret_cast<uint8_t*>(static_cast<uint64_t>(context->data_end));
  return {begin, end};
}

struct XdpMemory {
  xdp_md* context;
  Counters* counters = nullptr;  ///< This processor's, for the frame's link. For the clock and the serial.

  static State& state() { return *reinterpret_cast<State*>(seawall_state); }
  static Line* line(uint32_t index) { return bpf::lookup<Line>(&seawall_lines, index); }
  /// Lags by up to two ticks of the kernel. Reading the tick count is no call, unlike reading any clock.
  [[nodiscard]] uint64_t now_ns() const {
    const auto tick = bpf::call<BPF_FUNC_jiffies64, uint64_t>();
    if (counters->clock_tick != tick) {
      counters->clock_ns = bpf::call<BPF_FUNC_ktime_get_coarse_ns, uint64_t>();
      counters->clock_tick = tick;
    }
    return counters->clock_ns;
  }
  [[nodiscard]] uint32_t all_bytes(const Frame& /*frame*/) const {
    return bpf::call<BPF_FUNC_xdp_get_buff_len>(context);
  }

  [[nodiscard]] uint64_t next_serial() const { return ++counters->serial; }

  static uint64_t charge_sender(uint64_t key, Rate rate, uint64_t now_ns) {
    return seawall_charge_sender(key, rate.interval_ns, rate.burst_ns, now_ns);
  }
  static bool refund_sender(uint64_t key, uint64_t interval_ns, uint64_t now_ns) {
    return seawall_refund_sender(key, interval_ns, now_ns) != 0;
  }
  static bool meter_syn(uint64_t network, uint64_t provider, uint64_t syn_hash, uint64_t weight,
                        uint64_t now_ns) {
    return seawall_meter_syn(network, provider, syn_hash, weight, now_ns) != 0;
  }
  static void count_hit(uint64_t key) { seawall_count_hit(key); }
  static Decider consult_prefix(RulesWord word, uint64_t key, const Facts& facts) {
    return seawall_consult_prefix(word.bits, key, &facts);
  }
  static Decider search_rules(RulesWord word, uint32_t source, uint64_t sizes, const Facts& facts) {
    return seawall_search_rules(word.bits, source, sizes, &facts);
  }
  static Decider search_latest(const Address& source, const Facts& facts) {
    return seawall_search_latest(source.high, source.low, &facts);
  }
  static Decider search_rules(RulesWord word, const Address& source, const Facts& facts) {
    return seawall_search_ipv6_rules(word.bits, source.high, source.low, &facts);
  }
  static uint64_t find_name(RulesWord word, const Name& name) {
    return seawall_find_name(word.bits, name.bits.high, name.bits.low, name.kind);
  }
  static bool is_regular(uint32_t client) { return filter::is_regular(state(), client); }
  static bool is_regular(const Address& client) { return seawall_is_ipv6_regular(client.high) != 0; }
  [[nodiscard]] Offer read_offer(const Frame& /*frame*/, uint64_t offset, uint64_t end) const {
    return Offer(seawall_read_offer(context, offset, end));
  }
};

}  // namespace seawall::filter

extern "C" {
[[gnu::noinline]] uint64_t seawall_count_hit(uint64_t key) {
  using namespace seawall::filter;
  count_hit(XdpMemory::state(), key);
  return opaque(uint64_t{0});
}

[[gnu::noinline]] uint64_t seawall_consult_prefix(uint64_t rules_word, uint64_t key,
                                                  const seawall::filter::Facts* facts) {
  using namespace seawall::filter;
  return facts == nullptr ? 0 : consult_prefix(XdpMemory{}, {rules_word}, key, *facts);
}

[[gnu::noinline]] uint64_t seawall_search_rules(uint64_t rules_word, uint32_t source, uint64_t sizes,
                                                const seawall::filter::Facts* facts) {
  using namespace seawall::filter;
  return facts == nullptr ? 0 : search_rules(XdpMemory{}, {rules_word}, source, sizes, *facts);
}

[[gnu::noinline]] uint64_t seawall_search_latest(uint64_t high, uint64_t low,
                                                 const seawall::filter::Facts* facts) {
  using namespace seawall::filter;
  return facts == nullptr ? 0 : search_latest(XdpMemory{}, {high, low}, *facts);
}

[[gnu::noinline]] uint64_t seawall_search_ipv6_rules(uint64_t rules_word, uint64_t high, uint64_t low,
                                                     const seawall::filter::Facts* facts) {
  using namespace seawall::filter;
  return facts == nullptr ? 0 : search_rules(XdpMemory{}, {rules_word}, {high, low}, *facts);
}

[[gnu::noinline]] uint64_t seawall_find_name(uint64_t rules_word, uint64_t high, uint64_t low,
                                             uint64_t kind) {
  using namespace seawall::filter;
  return find_name(XdpMemory{}, {rules_word}, {{high, low}, kind});
}

[[gnu::noinline]] uint64_t seawall_is_ipv6_regular(uint64_t high) {
  using namespace seawall::filter;
  return is_regular(XdpMemory::state(), Address(high, 0)) ? 1 : 0;
}

[[gnu::noinline]] uint64_t seawall_read_offer(xdp_md* context, uint64_t offset, uint64_t end) {
  using namespace seawall::filter;
  return read_offer(first_buffer(context), offset, end).bits();
}

[[gnu::noinline]] uint64_t seawall_charge_sender(uint64_t key, uint64_t interval_ns, uint64_t burst_ns,
                                                 uint64_t now_ns) {
  using namespace seawall::filter;
  return charge_sender(XdpMemory::state(), key, {interval_ns, burst_ns}, now_ns);
}

[[gnu::noinline]] uint64_t seawall_refund_sender(uint64_t key, uint64_t interval_ns, uint64_t now_ns) {
  using namespace seawall::filter;
  return refund_sender(XdpMemory::state(), key, interval_ns, now_ns) ? 1 : 0;
}

[[gnu::noinline]] uint64_t seawall_meter_syn(uint64_t network, uint64_t provider, uint64_t syn_hash,
                                             uint64_t weight, uint64_t now_ns) {
  using namespace seawall::filter;
  return meter_syn(XdpMemory{}, network, provider, syn_hash, weight, now_ns) ? 1 : 0;
}
}
// NOLINTEND(misc-definitions-in-headers)
