#include "flows/site/site_logic.hpp"

#include "flows/directory/copies.hpp"
#include "flows/segments.hpp"
#include "flows/site/split.hpp"

namespace seawall::flows {
namespace {

/// Outlasts the wait for a verdict on a gateway that never confirms, and a gateway's for a silent handshake.
constexpr Duration kProvisionalLife = 22s;
/// Outlasts the longest gap between retransmissions, 120 s.
constexpr int kMostRenewals = 5;
constexpr size_t kMostProvisional = size_t{1} << 20;
/// How long a starting site waits for gateways that do not answer.
constexpr Duration kRollCall = 3s;
/// Of Edge::flow_fullness(). At 1, SYNs are refused, and handshakes that were under way have a little more.
constexpr double kRefuseHandshakesAt = 1.02;
/// Leaves room for the rush of clients that follows a restart.
constexpr double kForgetDeadFlowsAt = 0.8;
constexpr std::uint8_t kReplyTtl = 64;

/// A middlebox may have raised the MSS on its way to the client. Only the first piece bears the cookie.
void send_segment(mesh::Mesh& mesh, NodeId gateway, const Frame& frame, const packet::TcpPacket& segment) {
  if (frame.ip.size() <= kMaxPacketBytes) return send_frame(mesh, gateway, frame);
  Frame::Kind kind = frame.kind;
  for (const Bytes& piece : split_segment(frame.ip, segment, kMaxPacketBytes))
    send_frame(mesh, gateway, {std::exchange(kind, Frame::Kind::segment), frame.link, piece});
}

}  // namespace

SiteLogic::SiteLogic(mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge,
                     ArrivalHandler on_arrival, Instant now)
    : mesh_(mesh),
      config_(config),
      edge_(edge),
      on_arrival_(std::move(on_arrival)),
      directory_(
          [this](const packet::Flow& flow, const Claim& claim, bool added) { follow(flow, claim, added); }),
      subscriber_(mesh, config, directory_),
      roster_(mesh, config, directory_, edge),
      undertaker_(mesh.self(), config, directory_, roster_, recent_, edge),
      started_(now) {}

void SiteLogic::handle_packet(const filter::CleanPacket& packet, Instant now) {
  if (packet.verdict == filter::Verdict::too_big) {
    const auto error = packet::parse_too_big(packet.ip);
    for (const Claim& claim : error ? find(packet.flow) : Claims()) {
      if (const Directory::Run* run = directory_.find_run(claim.run))
        send_frame(mesh_, run->gateway, {Frame::Kind::too_big, packet.link, packet.ip});
    }
    return;
  }
  const auto segment = packet::parse_tcp(packet.ip);
  if (!segment) return;
  if (packet.verdict == filter::Verdict::unknown_flow) return handle_stray(packet.link, *segment, now);
  const bool has_cookie = packet.verdict == filter::Verdict::handshake;
  const Frame frame{has_cookie ? Frame::Kind::handshake : Frame::Kind::segment, packet.link, packet.ip};
  Claims claims = find(packet.flow);
  std::ranges::sort(claims, {},
                    [&](const Claim& claim) { return claim.distance_to(segment->acknowledgement); });
  if (has_cookie && (claims.empty() || !may_own(claims.front(), segment->acknowledgement))) {
    begin_flow(frame, *segment, {}, now);
  } else if (claims.empty()) {
    ++counts_.unowned;
  } else if (has_cookie || claims.size() == 1 || is_opening(packet.flow, segment->acknowledgement)) {
    deliver(claims.front(), frame, *segment, now);
  } else {
    deliver_to_rivals(claims, frame, *segment, now);
  }
}

void SiteLogic::handle_stray(Link link, const packet::TcpPacket& segment, Instant now) {
  const packet::Flow flow = segment.inbound_flow();
  if (!caught_up_ || !find(flow).empty() || !orphans_.recognise(segment, now)) return;
  ++counts_.reset;
  edge_.send(reset_to_client(flow, segment.acknowledgement), link);
}

Claims SiteLogic::find(const packet::Flow& flow) const {
  Claims claims = directory_.find(flow);
  if (const auto fresh = provisional_.find(flow); fresh != provisional_.end())
    claims.push_back(fresh->second);
  return claims;
}

// It belongs to the latest handshake here. If that gateway dies before it publishes, no rival ever gives way.
bool SiteLogic::is_opening(const packet::Flow& flow, std::uint32_t acknowledgement) const {
  const auto fresh = provisional_.find(flow);
  return fresh != provisional_.end() && fresh->second.distance_to(acknowledgement) == 0;
}

// Only a gateway can tell whether a segment is its own, so each that may still hold the connection gets it.
void SiteLogic::deliver_to_rivals(const Claims& nearest_first, const Frame& frame,
                                  const packet::TcpPacket& segment, Instant now) {
  packet::TcpPacket headers = segment;
  headers.payload = {};
  const Bytes notice = packet::build_tcp(headers);
  absl::InlinedVector<RunId, 2> served;
  for (const Claim& claim : nearest_first) {
    if (is_gone(roster_.fate(claim.run)) || std::ranges::count(served, claim.run) > 0) continue;
    const NodeId gateway = directory_.find_run(claim.run)->gateway;
    send_frame(mesh_, gateway, {Frame::Kind::rivalled, frame.link, notice});
    if (served.empty()) {
      deliver(claim, frame, segment, now);
    } else {
      send_segment(mesh_, gateway, frame, segment);
    }
    served.push_back(claim.run);
  }
  if (served.empty()) deliver(nearest_first.front(), frame, segment, now);
}

// A valid cookie on known ports is a client using them again or, once in millions of packets, chance. Only
// the known flow's gateway can tell, so it gets the packet first and hands back what is not its own.
bool SiteLogic::may_own(const Claim& claim, std::uint32_t acknowledgement) const {
  return claim.distance_to(acknowledgement) == 0 || roster_.fate(claim.run) == Fate::alive;
}

// The gateway does the refusing, since another site may have passed it the same handshake, or may yet.
void SiteLogic::begin_flow(Frame frame, const packet::TcpPacket& segment, RunId disowner, Instant now) {
  const packet::Flow flow = segment.inbound_flow();
  const filter::Cookie cookie(segment.acknowledgement - 1);
  const auto run = roster_.issuer(cookie, flow, segment.sequence - 1);
  if (!run || *run == disowner) {
    ++counts_.unowned;
    return;
  }
  const Claim claim{*run, cookie.value()};
  if (!record(flow, claim, now)) {
    ++counts_.table_full;
    frame.kind = Frame::Kind::unrecorded;
  }
  deliver(claim, frame, segment, now);
}

bool SiteLogic::record(const packet::Flow& flow, const Claim& claim, Instant now) {
  const double fullness = edge_.flow_fullness();
  if (fullness >= kRefuseHandshakesAt) return false;
  if (expiries_.size() >= kMostProvisional) return true;  // it gets its entry when the gateway publishes it
  if (!edge_.add_flow(flow)) return false;
  provisional_.insert_or_assign(flow, claim);
  expiries_.push_back({now + kProvisionalLife, flow, claim.cookie});
  if (fullness < 1 && edge_.flow_fullness() >= 1) refresh(now);
  return true;
}

void SiteLogic::deliver(const Claim& claim, const Frame& frame, const packet::TcpPacket& segment,
                        Instant now) {
  const packet::Flow flow = segment.inbound_flow();
  const bool acknowledges = (segment.flags & (packet::kAck | packet::kRst)) == packet::kAck;
  if (is_gone(roster_.fate(claim.run))) {
    if (!acknowledges) return;
    ++counts_.reset;
    return edge_.send(reset_to_client(flow, segment.acknowledgement), frame.link);
  }
  ++counts_.forwarded;
  send_segment(mesh_, directory_.find_run(claim.run)->gateway, frame, segment);
  if (acknowledges && (frame.kind != Frame::Kind::segment || segment.payload.empty())) {
    // It proves no client yet, or may only answer a probe, so steering is not told.
    recent_.note(flow, claim, segment.acknowledgement, frame.link, Instant());
  } else if (acknowledges && recent_.note(flow, claim, segment.acknowledgement, frame.link, now)) {
    on_arrival_({IpAddress::from_v4(flow.client), frame.link});
  }
}

void SiteLogic::ask_for_replies() {
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway))
    send_frame(mesh_, gateway.id, {Frame::Kind::summons});
}

