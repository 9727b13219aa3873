// The part of the filter that connections depend on, in plain C++: cookies, doors and the set of flows.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "flows/site/edge.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class PaperEdge : public Edge {
 public:
  /// Answers a SYN itself, and otherwise says whether the packet is clean.
  std::optional<filter::CleanPacket> filter(ByteView ip);

  bool add_flow(const packet::Flow& flow) override {
    if (flows.size() < capacity + room_for_gone) flows.insert(flow);
    return flows.contains(flow);
  }
  void remove_flow(const packet::Flow& flow) override { flows.erase(flow); }
  void set_window(const packet::Flow& flow, Position position) override { windows[flow] = position; }
  size_t set_gone_flows(size_t count) override {
    gone_ = std::min(count, room_for_gone);
    return count - gone_;
  }
  [[nodiscard]] double flow_fullness() const override {
    return capacity == 0 ? HUGE_VAL
                         : (static_cast<double>(flows.size()) - static_cast<double>(gone_)) /
                               static_cast<double>(capacity);
  }
  void set_keys(filter::GatewaySlot slot, const filter::CookieKeys& fresh,
                std::span<const filter::CookieKeys> former) override {
    keys[slot] = fresh;
    former_keys[slot].assign(former.begin(), former.end());
  }
  void set_doors(const Endpoint&, const std::optional<Doors>& fresh) override { doors = fresh; }
  void send(const packet::Flow&, ByteView ip, Link) override { sent.emplace_back(ip.begin(), ip.end()); }
  void reset_recent(mesh::RunId run) override { on_reset_recent(run); }
  [[nodiscard]] std::vector<Link> dead_ends() const override { return without_way_out; }
  [[nodiscard]] bool loses_long_packets(NodeId gateway) const override {
    return behind_narrow_paths.contains(gateway);
  }

  std::function<void(mesh::RunId)> on_reset_recent = [](mesh::RunId) {};
  size_t capacity = SIZE_MAX;
  size_t room_for_gone = 0;
  absl::flat_hash_set<packet::Flow> flows;
  std::array<filter::CookieKeys, filter::kGatewaySlots> keys;
  std::array<std::vector<filter::CookieKeys>, filter::kGatewaySlots> former_keys;
  absl::flat_hash_map<packet::Flow, Position> windows;
  std::optional<Doors> doors;
  std::vector<Bytes> sent;
  std::vector<Link> without_way_out;
  std::set<NodeId> behind_narrow_paths;

 private:
  void answer(const packet::TcpPacket& syn);

  size_t gone_ = 0;
};

inline std::optional<filter::CleanPacket> PaperEdge::filter(ByteView ip) {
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
  const auto signed_it = [&](const auto& run) { return cookie.holds(run, flow, segment->sequence - 1); };
  if (signed_it(keys[cookie.gateway()]) ||
      (!flows.contains(flow) && std::ranges::any_of(former_keys[cookie.gateway()], signed_it))) {
    return filter::CleanPacket{ip, flow, 0, filter::Verdict::handshake};
  }
  if (flows.contains(flow)) return filter::CleanPacket{ip, flow, 0, filter::Verdict::established};
  if (!segment->payload.empty() && (segment->flags & packet::kRst) == 0)
    return filter::CleanPacket{ip, flow, 0, filter::Verdict::unknown_flow};
  return std::nullopt;
}

inline void PaperEdge::answer(const packet::TcpPacket& syn) {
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
    reply.options = {.mss = fit_mss(UINT16_MAX, syn.inbound_flow()), .sack_permitted = cookie.options().sack};
    if (cookie.options().window_scale != filter::kNoWindowScale)
      reply.options.window_scale = filter::kServerWindowScale;
    if (syn.options.timestamps)
      reply.options.timestamps = {cookie.timestamp(), syn.options.timestamps->value};
  }
  sent.push_back(packet::build_tcp(reply));
}

}  // namespace seawall::flows
