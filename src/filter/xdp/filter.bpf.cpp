// The XDP program: runs the three stages of core/ on a frame, and carries out the verdict.
#include "filter/core/decide.hpp"
#include "filter/xdp/host_sockets.hpp"
#include "filter/xdp/memory.hpp"

extern "C" {
SEAWALL_MAP(seawall_counts, BPF_MAP_TYPE_PERCPU_ARRAY, seawall::filter::kMaxNeighbours + 1, 0, 4,
            sizeof(seawall::filter::Counters));
SEAWALL_MAP(seawall_clean, BPF_MAP_TYPE_ARRAY_OF_MAPS, seawall::filter::kMaxQueues, 0, 4, 4);
SEAWALL_MAP(seawall_samples, BPF_MAP_TYPE_RINGBUF, seawall::filter::kSampleRingBytes, 0, 0, 0);

int seawall_sample(xdp_md* context, uint64_t source_high, uint64_t source_low, uint64_t fate, bool is_due);
int seawall_is_awaited(xdp_md* context, uint64_t ip_offset, uint64_t transport_offset);
int seawall_show_answer(xdp_md* context, uint32_t queue, uint64_t link, uint64_t ip_offset, uint64_t bytes);
}

namespace seawall::filter {
namespace {

/// The verifier wants to know the size of a reservation, so there are a few sizes. `describe` fills the
/// record in place, since the stack has no room for it.
template <uint64_t kRoom, class Describe>
bool submit(void* ring, xdp_md* context, uint64_t size, Describe describe) {
  auto* record = bpf::call<BPF_FUNC_ringbuf_reserve, Record*>(ring, sizeof(Record) + kRoom, uint64_t{0});
  if (record == nullptr) return false;
  describe(*record);
  const uint64_t last = opaque(size - 1);
  if (last >= kRoom || bpf::call<BPF_FUNC_xdp_load_bytes>(context, uint64_t{0}, record + 1, last + 1) != 0) {
    bpf::call<BPF_FUNC_ringbuf_discard>(record, uint64_t{0});
    return false;
  }
  bpf::call<BPF_FUNC_ringbuf_submit>(record, uint64_t{0});
  return true;
}

template <class AnyAddress>
bool forward(xdp_md* context, const Inspection<AnyAddress>& seen, const Decision& decision, uint32_t link) {
  const uint16_t bytes = seen.ip_offset + seen.ip_bytes;
  const auto describe = [&](Record& record) {
    record = {.time_ns = decision.time_ns,
              .flow = widen(seen.flow),
              .bytes = bytes,
              .link = static_cast<uint8_t>(link),
              .verdict = decision.verdict,
              .ip_offset = seen.ip_offset};
  };
  void* ring = bpf::lookup<void>(&seawall_clean, queue_of(XdpMemory::state(), seen.flow));
  if (ring == nullptr) return false;
  constexpr uint64_t kEthernetRoom = 24;  // with two VLAN tags
  if (bytes <= 104) return submit<104>(ring, context, bytes, describe);
  if (bytes <= 616) return submit<616>(ring, context, bytes, describe);
  return submit<kEthernetRoom + kMaxForwardedBytes>(ring, context, bytes, describe);
}

void sample(xdp_md* context, Record record, bool is_due) {
  Sampling& sampling = XdpMemory::state().sampling;
  record.time_ns = bpf::call<BPF_FUNC_ktime_get_ns, uint64_t>();
  if (is_due) {
    bpf::call<BPF_FUNC_ringbuf_output>(&seawall_samples, &record, sizeof(record), uint64_t{BPF_RB_NO_WAKEUP});
  }
  if (load(sampling.capture_left) <= 0 || !sampling.capture_source.matches(record.flow.client) ||
      (sampling.capture_verdicts >> static_cast<uint32_t>(record.verdict) & 1) == 0) {
    return;
  }
  record.is_capture = true;
  record.bytes = record.frame_bytes < sampling.capture_bytes ? record.frame_bytes : sampling.capture_bytes;
  __atomic_fetch_add(&sampling.capture_left, -1, __ATOMIC_RELAXED);
  const auto describe = [&](Record& copy) { copy = record; };
  if (record.bytes <= kShortSampleBytes) {
    submit<kShortSampleBytes>(&seawall_samples, context, record.bytes, describe);
  } else {
    submit<kMaxSampledBytes>(&seawall_samples, context, record.bytes, describe);
  }
}

/// Returns the number of frames so far with the same link and verdict on this processor.
uint64_t count(Counters& counters, const Decision& decision, uint32_t frame_bytes) {
  if (is_dropped(decision.waived)) {
    const uint64_t waived = opaque(static_cast<uint64_t>(decision.waived));
    if (waived < kVerdictCount) ++counters.waived[waived];
  }
  const uint64_t verdict = opaque(static_cast<uint64_t>(decision.verdict));
  if (verdict >= kVerdictCount) return 1;
  counters.by_verdict[verdict].bytes += frame_bytes;
  return ++counters.by_verdict[verdict].packets;
}

int transmit(xdp_md* context, uint32_t frame_bytes, uint32_t answer_bytes) {
  constexpr uint32_t kShortestFrameBytes = 60;
  if (answer_bytes == 0) return XDP_DROP;
  if (frame_bytes <= answer_bytes || frame_bytes <= kShortestFrameBytes) return XDP_TX;
  const long trimmed =
      bpf::call<BPF_FUNC_xdp_adjust_tail>(context, static_cast<int>(answer_bytes - frame_bytes));
  return trimmed == 0 ? XDP_TX : XDP_DROP;
}

/// The stages after the first. Returns the XDP action.
template <class AnyAddress>
int conclude(const XdpMemory& memory, const Frame& frame, Inspection<AnyAddress>& seen, uint32_t link) {
  xdp_md* context = memory.context;
  if (seen.stranger != 0 && seawall_is_awaited(context, seen.ip_offset, seen.transport_offset) != 0) {
    seen.verdict = Verdict::host;
    seen.is_awaited = true;
  }
  Decision decision = Judge(memory, frame, seen).decide();
  if ((is_forwarded(decision.verdict) || decision.is_shown) && !forward(context, seen, decision, link) &&
      !decision.is_shown) {
    decision.verdict = Verdict::daemon_busy;
  }
  // Multiples of the golden ratio spread evenly, also over traffic that repeats in a pattern.
  const Sampling& sampling = XdpMemory::state().sampling;
  const bool is_due =
      count(*memory.counters, decision, seen.frame_bytes) * 0x9e3779b97f4a7c15 < sampling.share;
  if (is_due || load(sampling.capture_left) > 0) {
    const Address source = seen.source;
    seawall_sample(context, source.high, source.low,
                   uint64_t{seen.frame_bytes} << 16 | link << 8 | static_cast<uint8_t>(decision.verdict),
                   is_due);
  }

  if (!is_answered(decision.verdict)) return decision.verdict == Verdict::host ? XDP_PASS : XDP_DROP;
  const uint32_t answer_bytes = answer_syn(memory, frame, seen, decision.verdict, decision.gateway);
  const State& state = XdpMemory::state();
  if (state.policy.shows_answers[opaque(seen.service_index) % kMaxEndpoints] != 0 &&
      decision.verdict == Verdict::syn_answered)
    seawall_show_answer(context, queue_of(state, seen.flow), link, seen.ip_offset, answer_bytes);
  return transmit(context, seen.frame_bytes, answer_bytes);
}

}  // namespace
}  // namespace seawall::filter

