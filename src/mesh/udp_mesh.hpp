// The switchboard on a real socket and the real clock.
#pragma once

#include "base/loop.hpp"
#include "mesh/switchboard.hpp"
#include "mesh/udp_socket.hpp"

namespace seawall::mesh {

class UdpMesh {
 public:
  UdpMesh(Loop& loop, const identity::Profile& profile);

  Switchboard& switchboard() { return switchboard_; }

 private:
  void receive();
  void poll_soon();
  void poll();

  Loop& loop_;
  UdpSocket socket_;
  Switchboard switchboard_;
  Timer timer_;
  ReadWatch watch_;
  Lifetime lifetime_;
  bool poll_is_coming_ = false;
};

}  // namespace seawall::mesh
