// The transport on real sockets and the real clock.
#pragma once

#include "mesh/socket_group.hpp"
#include "mesh/transport.hpp"
#include "mesh/udp_lane.hpp"

namespace seawall::mesh {

/// `configured`, if this host has its address. Otherwise a NAT in front may hold that, as with a cloud's
/// public address, and the result stands for all of the host's own.
Endpoint endpoint_to_bind(const Endpoint& configured);
Endpoint local_endpoint(const identity::Profile& profile);

class UdpMesh final : public Lanes {
 public:
  UdpMesh(Loop& loop, const identity::Profile& profile);

  Transport& transport() { return transport_; }
  [[nodiscard]] const Transport& transport() const { return transport_; }
  Lane& mesh() { return transport_.main_lane(); }

  void set_packet_lanes(size_t count) override { transport_.set_packet_lanes(count); }
  LaneAccess open_lane(LaneId lane) override;
  void close_lane(LaneId lane) override { transport_.close_lane(lane); }

 private:
  SocketGroup sockets_;
  UdpShell shell_;
  Transport transport_;
};

}  // namespace seawall::mesh
