// Gets connections moving again when TCP's backoff would outlast the client's patience.
//
//           trouble on its way            a gap, or a retransmission         no progress
//   (well) ───────────────────▶ doubted ───────────────────────────▶ stalled ───────────▶ reset
//
// A client whose request meets a dead site or a full link doubles its wait each time, and the gateway may see
// none of its tries. So a flow whose way in is losing packets is nudged: told by ICMP that its next segment
// did not arrive, which undoes one doubling (RFC 6069) and does nothing to a client that has sent none. A
// probe tells which flows those are. It is not repeated soon, since its answer has no better chance of
// arriving than the request itself, and is worth less.
//
// All that it knows and spends follows from its own flows, so each shard has one to itself.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "flows/gateway/flow_state.hpp"
#include "flows/gateway/help_rate.hpp"
#include "flows/gateway/link_losses.hpp"
#include "flows/gateway/stall.hpp"

namespace seawall::flows {

class StallWatch {
 public:
  /// TCP's shortest retransmission timer, so each doubling is undone before it counts.
  static constexpr Duration kVisitPeriod = 200ms;
  /// That timer and a typical round trip. Most doubted flows are idle, so they get no more than they could
  /// use.
  static constexpr Duration kNudgePeriod = 300ms;
  /// While there is trouble anywhere, since routes may take an idle flow there unseen.
  static constexpr Duration kProbePeriod = 10s;
  /// A probe that has had no answer for this long was lost.
  static constexpr Duration kAnswerTime = 500ms;

  /// Nudges the gateway's own TCP about the byte that its client expects.
  using NudgeOurs = std::function<void(const packet::Flow&, std::uint32_t acknowledged)>;

  struct Counts {
    std::uint64_t probes = 0;
    std::uint64_t nudges = 0;
    std::uint64_t hopeless = 0;
    std::uint64_t losses = 0;  ///< Gaps in what clients sent, and silences after which we had to ask again.
  };

  StallWatch(const mesh::Mesh& mesh, FlowStates& flows, ReplyRouter& router, NudgeOurs nudge_ours)
      : mesh_(mesh), flows_(flows), router_(router), nudge_ours_(std::move(nudge_ours)) {}

  /// Call for each new entry of the table.
  void watch(FlowStates::value_type& entry);
  /// Sets the flow's way in, which nothing else may change.
  void note_way(FlowState& state, WayIn way);
  /// Probes a flow, and nudges it until its client has been heard from.
  void doubt(const packet::Flow& flow, FlowState& state, Instant now);
  /// Call after the flow's tracker has seen a segment from the client, and before the kernel does. `now` may
  /// be earlier for a flow that has only just been adopted: when its handshake was.
  void note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment, Instant now);
  void note_retransmission(const packet::Flow& flow, FlowState& state, Instant now);
  /// The site has been down or cut off, so its clients may have sent into the void.
  void suspect(mesh::NodeId site) {
    if (reachable_.erase(site) == 0) return;
    suspects_.insert(site);
    returns_[site] = Instant::max();
  }
  /// Call several times in each kVisitPeriod. Returns the flows that are past saving.
  [[nodiscard]] std::vector<packet::Flow> tick(Instant now, double idle_share);

  /// The flows whose site has gone since the last call. Their clients cannot be heard until routes move.
  [[nodiscard]] std::vector<packet::Flow> take_stranded() { return std::exchange(stranded_, {}); }

  /// Whether a client that has been silent for so long may be nudged, though none of its bytes is known to be
  /// missing.
  [[nodiscard]] bool may_nudge(Duration silence, Instant now) const;
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] size_t watched_count() const { return doubts_.size() + visits_.size(); }

 private:
  static constexpr std::uint64_t kSlices = kProbePeriod / kVisitPeriod;
  /// A flow that is being nudged has all the help there is, and a probe can only show that it needs none.
  static constexpr std::uint64_t kSlicesOfTheNudged = 3 * kSlices;

  template <FlowState::Hook FlowState::* hook>
  using List =
      boost::intrusive::list<FlowState, boost::intrusive::member_hook<FlowState, FlowState::Hook, hook>,
                             boost::intrusive::constant_time_size<false>>;

  struct Doubt {
    Instant due;
    packet::Flow flow;
    FlowId id;
  };
  struct Visit {
    Instant due;
    packet::Flow flow;
    FlowId id;
    Stall stall;
  };

  [[nodiscard]] FlowState* find(const packet::Flow& flow, FlowId id) const;
  [[nodiscard]] double fullest_budget() const;
  [[nodiscard]] bool is_cut_off(const FlowState& state, Instant now) const;
  [[nodiscard]] WayIn any_way_out(const FlowState& state) const;
  [[nodiscard]] WayIn other_way_out(const FlowState& state, Instant now) const;
  void enqueue(const packet::Flow& flow, FlowState& state, Instant now);
  void begin_visits(const packet::Flow& flow, FlowState& state, Instant since);
  void look_at_sites(Instant now);
  void note_reachable(mesh::NodeId site, Instant now);
  void sweep(Instant now);
  void sweep_troubled_ways(bool everyone, Instant now);
  void sweep_slice(bool unrest, Instant now);
  void visit_doubted(Instant now, Duration elapsed);
  std::vector<packet::Flow> visit_stalled(Instant now, bool may_help);
  Stall::Verdict judge(Visit& visit, FlowState& state, Instant now);
  void help(const Visit& visit, FlowState& state, Instant now);
  void note_loss(FlowState& state);
  void count_lost_probe(FlowState& state, Instant now);
  void probe(const packet::Flow& flow, FlowState& state, Instant now, Urgency urgency = Urgency::now);
  /// Undoes so many doublings or, the first time in a stall, all.
  void unwind(const packet::Flow& flow, FlowState& state, int doublings);
  void nudge(const packet::Flow& flow, const FlowState& state, WayIn way, int times,
             Urgency urgency = Urgency::now);

  const mesh::Mesh& mesh_;
  FlowStates& flows_;
  ReplyRouter& router_;
  NudgeOurs nudge_ours_;
  // Every flow is in one of each, so that a sweep touches only those that it may have to doubt.
  absl::flat_hash_map<WayIn, List<&FlowState::way_hook>> by_way_;
  std::array<List<&FlowState::slice_hook>, kSlices> by_slice_;
  std::deque<Doubt> doubts_;
  std::deque<Visit> visits_;
  double budget_ = 0;     // in packets; only stalls may overdraw it
  bool ran_out_ = false;  // of budget, since the last sweep
  HelpRate rate_;
  LinkLosses losses_;
  // Here each silence counts once, so that one client's own outage gets nobody nudged.
  LinkLosses common_losses_;
  std::set<mesh::NodeId> reachable_;
  std::set<mesh::NodeId> suspects_;
  std::map<mesh::NodeId, Instant> returns_;  // of the sites that were lost
  std::vector<packet::Flow> stranded_;
  std::vector<mesh::NodeId> sound_sites_;
  Instant last_tick_;
  Instant next_sweep_;
  Instant unrest_until_;
  Instant common_unrest_until_;
  std::optional<Instant> roll_call_;  // of every flow, after a pause
  std::uint64_t sweeps_ = 0;
  Counts counts_;
};

}  // namespace seawall::flows
