// A node's sessions, without a socket or a timer: it dials, accepts and pings, and keeps its lanes' tables.
//
// Sites dial everyone; between gateways and controllers the lower id dials. Only a dialler repeats itself.
// Its shell passes each packet to the main lane, and calls poll() when asked to and when the last poll said.
#pragma once

#include <deque>

#include "mesh/handshake.hpp"
#include "mesh/lane.hpp"
#include "mesh/path_finder.hpp"

namespace seawall::mesh {

class Transport final : Lane::Control {
 public:
  /// `local` is where this node's lanes reach each other.
  Transport(identity::Profile profile, const Endpoint& local, Lane::Shell shell, wire::Dialect dialect = {});

  Lane& main_lane() { return lane_; }
  /// Returns when to call it next.
  Instant poll(Instant now);
  /// Takes a new config or certificate, and ends the sessions that it no longer admits.
  void reconfigure(identity::Profile profile);

  /// Call once, before the first packet lane opens.
  void set_packet_lanes(size_t count);
  /// For each start of a lane. Whatever ran there before is cut off.
  LaneTables open_lane(LaneId lane);
  void close_lane(LaneId lane);

  [[nodiscard]] std::uint64_t opened_sessions() const { return opened_sessions_; }
  /// For each peer whose release shares no format with ours, words that complete "this node lacks ...".
  [[nodiscard]] std::vector<std::string> mismatches() const;

 private:
  struct Session {
    Agreement agreement;
    PathFinder path;
    Endpoint endpoint;  // a site dials from any port, so it is answered where its packets come from
    Peer peer;
    std::uint64_t opened_ns = unix_ns();
  };

  struct Attempt {
    Handshake handshake;
    Instant started;
    size_t sent_count = 0;
    std::unique_ptr<Session> unconfirmed;  // a dialler's, until the listener is heard on it
  };

  struct Mismatch {
    std::string text;
    Instant heard;
  };

  // transport_dialling.cpp: how sessions begin and end
  static std::uint64_t unix_ns();
  [[nodiscard]] bool dials(const config::Member& other) const;
  void dial_missing_peers(Instant now);
  void repeat_flight(Attempt& attempt);
  bool receive_flight(const Route& route, ByteView packet, Instant now);
  void decline(const Route& route, const wire::HandshakeHeader& flight, Instant now);
  void note_hello_source(SessionId session, const IpAddress& source);
  bool receive_date(const Flight& date, const Route& route);
  bool is_replayed(const Flight& hello, const Route& route);
  [[nodiscard]] bool is_from_a_double(const Flight& hello, const Route& route) const;
  Attempt* accept(const Flight& hello, Instant now);
  void confirm(ByteView packet, Instant now);
  void install(std::unique_ptr<Session> session, Instant now);
  void end_sessions_if(const std::function<bool(const Session&)>& is_over);
  [[nodiscard]] Endpoint listening_endpoint(NodeId id) const;

  // transport.cpp: their paths and lanes
  bool on_stranger(const Route& route, ByteView packet, Instant now) override;
  void on_heard(NodeId from, const Route& route, ByteView plain, Instant now) override;
  void on_report(const wire::Report& report, Instant now) override;
  void begin_own_session();
  void ping(Session& session, Instant now);
  void publish(Session& session, Instant now);
  void note_lanes_changed();
  void tell_lanes(NodeId peer);
  void take_lanes(const Peer& from, ByteView payload);
  [[nodiscard]] std::vector<Via> relays_towards(NodeId target) const;
  [[nodiscard]] Session* find_session(NodeId id) const;

  identity::Profile profile_;
  wire::Dialect dialect_;
  Endpoint local_;
  NodeId self_;
  RunId run_;
  IpAddress own_address_;
  Peer as_peer_;
  SessionId own_session_;
  TableWriter tables_;
  std::function<void()> request_poll_;
  Lane lane_;
  absl::flat_hash_map<NodeId, std::unique_ptr<Session>> sessions_;
  std::map<SessionId, Attempt> attempts_;
  absl::flat_hash_map<SessionId, IpAddress> hello_sources_;
  std::deque<std::pair<SessionId, std::uint64_t>> hellos_;  // its keys with their Unix times, oldest first
  absl::flat_hash_map<NodeId, std::uint64_t> latest_dates_ns_;  // by each dialler's own clock
  std::uint64_t remembers_since_ns_ = unix_ns();
  absl::flat_hash_map<NodeId, RunId> replaced_runs_;
  std::map<NodeId, Mismatch> mismatches_;
  bool lanes_changed_ = false;
  Instant next_tick_;
  Instant last_accepted_;
  std::uint64_t opened_sessions_ = 0;
};

}  // namespace seawall::mesh
