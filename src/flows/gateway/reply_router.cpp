#include "flows/gateway/reply_router.hpp"

namespace seawall::flows {
namespace {

/// Above the noise in the mesh's measure of a backhaul that loses one packet in a hundred.
constexpr double kTolerableLoss = 0.1;
/// Outlasts a few lost reports.
constexpr Duration kReportLife = 2s;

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

void ReplyRouter::reconsider(Instant now) {
  stand_ins_.clear();
  const auto has_lapsed = [now](const auto& entry) { return now - entry.second > kReportLife; };
  absl::erase_if(dead_ends_, has_lapsed);
  absl::erase_if(shortages_, has_lapsed);
}

mesh::NodeId ReplyRouter::carrier_of(mesh::NodeId site) const {
  const mesh::NodeId standby = mesh::standby_of(site);
  return with_standby_.contains(site) && is_reachable(mesh_, standby) ? standby : site;
}

void ReplyRouter::send(Frame::Kind kind, WayIn way, ByteView ip) {
  if (loss_towards(way.site) > kTolerableLoss || dead_ends_.contains(way)) {
    const auto [entry, is_new] = stand_ins_.try_emplace(way);
    if (is_new) entry->second = stand_in_for(way);
    if (entry->second != way.site) way = {entry->second, kAnyLink};
  }
  send_to_site(kind, way, ip);
}

// `ip` is a whole TCP segment, in either direction.
void ReplyRouter::send_to_site(Frame::Kind kind, WayIn way, ByteView ip) {
  const packet::IpPacket parsed = packet::parse_ip(ip).value();
  const auto& ports = *reinterpret_cast<const packet::Ports*>(parsed.payload.data());
  const packet::Flow flow{parsed.ip.source, parsed.ip.destination, ports.source, ports.destination};
  send_frame(mesh_, lane_of(mesh_, carrier_of(way.site), flow), {kind, way.link, ip});
}

double ReplyRouter::loss_towards(mesh::NodeId site) const {
  const mesh::Peer* peer = mesh_.find_peer(carrier_of(site));
  return peer != nullptr && peer->reachable ? peer->loss : 1;
}

mesh::NodeId ReplyRouter::stand_in_for(WayIn way) const {
  const config::Machine* troubled = config_.find_machine(way.site);
  const Location place = troubled == nullptr ? Location() : troubled->location;
  // Loss counts in steps, so that distance decides between sites that are about as well off.
  const auto rank = [&](const config::Machine* other) {
    const WayIn way_out{other->id, other->id == way.site ? way.link : kAnyLink};
    return std::tuple(!reaches(other->id), dead_ends_.contains(way_out),
                      static_cast<int>(loss_towards(other->id) / kTolerableLoss),
                      distance_km(place, other->location));
  };
  return std::ranges::min(config_.machines(), {}, rank)->id;
}

}  // namespace seawall::flows
