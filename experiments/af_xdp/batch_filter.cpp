#include "experiments/af_xdp/batch_filter.hpp"

namespace seawall::filter {
namespace {

constexpr size_t kLanes = 8;
using Vector = uint64_t __attribute__((vector_size(kLanes * sizeof(uint64_t)), may_alias));

/// The loader picks the widest version that the processor has.
[[gnu::target_clones("avx512f", "avx2", "default")]] void hash_lanes(BatchFilter::Lanes& lanes,
                                                                     size_t count) {
  for (size_t i = 0; i < count; i += kLanes) {
    siphash15(*reinterpret_cast<Vector*>(&lanes.key_low[i]), *reinterpret_cast<Vector*>(&lanes.key_high[i]),
              *reinterpret_cast<Vector*>(&lanes.low[i]), *reinterpret_cast<Vector*>(&lanes.high[i]),
              *reinterpret_cast<Vector*>(&lanes.hash[i]));
  }
}

}  // namespace

std::span<const Judgement> BatchFilter::run(std::span<const std::span<uint8_t>> frames, Instant now) {
  const Memory memory = memory_.at(now);
  const State& state = memory.state();
  const bool counts_all = rules_in_force(state).has(RulesWord::kAnyCountRule);
  Queue syns;
  Queue segments;
  Queue others;
  for (size_t i = 0; i < frames.size(); ++i) {
    frames_[i] = frame_of(frames[i]);
    Inspection& seen = seen_[i] = {};
    inspect(memory, frames_[i], seen);
    results_[i].verdict = seen.verdict;
    results_[i].output = {};
    syns.add_if(seen.verdict == Verdict::syn_answered, i);
    segments.add_if(is_forwarded(seen.verdict), i);
    others.add_if(seen.verdict == Verdict::host || (counts_all && is_dropped(seen.verdict)), i);
  }

  prefetch_summaries(syns);
  for (const size_t i : segments) {
    const Probe probe(state.geometry.secret, flow_entry(seen_[i].flow, seen_[i].service_index));
    __builtin_prefetch(memory.line(probe.line(state.geometry.flows)));
  }
  judge(memory, others);
  prefetch_prefixes(syns);
  judge(memory, segments);
  judge(memory, syns);
  answer(memory, syns);
  return std::span(results_).first(frames.size());
}

void BatchFilter::prefetch_summaries(const Queue& syns) const {
  State& state = memory_.state();
  const SideLayout side(state.geometry, rules_in_force(state));
  for (const size_t i : syns) {
    const uint32_t source = seen_[i].source;
    __builtin_prefetch(memory_.line(side.coarse_line(source)));
    __builtin_prefetch(memory_.line(side.fine_line(source)));
    __builtin_prefetch(&syn_meter(state.scratch.syns, state, source), 1);
  }
}

void BatchFilter::prefetch_prefixes(const Queue& syns) const {
  const Geometry& geometry = memory_.state().geometry;
  const RulesWord word = rules_in_force(memory_.state());
  const Region prefixes = SideLayout(geometry, word).prefixes();
  for (const size_t i : syns) {
    const uint32_t source = seen_[i].source;
    for (uint64_t sizes = candidate_sizes(memory_, word, source); sizes != 0; sizes &= sizes - 1) {
      const Probe probe(geometry.secret, prefix_key(source, sizes & -sizes));
      __builtin_prefetch(memory_.line(probe.line(prefixes)));
    }
  }
}

void BatchFilter::judge(const Memory& memory, const Queue& queue) {
  for (const size_t i : queue) {
    const Decision decision = Judge(memory, frames_[i], seen_[i]).decide();
    results_[i].verdict = decision.verdict;
    results_[i].flow = seen_[i].flow;
    gateways_[i] = decision.gateway;
    if (is_forwarded(decision.verdict))
      results_[i].output = {frames_[i].begin + seen_[i].ip_offset, seen_[i].ip_bytes};
  }
}

void BatchFilter::answer(const Memory& memory, const Queue& syns) {
  const State& state = memory.state();
  Queue accepted;
  for (const size_t i : syns) {
    accepted.add_if(results_[i].verdict == Verdict::syn_answered, i);
    if (results_[i].verdict == Verdict::syn_refused) {
      results_[i].output = {frames_[i].begin, Answer(frames_[i], seen_[i]).refuse()};
    }
  }

  std::array<uint64_t, kBatch> offers;
  std::array<uint32_t, kBatch> drafts;
  for (size_t lane = 0; lane < accepted.size; ++lane) {
    const size_t i = accepted.places[lane];
    const Offer offer = offer_of(memory, frames_[i], seen_[i]);
    const CookieKeys& keys = state.gateways[gateways_[i]];
    const uint32_t key_index = load(keys.signing) & 1;
    const Cookie draft = Cookie::draft(gateways_[i], key_index, offer.options());
    const Cookie::Message message = draft.message_for(seen_[i].flow, seen_[i].sequence);
    offers[lane] = offer.bits();
    drafts[lane] = draft.value();
    lanes_.key_low[lane] = keys.keys[key_index].low;
    lanes_.key_high[lane] = keys.keys[key_index].high;
    lanes_.low[lane] = message.low;
    lanes_.high[lane] = message.high;
  }
  hash_lanes(lanes_, accepted.size);
  for (size_t lane = 0; lane < accepted.size; ++lane) {
    const size_t i = accepted.places[lane];
    const Cookie cookie = Cookie(drafts[lane]).with_mac(lanes_.hash[lane]);
    results_[i].output = {
        frames_[i].begin,
        Answer(frames_[i], seen_[i]).accept(cookie, Offer(offers[lane]), state.policy.max_packet_bytes)};
  }
}

}  // namespace seawall::filter
