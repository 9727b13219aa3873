#include "mesh/switchboard.hpp"

#include <cassert>

#include "mesh/run_id.hpp"

namespace seawall::mesh {
namespace {

using config::Role;
using wire::Control;

constexpr Duration kSessionTimeout = 10s;
constexpr size_t kMaxRelaysTried = 8;

constexpr std::uint8_t byte(auto topic) {
  return static_cast<std::uint8_t>(topic);
}

}  // namespace

Switchboard::Switchboard(identity::Profile profile, Shell shell)
    : profile_(std::move(profile)),
      shell_(std::move(shell)),
      self_(own_id(profile_)),
      run_(make_run(self_, secret_number())),
      own_address_(listening_endpoint(self_).address) {}

Session* Switchboard::find_session(NodeId id) const {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : found->second.get();
}

const Peer* Switchboard::find_peer(NodeId id) const {
  const Session* session = find_session(id);
  return session == nullptr ? nullptr : &session->peer();
}

std::vector<Peer> Switchboard::peers(Role role) const {
  std::vector<Peer> found;
  for (const auto& [id, session] : sessions_) {
    if (session->peer().role == role) found.push_back(session->peer());
  }
  std::ranges::sort(found, {}, &Peer::id);
  return found;
}

void Switchboard::on_receive(Topic topic, Handler handler) {
  assert(!handler || !handlers_[byte(topic)]);
  handlers_[byte(topic)] = std::move(handler);
}

void Switchboard::on_session(SessionHandler handler) {
  session_handlers_.push_back(std::move(handler));
}

void Switchboard::send_datagram(NodeId to, Topic topic, ByteView payload) {
  if (payload.size() > kMaxDatagramBytes) return send_message(to, topic, payload);
  Session* session = find_session(to);
  if (session == nullptr) return;
  // Control datagrams travel alone: a repeat is sent to beat loss, and must not share its original's fate.
  if (topic != Topic::tunnel)
    return send_sealed(*session, session->path().send_path(), byte(topic), {}, payload);
  session->bundle(payload, sender_for(*session));
  mark_busy(*session);
}

Session::SendControl Switchboard::sender_for(Session& session) {
  return [this, &session](Control control, ByteView header, ByteView body) {
    send_sealed(session, session.path().send_path(), byte(control), header, body);
  };
}

void Switchboard::send_message(NodeId to, Topic topic, ByteView payload) {
  if (Session* session = find_session(to)) {
    session->queue_message(topic, payload);
    mark_busy(*session);
  }
}

size_t Switchboard::backlog_bytes(NodeId to, Topic topic) const {
  const Session* session = find_session(to);
  return session == nullptr ? 0 : session->backlog_bytes(topic);
}

void Switchboard::mark_busy(const Session& session) {
  busy_.insert(session.peer().id);
  shell_.request_poll();
}

void Switchboard::send_sealed(Session& session, Via via, std::uint8_t topic, ByteView header, ByteView body) {
  PacketBuffer buffer;
  transmit(session.peer().id, {session.endpoint(), via}, session.seal(topic, header, body, buffer));
}

void Switchboard::transmit(NodeId to, const Route& route, ByteView packet) {
  if (route.via == kDirect) {
    if (route.endpoint.port != 0) shell_.transmit(route.endpoint, packet);
  } else if (Session* relay = find_session(route.via)) {
    send_sealed(*relay, kDirect, byte(Control::relay_to), wire::view(wire::U32(to.value)), packet);
  }
}

void Switchboard::receive(const Endpoint& from, ByteView packet, Instant now) {
  if (!receive_packet({from, kDirect}, packet, now)) ++counters_.rejected_packets;
}

bool Switchboard::receive_packet(const Route& route, ByteView packet, Instant now) {
  if (packet.empty() || packet.size() > wire::kMaxPacketBytes) return false;
  switch (static_cast<wire::Kind>(packet[0])) {
    case wire::Kind::sealed:
      return receive_sealed(route, packet, now);
    case wire::Kind::handshake:
      return receive_flight(route, packet, now);
  }
  return false;
}

bool Switchboard::receive_sealed(const Route& route, ByteView packet, Instant now) {
  ByteView rest = packet;
  const auto header = wire::take<wire::SealedHeader>(rest);
  if (!header) return false;
  const SessionId id{header->session};
  const auto known = sessions_by_id_.find(id);
  const auto attempt = known == sessions_by_id_.end() ? attempts_.find(id) : attempts_.end();
  Session* session = known != sessions_by_id_.end() ? known->second : nullptr;
  if (attempt != attempts_.end()) session = attempt->second.unconfirmed.get();
  if (session == nullptr) return false;
  // Only a node that has slept still has such a session. What has waited in its socket may be of any age.
  if (known != sessions_by_id_.end() && now - session->peer().last_heard > kSessionTimeout) return false;

  PacketBuffer buffer;
  const auto plain = session->open(packet, route.via, now, buffer);
  if (!plain) return false;
  if (route.via == kDirect && session->peer().role == Role::site) session->follow(route.endpoint);
  if (attempt != attempts_.end()) install(std::move(attempt->second.unconfirmed), now);
  dispatch(*session, route.via, *plain, now);
  return true;
}

void Switchboard::dispatch(Session& session, Via via, ByteView plain, Instant now) {
  ByteView payload = plain.subspan(1);
  switch (static_cast<Control>(plain[0])) {
    case Control::ping:
      return session.on_ping(payload, now);
    case Control::segment:
      session.on_segment(payload, [&](Topic topic, ByteView message) { deliver(session, topic, message); });
      return mark_busy(session);
    case Control::ack:
      session.on_ack(payload, now);
      return mark_busy(session);
    case Control::bundle:
      return session.on_bundle(payload,
                               [&](ByteView datagram) { deliver(session, Topic::tunnel, datagram); });
    case Control::relay_to:
      if (via == kDirect && profile_.self.role != Role::site) relay(session, payload);
      return;
    case Control::relayed_from:
      if (via == kDirect && session.peer().role != Role::site && wire::take<wire::U32>(payload)) {
        receive_packet({.via = session.peer().id}, payload, now);
      }
      return;
  }
  deliver(session, static_cast<Topic>(plain[0]), payload);
}

void Switchboard::deliver(const Session& session, Topic topic, ByteView payload) const {
  if (const Handler& handler = handlers_[byte(topic)]) handler(session.peer(), payload);
}

void Switchboard::relay(const Session& sender, ByteView payload) {
  const auto target = wire::take<wire::U32>(payload);
  Session* session = target ? find_session({*target}) : nullptr;
  if (session == nullptr) return;
  ++counters_.relayed_packets;
  send_sealed(*session, kDirect, byte(Control::relayed_from), wire::view(wire::U32(sender.peer().id.value)),
              payload);
}

std::vector<Via> Switchboard::relays_towards(NodeId target) const {
  std::vector<Via> relays;
  for (const auto& [id, session] : sessions_) {
    const Peer& peer = session->peer();
    if (id != target && peer.role != Role::site && peer.reachable && !peer.relayed) relays.push_back(id);
  }
  // In a large mesh, each tick tries a different few.
  const auto turn = static_cast<std::uint64_t>(next_tick_.time_since_epoch().count());
  std::ranges::sort(relays, {}, [&](Via relay) { return Random(turn ^ relay.value)(); });
  relays.resize(std::min(relays.size(), kMaxRelaysTried));
  return relays;
}

void Switchboard::ping(Session& session, Instant now) {
  const wire::Ping ping = session.make_ping(now);
  std::vector<Via> paths;
  if (session.path().is_searching(now)) paths = relays_towards(session.peer().id);
  for (const Via always : {session.path().send_path(), kDirect}) {
    if (std::ranges::find(paths, always) == paths.end()) paths.push_back(always);
  }
  for (const Via via : paths) send_sealed(session, via, byte(Control::ping), wire::view(ping), {});
}

Instant Switchboard::poll(Instant now) {
  if (now >= next_tick_) {
    next_tick_ = now + kPingInterval;
    end_sessions_if([&](const Session& session) {
      return session.is_broken() || now - session.peer().last_heard > kSessionTimeout;
    });
    for (const auto& [id, session] : sessions_) ping(*session, now);
    dial_missing_peers(now);
  }
  Instant next = next_tick_;
  absl::erase_if(busy_, [&](NodeId id) {
    Session* session = find_session(id);
    if (session == nullptr) return true;
    const auto due = session->flush(now, sender_for(*session));
    next = std::min(next, due.value_or(next));
    return !due;
  });
  return next;
}

}  // namespace seawall::mesh
