#include "flows/gateway/reply_router.hpp"

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Above the noise in the mesh's measure of a backhaul that loses one packet in a hundred.
constexpr double kTolerableLoss = 0.1;
/// Outlasts a few lost reports.
constexpr Duration kReportLife = 2s;

/// Of a whole TCP segment, with its sender in the client's place.
packet::Flow ends_of(ByteView ip) {
  const packet::IpPacket parsed = packet::parse_ip(ip).value();
  const auto& ports = *reinterpret_cast<const packet::Ports*>(parsed.payload.data());
  return {parsed.ip.source, parsed.ip.destination, ports.source, ports.destination};
}

}  // namespace

mesh::NodeId ReplyRouter::note_sender(mesh::NodeId sender) {
  const mesh::NodeId site = mesh::principal_of(sender);
  if (sender == site) {
    with_standby_.erase(site);
  } else {
    with_standby_.insert(site);
  }
  return site;
}

void ReplyRouter::note_dead_end(mesh::NodeId sender, Link link, Instant now) {
  dead_ends_[{mesh::principal_of(sender), link}] = now;
}

void ReplyRouter::note_exit(mesh::NodeId sender, const Frame& frame, Instant now) {
  if (frame.ip.size() < sizeof(ExitBody)) return;
  const WayIn way{mesh::principal_of(sender), frame.link};
  const auto& [families, prefixes] = *reinterpret_cast<const ExitBody*>(frame.ip.data());
  with_other_prefixes_.erase(way.site);
  if (prefixes != digest_of(config_.prefixes)) with_other_prefixes_.insert(way.site);
  if (way.link == kAnyLink && (announce::families_of(config_.prefixes) & ~families) == 0) {
    exits_.erase(way);
  } else {
    exits_[way] = {families, now};
  }
}

void ReplyRouter::reconsider(Instant now) {
  stand_ins_.clear();
  const auto has_lapsed = [now](const auto& entry) { return now - entry.second > kReportLife; };
  absl::erase_if(dead_ends_, has_lapsed);
  absl::erase_if(shortages_, has_lapsed);
  absl::erase_if(exits_, [now](const auto& entry) { return now - entry.second.reported > kReportLife; });
}

mesh::NodeId ReplyRouter::carrier_of(mesh::NodeId site) const {
  const mesh::NodeId standby = mesh::standby_of(site);
  return with_standby_.contains(site) && is_reachable(mesh_, standby) ? standby : site;
}

void ReplyRouter::disown(WayIn way, ByteView ip) {
  send_to_site(Frame::Kind::disowned, way, ends_of(ip), ip);
}

void ReplyRouter::throttle(WayIn way, const packet::Flow& flow, Position position) {
  send_to_site(Frame::Kind::throttle, way, flow,
               segment_to_client(flow, packet::kAck, position.sent, position.received));
}

void ReplyRouter::send(Frame::Kind kind, WayIn way, ByteView ip, Urgency urgency) {
  const packet::Flow ends = ends_of(ip);
  const announce::Families family = ends.client.is_v4() ? announce::kIpv4 : announce::kIpv6;
  if (loss_towards(way.site) > kTolerableLoss || is_dead_end(way, family)) {
    const auto [entry, is_new] = stand_ins_.try_emplace({way, family});
    if (is_new) entry->second = stand_in_for(way, family);
    if (entry->second != way.site) way = {entry->second, kAnyLink};
  }
  send_to_site(kind, way, ends, ip, urgency);
}

void ReplyRouter::send_to_site(Frame::Kind kind, WayIn way, const packet::Flow& ends, ByteView ip,
                               Urgency urgency) {
  outbox_.send(lane_of(mesh_, carrier_of(way.site), ends), {kind, way.link, ip}, urgency);
}

bool ReplyRouter::is_dead_end(WayIn way, announce::Families family) const {
  const auto serves = [&](Link link, bool if_untold) {
    const auto found = exits_.find(WayIn{way.site, link});
    return found == exits_.end() ? if_untold : (found->second.families & family) != 0;
  };
  return dead_ends_.contains(way) || (!exits_.empty() && !serves(kAnyLink, true) && !serves(way.link, false));
}

double ReplyRouter::loss_towards(mesh::NodeId site) const {
  const mesh::Peer* peer = mesh_.find_peer(carrier_of(site));
  return peer != nullptr && peer->reachable ? peer->loss : 1;
}

mesh::NodeId ReplyRouter::stand_in_for(WayIn way, announce::Families family) const {
  const config::Machine* troubled = config_.find_machine(way.site);
  const Location place = troubled == nullptr ? Location() : troubled->location;
  // Loss counts in steps, so that distance decides between sites that are about as well off.
  const auto rank = [&](const config::Machine* other) {
    const WayIn way_out{other->id, other->id == way.site ? way.link : kAnyLink};
    // In doubt, the site that brought the request is the likeliest to get the reply out.
    const bool is_dead = is_dead_end(way_out, family);
    return std::tuple(!reaches(other->id), is_dead,
                      other->id != way.site && (is_dead || with_other_prefixes_.contains(other->id)),
                      static_cast<int>(loss_towards(other->id) / kTolerableLoss),
                      distance_km(place, other->location));
  };
  return std::ranges::min(config_.machines(), {}, rank)->id;
}

}  // namespace seawall::flows
