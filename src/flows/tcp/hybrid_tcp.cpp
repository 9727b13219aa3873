#include "flows/tcp/hybrid_tcp.hpp"

#include <sys/socket.h>

#include "filter/cookie.hpp"
#include "flows/segments.hpp"
#include "flows/sequence.hpp"

namespace seawall::flows {
namespace {

/// Longer than the gaps within an exchange, so that a busy connection keeps what BBR has learnt.
constexpr Duration kRestBeforeTakingBack = 2s;
constexpr int kMostPacketsInATurn = 2048;
constexpr int kMostTakenBackInATick = 256;
/// Outlasts the wait for a verdict on a site.
constexpr Duration kLastWordsKept = 3s;

}  // namespace

HybridTcp::HybridTcp(size_t max_sockets, Output output)
    : max_sockets_(max_sockets), output_(std::move(output)) {}

HybridTcp::~HybridTcp() {
  for (TcpConnection* connection : connections_) connection->stack_ = nullptr;
}

auto HybridTcp::output_at(Instant now) {
  return [this, now](const packet::TcpPacket& segment) { output_(segment, packet::build_tcp(segment), now); };
}

std::unique_ptr<TcpConnection> HybridTcp::open(const TcpState& state, Instant now) {
  kernel_.serve(state.flow.service);
  auto connection = std::make_unique<TcpConnection>(*this, state, now);
  if (const auto older = connections_.find(state.flow); older != connections_.end()) detach(**older);
  closing_.erase(state.flow);
  last_words_.erase(state.flow);
  connections_.insert(connection.get());
  return connection;
}

std::unique_ptr<TcpConnection> HybridTcp::resume(const TcpState& state, ByteView unacknowledged,
                                                 Instant now) {
  auto connection = open(state, now);
  connection->fast_.send(unacknowledged, now, output_at(now));
  watch(*connection);
  return connection;
}

std::optional<TcpState> HybridTcp::park(const packet::Flow& flow, std::string& unacknowledged, Instant now) {
  const auto found = connections_.find(flow);
  if (found == connections_.end()) return std::nullopt;
  TcpConnection& connection = **found;
  if (!connection.unread_.empty() || connection.fast_.has_finished()) return std::nullopt;
  detach(connection);
  if (connection.is_in_kernel())
    return KernelTcp::park(connection.socket_, connection.fast_.state(now), unacknowledged);
  unacknowledged = as_text(connection.fast_.unacknowledged());
  return connection.fast_.state(now);
}

bool HybridTcp::kernel_is_busy_with(const packet::Flow& flow) const {
  const auto found = connections_.find(flow);
  return found != connections_.end() && (*found)->is_in_kernel() && KernelTcp::is_busy((*found)->socket_);
}

void HybridTcp::receive(const packet::TcpPacket& segment, ByteView ip, Instant now) {
  const auto found = connections_.find(segment.inbound_flow());
  if (found == connections_.end()) return receive_after_close(segment, ip, now);
  TcpConnection& connection = **found;
  if (!connection.is_in_kernel()) {
    if (!packet::checksums_hold(ip)) return;
    if (connection.is_deferred_ && (segment.flags & packet::kRst) == 0)
      return defer(segment.inbound_flow(), ip);
    if (connection.fast_.needs_kernel(segment)) {
      connection.fast_.note_acknowledgement(segment, now);
      hand_over(connection, now);
    }
    if (!connection.is_in_kernel()) return receive_on_fast_path(connection, segment, now);
  }
  note_heard(connection, now);
  kernel_.write(ip);
}

void HybridTcp::defer(const packet::Flow& flow, ByteView ip) {
  Deferred& deferred = deferred_[flow];
  if (deferred.bytes >= filter::kServerWindow) return;  // the client will send it again
  deferred.bytes += ip.size();
  deferred.packets.emplace_back(ip.begin(), ip.end());
}

void HybridTcp::receive_deferred(const packet::Flow& flow, Instant now) {
  const auto deferred = deferred_.extract(flow);
  if (deferred.empty()) return;
  for (const Bytes& ip : deferred.mapped().packets) receive(packet::parse_tcp(ip).value(), ip, now);
}

void HybridTcp::receive_after_close(const packet::TcpPacket& segment, ByteView ip, Instant now) {
  const auto found = closing_.find(segment.inbound_flow());
  if (found == closing_.end()) return kernel_.write(ip);
  if (!packet::checksums_hold(ip)) return;
  FastPath& fast = found->second;
  const bool client_was_first = fast.client_has_finished() && fast.fin_is_unacknowledged();
  if (fast.needs_kernel(segment)) {
    fast.note_acknowledgement(segment, now);
    leave_to_kernel(fast, now);
    closing_.erase(found);
    return kernel_.write(ip);
  }
  // As in the kernel, bytes that nobody will read draw a reset.
  const bool has_unread = !fast.receive(segment, now, output_at(now)).empty();
  has_unread ? fast.send_reset(output_at(now)) : fast.acknowledge(now, output_at(now));
  if (has_unread || fast.is_reset() || (client_was_first && !fast.fin_is_unacknowledged()))
    closing_.erase(found);
}

void HybridTcp::receive_on_fast_path(TcpConnection& connection, const packet::TcpPacket& segment,
                                     Instant now) {
  // The fast path's window never closes, so a reader that falls behind needs the kernel's.
  if (!segment.payload.empty() && connection.unread_.size() >= filter::kServerWindow)
    return hand_over(connection, now);
  const ByteView fresh = connection.fast_.receive(segment, now, output_at(now));
  connection.unread_.insert(connection.unread_.end(), fresh.begin(), fresh.end());
  const bool has_news = !fresh.empty() || (connection.client_has_finished() && !is_bare(segment));
  if (connection.fast_.is_reset()) {
    detach(connection);
  } else if (has_news) {
    watch(connection);
  }
  const bool has_room = connection.awaits_room_ && connection.fast_.room() > 0;
  if (has_room) connection.awaits_room_ = false;
  if (has_news || has_room || connection.was_reset()) connection.user_->on_news();
}

void HybridTcp::receive_too_big(const packet::Flow& flow, ByteView ip, Instant now) {
  const auto found = connections_.find(flow);
  if (found != connections_.end() && !(*found)->is_acknowledged()) hand_over(**found, now);
  kernel_.write(ip);
}

void HybridTcp::nudge(const packet::Flow& flow, std::uint32_t acknowledged) {
  const auto found = connections_.find(flow);
  if (found != connections_.end() && !(*found)->is_in_kernel()) return (*found)->fast_.nudge();
  kernel_.write(nudge_about(segment_to_client(flow, packet::kAck, acknowledged, 0)));
}

void HybridTcp::retransmit_all(const packet::Flow& flow, Instant now) {
  if (const auto found = last_words_.find(flow); found != last_words_.end())
    return found->second.fast.retransmit_all(now, output_at(now));
  if (const auto found = closing_.find(flow); found != closing_.end())
    return found->second.retransmit_all(now, output_at(now));
  const auto found = connections_.find(flow);
  if (found == connections_.end()) return;
  TcpConnection& connection = **found;
  if (!connection.is_in_kernel()) return connection.fast_.retransmit_all(now, output_at(now));
  std::string unacknowledged;
  if (const auto state = KernelTcp::peek(connection.socket_, connection.fast_.state(now), unacknowledged))
    FastPath(*state, now).send(as_bytes(unacknowledged), now, output_at(now));
}

// When a window has closed on bytes in flight, Linux bears silence for only twice kLongestTimeout. So it is
// shown the client's last word again. The fast path gives up on nobody.
void HybridTcp::repeat_closed_window(const packet::Flow& flow, std::uint32_t received,
                                     std::uint32_t acknowledged) {
  const auto found = connections_.find(flow);
  if (found == connections_.end() || (*found)->is_in_kernel())
    kernel_.write(closed_window_from_client(flow, received, acknowledged));
}

void HybridTcp::end(const packet::Flow& flow, std::uint32_t received, Instant now) {
  const Bytes reset = reset_from_client(flow, received);
  receive(packet::parse_tcp(reset).value(), reset, now);
}

size_t HybridTcp::send(TcpConnection& connection, ByteView bytes, Instant now) {
  const size_t count = std::min(bytes.size(), connection.fast_.room());
  if (count < bytes.size()) {
    hand_over(connection, now);
    if (connection.is_in_kernel()) return 0;
    connection.awaits_room_ = true;
  }
  connection.fast_.send(bytes.first(count), now, output_at(now));
  watch(connection);
  return count;
}

void HybridTcp::acknowledge(TcpConnection& connection, Instant now) {
  connection.fast_.acknowledge(now, output_at(now));
}

void HybridTcp::finish(TcpConnection& connection, Instant now) {
  connection.owes_fin_ = !connection.fast_.finish(now, output_at(now));
  connection.owes_fin_ ? hand_over(connection, now) : watch(connection);
}

void HybridTcp::close(TcpConnection& connection) {
  detach(connection);
  if (connection.is_in_kernel()) return;
  // As in the kernel, unread bytes make it a reset.
  const bool is_orderly = !connection.resets_on_close_ && connection.unread_.empty();
  FastPath& fast = connection.fast_;
  if (!is_orderly) return fast.send_reset(output_at(last_tick_));
  if (!fast.finish(last_tick_, output_at(last_tick_))) return leave_to_kernel(fast, last_tick_);
  fast.acknowledge(last_tick_, output_at(last_tick_));
  closing_.emplace(fast.flow(), fast);
}

// The socket outlives its descriptor.
void HybridTcp::leave_to_kernel(FastPath& fast, Instant now) {
  if (!make_socket(fast, now)) fast.send_reset(output_at(now));
}

void HybridTcp::detach(TcpConnection& connection) {
  connections_.erase(connection.fast_.flow());
  if (connection.is_deferred_) deferred_.erase(connection.fast_.flow());
  connection.hook_.unlink();
  connection.stack_ = nullptr;
  if (connection.is_in_kernel()) --sockets_;
}

UniqueFd HybridTcp::make_socket(FastPath& fast, Instant now) {
  fast.acknowledge(now, output_at(now));
  const TcpState state = fast.state(now);
  UniqueFd socket = state.timestamp && fast.client_timestamp() && fast.round_trip() > Duration()
                        ? kernel_.restore(state, fast.unacknowledged(), fast.has_finished(),
                                          fast.round_trip(), *fast.client_timestamp())
                        : kernel_.restore(state, fast.unacknowledged(), fast.has_finished());
  if (socket && fast.has_finished() && !fast.unacknowledged().empty())
    last_words_.insert_or_assign(fast.flow(), LastWords{fast, now + kLastWordsKept});
  if (socket && fast.client_has_finished()) kernel_.repeat_clients_fin(state);
  return socket;
}

void HybridTcp::hand_over(TcpConnection& connection, Instant now) {
  if (connection.is_in_kernel()) return;
  UniqueFd socket = sockets_ < max_sockets_ ? make_socket(connection.fast_, now) : UniqueFd();
  connection.wants_socket_ = !socket;
  if (!socket) return watch(connection);
  ++sockets_;
  ++handovers_;
  connection.socket_ = socket.get();
  connection.awaits_room_ = connection.owes_fin_ = false;
  note_heard(connection, now);
  connection.user_->on_socket(std::move(socket));
}

void HybridTcp::take_back(TcpConnection& connection, Instant now) {
  const std::optional<TcpState> state = KernelTcp::retire(connection.socket_, connection.fast_.state(now));
  if (!state) return note_heard(connection, now);
  connection.fast_.resume(*state, now);
  connection.socket_ = -1;
  connection.hook_.unlink();
  --sockets_;
  connection.user_->on_socket_retired();
}

void HybridTcp::watch(TcpConnection& connection) {
  if (!connection.hook_.is_linked()) unsettled_.push_back(connection);
}

void HybridTcp::note_heard(TcpConnection& connection, Instant now) {
  connection.last_heard_ = now;
  connection.hook_.unlink();
  in_kernel_.push_back(connection);
}

void HybridTcp::pump(Instant now) {
  for (int count = 0; count < kMostPacketsInATurn; ++count) {
    const ByteView ip = kernel_.read();
    if (ip.empty()) return;
    if (const auto segment = packet::parse_tcp(ip)) output_(*segment, ip, now);
  }
}

void HybridTcp::tick(Instant now) {
  last_tick_ = now;
  for (int count = 0; count < kMostTakenBackInATick && !in_kernel_.empty() &&
                      now - in_kernel_.front().last_heard_ >= kRestBeforeTakingBack;
       ++count) {
    take_back(in_kernel_.front(), now);
  }
  absl::erase_if(last_words_, [now](const auto& entry) { return now >= entry.second.until; });
  absl::erase_if(closing_, [&](auto& entry) {
    if (!entry.second.has_lost_fin(now)) return entry.second.has_lingered(now);
    leave_to_kernel(entry.second, now);
    return true;
  });
  for (auto next = unsettled_.begin(); next != unsettled_.end();) {
    TcpConnection& connection = *next++;
    FastPath& fast = connection.fast_;
    const bool has_lost_fin = fast.has_lost_fin(now);
    fast.retransmit_if_due(now, output_at(now));
    if (connection.wants_socket_ || has_lost_fin || fast.is_hopeless()) hand_over(connection, now);
    if (connection.is_in_kernel()) continue;
    fast.repeat_fin_if_due(now, output_at(now));
    if (connection.owes_fin_) connection.owes_fin_ = !fast.finish(now, output_at(now));
    if (connection.awaits_room_ || connection.owes_fin_) fast.probe_window_if_due(now, output_at(now));
    fast.acknowledge(now, output_at(now));
    if (fast.is_at_rest() && !connection.wants_socket_) connection.hook_.unlink();
  }
}

}  // namespace seawall::flows
