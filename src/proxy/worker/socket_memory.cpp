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
  stream.route_ = route.value_or(stream.route_);
  stream.source_ = source;
  stream.is_clients_ = peer == Peer::client;
  stream.is_resting_ = stream.is_narrowed_ = false;
  stream.idle_measurements_ = 0;
  stream.unlink();
  watched_.push_back(stream);
}

bool SocketMemory::admit(Stream& stream, const IpAddress& source, std::uint64_t route) {
  if (has_too_much(source)) {
    const auto held_on = [&](std::uint64_t some) { return usage_.total(usage_.socket_gauges(source, some)); };
    const size_t all = held_on(kAllRoutes);
    const size_t much = std::min(all / 2, least_share_ * usage_.workers);
    if (held_on(route) >= much || all >= held_on(kHeaviestRoute) + much) return false;
  }
  stream.route_ = route;
  return true;
}

void SocketMemory::rest(Stream& stream) {
  stream.is_resting_ = true;
}

void SocketMemory::forget(Stream& stream) {
  stream.unlink();
}

bool SocketMemory::has_too_much(const IpAddress& source) const {
  const size_t all = usage_.total(Usage::kSocketBytes);
  const size_t budget = budget_ * usage_.workers;
  const size_t share = std::max(budget - std::min(all, budget), least_share_ * usage_.workers);
  return all > share && usage_.total(usage_.socket_gauges(source, kAllRoutes)) > share;
}

SocketMemory::Gauges SocketMemory::tally(std::span<const Holding> holdings) const {
  absl::flat_hash_map<IpAddress, size_t> by_source;
  std::int64_t all = 0;
  for (const auto& [stream, bytes] : holdings) {
    by_source[stream->source_] += bytes;
    all += bytes;
  }
  absl::flat_hash_map<IpAddress, absl::flat_hash_map<std::uint64_t, size_t>> by_route;
  for (const auto& [stream, bytes] : holdings) {
    if (by_source[stream->source_] < kNotable) continue;
    auto& routes = by_route[stream->source_];
    const size_t on_route = routes[stream->route_] += bytes;
    routes[kAllRoutes] += bytes;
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
  Streams still_idle;
  for (size_t left = kIdleLookedAt; left > 0 && !idle_.empty(); --left) {
    Stream& stream = idle_.front();
    idle_.pop_front();
    const bool holds_bytes = stream.held_bytes() > 0;
    stream.is_narrowed_ = false;
    stream.idle_measurements_ = holds_bytes ? 1 : 0;
    (holds_bytes ? watched_ : still_idle).push_back(stream);
  }
  idle_.splice(idle_.end(), still_idle);
}

void SocketMemory::measure() {
  look_at_idle_sockets();
  std::vector<Holding> holdings;
  for (auto next = watched_.begin(); next != watched_.end();) {
    Stream& stream = *next++;
    if (const size_t bytes = stream.held_bytes(); bytes > 0) {
      holdings.push_back({&stream, bytes});
    } else if (stream.is_resting_) {
      stream.unlink();
      if (stream.is_clients_) idle_.push_back(stream);
    }
  }
  Gauges changes = tally(holdings);
  for (const auto& [gauge, bytes] : std::exchange(told_, changes)) changes[gauge] -= bytes;
  for (const auto& [gauge, bytes] : changes) usage_.add(gauge, bytes);
  // An application's socket grows only while its client reads quickly.
  for (Stream& stream : watched_) {
    if (!stream.is_clients_ || !has_too_much(stream.source_)) continue;
    if (!std::exchange(stream.is_narrowed_, true)) stream.narrow();
    if (stream.idle_measurements_ > 0) ++stream.idle_measurements_;
    if (stream.idle_measurements_ == kPatienceWithIdle) stream.abort();
  }
}

}  // namespace seawall::proxy
