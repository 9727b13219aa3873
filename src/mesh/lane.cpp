#include "mesh/lane.hpp"

#include <cassert>

namespace seawall::mesh {
namespace {

using config::Role;
using Code = wire::Control;

/// How soon a lane with handlers for them learns of sessions on which nothing has come.
constexpr Duration kRefreshPeriod = 100ms;
/// And once nothing at all has come for this long, so that an idle shard seldom wakes.
constexpr Duration kIdleRefreshPeriod = 1s;
constexpr Duration kReportPeriod = 1s;

constexpr std::uint8_t byte(auto topic) {
  return static_cast<std::uint8_t>(topic);
}

}  // namespace

Lane::Lane(LaneTables tables, Shell shell, Control* control)
    : view_(std::move(tables)), shell_(std::move(shell)), control_(control) {
  view_.refresh();
}

const Peer* Lane::find_peer(NodeId id) const {
  return id == self() ? nullptr : find_lane(id);
}

const Peer* Lane::find_lane(Address address) const {
  const Remote* remote = view_.find(address);
  return remote == nullptr ? nullptr : &remote->peer;
}

std::vector<Peer> Lane::peers(Role role) const {
  std::vector<Peer> found;
  for (const NodeId id : view_.nodes()) {
    if (const Peer* peer = find_peer(id); peer != nullptr && peer->role == role) found.push_back(*peer);
  }
  return found;
}

void Lane::on_receive(Topic topic, Handler handler) {
  assert(!handler || !handlers_[byte(topic)]);
  handlers_[byte(topic)] = std::move(handler);
}

void Lane::refresh() {
  view_.refresh();
  if (!view_.has_new()) return;
  shell_.request_poll();
  for (const Address address : view_.take_new()) {
    const Peer* peer = find_lane(address);
    if (peer == nullptr) continue;
    if (address.lane == kMainLane && address.node != self()) {
      for (const SessionHandler& handler : session_handlers_) handler(*peer);
    }
    for (const SessionHandler& handler : lane_handlers_) handler(*peer);
  }
}

void Lane::send_datagram(Address to, Topic topic, ByteView payload) {
  if (payload.size() > kMaxDatagramBytes) return send_message(to, topic, payload);
  Remote* remote = view_.find(to);
  if (remote == nullptr) return;
  // Control datagrams travel alone: a repeat is sent to beat loss, and must not share its original's fate.
  if (topic != Topic::tunnel) return send_sealed(*remote, remote->route.via, byte(topic), {}, payload);
  view_.channel(*remote).bundle(payload, sender_for(*remote));
  mark_busy(*remote);
}

void Lane::send_message(Address to, Topic topic, ByteView payload) {
  if (Remote* remote = view_.find(to)) {
    view_.channel(*remote).queue_message(topic, payload);
    mark_busy(*remote);
  }
}

size_t Lane::backlog_bytes(Address to, Topic topic) const {
  const Remote* remote = view_.find(to);
  return remote == nullptr || !remote->channel ? 0 : remote->channel->backlog_bytes(topic);
}

void Lane::send_ping(NodeId to, Via via, const wire::Ping& ping) {
  if (Remote* remote = view_.find(to)) send_sealed(*remote, via, byte(Code::ping), wire::view(ping), {});
}

const ReplayWindow* Lane::received_from(NodeId peer) const {
  Remote* remote = view_.find(peer);
  return remote == nullptr ? nullptr : &view_.channel(*remote).received();
}

void Lane::mark_busy(Remote& remote) {
  if (!std::exchange(remote.is_busy, true)) busy_.push_back(remote.peer.address());
  shell_.request_poll();
}

void Lane::set_alarm(Remote& remote) {
  if (remote.next_flush >= remote.alarm) return;
  remote.alarm = remote.next_flush;
  alarms_.push({remote.alarm, remote.peer.address()});
}

// An alarm stays in the queue when its flush is put off or called off, and is corrected once it is first.
std::optional<Instant> Lane::next_alarm() {
  while (!alarms_.empty()) {
    const Alarm first = alarms_.top();
    Remote* remote = view_.find(first.address);
    const bool is_current = remote != nullptr && remote->alarm == first.due;
    if (is_current && remote->next_flush == first.due) return first.due;
    alarms_.pop();
    if (!is_current) continue;
    remote->alarm = Instant::max();
    set_alarm(*remote);
  }
  return std::nullopt;
}

Channel::SendControl Lane::sender_for(Remote& to) {
  return [this, &to](Code code, ByteView header, ByteView body) {
    send_sealed(to, to.route.via, byte(code), header, body);
  };
}

void Lane::send_sealed(Remote& to, Via via, std::uint8_t topic, ByteView header, ByteView body) {
  PacketBuffer buffer;
  transmit(to.peer.id, {to.route.endpoint, via}, view_.channel(to).seal(topic, header, body, buffer));
}

void Lane::transmit(NodeId to, const Route& route, ByteView packet) {
  if (route.via == kDirect) {
    if (route.endpoint.port != 0) shell_.transmit(route.endpoint, packet);
  } else if (Remote* relay = find_relay(route.via, packet)) {
    send_sealed(*relay, kDirect, byte(Code::relay_to), wire::view(wire::U32(to.value)), packet);
  }
}

// Main lanes relay for main lanes. The rest is spread over the relay's shards, each channel keeping to one.
Lane::Remote* Lane::find_relay(Via via, ByteView packet) {
  Remote* main = view_.find(via);
  const size_t lanes = lane().value + packet[wire::kLaneOffset];
  if (main == nullptr || lanes == 0 || main->peer.packet_lanes == 0) return main;
  Remote* shard = view_.find({via, packet_lane(lanes % main->peer.packet_lanes)});
  return shard != nullptr ? shard : main;
}

void Lane::prefetch(ByteView packet) const {
  const auto header = wire::take<wire::SealedHeader>(packet);
  const Remote* from = header ? view_.find({header->session}, {header->from_lane}) : nullptr;
  if (from != nullptr && from->channel) from->channel->prefetch_for(header->counter);
}

void Lane::receive(const Endpoint& from, ByteView packet, Instant now) {
  last_received_ = now;
  refresh();
  if (receive_packet({from, kDirect}, packet, now)) return;
  if (++counters_.rejected_packets == 1) shell_.request_poll();
}

bool Lane::receive_packet(const Route& route, ByteView packet, Instant now) {
  ByteView rest = packet;
  const auto header = wire::take<wire::SealedHeader>(rest);
  if (!header || packet.size() > wire::kMaxPacketBytes || header->to_lane != lane().value) return false;
  const auto find_sender = [&] {
    return header->kind == wire::Kind::sealed ? view_.find({header->session}, {header->from_lane}) : nullptr;
  };
  Remote* from = find_sender();
  if (from == nullptr) {
    const bool taken = control_ != nullptr && control_->on_stranger(route, packet, now);
    from = find_sender();
    if (from == nullptr) return taken;
  }
  // Only a node that has slept still has such a session. What has waited in its socket may be of any age.
  if (from->peer.id != self() && now - from->peer.last_heard > kSessionTimeout) return false;
  PacketBuffer buffer;
  const auto plain = view_.channel(*from).open(packet, buffer);
  if (!plain) return false;
  if (control_ != nullptr && from->peer.lane == kMainLane)
    control_->on_heard(from->peer.id, route, *plain, now);
  dispatch(*from, route.via, *plain, now);
  return true;
}

void Lane::dispatch(Remote& from, Via via, ByteView plain, Instant now) {
  Channel& channel = *from.channel;
  const ByteView payload = plain.subspan(1);
  switch (static_cast<Code>(plain[0])) {
    case Code::ping:
      return;
    case Code::segment:
      channel.on_segment(payload, now, [&](Topic topic, ByteView message) { deliver(from, topic, message); });
      return mark_busy(from);
    case Code::ack:
      channel.on_ack(payload, now);
      return mark_busy(from);
    case Code::bundle:
      return channel.on_bundle(payload, [&](ByteView datagram) { deliver(from, Topic::tunnel, datagram); });
    case Code::relay_to:
      if (via == kDirect && view_.node().role != Role::site) relay(payload);
      return;
    case Code::relayed_from:
      if (via == kDirect && from.peer.role != Role::site) receive_packet({.via = from.peer.id}, payload, now);
      return;
    case Code::report:
      if (control_ != nullptr && from.peer.id == self()) take_report(payload, now);
      return;
  }
  if (plain[0] < kTopicLimit) deliver(from, static_cast<Topic>(plain[0]), payload);
}

void Lane::deliver(const Remote& from, Topic topic, ByteView payload) const {
  if (from.peer.lane != kMainLane && !is_for_lanes(topic)) return;
  if (const Handler& handler = handlers_[byte(topic)]) handler(from.peer, payload);
}

void Lane::relay(ByteView payload) {
  const auto target = wire::take<wire::U32>(payload);
  if (!target || payload.size() <= wire::kLaneOffset) return;
  Remote* to = view_.find({NodeId{*target}, LaneId{payload[wire::kLaneOffset]}});
  if (to == nullptr) return;
  ++counters_.relayed_packets;
  send_sealed(*to, kDirect, byte(Code::relayed_from), {}, payload);
}

void Lane::take_report(ByteView payload, Instant now) {
  const auto report = wire::take<wire::Report>(payload);
  if (!report) return;
  counters_.rejected_packets += report->rejected_packets;
  counters_.relayed_packets += report->relayed_packets;
  control_->on_report(*report, now);
}

std::optional<Instant> Lane::report(SessionId broken, Instant now) {
  const bool has_counts = control_ == nullptr && counters_.rejected_packets + counters_.relayed_packets > 0;
  if (!has_counts && broken == SessionId()) return std::nullopt;
  Remote* main = view_.find(self());
  if (now >= next_report_ && main != nullptr) {
    const Counters counts = has_counts ? std::exchange(counters_, {}) : Counters();
    const wire::Report report{counts.rejected_packets, counts.relayed_packets, broken.value};
    send_sealed(*main, kDirect, byte(Code::report), wire::view(report), {});
  }
  if (now >= next_report_) next_report_ = now + kReportPeriod;
  return next_report_;
}

std::optional<Instant> Lane::poll(Instant now) {
  view_.free_ended();
  refresh();
  std::optional<Instant> next;
  const auto return_by = [&](std::optional<Instant> due) {
    if (due) next = std::min(*due, next.value_or(*due));
  };
  while (next_alarm().value_or(Instant::max()) <= now) {
    Remote& remote = *view_.find(alarms_.top().address);
    alarms_.pop();
    remote.alarm = Instant::max();
    if (!std::exchange(remote.is_busy, true)) busy_.push_back(remote.peer.address());
  }
  SessionId broken;
  std::erase_if(busy_, [&](Address address) {
    Remote* remote = view_.find(address);
    if (remote == nullptr || !remote->is_busy) return true;
    const auto due = remote->channel->flush(now, sender_for(*remote));
    remote->next_flush = due.value_or(Instant::max());
    set_alarm(*remote);
    if (due && remote->channel->is_pacing()) shell_.hurry(*due);
    remote->is_busy = remote->channel->is_broken();
    if (remote->is_busy) broken = remote->session;
    return !remote->is_busy;
  });
  return_by(next_alarm());
  return_by(report(broken, now));
  if (!session_handlers_.empty() || !lane_handlers_.empty())
    return_by(now + (now - last_received_ < kIdleRefreshPeriod ? kRefreshPeriod : kIdleRefreshPeriod));
  return next;
}

}  // namespace seawall::mesh
