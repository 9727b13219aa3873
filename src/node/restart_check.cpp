#include "node/restart_check.hpp"

#include <boost/asio/io_context.hpp>

#include "base/error.hpp"
#include "http/server.hpp"
#include "mesh/udp_mesh.hpp"
#include "mesh/udp_socket.hpp"

namespace seawall::node {

std::uint16_t loopback_port(const identity::Profile& profile) {
  const config::Ports& ports = profile.mesh.ports;
  if (profile.self.role == config::Role::site) return ports.site_http;
  return profile.self.role == config::Role::gateway ? ports.gateway_http : ports.controller_http;
}

std::optional<identity::Profile> check_restart(const identity::Profile& running) {
  std::optional<identity::Profile> fresh;
  try {
    fresh = identity::Profile::load(running.folder);
    if (fresh->authority != running.authority || fresh->self.role != running.self.role)
      throw Error("the profile in {} is of another mesh or role", running.folder.string());
    if (running.revoked_serials.contains(fresh->self.serial))
      throw Error("the certificate in {} was revoked", running.folder.string());
    if (const Endpoint endpoint = mesh::local_endpoint(*fresh); endpoint != mesh::local_endpoint(running))
      mesh::bind_udp(endpoint);
    if (const std::uint16_t port = loopback_port(*fresh); port != 0 && port != loopback_port(running)) {
      Loop never_run;
      http::Server(never_run, nullptr).listen_on_loopback(port);
    }
  } catch (const Error& error) {
    if (fresh) throw InputError("not restarting: {}", error.what());
  }
  return fresh;
}

}  // namespace seawall::node
