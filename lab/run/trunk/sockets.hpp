// A trunk's sockets on the host's network, which must be opened before the lab is sealed.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::lab::run {

/// How long a thread that waits on one of them takes to notice that it should stop.
constexpr int kStopCheckMs = 100;
constexpr size_t kControlSocket = 0;

struct TrunkSockets {
  std::vector<Endpoint> machines;
  int own = 0;
  size_t datagram_bytes = 0;  ///< The most that the routes to all the others carry whole.
  /// On one port: the control socket, and then one for each lane. A datagram's first byte picks one.
  std::vector<UniqueFd> datagrams;
  UniqueFd transfer;  ///< The first machine listens, and the others are connected to it.

  /// Waits until `deadline` for the first machine.
  static TrunkSockets open(std::vector<Endpoint> machines, int machine, size_t lanes, Instant deadline);
};

template <class Value>
void set_option(const UniqueFd& socket, int level, int name, Value value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

}  // namespace seawall::lab::run