void SiteLogic::handle_session(const mesh::Peer& peer, Instant now) {
  subscriber_.handle_session(peer, now);
  roster_.handle_session(peer);
}

void SiteLogic::handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now) {
  if (topic == mesh::Topic::tunnel) {
    if (const auto frame = parse_frame(payload)) handle_frame(from, *frame, now);
  } else if (topic == mesh::Topic::directory) {
    const auto message = mesh::decode<v1::DirectoryMessage>(payload);
    if (!message || from.role != config::Role::gateway) return;
    if (const RunId id{message->subscribe().run()};
        message->has_subscribe() && directory_.find_run(id) != nullptr)
      send_snapshot(mesh_, from.id, id, *directory_.find_run(id), now);
    subscriber_.handle(from, *message, now);
    if (message->update().has_keys() || message->update().ends_snapshot() ||
        message->update().has_ended_ms_ago())
      refresh(now);
  } else if (const auto message = mesh::decode<v1::GatewayMessage>(payload)) {
    roster_.handle(from, *message, now);
    if (message->has_beacon()) refresh(now);
  }
}

void SiteLogic::handle_frame(const mesh::Peer& from, const Frame& frame, Instant now) {
  if (from.role != config::Role::gateway) return;
  const auto segment = packet::parse_tcp(frame.ip);
  if (frame.kind == Frame::Kind::reply && segment) return send_reply(from.run, frame, *segment);
  if (frame.kind == Frame::Kind::nudge && segment) return send_nudge(frame.link, *segment);
  if (frame.kind != Frame::Kind::disowned || !segment) {
    ++counts_.replies_withheld;
    return;
  }
  begin_flow({Frame::Kind::handshake, frame.link, frame.ip}, *segment, from.run, now);
}

