// The replay that feeds a program under test, and the programs that the filter is compared with. They all run
// under the plain BPF_PROG_TEST_RUN, on its one buffer, and nothing is sent.
//
// The rivals share the filter's parser, order of checks and answer, so they differ only in tables and
// cookies.
#include "bench/filter/slot.hpp"
#include "filter/xdp/memory.hpp"

using namespace seawall;
using namespace seawall::bench;
using namespace seawall::filter;

extern "C" {
// The kernel lends its cookie helpers only to programs that say this.
[[gnu::section("license"), gnu::used]] char licence[] = "Dual MIT/GPL";

SEAWALL_MAP(slots, BPF_MAP_TYPE_ARRAY, 1, BPF_F_MMAPABLE, 4, sizeof(Slot));
SEAWALL_MAP(progress, BPF_MAP_TYPE_ARRAY, 1, 0, 4, sizeof(Replay));
SEAWALL_MAP(subject, BPF_MAP_TYPE_PROG_ARRAY, 1, 0, 4, 4);
SEAWALL_MAP(actions, BPF_MAP_TYPE_PERCPU_ARRAY, 1, 0, 4, sizeof(Actions));
SEAWALL_MAP(trie, BPF_MAP_TYPE_LPM_TRIE, 1'250'000, BPF_F_NO_PREALLOC, sizeof(TrieKey), 4);
SEAWALL_MAP(flows, BPF_MAP_TYPE_HASH, 1, 0, sizeof(packet::Ipv4Flow), 4);
}

namespace {

int counted(int action) {
  if (auto* counts = bpf::lookup<Actions>(&actions, 0U)) ++counts->frames[action & 3];
  return action;
}

/// Runs `judge` on a parsed frame.
template <class Judge>
int run(xdp_md* context, Judge judge) {
  const Frame frame = first_buffer(context);
  Inspection<uint32_t> seen;
  inspect(XdpMemory{context}, frame, seen);
  return counted(judge(frame, seen));
}

bool trie_blocks(uint32_t source) {
  return bpf::lookup<uint32_t>(&trie, TrieKey{32, packet::swap_network(source)}) != nullptr;
}

int answer_with_kernel_cookie(xdp_md* context, const Frame& frame, const Inspection<uint32_t>& seen) {
  constexpr uint64_t kLongestTcpHeader = 40;  // in the workloads
  auto* ip = frame.at<packet::Ipv4Header>(header_offset(seen.ip_offset));
  auto* tcp = frame.at<uint8_t[kLongestTcpHeader - 8]>(header_offset(seen.transport_offset));
  auto* long_tcp = frame.at<uint8_t[kLongestTcpHeader]>(header_offset(seen.transport_offset));
  if (ip == nullptr || tcp == nullptr) return XDP_DROP;
  const long cookie = long_tcp != nullptr
                          ? bpf::call<BPF_FUNC_tcp_raw_gen_syncookie_ipv4>(ip, long_tcp, sizeof(*long_tcp))
                          : bpf::call<BPF_FUNC_tcp_raw_gen_syncookie_ipv4>(ip, tcp, sizeof(*tcp));
  if (cookie < 0) return XDP_DROP;
  const Offer offer = offer_of(XdpMemory{context}, frame, seen);
  Answer answer(frame, seen);
  return answer.accept(Cookie(cookie), offer, XdpMemory::state().policy.max_packet_bytes) == 0 ? XDP_DROP
                                                                                               : XDP_TX;
}

bool bears_kernel_cookie(const Frame& frame, const Inspection<uint32_t>& seen) {
  auto* ip = frame.at<packet::Ipv4Header>(header_offset(seen.ip_offset));
  auto* tcp = frame.at<packet::TcpHeader>(header_offset(seen.transport_offset));
  return ip != nullptr && tcp != nullptr && bpf::call<BPF_FUNC_tcp_raw_check_syncookie_ipv4>(ip, tcp) == 0;
}

}  // namespace

#define PROGRAM(name) extern "C" [[gnu::section("xdp.frags")]] int name(xdp_md* context)

