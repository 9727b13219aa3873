#include "flows/site/forwarder.hpp"

#include "flows/segments.hpp"
#include "flows/site/split.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint8_t kReplyTtl = 64;
/// While the main thread is held up.
constexpr size_t kMostStrays = 4096;

/// It refers to none of the packet's bytes.
packet::TcpPacket headers_of(packet::TcpPacket segment) {
  segment.ip.options = {};
  segment.payload = {};
  return segment;
}

/// A middlebox may have raised the MSS on its way to the client. Only the first piece bears the cookie.
void send_segment(mesh::Mesh& mesh, NodeId gateway, const Frame& frame, const packet::TcpPacket& segment) {
  const mesh::Address shard = lane_of(mesh, gateway, segment.inbound_flow());
  if (frame.ip.size() <= kMaxPacketBytes) return send_frame(mesh, shard, frame);
  Frame::Kind kind = frame.kind;
  for (const Bytes& piece : split_segment(frame.ip, segment, kMaxPacketBytes))
    send_frame(mesh, shard, {std::exchange(kind, Frame::Kind::segment), frame.link, piece});
}

// A valid cookie on known ports is a client using them again or, once in millions of packets, chance. Only
// the known flow's gateway can tell, so it gets the packet first and hands back what is not its own.
bool may_own(const KnownFlows::Owner& owner, std::uint32_t acknowledgement) {
  return owner.claim.distance_to(acknowledgement) == 0 || owner.fate == Fate::alive;
}

}  // namespace

Forwarder::Forwarder(mesh::Mesh& mesh, KnownFlows& flows, Send send)
    : mesh_(mesh), thread_(mesh::packet_lane_index(mesh.lane())), flows_(flows), send_(std::move(send)) {}

void Forwarder::handle_packet(const filter::CleanPacket& packet, Instant now) {
  recent_.tick(now);
  if (packet.verdict == filter::Verdict::syn_answered) return syn_acks_.add(packet.ip, packet.link, now);
  if (packet.verdict == filter::Verdict::too_big) {
    const auto error = packet::parse_too_big(packet.ip);
    if (!error) return;
    for (const KnownFlows::Owner& owner : flows_.find(thread_, packet.flow, error->sequence))
      send_frame(mesh_, lane_of(mesh_, owner.gateway, packet.flow),
                 {Frame::Kind::too_big, packet.link, packet.ip});
    return;
  }
  recent_.prefetch(packet.flow);  // while the directory is searched
  const auto segment = packet::parse_tcp(packet.ip);
  if (!segment) return;
  const bool has_cookie = packet.verdict == filter::Verdict::handshake;
  if (!throttles_.admits(*segment, packet.ip.size(), has_cookie, now)) return throttled_.add();
  const Frame frame{has_cookie ? Frame::Kind::handshake : Frame::Kind::segment, packet.link, packet.ip};
  const std::uint32_t acknowledgement = segment->acknowledgement;
  const KnownFlows::Owners owners = flows_.find(thread_, packet.flow, acknowledgement);
  // If that gateway dies before it publishes, no rival ever gives way.
  const auto is_opening = [=](const KnownFlows::Owner& owner) {
    return owner.is_provisional && owner.claim.distance_to(acknowledgement) == 0;
  };
  if (packet.verdict == filter::Verdict::unknown_flow) {
    if (owners.empty()) note_stray(*segment, packet.link, now);
  } else if (has_cookie && (owners.empty() || !may_own(owners.front(), acknowledgement))) {
    begin_flow(frame, *segment, {}, now);
  } else if (owners.empty()) {
    unowned_.add();
  } else if (has_cookie || owners.size() == 1 || std::ranges::any_of(owners, is_opening)) {
    deliver(owners.front(), frame, *segment, now);
  } else {
    deliver_to_rivals(owners, frame, *segment, now);
  }
}

std::optional<Instant> Forwarder::repeat_syn_acks(Instant now) {
  return syn_acks_.repeat_due(now, [this](const packet::TcpPacket& syn_ack, ByteView ip, Link link) {
    const auto is_published = [&](const KnownFlows::Owner& owner) {
      return !owner.is_provisional && owner.claim.cookie == syn_ack.sequence;
    };
    if (std::ranges::any_of(flows_.find(thread_, syn_ack.outbound_flow(), syn_ack.sequence + 1),
                            is_published))
      return false;
    send_(ip, link);
    return true;
  });
}

void Forwarder::note_stray(const packet::TcpPacket& segment, Link link, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (strays_.size() < kMostStrays) strays_.push_back({headers_of(segment), link, now});
}

// Only a gateway can tell whether a segment is its own, so each that may still hold the connection gets it.
void Forwarder::deliver_to_rivals(const KnownFlows::Owners& nearest_first, const Frame& frame,
                                  const packet::TcpPacket& segment, Instant now) {
  const Bytes notice = packet::build_tcp(headers_of(segment));
  absl::InlinedVector<RunId, 2> served;
  for (const KnownFlows::Owner& owner : nearest_first) {
    if (is_gone(owner.fate) || std::ranges::count(served, owner.claim.run) > 0) continue;
    send_frame(mesh_, lane_of(mesh_, owner.gateway, segment.inbound_flow()),
               {Frame::Kind::rivalled, frame.link, notice});
    if (served.empty()) {
      deliver(owner, frame, segment, now);
    } else {
      send_segment(mesh_, owner.gateway, frame, segment);
    }
    served.push_back(owner.claim.run);
  }
  if (served.empty()) deliver(nearest_first.front(), frame, segment, now);
}

