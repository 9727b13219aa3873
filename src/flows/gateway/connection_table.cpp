#include "flows/gateway/connection_table.hpp"

#include "flows/segments.hpp"
#include "flows/sequence.hpp"

namespace seawall::flows {
namespace {

constexpr Duration kGapBetweenResets = 1s;
/// A client that never speaks cannot confirm its reset.
constexpr int kResetsForTheSilent = 3;
/// Of the shard's part of `max_connections`, as is the next.
constexpr double kSilentShare = 0.25;
/// With more silent handshakes than this, each is probed less often, or a flood of them would be answered
/// twentyfold.
constexpr double kProbedShare = 0.02;
/// While the supervisor is paused. TCP sends the rest again.
constexpr size_t kMostHeld = 16384;

Handshake handshake_of(const packet::TcpPacket& first) {
  return {first.inbound_flow(), filter::Cookie(first.acknowledgement - 1), first.sequence - 1};
}

TcpState state_after(const Handshake& handshake, const packet::TcpPacket& first) {
  const filter::CookieOptions agreed = handshake.cookie.options();
  TcpState state{.flow = handshake.flow,
                 .acknowledged = handshake.cookie.value() + 1,
                 .received = handshake.client_isn + 1,
                 .mss = agreed.mss,
                 .sack = agreed.sack};
  if (agreed.window_scale != filter::kNoWindowScale) {
    state.client_scale = agreed.window_scale;
    state.our_scale = filter::kServerWindowScale;
  }
  state.client_window = std::uint32_t{first.window} << state.client_scale;
  if (first.options.timestamps) state.timestamp = handshake.cookie.timestamp();
  return state;
}

}  // namespace

ConnectionTable::ConnectionTable(mesh::Mesh& mesh, const config::MeshConfig& config, CookieChecker& keys,
                                 FlowReporter& reporter, size_t max_sockets, ShardEnd::Handlers handlers)
    : mesh_(mesh),
      config_(config),
      keys_(keys),
      reporter_(reporter),
      handlers_(std::move(handlers)),
      tcp_(max_sockets, std::bind_front(&ConnectionTable::send, this)),
      router_(mesh, config),
      stalls_(mesh, flows_, router_, std::bind_front(&HybridTcp::nudge, &tcp_)) {}

void ConnectionTable::handle_frame(NodeId sender, const Frame& frame, Instant now) {
  const NodeId site = router_.note_sender(sender);
  if (frame.kind == Frame::Kind::summons) return;
  ++counts_.packets_in;
  if (frame.kind == Frame::Kind::too_big) {
    // The kernel checks the quoted sequence number, and puts a floor under the MTU.
    if (const auto error = packet::parse_too_big(frame.ip); error && flows_.contains(error->flow))
      tcp_.receive_too_big(error->flow, frame.ip, now);
    return;
  }
  const auto segment = packet::parse_tcp(frame.ip);
  if (!segment) return;
  const WayIn way{site, frame.link};
  const auto known = flows_.find(segment->inbound_flow());
  const bool has_cookie = frame.kind == Frame::Kind::handshake || frame.kind == Frame::Kind::unrecorded;
  if (known != flows_.end() &&
      (has_cookie ? known->second.tracker.surely_fits(*segment) : known->second.tracker.fits(*segment))) {
    if (known->second.is_contested) note_still_in_use(known->second, *segment);
    known->second.way = way;
    known->second.tracker.note_inbound(*segment);
    stalls_.note_heard(known->first, known->second, *segment, now);
    tcp_.receive(*segment, frame.ip, now);
  } else if (has_cookie && (segment->flags & packet::kRst) == 0) {
    handle_handshake(way, frame, *segment, now);
  } else {
    handle_stray(way, frame.ip, *segment, now);
  }
}

void ConnectionTable::handle_stale_frame(NodeId sender, const Frame& frame, Instant now) {
  const auto segment = packet::parse_tcp(frame.ip);
  if (!segment) return;
  if (const auto known = flows_.find(segment->inbound_flow()); known != flows_.end())
    return stalls_.doubt(known->first, known->second, now);
  const Handshake handshake = handshake_of(*segment);
  if (keys_.signed_here(handshake) && !keys_.is_spent(handshake))
    keep_waiting(handshake, {router_.note_sender(sender), frame.link}, now);
}

// A client whose first segment was lost no longer bears a valid cookie, but still acknowledges it.
void ConnectionTable::handle_stray(WayIn way, ByteView ip, const packet::TcpPacket& segment, Instant now) {
  if (const auto found = silent_.find(segment.inbound_flow()); found != silent_.end()) {
    const Handshake handshake = found->second.handshake;
    if (found->second.resets == 0 && (segment.flags & (packet::kAck | packet::kRst)) == packet::kAck &&
        segment.acknowledgement == handshake.cookie.value() + 1 &&
        segment.sequence - handshake.client_isn - 2 < filter::kServerWindow) {
      return adopt(handshake, way, ip, segment, now);
    }
  }
  // Kept from the kernel, which would answer with a reset that the packet's real connection accepts.
  ++counts_.strays;
}

void ConnectionTable::handle_handshake(WayIn way, const Frame& frame, const packet::TcpPacket& segment,
                                       Instant now) {
  const Handshake handshake = handshake_of(segment);
  if (!keys_.signed_here(handshake)) return router_.disown(way, frame.ip);
  if (keys_.is_spent(handshake)) {
    ++counts_.replayed;
    // A client that missed its reset gets another. A late copy must not disturb the connection that it
    // opened.
    const auto known = flows_.find(handshake.flow);
    if (known != flows_.end() && known->second.cookie == handshake.cookie.value()) return;
    return router_.reply(way, reset_to_client(handshake.flow, segment.acknowledgement));
  }
  if (frame.kind == Frame::Kind::unrecorded) {
    silent_.erase(handshake.flow);
    return refuse(handshake, way);
  }
  if ((is_bare(segment) || find_in_use(handshake.flow) != nullptr) && keep_waiting(handshake, way, now))
    return;
  adopt(handshake, way, frame.ip, segment, now);
}

bool ConnectionTable::keep_waiting(const Handshake& handshake, WayIn way, Instant now) {
  const auto found = silent_.find(handshake.flow);
  if (found != silent_.end() && found->second.handshake.cookie.value() == handshake.cookie.value()) {
    return !found->second.probed;
  }
  // With no room to wait, nothing is lost: the client's first data bears the cookie again.
  if (silent_reminders_.size() < kSilentShare * connections_of_shard(mesh_, config_)) {
    silent_.insert_or_assign(handshake.flow, Silent{handshake, way, now});
    // With passthrough the client may be waiting for the server to speak, so it is probed at once.
    const auto service =
        std::ranges::find(config_.services, service_of(handshake.flow), &config::Service::endpoint);
    const bool may_listen = service != config_.services.end() && service->protocol == config::Protocol::tcp;
    silent_reminders_.emplace(now + (may_listen ? Duration() : StallWatch::kVisitPeriod),
                              Reminder{handshake.flow, handshake.cookie.value()});
    if (FlowState* holder = find_in_use(handshake.flow)) {
      holder->is_contested = true;
      router_.reply(holder->way, probe_to_client(handshake.flow, holder->cookie, holder->tracker.received()));
    }
  }
  return true;
}

FlowState* ConnectionTable::find_in_use(const packet::Flow& flow) {
  const auto known = flows_.find(flow);
  if (known == flows_.end() || !open_.contains(known->second.id)) return nullptr;
  return known->second.tracker.has_ended() ? nullptr : &known->second;
}

// Its client still has this connection, so the handshake that wants its ports was a guess.
void ConnectionTable::note_still_in_use(FlowState& state, const packet::TcpPacket& segment) {
  if ((segment.flags & packet::kRst) != 0 || !state.tracker.surely_fits(segment)) return;
  state.is_contested = false;
  if (const auto guess = silent_.extract(segment.inbound_flow())) keys_.spend(guess.mapped().handshake);
}

void ConnectionTable::adopt(const Handshake& handshake, WayIn way, ByteView ip,
                            const packet::TcpPacket& first, Instant now) {
  const packet::Flow& flow = handshake.flow;
  if (find_in_use(flow) != nullptr && now - silent_.at(flow).since < StallWatch::kAnswerTime) return;
  const auto silent = silent_.extract(flow);
  if (flows_.contains(flow)) evict(flow, now);
  const auto service = std::ranges::find(config_.services, service_of(flow), &config::Service::endpoint);
  const Caller caller{client_of(flow), static_cast<size_t>(service - config_.services.begin()), way.site};
  if (service == config_.services.end() || !handlers_.admit(caller)) return refuse(handshake, way);
  if (!keys_.spend(handshake)) return refuse(handshake, way);

  ++counts_.adopted;
  const FlowId id = last_id_ = last_id_.next();
  const std::uint32_t cookie = handshake.cookie.value();
  Tracker tracker(cookie, handshake.client_isn, now);
  tracker.note_inbound(first);
  FlowState& state = flows_.emplace(flow, FlowState{id, cookie, way, tracker}).first->second;
  const bool still_waits = !silent.empty() && first.sequence != handshake.client_isn + 1;
  stalls_.note_heard(flow, state, first, still_waits ? silent.mapped().since : now);
  open_.emplace(id, flow);
  reporter_.open(id, flow, cookie);
  handlers_.accept({id, caller, tcp_.open(state_after(handshake, first), now)});
  tcp_.receive(first, ip, now);
}

void ConnectionTable::refuse(const Handshake& handshake, WayIn way) {
  ++counts_.refused;
  keys_.spend(handshake);
  router_.reply(way, reset_to_client(handshake.flow, handshake.cookie.value() + 1));
}

// The socket's owner sees a reset too, and its own release() then finds nothing to do.
void ConnectionTable::abort(const packet::Flow& flow, Instant now) {
  end_socket(flow, now);
  FlowState& state = flows_.at(flow);
  state.tracker.note_our_reset(now);
  send_reset(flow, state);
  release(state.id, now);
}

// The client takes a reset only at its exact number, and may have had more than we saw it acknowledge. If it
// is between the two, its answer draws the right one from the kernel.
void ConnectionTable::send_reset(const packet::Flow& flow, const FlowState& state) {
  router_.reply(state.way, reset_to_client(flow, state.tracker.sent()));
  if (state.tracker.awaits_acknowledgement())
    router_.reply(state.way, reset_to_client(flow, state.tracker.acknowledged()));
}

void ConnectionTable::end_socket(const packet::Flow& flow, Instant now) {
  // If the first reset is a little behind, our TCP answers it with the exact number.
  for (int attempt = 0; attempt < 2; ++attempt) {
    tcp_.end(flow, flows_.at(flow).tracker.received(), now);
    pump(now);
  }
}

// The client has finished a new handshake on these ports, so it has forgotten the old connection.
void ConnectionTable::evict(const packet::Flow& flow, Instant now) {
  end_socket(flow, now);
  forget(flow);
}

void ConnectionTable::forget(const packet::Flow& flow) {
  const auto node = flows_.extract(flow);
  open_.erase(node.mapped().id);
  reporter_.close(flow, node.mapped().cookie);
}

void ConnectionTable::send(const packet::TcpPacket& segment, ByteView ip, Instant now) {
  const auto known = flows_.find(segment.outbound_flow());
  if (known == flows_.end()) return;
  ++counts_.packets_out;
  auto& [flow, state] = *known;
  if (state.tracker.note_outbound(segment, now)) stalls_.note_retransmission(flow, state, now);
  if (reporter_.is_published(state.id)) {
    router_.reply(state.way, ip);
  } else if (held_.size() < kMostHeld) {
    held_.push_back({state.id, state.way, Bytes(ip.begin(), ip.end())});
  }
}

void ConnectionTable::send_held() {
  std::erase_if(held_, [this](const Held& packet) {
    if (!reporter_.is_published(packet.id)) return false;
    router_.reply(packet.way, packet.ip);
    return true;
  });
}

void ConnectionTable::release(FlowId id, Instant now) {
  const auto node = open_.extract(id);
  if (node.empty()) return;
  closed_.add(node.mapped(), flows_.at(node.mapped()), now);
}

void ConnectionTable::tick(Instant now, double idle_share) {
  router_.reconsider();
  last_tick_ = now;
  tcp_.tick(now);
  for (const packet::Flow& flow : stalls_.tick(now, idle_share)) abort(flow, now);
  while (!silent_reminders_.empty() && silent_reminders_.begin()->first <= now) {
    const Reminder reminder = silent_reminders_.extract(silent_reminders_.begin()).mapped();
    if (const auto wait = revisit_silent(reminder, now)) silent_reminders_.emplace(now + *wait, reminder);
  }
  closed_.tick(now);
}

std::optional<Duration> ConnectionTable::revisit_silent(const Reminder& reminder, Instant now) {
  const auto found = silent_.find(reminder.flow);
  if (found == silent_.end() || found->second.handshake.cookie.value() != reminder.cookie)
    return std::nullopt;
  Silent& silent = found->second;
  if (!silent.probed || now - silent.since < kStallPatience) {
    silent.probed = true;
    // A program that has yet to ask how its connect() went would be told of a nudge's error, so a probe
    // follows at once, which clears it.
    if (now - silent.since >= StallWatch::kVisitPeriod + StallWatch::kAnswerTime)
      router_.nudge(silent.way,
                    segment_from_client(reminder.flow, packet::kAck, silent.handshake.client_isn + 1));
    router_.reply(silent.way,
                  probe_with_a_byte(reminder.flow, reminder.cookie, silent.handshake.client_isn + 1));
    const auto crowding =
        static_cast<int>(silent_.size() / (kProbedShare * connections_of_shard(mesh_, config_)));
    const Duration left = silent.since + kStallPatience - now;
    return left > Duration() ? std::min(StallWatch::kVisitPeriod * (1 + crowding), left) : kGapBetweenResets;
  }
  if (silent.resets == 0) {
    ++counts_.never_spoke;
    keys_.spend(silent.handshake);
  }
  router_.reply(silent.way, reset_to_client(reminder.flow, reminder.cookie + 1));
  if (++silent.resets < kResetsForTheSilent) return kGapBetweenResets;
  silent_.erase(found);
  return std::nullopt;
}

ClosedFlows::Handlers ConnectionTable::closing() {
  // The reset needs nothing from the way in, which may be full. Either answer to the probe settles it: a
  // reset confirms ours, and an ACK draws another from the kernel.
  const auto reset = [this](const packet::Flow& flow, const FlowState& state) {
    send_reset(flow, state);
    router_.reply(state.way, probe_to_client(flow, state.cookie, state.tracker.received()));
  };
  // A socket in TIME_WAIT would keep the client from using these ports again.
  const auto drop = [this](const packet::Flow& flow, const FlowState& state) {
    tcp_.end(flow, state.tracker.received(), last_tick_);
    forget(flow);
  };
  return {.reset = reset, .forget = drop};
}

}  // namespace seawall::flows