// Only TCP from a service goes out, and its header says nothing of the path behind this site.
void SiteLogic::send_reply(RunId sender, const Frame& frame, const packet::TcpPacket& segment) {
  if (!segment.ip.options.empty() || !may_answer(segment.outbound_flow())) {
    ++counts_.replies_withheld;
    return;
  }
  ++counts_.replies;
  recent_.note_reply(segment, sender, frame.link);
  // A refused handshake is never published, and would keep its entry for as long as a silent one.
  if ((segment.flags & packet::kRst) != 0 && provisional_.contains(segment.outbound_flow()))
    follow(segment.outbound_flow(), {.cookie = segment.sequence - 1}, false);
  if (segment.ip.ttl == kReplyTtl) return edge_.send(frame.ip, frame.link);
  Bytes copy(frame.ip.begin(), frame.ip.end());
  reinterpret_cast<packet::Ipv4Header*>(copy.data())->ttl = kReplyTtl;
  packet::set_checksums(copy);
  edge_.send(copy, frame.link);
}

// The site writes the message itself, so that a gateway chooses only the flow and the sequence number.
void SiteLogic::send_nudge(Link link, const packet::TcpPacket& missing) {
  const packet::Flow flow = missing.inbound_flow();
  if (!may_answer(flow)) {
    ++counts_.replies_withheld;
    return;
  }
  ++counts_.replies;
  edge_.send(nudge_about(segment_from_client(flow, packet::kAck, missing.sequence)), link);
}

// The connections of a service that has been moved or removed are still owed their answers and their end.
bool SiteLogic::may_answer(const packet::Flow& flow) const {
  const Endpoint service = service_of(flow);
  if (std::ranges::count(config_.services, service, &config::Service::endpoint) > 0) return true;
  const auto holds_it = [&](const Prefix& prefix) { return prefix.contains(service.address); };
  return std::ranges::any_of(config_.prefixes, holds_it) && !find(flow).empty();
}

void SiteLogic::follow(const packet::Flow& flow, const Claim& claim, bool added) {
  if (added) admit(flow);
  drop_provisional(flow, claim.cookie);
  if (!added && find(flow).empty()) edge_.remove_flow(flow);
}

