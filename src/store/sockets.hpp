// etcd listens on no network. Every controller's member appears in one private folder as two Unix sockets:
// etcd's own for this controller, and the bridge's for the others.
#pragma once

#include <string>

namespace seawall::store {

enum class Door : std::uint8_t { peer, client };

/// etcd wants "host:port" even for a socket, and opens it in its working directory.
inline std::string socket_name(const std::string& controller, Door door) {
  return controller + (door == Door::peer ? ":2380" : ":2379");
}

inline std::string socket_url(const std::string& controller, Door door) {
  return "unix://" + socket_name(controller, door);
}

}  // namespace seawall::store
