// Sockets inside the lab's network namespaces. A socket stays in the namespace that it was made in.
#pragma once

#include <netinet/in.h>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/network_namespace.hpp"

namespace seawall::lab::traffic {

/// Throws if it is gone.
NetworkNamespace open_namespace(const Path& file);

/// All three are non-blocking. Several may listen on one endpoint.
UniqueFd listen_on(const Path& network_namespace, const Endpoint& endpoint);
UniqueFd datagram_socket_to(const Path& network_namespace, const Endpoint& peer);
/// Bound to `source`, and not yet connected.
UniqueFd stream_socket_from(const NetworkNamespace& network, const IpAddress& source);

struct Accepted {
  UniqueFd socket;
  IpAddress peer;
};
/// Nothing if no connection waits.
std::optional<Accepted> accept_on(int listener);

/// Both return 0, or errno. A non-blocking stream socket gives EINPROGRESS.
int connect_to(int fd, const Endpoint& peer);
int bind_to(int fd, const Endpoint& own);
Endpoint local_endpoint(int fd);
/// Sends what the socket takes, and removes that from `unsent`. Returns 0, or errno if the socket has failed.
int send_some(int fd, std::string& unsent);

}  // namespace seawall::lab::traffic
