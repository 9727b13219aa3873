#include "proxy/worker/socket_memory.hpp"

namespace seawall::proxy {
namespace {

/// A source that holds less at a shard is left out of the gauges, so that few sources share one.
constexpr size_t kNotable = 256 << 10;
constexpr size_t kIdleLookedAt = 128;
/// So many measurements leave a lost segment ample time to be sent again.
constexpr int kPatienceWithIdle = 40;
// Two sums that are kept beside those of a source's routes.
constexpr std::uint64_t kAllRoutes = ~std::uint64_t{0};
constexpr std::uint64_t kHeaviestRoute = kAllRoutes - 1;  // at each shard

}  // namespace

void SocketMemory::watch(Stream& stream, Peer peer, const IpAddress& source,
                         std::optional<std::uint64_t> route) {
  Socket& watched = sockets_[&stream];
  watched = {source, peer, route.value_or(watched.route)};
}

bool SocketMemory::admit(Stream& stream, const IpAddress& source, std::uint64_t route) {
  if (has_too_much(source)) {
    const auto held_on = [&](std::uint64_t some) { return usage_.total(usage_.socket_gauges(source, some)); };
    const size_t all = held_on(kAllRoutes);
    const size_t much = std::min(all / 2, least_share_ * usage_.workers);
    if (held_on(route) >= much || all >= held_on(kHeaviestRoute) + much) return false;
  }
  if (const auto found = sockets_.find(&stream); found != sockets_.end()) found->second.route = route;
  return true;
}

void SocketMemory::rest(Stream& stream) {
  if (const auto found = sockets_.find(&stream); found != sockets_.end()) found->second.is_resting = true;
}

void SocketMemory::forget(Stream& stream) {
  sockets_.erase(&stream);
  idle_.erase(&stream);
}

bool SocketMemory::has_too_much(const IpAddress& source) const {
  const size_t all = usage_.total(Usage::kSocketBytes);
  const size_t budget = budget_ * usage_.workers;
  const size_t share = std::max(budget - std::min(all, budget), least_share_ * usage_.workers);
  return all > share && usage_.total(usage_.socket_gauges(source, kAllRoutes)) > share;
}

SocketMemory::Gauges SocketMemory::tally() const {
  absl::flat_hash_map<IpAddress, size_t> by_source;
  std::int64_t all = 0;
  for (const auto& [stream, socket] : sockets_) {
    if (socket.bytes > 0) by_source[socket.source] += socket.bytes;
    all += socket.bytes;
  }
  absl::flat_hash_map<IpAddress, absl::flat_hash_map<std::uint64_t, size_t>> by_route;
  for (const auto& [stream, socket] : sockets_) {
    if (socket.bytes == 0 || by_source[socket.source] < kNotable) continue;
    auto& routes = by_route[socket.source];
    const size_t on_route = routes[socket.route] += socket.bytes;
    routes[kAllRoutes] += socket.bytes;
    size_t& heaviest = routes[kHeaviestRoute];
    heaviest = std::max(heaviest, on_route);
  }
  Gauges gauges{{Usage::kSocketBytes, all}};
  for (const auto& [source, routes] : by_route) {
    for (const auto& [route, bytes] : routes) {
      for (const Usage::Gauge gauge : usage_.socket_gauges(source, route)) gauges[gauge] += bytes;
    }
  }
  return gauges;
}

// Segments behind a gap take memory, and raise no event.
void SocketMemory::look_at_idle_sockets() {
  auto next = idle_.upper_bound(last_looked_at_);
  for (size_t left = std::min(idle_.size(), kIdleLookedAt); left > 0; --left, ++next) {
    if (next == idle_.end()) next = idle_.begin();
    const auto& [stream, idle] = *next;
    last_looked_at_ = stream;
    if (!sockets_.contains(stream) && stream->held_bytes() > 0)
      sockets_[stream] = {
          .source = idle.source, .route = idle.route, .is_resting = true, .idle_measurements = 1};
  }
}

void SocketMemory::measure() {
  look_at_idle_sockets();
  absl::erase_if(sockets_, [this](auto& entry) {
    auto& [stream, socket] = entry;
    socket.bytes = stream->held_bytes();
    const bool is_idle = socket.bytes == 0 && socket.is_resting;
    if (is_idle && socket.peer == Peer::client) idle_[stream] = {socket.source, socket.route};
    return is_idle;
  });
  Gauges changes = tally();
  for (const auto& [gauge, bytes] : std::exchange(told_, changes)) changes[gauge] -= bytes;
  for (const auto& [gauge, bytes] : changes) usage_.add(gauge, bytes);
  // An application's socket grows only while its client reads quickly.
  for (auto& [stream, socket] : sockets_) {
    if (socket.peer != Peer::client || !has_too_much(socket.source)) continue;
    if (!std::exchange(socket.is_narrowed, true)) stream->narrow();
    if (socket.idle_measurements > 0) ++socket.idle_measurements;
    if (socket.idle_measurements == kPatienceWithIdle) stream->abort();
  }
}

}  // namespace seawall::proxy