// The gateway does the refusing, since another site may have passed it the same handshake, or may yet.
void Forwarder::begin_flow(Frame frame, const packet::TcpPacket& segment, RunId disowner, Instant now) {
  const auto beginning = flows_.begin(segment, disowner, now);
  if (!beginning) return unowned_.add();
  if (!beginning->is_recorded) frame.kind = Frame::Kind::unrecorded;
  deliver(beginning->owner, frame, segment, now);
}

void Forwarder::deliver(const KnownFlows::Owner& owner, const Frame& frame, const packet::TcpPacket& segment,
                        Instant now) {
  const packet::Flow flow = segment.inbound_flow();
  const bool acknowledges = (segment.flags & (packet::kAck | packet::kRst)) == packet::kAck;
  if (owner.fate == Fate::handing_over) {  // its client will send it again, unless it is reset first
    if (acknowledges) recent_.note(flow, owner.claim, segment.acknowledgement, frame.link, Instant());
    return;
  }
  if (is_gone(owner.fate)) {
    if (!acknowledges) return;
    reset_.add();
    return send_(reset_to_client(flow, segment.acknowledgement), frame.link);
  }
  forwarded_.add();
  send_segment(mesh_, owner.gateway, frame, segment);
  if (acknowledges && (frame.kind != Frame::Kind::segment || segment.payload.empty())) {
    // It proves no client yet, or may only answer a probe, so steering is not told.
    recent_.note(flow, owner.claim, segment.acknowledgement, frame.link, Instant());
  } else if (acknowledges && recent_.note(flow, owner.claim, segment.acknowledgement, frame.link, now)) {
    const std::scoped_lock lock(mutex_);
    arrivals_.push_back({ip_address_of(flow.client), frame.link});
  }
}

void Forwarder::handle_frame(const mesh::Peer& from, ByteView payload, Instant now) {
  const auto frame = parse_frame(payload);
  if (!frame || from.role != config::Role::gateway) return;
  recent_.tick(now);
  const auto segment = packet::parse_tcp(frame->ip);
  if (frame->kind == Frame::Kind::reply && segment) return send_reply(from.run, *frame, *segment, now);
  if (frame->kind == Frame::Kind::throttle && segment) return throttle(from.run, *segment, now);
  if (frame->kind == Frame::Kind::nudge && segment) return send_nudge(frame->link, *segment);
  if (frame->kind != Frame::Kind::disowned || !segment) return replies_withheld_.add();
  begin_flow({Frame::Kind::handshake, frame->link, frame->ip}, *segment, from.run, now);
}

// Where two connections claim the ports, each one's gateway takes the other's segments for junk.
void Forwarder::throttle(RunId asker, const packet::TcpPacket& reply, Instant now) {
  const packet::Flow flow = reply.outbound_flow();
  const auto is_rival = [asker](const KnownFlows::Owner& owner) {
    return owner.claim.run != asker && !is_gone(owner.fate);
  };
  if (std::ranges::any_of(flows_.find(thread_, flow, reply.sequence), is_rival)) return;
  const Position position{reply.acknowledgement, reply.sequence};
  throttles_.impose(flow, position, now);
  flows_.set_window(flow, position);
}

// Only TCP from a service goes out, and its header says nothing of the path behind this site.
void Forwarder::send_reply(RunId sender, const Frame& frame, const packet::TcpPacket& segment, Instant now) {
  if (!segment.ip.options.empty() || !flows_.may_answer(thread_, segment.outbound_flow())) {
    replies_withheld_.add();
    return;
  }
  replies_.add();
  recent_.note_reply(segment, sender, frame.link);
  if (const auto position = throttles_.note_reply(segment, now))
    flows_.set_window(segment.outbound_flow(), *position);
  syn_acks_.forget(segment.outbound_flow());
  if ((segment.flags & packet::kRst) != 0)
    flows_.note_reset(thread_, segment.outbound_flow(), segment.sequence - 1);
  if (segment.ip.ttl == kReplyTtl) return send_(frame.ip, frame.link);
  packet::IpPacket copy = packet::parse_ip(frame.ip).value();
  copy.ip.ttl = kReplyTtl;
  send_(packet::build_ip(copy.ip, copy.protocol, copy.payload), frame.link);
}

// The site writes the message itself, so that a gateway chooses only the flow and the sequence number.
void Forwarder::send_nudge(Link link, const packet::TcpPacket& missing) {
  const packet::Flow flow = missing.inbound_flow();
  if (!flows_.may_answer(thread_, flow)) {
    replies_withheld_.add();
    return;
  }
  replies_.add();
  send_(nudge_about(segment_from_client(flow, packet::kAck, missing.sequence)), link);
}

void Forwarder::reset_recent(RunId run, Instant now) {
  recent_.tick(now);
  recent_.for_each([&](const packet::Flow& flow, const RecentFlows::Sighting& sighting) {
    const auto is_heir = [&](const KnownFlows::Owner& owner) {
      return !is_gone(owner.fate) && owner.claim.cookie == sighting.cookie.value_or(owner.claim.cookie);
    };
    if (sighting.run != run || std::ranges::any_of(flows_.find(thread_, flow, 0), is_heir)) return;
    if (sighting.acknowledged) send_(reset_to_client(flow, *sighting.acknowledged), sighting.link);
    if (sighting.sent && sighting.sent != sighting.acknowledged)
      send_(reset_to_client(flow, *sighting.sent), sighting.link);
  });
}

void Forwarder::add_counts_to(Counts& sum) const {
  sum.forwarded += forwarded_.value();
  sum.reset += reset_.value();
  sum.unowned += unowned_.value();
  sum.throttled += throttled_.value();
  sum.replies += replies_.value();
  sum.replies_withheld += replies_withheld_.value();
}

std::vector<Arrival> Forwarder::take_arrivals() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(arrivals_, {});
}

std::vector<Forwarder::Stray> Forwarder::take_strays() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(strays_, {});
}

}  // namespace seawall::flows
