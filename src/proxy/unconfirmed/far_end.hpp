// The application's end of a connection that this host has forgotten.
//
// A SYN between the same two ports tells whether that end is still there: it then draws only an ACK (RFC
// 5961), and otherwise a handshake or a refusal. This host's kernel would meet that ACK with a reset, which
// ends the connection and leaves its request readable. So a socket filter keeps the ACK from it.
#pragma once

#include "base/address.hpp"
#include "base/unique_fd.hpp"

namespace seawall::proxy {

class FarEnd {
 public:
  FarEnd(const Endpoint& own, const Endpoint& application) : own_(own), application_(application) {}

  /// Whether the application has answered or closed, or its host has restarted. Ask until it has.
  /// A new SYN is taken from `syns_left`, or waits for a later call.
  bool is_gone(size_t& syns_left);

 private:
  /// False if this host no longer has the address, and so can never ask.
  bool send_syn();

  Endpoint own_;
  Endpoint application_;
  UniqueFd socket_;
};

}  // namespace seawall::proxy
