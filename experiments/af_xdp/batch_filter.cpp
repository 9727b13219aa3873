#include "experiments/af_xdp/batch_filter.hpp"

namespace seawall::filter {
namespace {

constexpr size_t kBatch = BatchFilter::kBatch;
constexpr size_t kLanes = 8;
using Vector = uint64_t __attribute__((vector_size(kLanes * sizeof(uint64_t)), may_alias));
using Frames = std::span<const std::span<uint8_t>>;

/// What a batch of cookies is hashed from, and to.
struct alignas(64) Lanes {
  std::array<uint64_t, kBatch> key_low, key_high, low, high, hash;
};

}  // namespace

struct BatchFilter::Workspace {
  Lanes lanes;
  std::array<Inspection<uint32_t>, kBatch> seen;
  std::array<Judgement, kBatch> results;
  std::array<GatewaySlot, kBatch> gateways;
};

namespace {

/// The loader picks the widest version that the processor has.
[[gnu::target_clones("avx512f", "avx2", "default")]] void hash_lanes(Lanes& lanes, size_t count) {
  for (size_t i = 0; i < count; i += kLanes) {
    siphash15(*reinterpret_cast<Vector*>(&lanes.key_low[i]), *reinterpret_cast<Vector*>(&lanes.key_high[i]),
              *reinterpret_cast<Vector*>(&lanes.low[i]), *reinterpret_cast<Vector*>(&lanes.high[i]),
              *reinterpret_cast<Vector*>(&lanes.hash[i]));
  }
}

/// Places in the batch. The count is apart from them so that it can stay in a register.
class Queue {
 public:
  using Room = std::array<uint16_t, kBatch + 1>;

  explicit Queue(Room& room) : begin_(room.data()), end_(begin_) {}

  void add_if(bool wanted, size_t place) {
    *end_ = place;
    end_ += static_cast<size_t>(wanted);
  }
  [[nodiscard]] const uint16_t* begin() const { return begin_; }
  [[nodiscard]] const uint16_t* end() const { return end_; }

 private:
  uint16_t* begin_;
  uint16_t* end_;
};

class Batch {
 public:
  Batch(const Memory& memory, BatchFilter::Workspace& space, Frames frames)
      : memory_(memory), space_(space), frames_(frames) {}

  void run() {
    std::array<Queue::Room, 12> rooms;
    Queue syns(rooms[0]), long_syns(rooms[1]), segments(rooms[2]), others(rooms[3]);
    guess_kinds(syns, long_syns, segments, others);

    for (const Queue& queue : {long_syns, syns}) {
      inspect_all(queue);
      for (const size_t i : queue)
        __builtin_prefetch(memory_.line(Atlas::line_of(geometry(), seen(i).source)));
    }
    inspect_all(segments);
    for (const size_t i : segments)
      __builtin_prefetch(memory_.line(FlowSketch(geometry(), flow_of(i)).line()));
    inspect_all(others);
    Queue unusual(rooms[4]);
    const bool counts_all = rules_in_force(memory_.state()).has(RulesWord::kAnyCountRule);
    for (const size_t i : others) {
      conclude(i, seen(i).verdict);
      unusual.add_if(counts_all || seen(i).is_other_family || !is_dropped(seen(i).verdict), i);
    }

    Queue clear(rooms[5]), blocked(rooms[6]), hard_syns(rooms[7]);
    sort_syns(syns, clear, blocked, hard_syns);
    sort_syns(long_syns, clear, blocked, hard_syns);
    for (const size_t i : hard_syns) prefetch_rules(seen(i).source);
    Queue strangers(rooms[8]), cookie_bearers(rooms[9]), familiar(rooms[10]);
    sort_segments(segments, strangers, cookie_bearers, familiar);
    for (const size_t i : familiar) prefetch(geometry().flows, flow_of(i));
    for (const size_t i : cookie_bearers) {
      __builtin_prefetch(&recent_handshake(memory_.state(), handshake_tag(memory_.state(), seen(i))));
    }

    Queue accepted(rooms[11]);
    judge(clear, accepted);
    for (const size_t i : hard_syns) prefetch_wide_prefixes(seen(i).source);
    judge(strangers, accepted);
    for (const Queue& queue : {blocked, cookie_bearers, unusual, familiar, hard_syns}) judge(queue, accepted);
    answer(accepted);
  }

