// The mesh without a socket or a clock: it dials, accepts, relays and delivers.
//
// Its shell passes in each packet that arrives, and calls poll() when asked to and when the last poll said.
// Sites dial everyone; between gateways and controllers the lower id dials. Only a dialler repeats itself.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "mesh/session.hpp"

namespace seawall::mesh {

class Switchboard final : public Mesh {
 public:
  struct Shell {
    std::function<void(const Endpoint& to, ByteView packet)> transmit;
    std::function<void()> request_poll;
  };

  struct Counters {
    std::uint64_t rejected_packets = 0;
    std::uint64_t relayed_packets = 0;
    std::uint64_t opened_sessions = 0;
  };

  Switchboard(identity::Profile profile, Shell shell);

  void receive(const Endpoint& from, ByteView packet, Instant now);
  /// Returns when to call it next.
  Instant poll(Instant now);
  /// Takes a new config or certificate, and ends the sessions that it no longer admits.
  void reconfigure(identity::Profile profile);
  [[nodiscard]] const Counters& counters() const { return counters_; }

  [[nodiscard]] NodeId self() const override { return self_; }
  [[nodiscard]] RunId run() const override { return run_; }
  [[nodiscard]] const Peer* find_peer(NodeId id) const override;
  [[nodiscard]] std::vector<Peer> peers(config::Role role) const override;
  void send_datagram(NodeId to, Topic topic, ByteView payload) override;
  void send_message(NodeId to, Topic topic, ByteView payload) override;
  [[nodiscard]] size_t backlog_bytes(NodeId to, Topic topic) const override;
  void on_receive(Topic topic, Handler handler) override;
  void on_session(SessionHandler handler) override;

  /// `arrival` is that of the last packet read. The lag is no longer than that packet's wait, or a steady
  /// flow would pass for a backlog. Nor is it longer than the node has been catching up, or a pause would.
  void set_behind(bool behind, Instant now, Instant arrival = {}) {
    behind_since_ = behind ? std::max(std::min(behind_since_, now), arrival) : Instant::max();
  }
  [[nodiscard]] Duration input_lag(Instant now) const override { return now - std::min(behind_since_, now); }

 private:
  /// How a packet came, and so how to answer it.
  struct Route {
    Endpoint endpoint;
    Via via;
  };

  struct Attempt {
    Handshake handshake;
    Instant started;
    size_t sent_count = 0;
    std::unique_ptr<Session> unconfirmed;  // a dialler's, until the listener is heard on it
  };

  // switchboard_dialling.cpp: how sessions begin and end
  [[nodiscard]] bool dials(const config::Member& other) const;
  void dial_missing_peers(Instant now);
  void repeat_flight(Attempt& attempt);
  bool receive_flight(const Route& route, ByteView packet, Instant now);
  bool is_replayed(const Flight& hello, const Route& route);
  Attempt* accept(const Flight& hello, Instant now);
  void install(std::unique_ptr<Session> session, Instant now);
  void end_sessions_if(const std::function<bool(const Session&)>& is_over);
  [[nodiscard]] Endpoint listening_endpoint(NodeId id) const;

  // switchboard.cpp: what travels on them
  bool receive_packet(const Route& route, ByteView packet, Instant now);
  bool receive_sealed(const Route& route, ByteView packet, Instant now);
  void dispatch(Session& session, Via via, ByteView plain, Instant now);
  void relay(const Session& sender, ByteView payload);
  void deliver(const Session& session, Topic topic, ByteView payload) const;
  void send_sealed(Session& session, Via via, std::uint8_t topic, ByteView header, ByteView body);
  void transmit(NodeId to, const Route& route, ByteView packet);
  Session::SendControl sender_for(Session& session);
  void ping(Session& session, Instant now);
  void mark_busy(const Session& session);
  [[nodiscard]] std::vector<Via> relays_towards(NodeId target) const;
  [[nodiscard]] Session* find_session(NodeId id) const;

  identity::Profile profile_;
  Shell shell_;
  NodeId self_;
  RunId run_;
  IpAddress own_address_;
  absl::flat_hash_map<NodeId, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<SessionId, Session*> sessions_by_id_;
  absl::flat_hash_set<NodeId> busy_;  // peers with something to flush
  std::map<SessionId, Attempt> attempts_;
  absl::flat_hash_map<SessionId, IpAddress> hello_sources_;
  std::deque<SessionId> hellos_;  // its keys, oldest first
  absl::flat_hash_map<NodeId, RunId> replaced_runs_;
  std::array<Handler, 256> handlers_;
  std::vector<SessionHandler> session_handlers_;
  Instant next_tick_;
  Instant last_accepted_;
  Counters counters_;
  Instant behind_since_ = Instant::max();
};

}  // namespace seawall::mesh
