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

void SocketMemory::rest(int socket) {
  if (const auto found = sockets_.find(socket); found != sockets_.end()) found->second.is_resting = true;
}

void SocketMemory::measure() {
  absl::flat_hash_map<IpAddress, size_t> by_source;
  size_t all = 0;
  absl::erase_if(sockets_, [&](const auto& entry) {
    const size_t bytes = bytes_in(entry.first);
    if (bytes > 0) by_source[entry.second.source] += bytes;
    all += bytes;
    return bytes == 0 && entry.second.is_resting;
  });
  hoarders_.clear();
  const size_t share = std::max(budget_ - std::min(all, budget_), least_share_);
  for (const auto& [source, bytes] : by_source) {
    if (bytes > share) hoarders_.insert(source);
  }
  if (hoarders_.empty()) return;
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