 private:
  /// From where the fields are in a frame without tags or IP options. A wrong guess costs only time.
  void guess_kinds(Queue& syns, Queue& long_syns, Queue& segments, Queue& others) const {
    using namespace packet;
    struct SEAWALL_ON_THE_WIRE Headers {
      EthernetHeader ethernet;
      Ipv4Header ip;
      TcpHeader tcp;
    };
    static constexpr Headers kTooShort{};
    for (size_t i = 0; i < frames_.size(); ++i) {
      const Headers* found = frame(i).at<const Headers>(0);
      const Headers& headers = found != nullptr ? *found : kTooShort;
      const unsigned is_tcp = headers.ip.protocol == kTcp;
      const unsigned is_syn = is_tcp & headers.tcp.flags / kSyn;
      const unsigned is_long = is_syn & unsigned{headers.tcp.header_bytes() == 40};
      syns.add_if(is_syn ^ is_long, i);
      long_syns.add_if(is_long, i);
      segments.add_if(is_tcp ^ is_syn, i);
      others.add_if(is_tcp ^ 1, i);
    }
  }

  void inspect_all(const Queue& queue) {
    for (const size_t i : queue) inspect(memory_, frame(i), space_.seen[i] = {});
  }

  void sort_syns(const Queue& syns, Queue& clear, Queue& blocked, Queue& hard) const {
    const RulesWord word = rules_in_force(memory_.state());
    for (const size_t i : syns) {
      const Shade shade = shade_at(memory_, word, seen(i).source);
      const unsigned is_clear = shade == Shade::clear;
      const unsigned is_blocked = shade == Shade::drop;
      clear.add_if(is_clear, i);
      blocked.add_if(is_blocked, i);
      hard.add_if((is_clear | is_blocked) ^ 1, i);
    }
  }

  void sort_segments(const Queue& segments, Queue& strangers, Queue& cookie_bearers, Queue& familiar) const {
    for (const size_t i : segments) {
      const Cookie cookie(seen(i).acknowledgement - 1);
      const unsigned is_familiar = may_hold_flow(memory_, flow_of(i));
      const unsigned has_key = memory_.state().gateways[cookie.gateway()].keys[cookie.key_index()].is_set();
      familiar.add_if(is_familiar, i);
      cookie_bearers.add_if(has_key & ~is_familiar, i);
      strangers.add_if((has_key | is_familiar) ^ 1, i);
    }
  }

  void prefetch(Region table, uint64_t key) const {
    __builtin_prefetch(memory_.line(Probe(geometry().secret, key).line(table)));
  }

  void prefetch_rules(uint32_t source) const {
    const RulesWord word = rules_in_force(memory_.state());
    const SideLayout side(geometry(), word);
    prefetch(side.prefixes(), prefix_key(source, 1));
    __builtin_prefetch(memory_.line(side.fine_line(source)));
    __builtin_prefetch(memory_.line(side.coarse_line(source)));
  }

  void prefetch_wide_prefixes(uint32_t source) const {
    const RulesWord word = rules_in_force(memory_.state());
    if (shade_at(memory_, word, source) != Shade::mixed) return;
    for (uint64_t sizes = candidate_sizes(memory_, word, source); sizes != 0; sizes &= sizes - 1) {
      prefetch(SideLayout(geometry(), word).prefixes(), prefix_key(source, sizes & -sizes));
    }
  }

