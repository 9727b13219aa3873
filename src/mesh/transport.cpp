#include "mesh/transport.hpp"

#include <cassert>

#include "base/random.hpp"
#include "mesh/run_id.hpp"

namespace seawall::mesh {
namespace {

using config::Role;

constexpr size_t kMaxRelaysTried = 8;

}  // namespace

Transport::Transport(identity::Profile profile, const Endpoint& local, Lane::Shell shell,
                     wire::Dialect dialect)
    : profile_(std::move(profile)),
      dialect_(dialect),
      local_(local),
      self_(own_id(profile_)),
      run_(make_run(self_, secret_number())),
      own_address_(listening_endpoint(self_).address),
      as_peer_{.id = self_,
               .role = profile_.self.role,
               .run = run_,
               .reachable = true,
               .capabilities = dialect.capabilities,
               .format = dialect.newest_format},
      // No reload changes the authority, and its certificate is shown to nobody outside.
      tables_(as_peer_, stable_hash(profile_.authority)),
      request_poll_(shell.request_poll),
      lane_(tables_.open_lane(kMainLane), std::move(shell), this) {
  begin_own_session();
  lane_.on_receive(Topic::lanes, std::bind_front(&Transport::take_lanes, this));
}

// Other sessions have odd ids.
void Transport::begin_own_session() {
  own_session_.value += 2;
  Secret secret;
  fill_secret(secret);
  tables_.add_session(self_, own_session_, secret);
  tables_.publish(as_peer_, {local_});
  tables_.set_generations(self_, tables_.generations());
  lane_.refresh_quietly();
}

Transport::Session* Transport::find_session(NodeId id) const {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : found->second.get();
}

bool Transport::on_stranger(const Route& route, ByteView packet, Instant now) {
  if (static_cast<wire::Kind>(packet[0]) == wire::Kind::handshake) return receive_flight(route, packet, now);
  confirm(packet, now);
  return false;
}

void Transport::on_heard(NodeId from, const Route& route, ByteView plain, Instant now) {
  Session* session = find_session(from);
  if (session == nullptr) return;
  session->path.on_heard(route.via, now);
  session->peer.last_heard = now;
  const bool has_moved =
      route.via == kDirect && session->peer.role == Role::site && route.endpoint != session->endpoint;
  if (has_moved) session->endpoint = route.endpoint;
  ByteView payload = plain.subspan(1);
  const auto ping = static_cast<wire::Control>(plain[0]) == wire::Control::ping
                        ? wire::take<wire::Ping>(payload)
                        : std::nullopt;
  if (ping) session->path.on_ping(*ping, now);
  if (ping || has_moved) publish(*session, now);
}

void Transport::on_report(const wire::Report& report, Instant /*now*/) {
  const SessionId broken{report.broken_session};
  if (broken == SessionId()) return;
  if (broken == own_session_) begin_own_session();
  end_sessions_if([&](const Session& session) { return session.agreement.session == broken; });
}

void Transport::publish(Session& session, Instant now) {
  session.path.describe(session.peer, now);
  tables_.publish(session.peer, {session.endpoint, session.path.send_path()});
}

void Transport::set_packet_lanes(size_t count) {
  assert(count <= kMaxPacketLanes && as_peer_.packet_lanes == 0);
  as_peer_.packet_lanes = count;
  tables_.publish(as_peer_, {local_});
  note_lanes_changed();
}

LaneTables Transport::open_lane(LaneId lane) {
  assert(lane != kMainLane);
  LaneTables tables = tables_.open_lane(lane);
  note_lanes_changed();
  return tables;
}

void Transport::close_lane(LaneId lane) {
  assert(lane != kMainLane);
  tables_.close_lane(lane);
  note_lanes_changed();
}

void Transport::note_lanes_changed() {
  lane_.refresh_quietly();
  lanes_changed_ = true;
  request_poll_();
}

// The message is the number of packet lanes in a byte, and then each lane's generation.
void Transport::tell_lanes(NodeId peer) {
  Bytes message{as_peer_.packet_lanes};
  for (const wire::U32 generation : tables_.generations())
    std::ranges::copy(wire::view(generation), std::back_inserter(message));
  lane_.send_message(peer, Topic::lanes, message);
}

void Transport::take_lanes(const Peer& from, ByteView payload) {
  Session* session = find_session(from.id);
  const auto packet_lanes = wire::take<std::uint8_t>(payload);
  if (session == nullptr || !packet_lanes || *packet_lanes > kMaxPacketLanes) return;
  std::vector<std::uint32_t> generations;
  while (const auto generation = wire::take<wire::U32>(payload)) generations.push_back(*generation);
  session->peer.packet_lanes = *packet_lanes;
  tables_.publish(session->peer, {session->endpoint, session->path.send_path()});
  tables_.set_generations(from.id, generations);
  lane_.refresh();
}

std::vector<Via> Transport::relays_towards(NodeId target) const {
  std::vector<Via> relays;
  for (const auto& [id, session] : sessions_) {
    const Peer& peer = session->peer;
    if (id != target && peer.role != Role::site && peer.reachable && !peer.relayed) relays.push_back(id);
  }
  // In a large mesh, each tick tries a different few.
  const auto turn = static_cast<std::uint64_t>(next_tick_.time_since_epoch().count());
  std::ranges::sort(relays, {}, [&](Via relay) { return Random(turn ^ relay.value)(); });
  relays.resize(std::min(relays.size(), kMaxRelaysTried));
  return relays;
}

void Transport::ping(Session& session, Instant now) {
  publish(session, now);
  const NodeId peer = session.peer.id;
  const wire::Ping ping = session.path.make_ping(*lane_.received_from(peer), now);
  std::vector<Via> paths;
  if (session.path.is_searching(now)) paths = relays_towards(peer);
  for (const Via always : {session.path.send_path(), kDirect}) {
    if (std::ranges::find(paths, always) == paths.end()) paths.push_back(always);
  }
  for (const Via via : paths) lane_.send_ping(peer, via, ping);
}

Instant Transport::poll(Instant now) {
  if (now >= next_tick_) {
    next_tick_ = now + kPingInterval;
    as_peer_.last_heard = now;
    tables_.publish(as_peer_, {local_});
    end_sessions_if([&](const Session& session) { return now - session.peer.last_heard > kSessionTimeout; });
    for (const auto& [id, session] : sessions_) ping(*session, now);
    dial_missing_peers(now);
  }
  if (std::exchange(lanes_changed_, false)) {
    for (const auto& [id, session] : sessions_) tell_lanes(id);
  }
  return std::min(next_tick_, lane_.poll(now).value_or(next_tick_));
}

}  // namespace seawall::mesh
