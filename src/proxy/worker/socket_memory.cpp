#include "proxy/worker/socket_memory.hpp"

namespace seawall::proxy {

void SocketMemory::watch(Stream& stream, Peer peer, const IpAddress& source,
                         std::optional<std::uint64_t> route) {
  Socket& watched = sockets_[&stream];
  watched = {source, peer, route.value_or(watched.route)};
}

bool SocketMemory::admit(Stream& stream, const IpAddress& source, std::uint64_t route) {
  const auto hoarder = hoarders_.find(source);
  if (hoarder != hoarders_.end() && hoarder->second.value_or(route) == route) return false;
  if (const auto found = sockets_.find(&stream); found != sockets_.end()) found->second.route = route;
  return true;
}

void SocketMemory::rest(Stream& stream) {
  if (const auto found = sockets_.find(&stream); found != sockets_.end()) found->second.is_resting = true;
}

void SocketMemory::measure() {
  absl::flat_hash_map<IpAddress, size_t> by_source;
  size_t all = 0;
  absl::erase_if(sockets_, [&](auto& entry) {
    const size_t bytes = entry.first->held_bytes();
    if (bytes > 0) by_source[entry.second.source] += bytes;
    entry.second.bytes = bytes;
    all += bytes;
    return bytes == 0 && entry.second.is_resting;
  });
  hoarders_.clear();
  const size_t share = std::max(budget_ - std::min(all, budget_), least_share_);
  for (const auto& [source, bytes] : by_source) {
    if (bytes > share) hoarders_[source] = std::nullopt;
  }
  if (hoarders_.empty()) return;
  absl::flat_hash_map<std::pair<IpAddress, std::uint64_t>, size_t> by_route;
  for (const auto& [stream, socket] : sockets_) {
    if (has_too_much(socket.source)) by_route[{socket.source, socket.route}] += socket.bytes;
  }
  for (const auto& [line, bytes] : by_route) {
    const auto& [source, route] = line;
    if (by_source[source] - bytes < std::min(bytes, least_share_)) hoarders_[source] = route;
  }
  // An application's socket grows only while its client reads quickly.
  for (auto& [stream, socket] : sockets_) {
    if (socket.peer != Peer::client || !has_too_much(socket.source) ||
        std::exchange(socket.is_narrowed, true))
      continue;
    stream->narrow();
  }
}

}  // namespace seawall::proxy
