// Sockets inside the lab's network namespaces. A socket stays in the namespace that it was made in.
#pragma once

#include <netinet/in.h>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/network_namespace.hpp"

namespace seawall::lab::traffic {

/// Throws if it is gone.
NetworkNamespace open_namespace(const Path& file);

/// All three are non-blocking.
UniqueFd listen_on(const Path& network_namespace, const Endpoint& endpoint);
UniqueFd datagram_socket_to(const Path& network_namespace, const Endpoint& peer);
/// Bound to `source`, and not yet connected.
UniqueFd stream_socket_from(const Path& network_namespace, const IpAddress& source);

/// Both return 0, or errno. A non-blocking stream socket gives EINPROGRESS.
int connect_to(int fd, const Endpoint& peer);
int bind_to(int fd, const Endpoint& own);
Endpoint local_endpoint(int fd);

}  // namespace seawall::lab::traffic