  void judge(const Queue& queue, Queue& accepted) {
    for (const size_t i : queue) {
      if (seen(i).is_other_family) {  // IPv6 is not batched
        space_.results[i] = judge_frame(memory_, frames_[i]);
        continue;
      }
      const Frame view = frame(i);
      const Decision decision = Judge(memory_, view, seen(i)).decide();
      Judgement& result = conclude(i, decision.verdict);
      result.flow = widen(seen(i).flow);
      space_.gateways[i] = decision.gateway;
      accepted.add_if(decision.verdict == Verdict::syn_answered, i);
      if (is_forwarded(decision.verdict)) result.output = {view.begin + seen(i).ip_offset, seen(i).ip_bytes};
      if (decision.verdict == Verdict::syn_refused)
        result.output = {view.begin, Answer(view, seen(i)).refuse()};
    }
  }

  Judgement& conclude(size_t i, Verdict verdict) {
    Judgement& result = space_.results[i];
    result.verdict = verdict;
    result.output = {};
    return result;
  }

  void answer(const Queue& accepted) {
    const State& state = memory_.state();
    Lanes& lanes = space_.lanes;
    std::array<uint64_t, kBatch> offers;
    std::array<uint32_t, kBatch> drafts;
    size_t lane = 0;
    for (const size_t i : accepted) {
      const Offer offer = offer_of(memory_, frame(i), seen(i));
      const CookieKeys& keys = state.gateways[space_.gateways[i]];
      const uint32_t key_index = load(keys.signing) & 1;
      const Cookie draft = Cookie::draft(space_.gateways[i], key_index, offer.options());
      const Cookie::Message message = draft.message_for(seen(i).flow, seen(i).sequence);
      offers[lane] = offer.bits();
      drafts[lane] = draft.value();
      lanes.key_low[lane] = keys.keys[key_index].low;
      lanes.key_high[lane] = keys.keys[key_index].high;
      lanes.low[lane] = message.low;
      lanes.high[lane++] = message.high;
    }
    hash_lanes(lanes, lane);
    const uint32_t max_packet_bytes = state.policy.max_packet_bytes;
    lane = 0;
    for (const size_t i : accepted) {
      const Frame view = frame(i);
      const Cookie cookie = Cookie(drafts[lane]).with_mac(lanes.hash[lane]);
      space_.results[i].output = {
          view.begin, Answer(view, seen(i)).accept(cookie, Offer(offers[lane++]), max_packet_bytes)};
    }
  }

  [[nodiscard]] Frame frame(size_t i) const { return frame_of(frames_[i]); }
  [[nodiscard]] const Inspection<uint32_t>& seen(size_t i) const { return space_.seen[i]; }
  [[nodiscard]] uint64_t flow_of(size_t i) const {
    return flow_entry(geometry(), seen(i).flow, seen(i).service_index);
  }
  [[nodiscard]] const Geometry& geometry() const { return memory_.state().geometry; }

  Memory memory_;
  BatchFilter::Workspace& space_;
  Frames frames_;
};

/// Not a clone, since Clang 19 then fails to emit the constructors that it calls.
[[gnu::target("avx2,bmi,bmi2,movbe")]] void run_with_avx2(const Memory& memory, BatchFilter::Workspace& space,
                                                          Frames frames) {
  Batch(memory, space, frames).run();
}

}  // namespace

BatchFilter::BatchFilter(const Memory& memory) : memory_(memory), workspace_(std::make_unique<Workspace>()) {}

BatchFilter::~BatchFilter() = default;

std::span<const Judgement> BatchFilter::run(Frames frames, Instant now) {
  if (__builtin_cpu_supports("x86-64-v3")) {
    run_with_avx2(memory_.at(now), *workspace_, frames);
  } else {
    Batch(memory_.at(now), *workspace_, frames).run();
  }
  return std::span(workspace_->results).first(frames.size());
}

}  // namespace seawall::filter