void SiteLogic::admit(const packet::Flow& flow) {
  if (edge_.add_flow(flow)) return;
  ++counts_.table_full;
  if (left_out_.size() < kMostProvisional) left_out_.push_back(flow);
}

void SiteLogic::drop_provisional(const packet::Flow& flow, std::uint32_t cookie) {
  const auto found = provisional_.find(flow);
  if (found != provisional_.end() && found->second.cookie == cookie) provisional_.erase(found);
}

void SiteLogic::tick(Instant now) {
  for (; !expiries_.empty() && expiries_.front().due <= now; expiries_.pop_front()) {
    expire(expiries_.front(), now);
  }
  make_room();
  subscriber_.tick(now);
  if (now >= next_offer_) offer_copies(now);
  if (now >= next_dead_ends_) tell_dead_ends(now);
  refresh(now);
  undertaker_.tick(now);
  recent_.tick(now);
  orphans_.tick(now);
}

// A client that waits for its answer sends nothing, so its gateway would never learn of another way.
void SiteLogic::tell_dead_ends(Instant now) {
  next_dead_ends_ = now + 500ms;
  for (const Link link : edge_.dead_ends()) {
    for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway))
      send_frame(mesh_, gateway.id, {Frame::Kind::dead_end, link});
  }
}

void SiteLogic::offer_copies(Instant now) {
  next_offer_ = now + kOfferPeriod;
  const v1::DirectoryMessage offer = make_offer(mesh_, directory_, now);
  if (!offer.has_offer()) return;
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway)) {
    if (gateway.reachable)
      mesh_.send_message(gateway.id, mesh::Topic::directory, as_bytes(offer.SerializeAsString()));
  }
}

// A gateway that is out of reach could not confirm the flow, and its client may yet be owed a reset.
void SiteLogic::expire(Expiry expiry, Instant now) {
  const auto found = provisional_.find(expiry.flow);
  if (found == provisional_.end() || found->second.cookie != expiry.cookie) return;
  if (roster_.fate(found->second.run) == Fate::alive || ++expiry.renewals > kMostRenewals)
    return follow(expiry.flow, {.cookie = expiry.cookie}, false);
  expiry.due = now + kProvisionalLife;
  expiries_.push_back(expiry);
}

// A forgotten flow's client can no longer be reset, so no more go than must, and those first whose clients
// have had longest to hear. A dead gateway with no session sends a fresh snapshot if it ever wakes.
void SiteLogic::make_room() {
  constexpr size_t kMostInATick = 20'000;
  const auto is_settled = [this](const packet::Flow& flow) {
    return find(flow).empty() || edge_.add_flow(flow);
  };
  const size_t count = std::min(left_out_.size(), kMostInATick);
  std::vector<packet::Flow> batch(left_out_.end() - count, left_out_.end());
  left_out_.resize(left_out_.size() - count);
  std::erase_if(batch, is_settled);
  // Enough to stay ahead of the connections that a tick brings.
  const size_t ahead =
      edge_.flow_fullness() < kForgetDeadFlowsAt
          ? 0
          : std::min({directory_.size() / 20 + 1, kMostInATick, roster_.excess_gone_flows()});
  const auto is_expendable = [this](RunId id, const Directory::Run& run) {
    return run.ended || (roster_.fate(id) == Fate::dead && mesh_.find_peer(run.gateway) == nullptr);
  };
  directory_.forget(is_expendable, std::max(batch.size(), ahead));
  std::erase_if(batch, is_settled);
  left_out_.insert(left_out_.end(), batch.begin(), batch.end());
}

void SiteLogic::refresh(Instant now) {
  roster_.refresh(now);
  if (caught_up_) return;
  size_t usable = 0;
  size_t awaited = 0;
  for (const config::Gateway* gateway : config_.gateways()) {
    const Fate fate = roster_.fate_of_gateway(gateway->id);
    if (roster_.is_usable(gateway->id)) {
      ++usable;
    } else if (fate == Fate::alive || (fate == Fate::unknown && now - started_ < kRollCall)) {
      ++awaited;
    }
  }
  caught_up_ = usable > 0 && awaited == 0;
}

}  // namespace seawall::flows
