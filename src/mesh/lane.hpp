// One sender and receiver of a node, without a socket or a clock: it seals, relays and delivers.
//
// Its shell passes in each packet that arrives, and calls poll() when asked to and when the last poll said.
#pragma once

#include <queue>

#include "mesh/peer_view.hpp"

namespace seawall::mesh {

/// A session ends when its peer has been silent for this long.
constexpr Duration kSessionTimeout = 10s;

class Lane final : public Mesh {
 public:
  struct Shell {
    std::function<void(const Endpoint& to, ByteView packet)> transmit;
    std::function<void()> request_poll;
    /// The poll that is due then must not be late, since a stream would lose speed.
    std::function<void(Instant)> hurry = [](Instant) {};
  };

  /// What the main lane leaves to its Transport.
  class Control {
   public:
    virtual ~Control() = default;
    /// A handshake, or a packet of a session that the lane does not know. Returns whether it was taken.
    virtual bool on_stranger(const Route& route, ByteView packet, Instant now) = 0;
    /// Each authentic packet of another node's main lane.
    virtual void on_heard(NodeId from, const Route& route, ByteView plain, Instant now) = 0;
    virtual void on_report(const wire::Report& report, Instant now) = 0;
  };

  struct Counters {
    std::uint64_t rejected_packets = 0;
    std::uint64_t relayed_packets = 0;
  };

  Lane(LaneTables tables, Shell shell, Control* control = nullptr);

  /// With many peers, little of a channel stays in the cache. Call this for each packet of a batch before
  /// receiving any, so that their misses overlap.
  void prefetch(ByteView packet) const;
  void receive(const Endpoint& from, ByteView packet, Instant now);
  /// Returns when to call it next, which for an idle lane is never.
  std::optional<Instant> poll(Instant now);
  /// Follows new sessions and lanes, and tells the handlers. receive() and poll() do it themselves.
  void refresh();
  /// Leaves the handlers for the next refresh().
  void refresh_quietly() { view_.refresh(); }

  [[nodiscard]] NodeId self() const override { return view_.node().self; }
  [[nodiscard]] RunId run() const override { return view_.node().run; }
  [[nodiscard]] LaneId lane() const override { return view_.lane(); }
  [[nodiscard]] std::uint64_t hash_seed() const override { return view_.node().hash_seed; }
  [[nodiscard]] const Peer* find_peer(NodeId id) const override;
  [[nodiscard]] const Peer* find_lane(Address address) const override;
  [[nodiscard]] std::vector<Peer> peers(config::Role role) const override;
  void send_datagram(Address to, Topic topic, ByteView payload) override;
  void send_message(Address to, Topic topic, ByteView payload) override;
  [[nodiscard]] size_t backlog_bytes(Address to, Topic topic) const override;
  void on_receive(Topic topic, Handler handler) override;
  void on_session(SessionHandler handler) override { session_handlers_.push_back(std::move(handler)); }
  void on_lane(SessionHandler handler) override { lane_handlers_.push_back(std::move(handler)); }

  /// `arrival` is that of the last packet read. The lag is no longer than that packet's wait, or a steady
  /// flow would pass for a backlog. Nor is it longer than the lane has been catching up, or a pause would.
  void set_behind(bool behind, Instant now, Instant arrival = {}) {
    behind_since_ = behind ? std::max(std::min(behind_since_, now), arrival) : Instant::max();
  }
  [[nodiscard]] Duration input_lag(Instant now) const override { return now - std::min(behind_since_, now); }

  // The rest is for the Transport.

  /// Sends a packet as it is, or wrapped for the route's relay.
  void transmit(NodeId to, const Route& route, ByteView packet);
  void send_ping(NodeId to, Via via, const wire::Ping& ping);
  /// Null without a session.
  [[nodiscard]] const ReplayWindow* received_from(NodeId peer) const;
  [[nodiscard]] bool knows(SessionId session) const { return view_.find(session, kMainLane) != nullptr; }
  /// The main lane's also take in the reports of the others.
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  using Remote = PeerView::Remote;

  struct Alarm {
    Instant due;
    Address address;

    bool operator>(const Alarm& other) const { return due > other.due; }
  };

  bool receive_packet(const Route& route, ByteView packet, Instant now);
  void dispatch(Remote& from, Via via, ByteView plain, Instant now);
  void deliver(const Remote& from, Topic topic, ByteView payload) const;
  void relay(ByteView payload);
  void take_report(ByteView payload, Instant now);
  std::optional<Instant> report(SessionId broken, Instant now);
  void send_sealed(Remote& to, Via via, std::uint8_t topic, ByteView header, ByteView body);
  Channel::SendControl sender_for(Remote& to);
  Remote* find_relay(Via via, ByteView packet);
  void mark_busy(Remote& remote);
  void set_alarm(Remote& remote);
  std::optional<Instant> next_alarm();

  mutable PeerView view_;  // a cache of the tables
  Shell shell_;
  Control* control_;
  std::vector<Address> busy_;                                              // lanes to flush at the next poll
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;  // and later
  std::array<Handler, kTopicLimit> handlers_;
  std::vector<SessionHandler> session_handlers_;
  std::vector<SessionHandler> lane_handlers_;
  Counters counters_;
  Instant next_report_;
  Instant last_received_;
  Instant behind_since_ = Instant::max();
};

}  // namespace seawall::mesh
