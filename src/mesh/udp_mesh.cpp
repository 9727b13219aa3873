#include "mesh/udp_mesh.hpp"

namespace seawall::mesh {
namespace {

/// A site takes any port, so that its successor can start beside it.
Endpoint local_endpoint(const identity::Profile& profile) {
  const config::Member& self = *profile.mesh.find_member(config::node_id(profile.self.name));
  return {self.address, self.role == config::Role::site ? std::uint16_t{0} : profile.mesh.ports.mesh};
}

}  // namespace

UdpMesh::UdpMesh(Loop& loop, const identity::Profile& profile)
    : loop_(loop),
      socket_(local_endpoint(profile)),
      switchboard_(profile, {.transmit =
                                 [this](const Endpoint& to, ByteView packet) {
                                   socket_.queue(to, packet);
                                   poll_soon();
                                 },
                             .request_poll = [this] { poll_soon(); }}),
      timer_(loop, [this](Instant) { poll(); }),
      watch_(loop, socket_.fd(), [this] { receive(); }) {
  poll_soon();
}

void UdpMesh::receive() {
  const Instant now = Clock::now();
  const bool behind = socket_.receive(
      [&](const Endpoint& from, ByteView packet) { switchboard_.receive(from, packet, now); });
  switchboard_.set_behind(behind, now, behind ? Clock::now() - socket_.last_wait() : now);
}

void UdpMesh::poll_soon() {
  if (!std::exchange(poll_is_coming_, true)) post(loop_, lifetime_.guard([this] { poll(); }));
}

void UdpMesh::poll() {
  poll_is_coming_ = true;
  timer_.set_no_later_than(switchboard_.poll(Clock::now()));
  socket_.flush();
  poll_is_coming_ = false;
}

}  // namespace seawall::mesh
