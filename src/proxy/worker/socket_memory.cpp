#include "proxy/worker/socket_memory.hpp"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>

namespace seawall::proxy {
namespace {

/// The kernel doubles it.
constexpr int kNarrowBytes = 64 << 10;

size_t bytes_in(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof info;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, info.data(), &size);
  return size_t{info[SK_MEMINFO_RMEM_ALLOC]} + info[SK_MEMINFO_WMEM_QUEUED];
}

}  // namespace

void SocketMemory::watch(int socket, Peer peer, const IpAddress& source, std::optional<std::uint64_t> route) {
  Socket& watched = sockets_[socket];
  watched = {source, peer, route.value_or(watched.route)};
}

bool SocketMemory::admit(int socket, const IpAddress& source, std::uint64_t route) {
  const auto hoarder = hoarders_.find(source);
  if (hoarder != hoarders_.end() && hoarder->second.value_or(route) == route) return false;
  if (const auto found = sockets_.find(socket); found != sockets_.end()) found->second.route = route;
  return true;
}

void SocketMemory::rest(int socket) {
  if (const auto found = sockets_.find(socket); found != sockets_.end()) found->second.is_resting = true;
}

void SocketMemory::measure() {
  absl::flat_hash_map<IpAddress, size_t> by_source;
  size_t all = 0;
  absl::erase_if(sockets_, [&](auto& entry) {
    const size_t bytes = bytes_in(entry.first);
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
  for (const auto& [number, socket] : sockets_) {
    if (has_too_much(socket.source)) by_route[{socket.source, socket.route}] += socket.bytes;
  }
  for (const auto& [line, bytes] : by_route) {
    const auto& [source, route] = line;
    if (by_source[source] - bytes < std::min(bytes, least_share_)) hoarders_[source] = route;
  }
  // An application's socket grows only while its client reads quickly.
  for (auto& [number, socket] : sockets_) {
    if (socket.peer != Peer::client || !has_too_much(socket.source) ||
        std::exchange(socket.is_narrowed, true))
      continue;
    for (const int option : {SO_SNDBUF, SO_RCVBUF})
      setsockopt(number, SOL_SOCKET, option, &kNarrowBytes, sizeof kNarrowBytes);
  }
}

}  // namespace seawall::proxy
