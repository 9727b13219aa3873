#include "tests/flows/paper_edge.hpp"

namespace seawall::flows {

std::optional<filter::CleanPacket> PaperEdge::filter(ByteView ip) {
  if (const auto error = packet::parse_too_big(ip); error && flows.contains(error->flow)) {
    return filter::CleanPacket{ip, error->flow, 0, filter::Verdict::too_big};
  }
  const auto segment = packet::parse_tcp(ip);
  if (!segment) return std::nullopt;
  if (segment->flags == packet::kSyn) {
    answer(*segment);
    return std::nullopt;
  }
  const packet::Flow flow = segment->inbound_flow();
  const filter::Cookie cookie(segment->acknowledgement - 1);
  if (cookie.holds(keys[cookie.gateway()], flow, segment->sequence - 1)) {
    return filter::CleanPacket{ip, flow, 0, filter::Verdict::handshake};
  }
  if (flows.contains(flow)) return filter::CleanPacket{ip, flow, 0, filter::Verdict::established};
  return std::nullopt;
}

void PaperEdge::answer(const packet::TcpPacket& syn) {
  if (!doors) return;
  packet::TcpPacket reply = {.ip = {.source = syn.ip.destination, .destination = syn.ip.source},
                             .source_port = syn.destination_port,
                             .destination_port = syn.source_port,
                             .acknowledgement = syn.sequence + 1,
                             .flags = packet::kRst | packet::kAck};
  if (!doors->doors.empty()) {
    const filter::GatewaySlot slot = std::ranges::max(doors->doors, {}, &filter::Door::weight).gateway;
    const filter::CookieOptions offered = {syn.options.mss.value_or(536),
                                           syn.options.window_scale.value_or(filter::kNoWindowScale),
                                           syn.options.sack_permitted};
    const auto cookie = filter::Cookie::draft(slot, keys[slot].signing, offered)
                            .sign(keys[slot].keys[keys[slot].signing], syn.inbound_flow(), syn.sequence);
    reply.flags = packet::kSyn | packet::kAck;
    reply.sequence = cookie.value();
    reply.options = {.mss = kMaxPacketBytes - 40, .sack_permitted = cookie.options().sack};
    if (cookie.options().window_scale != filter::kNoWindowScale)
      reply.options.window_scale = filter::kServerWindowScale;
    if (syn.options.timestamps)
      reply.options.timestamps = {cookie.timestamp(), syn.options.timestamps->value};
  }
  sent.push_back(packet::build_tcp(reply));
}

}  // namespace seawall::flows
