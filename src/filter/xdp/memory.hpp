// The filter's memory as an XDP program reaches it. Include it once, from the file that holds the program.
#pragma once

#include "filter/core/answer.hpp"
#include "filter/xdp/bpf.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
// As plain words, since the kernel rejects type information with C++ members in it.
alignas(64) uint64_t seawall_state[sizeof(seawall::filter::State) / sizeof(uint64_t)];
SEAWALL_MAP(seawall_lines, BPF_MAP_TYPE_ARRAY, 1, BPF_F_MMAPABLE, 4, sizeof(seawall::filter::Line));

// The verifier checks a global function once, and not once for each path that leads to it.
uint64_t seawall_consult_prefix(uint32_t side_start, uint64_t key, const seawall::filter::Facts* facts);
uint64_t seawall_consult_prefixes(uint32_t side_start, uint32_t source, uint64_t sizes,
                                  const seawall::filter::Facts* facts);
uint64_t seawall_read_offer(xdp_md* context, uint64_t offset, uint64_t end);
}

namespace seawall::filter {

inline Frame first_buffer(const xdp_md* context) {
  auto* begin = reinterpret_cast<uint8_t*>(static_cast<uint64_t>(context->data));
  auto* end = reinterpret_cast<uint8_t*>(static_cast<uint64_t>(context->data_end));
  return {begin, end, 0};
}

struct XdpMemory {
  xdp_md* context;

  static State& state() { return *reinterpret_cast<State*>(seawall_state); }
  static Line* line(uint32_t index) { return bpf::lookup<Line>(&seawall_lines, index); }
  /// The coarse clock lags by up to one tick of the kernel, and costs a tenth as much as the exact one.
  static uint64_t now_ns() { return bpf::call<BPF_FUNC_ktime_get_coarse_ns, uint64_t>(); }

  static Decider consult_prefix(uint32_t side_start, uint64_t key, const Facts& facts) {
    return seawall_consult_prefix(side_start, key, &facts);
  }
  static Decider consult_prefixes(uint32_t side_start, uint32_t source, uint64_t sizes, const Facts& facts) {
    return seawall_consult_prefixes(side_start, source, sizes, &facts);
  }
  [[nodiscard]] Offer read_offer(const Frame& /*frame*/, uint64_t offset, uint64_t end) const {
    return Offer(seawall_read_offer(context, offset, end));
  }
};

}  // namespace seawall::filter

extern "C" {
[[gnu::noinline]] uint64_t seawall_consult_prefix(uint32_t side_start, uint64_t key,
                                                  const seawall::filter::Facts* facts) {
  using namespace seawall::filter;
  return facts == nullptr ? 0 : consult_prefix(XdpMemory{}, side_start, key, *facts);
}

[[gnu::noinline]] uint64_t seawall_consult_prefixes(uint32_t side_start, uint32_t source, uint64_t sizes,
                                                    const seawall::filter::Facts* facts) {
  using namespace seawall::filter;
  return facts == nullptr ? 0 : consult_prefixes(XdpMemory{}, side_start, source, sizes, *facts);
}

[[gnu::noinline]] uint64_t seawall_read_offer(xdp_md* context, uint64_t offset, uint64_t end) {
  using namespace seawall::filter;
  return read_offer(first_buffer(context), offset, end).bits();
}
}
// NOLINTEND(misc-definitions-in-headers)
