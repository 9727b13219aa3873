// This host's ports for connections to applications.
//
// A connection that this end closes first keeps its port in TIME_WAIT for a minute, so clients that come and
// go could use up all ports for a server. Linux reuses such a port for a socket that is bound to it, if TCP's
// timestamps make that safe.
#pragma once

#include "base/address.hpp"
#include "base/unique_fd.hpp"

namespace seawall::proxy {

/// `net.ipv4.ip_local_port_range`
struct LocalPorts {
  static LocalPorts read();
  [[nodiscard]] size_t count() const { return last - first + 1; }

  std::uint16_t first = 32768;
  std::uint16_t last = 60999;
};

/// A non-blocking socket that has begun to connect, or none.
UniqueFd begin_connection(const Endpoint& server);

}  // namespace seawall::proxy
