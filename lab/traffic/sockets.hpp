// Sockets inside the lab's network namespaces. A socket stays in the namespace that it was made in.
#pragma once

#include <netinet/in.h>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/unique_fd.hpp"

namespace seawall::lab::traffic {

/// Moves the calling thread into a network namespace for as long as this lives.
class InNamespace {
 public:
  explicit InNamespace(const Path& network_namespace);
  InNamespace(const InNamespace&) = delete;
  InNamespace& operator=(const InNamespace&) = delete;
  ~InNamespace();

 private:
  UniqueFd home_;
};

/// All three are non-blocking.
UniqueFd listen_on(const Path& network_namespace, const Endpoint& endpoint);
UniqueFd datagram_socket_to(const Path& network_namespace, const Endpoint& peer);
/// Bound to `source`, and not yet connected.
UniqueFd stream_socket_from(const Path& network_namespace, const IpAddress& source);

/// Returns 0, or errno. A non-blocking stream socket gives EINPROGRESS.
int connect_to(int fd, const Endpoint& peer);
Endpoint local_endpoint(int fd);
/// How much of what was written the peer has acknowledged.
std::uint64_t bytes_acked(int fd);
/// The state of its retransmission timer, for people.
std::string describe_timer(int fd);

}  // namespace seawall::lab::traffic
