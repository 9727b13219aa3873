// A connection's TCP on the way to another process.
#include "flows/gateway/connection_table.hpp"
#include "flows/parked.pb.h"
#include "flows/segments.hpp"

namespace seawall::flows {

bool ConnectionTable::awaits_acknowledgement() const {
  return std::any_of(flows_.begin(), flows_.end(), [](const auto& entry) {
    return !entry.second.tracker.has_ended() && entry.second.tracker.awaits_acknowledgement();
  });
}

bool ConnectionTable::can_park(FlowId id) const {
  const auto found = open_.find(id);
  return found == open_.end() || !tcp_.kernel_is_busy_with(found->second->first);
}

bool ConnectionTable::park(FlowId id, parked::Flow& out, Instant now) {
  const auto found = open_.find(id);
  if (found == open_.end()) return false;
  const std::optional<TcpState> tcp = tcp_.park(found->second->first, *out.mutable_unacknowledged(), now);
  if (!tcp) return false;
  const FlowState& state = flows_.at(tcp->flow);
  append_change(*out.mutable_opening(), true, tcp->flow, state.cookie);
  out.set_site(state.way.site.value);
  out.set_link(state.way.link);
  out.set_acknowledged(tcp->acknowledged);
  out.set_received(tcp->received);
  out.set_client_window(tcp->client_window);
  out.set_mss(tcp->mss);
  out.set_client_scale(tcp->client_scale);
  out.set_our_scale(tcp->our_scale);
  out.set_sack(tcp->sack);
  if (tcp->timestamp) out.set_timestamp(*tcp->timestamp);
  out.set_client_has_sent(state.tracker.client_has_sent());
  return true;
}

std::optional<Connection> ConnectionTable::resume(const parked::Flow& saved, size_t service, Instant now) {
  const Change opening = read_changes(saved.opening()).at(0);
  const packet::Flow& flow = opening.flow;
  if (!config_.services.at(service).is_at(service_of(flow))) return std::nullopt;
  const TcpState tcp{flow,
                     saved.acknowledged(),
                     saved.received(),
                     saved.client_window(),
                     static_cast<std::uint16_t>(saved.mss()),
                     static_cast<std::uint8_t>(saved.client_scale()),
                     static_cast<std::uint8_t>(saved.our_scale()),
                     saved.sack(),
                     saved.has_timestamp() ? std::optional(saved.timestamp()) : std::nullopt};
  const FlowId id = last_id_ = last_id_.next();
  const WayIn way{NodeId{saved.site()}, static_cast<Link>(saved.link())};
  Tracker tracker(tcp.acknowledged - 1, tcp.received - 1, now);
  if (saved.client_has_sent()) tracker.note_earlier_data();
  FlowState& state = add_open(flow, {id, opening.cookie, way, tracker});
  state.last_heard = state.last_progress = now;
  reporter_.inherit(id);
  return Connection{
      id, {client_of(flow), service, way.site}, tcp_.resume(tcp, as_bytes(saved.unacknowledged()), now)};
}

}  // namespace seawall::flows
