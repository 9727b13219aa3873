// Gets connections moving again when TCP's backoff would outlast the client's patience.
//
//           trouble on its way            a gap, or a retransmission         no progress
//   (well) ───────────────────▶ doubted ───────────────────────────▶ stalled ───────────▶ reset
//
// A client whose request meets a dead site or a full link doubles its wait each time, and the gateway may see
// none of its tries. So a doubted flow is probed until its client answers, which shows how much it has sent
// and received. In a stalled flow, whichever end is sitting on lost bytes is nudged: told by ICMP that its
// segment did not arrive, which undoes one doubling (RFC 6069).
#pragma once

#include <deque>
#include <set>

#include "flows/gateway/flow_state.hpp"
#include "flows/gateway/link_losses.hpp"
#include "flows/gateway/stall.hpp"
#include "flows/gateway/tcp_stack.hpp"

namespace seawall::flows {

class StallWatch {
 public:
  /// TCP's shortest retransmission timer, so each doubling is undone before it counts.
  static constexpr Duration kVisitPeriod = 200ms;

  struct Counts {
    std::uint64_t probes = 0;
    std::uint64_t nudges = 0;
    std::uint64_t hopeless = 0;
  };

  /// Its budgets follow `max_connections`, so a full gateway of any size gets round its flows in the same
  /// time.
  StallWatch(const mesh::Mesh& mesh, const config::GatewaySettings& settings, FlowStates& flows,
             ReplyRouter& router, const TcpStack& stack)
      : mesh_(mesh), settings_(settings), flows_(flows), router_(router), stack_(stack) {}

  /// Probes a flow until its client has been heard from.
  void doubt(const packet::Flow& flow, FlowState& state, Instant now);
  /// Call after the flow's tracker has seen a segment from the client, and before the kernel does. `now` may
  /// be earlier for a flow that has only just been adopted: when its handshake was.
  void note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment, Instant now);
  void note_retransmission(const packet::Flow& flow, FlowState& state, Instant now);
  /// The site has been down or cut off, so its clients may have sent into the void.
  void suspect(mesh::NodeId site) {
    if (reachable_.erase(site) > 0) suspects_.insert(site);
  }
  /// Call several times in each kVisitPeriod. Returns the flows that are past saving.
  [[nodiscard]] std::vector<packet::Flow> tick(Instant now, double idle_share);

  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] size_t watched_count() const { return doubts_.size() + visits_.size(); }

 private:
  struct Doubt {
    Instant due;
    packet::Flow flow;
    FlowId id;
    int probes = 0;
  };
  struct Visit {
    Instant due;
    packet::Flow flow;
    FlowId id;
    Stall stall;
    int number = 0;
    int unanswered = 0;  // probes since the client was last heard
  };

  [[nodiscard]] FlowState* find(const packet::Flow& flow, FlowId id) const;
  [[nodiscard]] double fullest_budget() const;
  void begin_visits(const packet::Flow& flow, FlowState& state, Instant since);
  void sweep(Instant now);
  void probe_doubted(Instant now);
  Stall::Verdict judge(Visit& visit, FlowState& state, Instant now);
  void help(Visit& visit, FlowState& state, Instant now);
  /// `number` counts from 1 since the client was last heard.
  void probe(const packet::Flow& flow, const FlowState& state, int number);
  /// Undoes so many doublings or, the first time in a stall, all.
  void nudge(const packet::Flow& flow, FlowState& state, int doublings);

  const mesh::Mesh& mesh_;
  const config::GatewaySettings& settings_;
  FlowStates& flows_;
  ReplyRouter& router_;
  const TcpStack& stack_;
  std::deque<Doubt> doubts_;
  std::deque<Visit> visits_;
  double budget_for_doubts_ = 0;  // in packets
  double budget_for_stalls_ = 0;
  LinkLosses losses_;
  std::set<mesh::NodeId> reachable_;
  std::set<mesh::NodeId> suspects_;
  Instant last_tick_;
  Instant next_sweep_;
  Instant unrest_until_;
  size_t slice_ = 0;
  Counts counts_;
};

}  // namespace seawall::flows
