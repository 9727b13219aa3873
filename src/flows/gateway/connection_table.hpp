// The life of each connection at its gateway.
//
//           bare ACK          data, or a probe's answer        release()
//   (none) ──────────▶ silent ────────────────────────▶ open ───────────▶ lingering ──▶ (none)
//      └────────────────────── data ─────────────────────▲
//
// A silent handshake may be a forgery, so it gets no socket and no place in the directory. A lingering flow
// has no owner any more, but stays in the directory until its client knows that it is over, or
// the sites need the room.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "flows/directory/publisher.hpp"
#include "flows/gateway/closed_flows.hpp"
#include "flows/gateway/stall_watch.hpp"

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

  ConnectionTable(mesh::Mesh& mesh, const config::MeshConfig& config, KeyRing& keys, Publisher& publisher,
                  GatewayEnd::Handlers handlers);

  void handle_frame(NodeId sender, const Frame& frame, Instant now);
  /// For a frame that has waited too long to be acted on. Its client is probed, and asked to send it again.
  void handle_stale_frame(NodeId sender, const Frame& frame, Instant now);
  /// Sends on what the kernel has to say. Call it when kernel_fd() is readable.
  void pump(Instant now);
  [[nodiscard]] int kernel_fd() const { return stack_.fd(); }
  /// Publishes the flows that have opened, and only then lets out their first packets. Those take the cookie
  /// off a client's segments, so if the gateway died in between, no site would know whom to reset.
  void publish();
  void release(FlowId id, Instant now);
  /// Another connection may have these ports. The flow here ends if its client speaks only on another.
  void contest(const packet::Flow& flow, Instant now);
  /// Ends lingering flows if the sites' tables, which also hold so many of other gateways, are crowded.
  void make_room(size_t flows_elsewhere, Instant now);
  /// Call every kTickPeriod, with the share of that time in which this thread had nothing to do.
  void tick(Instant now, double idle_share = 1);

  StallWatch& stalls() { return stalls_; }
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
  };
  /// A time to look at a silent, contested or lingering flow again.
  struct Reminder {
    packet::Flow flow;
    std::uint32_t cookie = 0;
    Duration wait{};
  };

  void handle_handshake(WayIn way, const Frame& frame, const packet::TcpPacket& segment, Instant now);
  void handle_rivalled(ByteView ip, Instant now);
  void vouch_for_reader(const packet::Flow& flow, const FlowState& state, Instant now);
  void handle_stray(WayIn way, ByteView ip, const packet::TcpPacket& segment, Instant now);
  bool keep_waiting(const Handshake& handshake, WayIn way, Instant now);
  std::optional<Silent> take_silent(const packet::Flow& flow);
  void adopt(const Handshake& handshake, WayIn way, ByteView ip, const packet::TcpPacket& first, Instant now);
  void refuse(const Handshake& handshake, WayIn way);
  void abort(const packet::Flow& flow, Instant now);
  void send_reset(const packet::Flow& flow, const FlowState& state);
  void end_socket(const packet::Flow& flow, Instant now);
  void evict(const packet::Flow& flow, Instant now);
  void dismiss(const packet::Flow& flow, Instant now);
  void forget(const packet::Flow& flow);
  /// Each returns how long to wait before looking again, if at all.
  std::optional<Duration> revisit_silent(const Reminder& reminder, Instant now);
  std::optional<Duration> revisit_contested(const Reminder& reminder, Instant now);
  std::optional<Duration> revisit_lingering(const Reminder& reminder, Instant now);

  const config::MeshConfig& config_;
  KeyRing& keys_;
  Publisher& publisher_;
  GatewayEnd::Handlers handlers_;
  TcpStack stack_;
  ReplyRouter router_;
  FlowStates flows_;  // open and lingering
  ClosedFlows closed_{flows_};
  StallWatch stalls_;
  absl::flat_hash_map<FlowId, packet::Flow> open_;
  absl::flat_hash_map<packet::Flow, Silent> silent_;
  absl::flat_hash_map<std::uint32_t, size_t> silent_by_source_;
  absl::btree_multimap<Instant, Reminder> silent_reminders_;
  absl::btree_multimap<Instant, Reminder> contested_reminders_;
  absl::btree_multimap<Instant, Reminder> lingering_reminders_;
  FlowId last_id_;
  FlowId last_published_;
  std::vector<std::pair<WayIn, Bytes>> held_;
  Counts counts_;
};

}  // namespace seawall::flows
