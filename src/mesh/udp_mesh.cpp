#include "mesh/udp_mesh.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::mesh {

Endpoint endpoint_to_bind(const Endpoint& configured) {
  if (configured.port == 0) return configured;  // nobody dials it
  const IpAddress& address = configured.address;
  try {
    bind_udp({address, 0});
    return configured;
  } catch (const Error&) {
    if (errno != EADDRNOTAVAIL) throw;
  }
  spdlog::warn("this host lacks the address {}, so it listens on all of its own; a NAT must forward that one",
               address.to_string());
  return {IpAddress::parse(address.is_v4() ? "0.0.0.0" : "::").value(), configured.port};
}

/// A site takes any port, so that its successor can start beside it.
Endpoint local_endpoint(const identity::Profile& profile) {
  const config::Member& self = *profile.mesh.find_member(config::node_id(profile.self.name));
  return {self.address, self.role == config::Role::site ? std::uint16_t{0} : profile.mesh.ports.mesh};
}

UdpMesh::UdpMesh(Loop& loop, const identity::Profile& profile)
    : sockets_(endpoint_to_bind(local_endpoint(profile))),
      shell_(loop, sockets_.socket_for(kMainLane), [this](Instant now) { return transport_.poll(now); }),
      transport_(profile, sockets_.local(), shell_.hooks()) {
  shell_.attach(mesh());
}

LaneAccess UdpMesh::open_lane(LaneId lane) {
  UniqueFd socket = sockets_.socket_for(lane);
  LaneTables tables = transport_.open_lane(lane);
  return {std::move(socket), std::move(tables.peers), std::move(tables.keys)};
}

}  // namespace seawall::mesh
