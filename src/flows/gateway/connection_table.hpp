// The life of each connection at its shard.
//
//           bare ACK          data, or a probe's answer        release()
//   (none) ──────────▶ silent ────────────────────────▶ open ───────────▶ lingering ──▶ (none)
//      └────────────────────── data ─────────────────────▲
//
// A silent handshake may be a forgery, so it gets no connection and no place in the directory. A lingering
// flow has no owner any more, but stays in the directory until its client knows that it is over, or the sites
// need the room.
//
// On the ports of an open connection even a handshake with data waits as a silent one, until that connection
// has ignored a probe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "flows/gateway/closed_flows.hpp"
#include "flows/gateway/stall_watch.hpp"
#include "flows/shard/cookie_checker.hpp"
#include "flows/shard/flow_reporter.hpp"
#include "flows/tcp/hybrid_tcp.hpp"

namespace seawall::flows {

class ConnectionTable {
 public:
  /// Short, so that probes and nudges go out in small bursts.
  static constexpr Duration kTickPeriod = 25ms;

  struct Counts {
    std::uint64_t adopted = 0;
    std::uint64_t refused = 0;
    std::uint64_t replayed = 0;
    std::uint64_t never_spoke = 0;
    std::uint64_t packets_in = 0;
    std::uint64_t packets_out = 0;
    std::uint64_t strays = 0;
  };

  ConnectionTable(mesh::Mesh& mesh, const config::MeshConfig& config, CookieChecker& keys,
                  FlowReporter& reporter, size_t max_sockets, ShardEnd::Handlers handlers);

  void handle_frame(NodeId sender, const Frame& frame, Instant now);
  /// For a frame that has waited too long to be acted on. Its client is probed, and asked to send it again.
  void handle_stale_frame(NodeId sender, const Frame& frame, Instant now);
  /// Sends on what the kernel has to say. Call it when kernel_fd() is readable.
  void pump(Instant now) { tcp_.pump(now); }
  [[nodiscard]] int kernel_fd() const { return tcp_.kernel_fd(); }
  /// Lets out the first packets of flows that have now been published. Those take the cookie off a client's
  /// segments, so if they left sooner and the gateway died, no site would know whom to reset.
  void send_held();
  void release(FlowId id, Instant now);
  /// Another connection may have these ports. The flow here ends if its client speaks only on another.
  void contest(const packet::Flow& flow, Instant now);
  /// Ends up to so many lingering flows, because the sites' tables are crowded.
  void make_room(size_t excess, Instant now);
  /// Call every kTickPeriod, with the share of that time in which this thread had nothing to do.
  void tick(Instant now, double idle_share = 1);

  /// As in ShardEnd. They are in parking.cpp.
  [[nodiscard]] bool can_park(FlowId id) const;
  [[nodiscard]] bool park(FlowId id, parked::Flow& out, Instant now);
  std::optional<Connection> resume(const parked::Flow& saved, size_t service, Instant now);

  [[nodiscard]] bool awaits_acknowledgement() const;
  [[nodiscard]] bool holds(const packet::Flow& flow) const { return flows_.contains(flow); }
  ReplyRouter& router() { return router_; }
  StallWatch& stalls() { return stalls_; }
  HybridTcp& tcp() { return tcp_; }
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] size_t silent_count() const { return silent_.size(); }
  [[nodiscard]] size_t open_count() const { return open_.size(); }
  [[nodiscard]] size_t lingering_count() const { return flows_.size() - open_.size(); }

 private:
  struct Silent {
    Handshake handshake;
    WayIn way;
    Instant since;
    bool probed = false;
    int resets = 0;
    JunkMeter junk;
  };
  struct Held {
    FlowId id;
    WayIn way;
    Bytes ip;
  };
  /// A time to look at a silent handshake or a contested flow again.
  struct Reminder {
    packet::Flow flow;
    std::uint32_t cookie = 0;
  };

  void handle_handshake(WayIn way, const Frame& frame, const packet::TcpPacket& segment, Instant now);
  void charge_repeat(WayIn way, FlowStates::value_type& entry, size_t bytes, Instant now);
  void charge_stray(WayIn way, const packet::Flow& flow, Instant now);
  void handle_rivalled(ByteView ip, Instant now);
  void vouch_for_reader(const packet::Flow& flow, const FlowState& state, Instant now);
  void handle_stray(WayIn way, ByteView ip, const packet::TcpPacket& segment, Instant now);
  bool keep_waiting(const Handshake& handshake, WayIn way, Instant now);
  std::optional<Silent> take_silent(const packet::Flow& flow);
  [[nodiscard]] size_t source_share() const;
  /// The open connection on these ports, unless it has ended.
  FlowState* find_in_use(const packet::Flow& flow);
  void note_still_in_use(FlowState& state, const packet::TcpPacket& segment);
  void adopt(const Handshake& handshake, WayIn way, ByteView ip, const packet::TcpPacket& first, Instant now);
  FlowState& add_open(const packet::Flow& flow, const FlowState& state);
  void send(const packet::TcpPacket& segment, ByteView ip, Instant now);
  void refuse(const Handshake& handshake, WayIn way);
  void abort(const packet::Flow& flow, Instant now);
  void help_stranded(Instant now);
  void send_reset(const packet::Flow& flow, const FlowState& state);
  void end_socket(const packet::Flow& flow, Instant now);
  void evict(const packet::Flow& flow, Instant now);
  void dismiss(const packet::Flow& flow, Instant now);
  void forget(const packet::Flow& flow);
  /// Each returns how long to wait before looking again, if at all.
  std::optional<Duration> revisit_silent(const Reminder& reminder, Instant now);
  std::optional<Duration> revisit_contested(const Reminder& reminder, Instant now);
  ClosedFlows::Handlers closing();

  const mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  CookieChecker& keys_;
  FlowReporter& reporter_;
  ShardEnd::Handlers handlers_;
  HybridTcp tcp_;
  ReplyRouter router_;
  FlowStates flows_;  // open and lingering
  StallWatch stalls_;
  ClosedFlows closed_{flows_, closing()};
  absl::flat_hash_map<FlowId, FlowStates::value_type*> open_;
  absl::flat_hash_map<packet::Flow, Silent> silent_;
  absl::flat_hash_map<packet::Address, size_t> silent_by_source_;
  absl::btree_multimap<Instant, Reminder> silent_reminders_;
  absl::btree_multimap<Instant, Reminder> contested_reminders_;
  FlowId last_id_;
  std::vector<Held> held_;
  Counts counts_;
  bool is_in_tcp_tick_ = false;
};

}  // namespace seawall::flows
