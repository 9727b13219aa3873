// Gets connections moving again when TCP's backoff would outlast the client's patience.
//
// A client whose request meets a dead site or a full link doubles its wait each time, so it makes about nine
// tries in 80 s, and the gateway may see none of them. The watch therefore probes the flows that last came a
// troubled way. An answer shows how much the client has sent and received. Whichever end is sitting on lost
// bytes is then nudged: told by ICMP that its segment did not arrive, which undoes one doubling (RFC 6069).
// A connection that still does not move is handed back, to be reset.
#pragma once

#include <deque>
#include <set>

#include "flows/gateway/flow_state.hpp"
#include "flows/gateway/stall.hpp"
#include "flows/gateway/tcp_stack.hpp"

namespace seawall::flows {

class StallWatch {
 public:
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

  /// Visits a flow until its client has been heard from and neither end lacks bytes.
  void watch(const packet::Flow& flow, FlowState& state, Instant now);
  /// Call after the flow's tracker has seen a segment from the client, and before the kernel does.
  void note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment, Instant now);
  /// Call before a connection's first segment is acknowledged, if the handshake's own ACK never came.
  void note_late_start(const packet::Flow& flow, const FlowState& state, const packet::TcpPacket& first,
                       Instant now);
  void note_retransmission(const packet::Flow& flow, FlowState& state, Instant now);
  /// The site has been down or cut off, so its clients may have sent into the void.
  void suspect(mesh::NodeId site) {
    if (reachable_.erase(site) > 0) suspects_.insert(site);
  }
  /// Call a few times a second. Returns the flows that are past saving.
  [[nodiscard]] std::vector<packet::Flow> tick(Instant now);

  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] size_t watched_count() const { return visits_.size(); }

 private:
  struct Visit {
    Instant due;
    packet::Flow flow;
    FlowId id;
    Stall stall;
    int number = 1;
    int silences = 0;  // in a row
  };
  enum class Outcome : std::uint8_t { come_again, well, unheard, hopeless };

  [[nodiscard]] FlowState* find(const packet::Flow& flow, FlowId id) const;
  [[nodiscard]] size_t budget_of_a_tick() const;
  void sweep(Instant now);
  Outcome attend(Visit& visit, FlowState& state, Instant now);
  void nudge_clients();
  void unwind_timer(const packet::Flow& flow, const FlowState& state, const packet::TcpPacket& segment);
  void nudge(const packet::Flow& flow, const FlowState& state);
  void weigh(WayIn way, double loss);

  const mesh::Mesh& mesh_;
  const config::GatewaySettings& settings_;
  FlowStates& flows_;
  ReplyRouter& router_;
  const TcpStack& stack_;
  std::deque<Visit> visits_;
  std::deque<std::pair<packet::Flow, FlowId>> nudged_;
  absl::flat_hash_map<WayIn, double> losses_;  // of recent packets, the share that was a repeat of ours
  std::set<mesh::NodeId> reachable_;
  std::set<mesh::NodeId> suspects_;
  Instant next_sweep_;
  Instant unrest_until_;
  size_t slice_ = 0;
  Counts counts_;
};

}  // namespace seawall::flows
