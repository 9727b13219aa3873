#include "flows/gateway/connection_table.hpp"

#include "flows/segments.hpp"
#include "flows/sequence.hpp"

namespace seawall::flows {
namespace {

constexpr Duration kGapBetweenResets = 1s;
/// From a client's last packet behind a closed window, it is vouched for between these times. The second is
/// what Linux gives it by default.
constexpr Duration kReadersPause = 1s;
constexpr Duration kReadersPatience = 4min;
/// A client that never speaks cannot confirm its reset.
constexpr int kResetsForTheSilent = 3;
/// Of the shard's part of `max_connections`, as is the next.
constexpr double kSilentShare = 0.25;
/// With more silent handshakes than this, each is probed less often, or a flood of them would be answered
/// twentyfold.
constexpr double kProbedShare = 0.02;
/// Of `filter.flows`: what one source may hold at a gateway in silent handshakes, and in lingering flows when
/// crowded.
constexpr double kSourceShare = 1.0 / 64;
constexpr size_t kLeastSourceShare = 32;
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
                 .mss = fit_mss(agreed.mss, handshake.flow),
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
  // These do not show that their sender carries the traffic.
  if (frame.kind == Frame::Kind::exit) return router_.note_exit(sender, frame, now);
  if (frame.kind == Frame::Kind::dead_end) return router_.note_dead_end(sender, frame.link, now);
  if (frame.kind == Frame::Kind::short_of_cpu) return router_.note_shortage(sender, now);
  const NodeId site = router_.note_sender(sender);
  if (frame.kind == Frame::Kind::summons) return;
  if (frame.kind == Frame::Kind::rivalled) return handle_rivalled(frame.ip, now);
  ++counts_.packets_in;
  if (frame.kind == Frame::Kind::too_big) {
    // The kernel checks the quoted sequence number, and puts a floor under the MTU.
    const auto error = packet::parse_too_big(frame.ip);
    if (!error) return;
    if (flows_.contains(error->flow)) tcp_.receive_too_big(error->flow, frame.ip, now);
    return charge_stray({site, frame.link}, error->flow, now);
  }
  const auto segment = packet::parse_tcp(frame.ip);
  if (!segment) return;
  const WayIn way{site, frame.link};
  const packet::Flow flow = segment->inbound_flow();
  flows_.prefetch(flow);
  tcp_.prefetch(flow);
  const auto known = flows_.find(flow);
  const bool has_cookie = frame.kind == Frame::Kind::handshake || frame.kind == Frame::Kind::unrecorded;
  if (known != flows_.end() &&
      (has_cookie || known->second.ports_are_wanted ? known->second.tracker.surely_fits(*segment)
                                                    : known->second.tracker.fits(*segment))) {
    if (known->second.ports_are_wanted) note_still_in_use(known->second, *segment);
    stalls_.note_way(known->second, way);
    known->second.last_heard = now;
    known->second.rival = FlowState::Rival::none;
    const bool has_useless_bytes = known->second.tracker.has_useless_bytes(*segment);
    const bool has_news = known->second.tracker.note_inbound(*segment);
    if (has_news) known->second.last_progress = now;
    if (has_useless_bytes || !has_news) {
      charge_repeat(way, *known, frame.ip.size(), now);
    } else {
      known->second.junk.note_new_bytes(segment->payload.size());
    }
    stalls_.note_heard(known->first, known->second, *segment, now);
    return tcp_.receive(*segment, frame.ip, now);
  }
  if (known != flows_.end() && !has_cookie && known->second.tracker.is_late(*segment)) {
    ++counts_.strays;
    return charge_repeat(way, *known, frame.ip.size(), now);
  }
  charge_stray(way, flow, now);
  if (known != flows_.end() && known->second.rival != FlowState::Rival::none)
    known->second.rival = FlowState::Rival::heard;
  if (has_cookie && (segment->flags & packet::kRst) == 0) {
    handle_handshake(way, frame, *segment, now);
  } else {
    handle_stray(way, frame.ip, *segment, now);
  }
}

void ConnectionTable::charge_repeat(WayIn way, FlowStates::value_type& entry, size_t bytes, Instant now) {
  auto& [flow, state] = entry;
  const Position position = state.tracker.position();
  if (state.junk.note_repeat(bytes, position, now)) router_.throttle(way, flow, position);
}

void ConnectionTable::charge_stray(WayIn way, const packet::Flow& flow, Instant now) {
  if (const auto known = flows_.find(flow); known != flows_.end()) {
    if (known->second.junk.note_stray(now)) router_.throttle(way, flow, known->second.tracker.position());
  } else if (const auto silent = silent_.find(flow);
             silent != silent_.end() && silent->second.junk.note_stray(now)) {
    const Handshake& handshake = silent->second.handshake;
    router_.throttle(way, flow, {handshake.client_isn + 1, handshake.cookie.value() + 1});
  }
}

// The rival's gateway may have died before it told us, and our flow keeps sites from resetting its client.
// Anyone can forge a stray segment, so that alone shows no rival.
void ConnectionTable::handle_rivalled(ByteView ip, Instant now) {
  const auto segment = packet::parse_tcp(ip);
  const auto known = segment ? flows_.find(segment->inbound_flow()) : flows_.end();
  if (known != flows_.end() && !known->second.tracker.fits(*segment) &&
      !known->second.tracker.is_late(*segment))
    contest(known->first, now);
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
    take_silent(handshake.flow);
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
  // So many from one source are no lucky forgeries. Once open, admission charges them to their source.
  const auto held = silent_by_source_.find(source_of(handshake.flow));
  FlowState* holder = find_in_use(handshake.flow);
  if (held != silent_by_source_.end() && held->second >= source_share() && holder == nullptr) return false;
  // With no room to wait, nothing is lost: the client's first data bears the cookie again. But on the ports
  // of an open connection that data must wait too, so such handshakes have as much room again.
  const double room = (holder != nullptr ? 2 : 1) * kSilentShare * connections_of_shard(mesh_, config_);
  if (silent_reminders_.size() < room) {
    if (silent_.insert_or_assign(handshake.flow, Silent{handshake, way, now}).second)
      ++silent_by_source_[source_of(handshake.flow)];
    // With passthrough the client may be waiting for the server to speak, so it is probed at once.
    const config::Service* service = config_.find_service(service_of(handshake.flow));
    const bool may_listen = service != nullptr && service->protocol == config::Protocol::tcp;
    silent_reminders_.emplace(now + (may_listen ? Duration() : StallWatch::kVisitPeriod),
                              Reminder{handshake.flow, handshake.cookie.value()});
    if (holder != nullptr) {
      holder->ports_are_wanted = true;
      router_.reply(holder->way, probe_to_client(handshake.flow, holder->cookie, holder->tracker.received()));
    }
  }
  return true;
}

std::optional<ConnectionTable::Silent> ConnectionTable::take_silent(const packet::Flow& flow) {
  const auto node = silent_.extract(flow);
  if (node.empty()) return std::nullopt;
  if (--silent_by_source_.at(source_of(flow)) == 0) silent_by_source_.erase(source_of(flow));
  return node.mapped();
}

// A source's flows are spread over all shards.
size_t ConnectionTable::source_share() const {
  const auto share = std::max(kLeastSourceShare, static_cast<size_t>(kSourceShare * config_.filter.flows));
  return (share - 1) / mesh_.find_lane(mesh_.self())->packet_lanes + 1;
}

FlowState* ConnectionTable::find_in_use(const packet::Flow& flow) {
  const auto known = flows_.find(flow);
  if (known == flows_.end() || !open_.contains(known->second.id)) return nullptr;
  return known->second.tracker.has_ended() ? nullptr : &known->second;
}

// Its client still has this connection, so the handshake that wants its ports was a guess.
void ConnectionTable::note_still_in_use(FlowState& state, const packet::TcpPacket& segment) {
  if ((segment.flags & packet::kRst) != 0) return;
  state.ports_are_wanted = false;
  if (const auto guess = take_silent(segment.inbound_flow())) keys_.spend(guess->handshake);
}

void ConnectionTable::adopt(const Handshake& handshake, WayIn way, ByteView ip,
                            const packet::TcpPacket& first, Instant now) {
  const packet::Flow& flow = handshake.flow;
  if (find_in_use(flow) != nullptr && now - silent_.at(flow).since < StallWatch::kAnswerTime) return;
  const auto silent = take_silent(flow);
  // The client has finished a new handshake on these ports, so it has forgotten any old connection.
  if (flows_.contains(flow)) evict(flow, now);
  const config::Service* service = config_.find_service(service_of(flow));
  if (service == nullptr) return refuse(handshake, way);
  const Caller caller{client_of(flow), static_cast<size_t>(service - config_.services.data()), way.site};
  if (!handlers_.admit(caller) || !keys_.spend(handshake)) return refuse(handshake, way);

  ++counts_.adopted;
  const FlowId id = last_id_ = last_id_.next();
  const std::uint32_t cookie = handshake.cookie.value();
  Tracker tracker(cookie, handshake.client_isn, now);
  tracker.note_inbound(first);
  FlowState& state = add_open(flow, {id, cookie, way, tracker});
  state.last_heard = now;
  const bool still_waits = silent && first.sequence != handshake.client_isn + 1;
  stalls_.note_heard(flow, state, first, still_waits ? silent->since : now);
  reporter_.open(id, flow, cookie);
  handlers_.accept({id, caller, tcp_.open(state_after(handshake, first), now)});
  tcp_.receive(first, ip, now);
}

FlowState& ConnectionTable::add_open(const packet::Flow& flow, const FlowState& state) {
  FlowStates::value_type& entry = *flows_.emplace(flow, state).first;
  open_.emplace(entry.second.id, &entry);
  stalls_.watch(entry);
  return entry.second;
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

void ConnectionTable::evict(const packet::Flow& flow, Instant now) {
  end_socket(flow, now);
  forget(flow);
}

// Sites drop what a forgotten flow's client sends, so this is the last chance to tell it.
void ConnectionTable::dismiss(const packet::Flow& flow, Instant now) {
  if (const FlowState& state = flows_.at(flow); !state.tracker.client_has_left()) send_reset(flow, state);
  evict(flow, now);
}

void ConnectionTable::forget(const packet::Flow& flow) {
  const auto node = flows_.extract(flow);
  if (open_.erase(node.mapped().id) == 0) closed_.remove(flow, node.mapped());
  reporter_.close(flow, node.mapped().cookie);
}

void ConnectionTable::send(const packet::TcpPacket& segment, ByteView ip, Instant now) {
  flows_.prefetch(segment.outbound_flow());  // its control byte and its slot together
  const auto known = flows_.find(segment.outbound_flow());
  if (known == flows_.end()) return;
  ++counts_.packets_out;
  auto& [flow, state] = *known;
  if (state.tracker.note_outbound(segment, now)) {
    stalls_.note_retransmission(flow, state, now);
    if (!state.tracker.client_has_room()) vouch_for_reader(flow, state, now);
  }
  if (reporter_.is_published(state.id)) {
    const bool is_delayed_ack = is_in_tcp_tick_ && segment.flags == packet::kAck && segment.payload.empty();
    // An ended flow may be forgotten meanwhile, and an empty shard seldom ticks.
    const bool can_wait = is_delayed_ack && !state.tracker.has_ended();
    router_.reply(state.way, ip, can_wait ? Urgency::soon : Urgency::now);
  } else if (held_.size() < kMostHeld) {
    held_.push_back({state.id, state.way, Bytes(ip.begin(), ip.end())});
  }
}

void ConnectionTable::vouch_for_reader(const packet::Flow& flow, const FlowState& state, Instant now) {
  const Duration silence = now - state.last_heard;
  if (silence < kReadersPause || silence > kReadersPatience || state.tracker.has_ended()) return;
  tcp_.repeat_closed_window(flow, state.tracker.received(), state.tracker.acknowledged());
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
  auto& [flow, state] = *node.mapped();
  state.closed = now;
  closed_.add(flow, state);
}

// Gateways share no order, so only the client can say which of two claims is the later.
void ConnectionTable::contest(const packet::Flow& flow, Instant now) {
  const auto found = flows_.find(flow);
  if (found == flows_.end() || found->second.rival != FlowState::Rival::none) return;
  found->second.rival = FlowState::Rival::claimed;
  found->second.contested = now;
  stalls_.doubt(flow, found->second, now);
  contested_reminders_.emplace(now + kShortPatience, Reminder{flow, found->second.cookie});
}

void ConnectionTable::make_room(size_t excess, Instant now) {
  for (const packet::Flow& flow : closed_.choose(excess, source_share(), now)) dismiss(flow, now);
}

// What was sent through their site in its last second is lost, and no acknowledgement will come to say so.
void ConnectionTable::help_stranded(Instant now) {
  std::vector<std::uint64_t> ids;
  for (const packet::Flow& flow : stalls_.take_stranded()) {
    tcp_.retransmit_all(flow, now);
    if (const FlowState* state = find_in_use(flow)) ids.push_back(state->id.value);
  }
  if (!ids.empty()) handlers_.on_stranded(std::move(ids), now + kStallPatience);
}

void ConnectionTable::tick(Instant now, double idle_share) {
  router_.reconsider(now);
  is_in_tcp_tick_ = true;
  tcp_.tick(now);
  is_in_tcp_tick_ = false;
  for (const packet::Flow& flow : stalls_.tick(now, idle_share)) abort(flow, now);
  help_stranded(now);
  const auto revisit_due = [this, now](auto& reminders, auto revisit) {
    while (!reminders.empty() && reminders.begin()->first <= now) {
      const Reminder reminder = reminders.extract(reminders.begin()).mapped();
      if (const auto wait = (this->*revisit)(reminder, now)) reminders.emplace(now + *wait, reminder);
    }
  };
  revisit_due(silent_reminders_, &ConnectionTable::revisit_silent);
  revisit_due(contested_reminders_, &ConnectionTable::revisit_contested);
  closed_.tick(now);
  router_.end_tick();
}

std::optional<Duration> ConnectionTable::revisit_silent(const Reminder& reminder, Instant now) {
  const auto found = silent_.find(reminder.flow);
  if (found == silent_.end() || found->second.handshake.cookie.value() != reminder.cookie)
    return std::nullopt;
  Silent& silent = found->second;
  if (!silent.probed || now - silent.since < kShortPatience) {
    silent.probed = true;
    // A program that has yet to ask how its connect() went would be told of a nudge's error, so a probe
    // follows at once, which clears it.
    const Duration waited = now - silent.since;
    if (waited >= StallWatch::kVisitPeriod + StallWatch::kAnswerTime && stalls_.may_nudge(waited, now))
      router_.nudge(silent.way,
                    segment_from_client(reminder.flow, packet::kAck, silent.handshake.client_isn + 1));
    router_.reply(silent.way,
                  probe_with_a_byte(reminder.flow, reminder.cookie, silent.handshake.client_isn + 1));
    const auto crowding =
        static_cast<int>(silent_.size() / (kProbedShare * connections_of_shard(mesh_, config_)));
    const Duration left = silent.since + kShortPatience - now;
    return left > Duration() ? std::min(StallWatch::kVisitPeriod * (1 + crowding), left) : kGapBetweenResets;
  }
  if (silent.resets == 0) {
    ++counts_.never_spoke;
    keys_.spend(silent.handshake);
  }
  router_.reply(silent.way, reset_to_client(reminder.flow, reminder.cookie + 1));
  if (++silent.resets < kResetsForTheSilent) return kGapBetweenResets;
  take_silent(reminder.flow);
  return std::nullopt;
}

std::optional<Duration> ConnectionTable::revisit_contested(const Reminder& reminder, Instant now) {
  const auto found = flows_.find(reminder.flow);
  if (found == flows_.end() || found->second.cookie != reminder.cookie) return std::nullopt;
  const FlowState& state = found->second;
  if (now - state.contested < kShortPatience) return std::nullopt;  // a later contest has its own reminder
  // Silence proves nothing: the client's network or its site may be out, and the rival the older one.
  if (state.rival == FlowState::Rival::claimed && !state.tracker.has_ended()) return 1s;
  if (state.rival != FlowState::Rival::none) dismiss(reminder.flow, now);
  return std::nullopt;
}

ClosedFlows::Handlers ConnectionTable::closing() {
  // The reset needs nothing from the way in, which may be full. Either answer to the probe settles it: a
  // reset confirms ours, and an ACK draws another from the kernel.
  const auto reset = [this](const packet::Flow& flow, const FlowState& state, Link link) {
    send_reset(flow, state);
    router_.reply({state.way.site, link}, probe_to_client(flow, state.cookie, state.tracker.received()));
  };
  const auto drop = [this](const packet::Flow& flow, const FlowState& state, Instant now) {
    if (!state.tracker.client_has_left()) send_reset(flow, state);
    // A socket in TIME_WAIT would keep the client from using these ports again.
    tcp_.end(flow, state.tracker.received(), now);
    forget(flow);
  };
  return {.reset = reset, .forget = drop};
}

}  // namespace seawall::flows