extern "C" {

/// `fate` is the frame's size, then a byte for its link and one for its verdict.
[[gnu::noinline]] int seawall_sample(xdp_md* context, uint64_t source_high, uint64_t source_low,
                                     uint64_t fate, bool is_due) {
  using namespace seawall::filter;
  Record record;
  __builtin_memset(static_cast<void*>(&record), 0, sizeof(record));
  record.flow.client = {source_high, source_low};
  record.frame_bytes = fate >> 16;
  record.link = fate >> 8;
  record.verdict = static_cast<Verdict>(fate & 0xff);
  sample(context, record, is_due);
  return 0;
}

[[gnu::noinline]] int seawall_is_awaited(xdp_md* context, uint64_t ip_offset, uint64_t transport_offset) {
  using namespace seawall::filter;
  return is_awaited(context, header_offset(ip_offset), header_offset(transport_offset)) ? 1 : 0;
}

[[gnu::noinline]] int seawall_show_answer(xdp_md* context, uint32_t queue, uint64_t link, uint64_t ip_offset,
                                          uint64_t bytes) {
  using namespace seawall;
  using namespace seawall::filter;
  State& state = XdpMemory::state();
  const auto now_ns = bpf::call<BPF_FUNC_ktime_get_ns, uint64_t>();
  if (!charge(state.scratch.shown_answers, state.policy.shown_answer_rate, now_ns)) return 0;
  void* ring = bpf::lookup<void>(&seawall_clean, queue);
  if (ring == nullptr) return 0;
  submit<104>(ring, context, bytes, [&](Record& record) {
    __builtin_memset(static_cast<void*>(&record), 0, sizeof(record));
    record.time_ns = now_ns;
    record.bytes = bytes;
    record.link = link;
    record.verdict = Verdict::syn_answered;
    record.ip_offset = ip_offset;
  });
  return 0;
}

// Inline, its loop would take Linux 6.1's verifier past its limit.
[[gnu::noinline]] uint32_t seawall_link_by_receiver(xdp_md* context) {
  using namespace seawall::filter;
  return link_by_receiver(XdpMemory::state().links, first_buffer(context));
}

[[gnu::section("xdp.frags")]] int seawall_filter(xdp_md* context) {
  using namespace seawall;
  using namespace seawall::filter;
  State& state = XdpMemory::state();
  const Frame frame = first_buffer(context);
  uint32_t link = link_of(state.links, frame, context->ingress_ifindex);
  if (link == state.links.other) link = seawall_link_by_receiver(context);
  const XdpMemory memory = {context, bpf::lookup<Counters>(&seawall_counts, link)};
  if (memory.counters == nullptr) return XDP_ABORTED;

  Inspection<uint32_t> seen;
  inspect(memory, frame, seen);
  if (!seen.is_other_family) return conclude(memory, frame, seen, link);

  // All the calls under way share 512 bytes of stack.
  static_assert(sizeof(Inspection<Address>) <= sizeof(Counters::workspace));
  auto& ipv6 = reinterpret_cast<Inspection<Address>&>(memory.counters->workspace);
  inspect(memory, frame, seen.ip_offset, ipv6);
  return conclude(memory, frame, ipv6, link);
}
}