/// Copies the next of the frames that user space prepared into the buffer, and hands it to the subject.
PROGRAM(replay) {
  auto* replay = bpf::lookup<Replay>(&progress, 0U);
  if (replay == nullptr) return XDP_ABORTED;
  const auto* slot = bpf::lookup<const Slot>(&slots, replay->next);
  replay->next = replay->next + 1 == replay->count ? 0 : replay->next + 1;
  const Frame before = first_buffer(context);
  bpf::call<BPF_FUNC_xdp_adjust_tail>(context, static_cast<int>(Slot::kRoom - before.first_bytes()));
  auto* words = first_buffer(context).at<uint64_t[Slot::kRoom / 8]>(0);
  if (slot == nullptr || words == nullptr) return XDP_ABORTED;
#pragma unroll
  for (uint32_t i = 0; i < Slot::kRoom / 8; ++i)
    store((*words)[i], reinterpret_cast<const uint64_t*>(slot)[i]);
  bpf::call<BPF_FUNC_xdp_adjust_tail>(context, static_cast<int>(slot->size - Slot::kRoom));
  bpf::call<BPF_FUNC_tail_call>(context, &subject, 0U);
  return XDP_ABORTED;
}

PROGRAM(empty) {
  static_cast<void>(context);
  return XDP_DROP;
}

/// What any filter must do: for a TCP frame, read one word of a table that knows its source or its flow.
PROGRAM(one_read) {
  const auto* ip = first_buffer(context).at<const packet::Ipv4Header>(sizeof(packet::EthernetHeader));
  if (ip == nullptr || ip->protocol != packet::kTcp) return XDP_DROP;
  const Region table = XdpMemory::state().geometry.deferred_syns;
  const Line* line = XdpMemory::line(Probe(0x2545f4914f6cdd1d, ip->source).line(table));
  return line != nullptr && load(line->words[0]) == 1 ? counted(XDP_PASS) : XDP_DROP;
}

/// The usual way: the kernel's trie, hash map and cookies. It has no limits, lease or versions.
PROGRAM(usual_filter) {
  return run(context, [context](const Frame& frame, const Inspection<uint32_t>& seen) -> int {
    if (seen.verdict == Verdict::syn_answered) {
      return trie_blocks(seen.source) ? XDP_DROP : answer_with_kernel_cookie(context, frame, seen);
    }
    if (seen.verdict != Verdict::established) return XDP_DROP;
    const bool is_clean =
        bpf::lookup<uint32_t>(&flows, seen.flow) != nullptr || bears_kernel_cookie(frame, seen);
    return is_clean && !trie_blocks(seen.source) ? XDP_PASS : XDP_DROP;
  });
}

PROGRAM(kernel_cookies) {
  return run(context, [context](const Frame& frame, const Inspection<uint32_t>& seen) -> int {
    return seen.verdict == Verdict::syn_answered ? answer_with_kernel_cookie(context, frame, seen) : XDP_DROP;
  });
}

/// The same program with our cookie.
PROGRAM(our_cookies) {
  return run(context, [context](const Frame& frame, const Inspection<uint32_t>& seen) -> int {
    if (seen.verdict != Verdict::syn_answered) return XDP_DROP;
    return answer_syn(XdpMemory{context}, frame, seen, seen.verdict, 0) == 0 ? XDP_DROP : XDP_TX;
  });
}

/// The job of xdp-filter, on our rule tables.
PROGRAM(our_rules) {
  const Frame frame = first_buffer(context);
  const auto* ethernet = frame.at<const packet::EthernetHeader>(0);
  if (ethernet == nullptr || ethernet->type != packet::kEtherIpv4) return counted(XDP_PASS);
  const auto* ip = frame.at<const packet::Ipv4Header>(sizeof(packet::EthernetHeader));
  if (ip == nullptr) return counted(XDP_PASS);
  const Decider decider = find_decider(XdpMemory{context}, ip->source, [] { return Facts{}; });
  return counted(ruling_of(decider) == Ruling::drop ? XDP_DROP : XDP_PASS);
}
