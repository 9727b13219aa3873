#include "tests/support/loopback_mesh.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/error.hpp"
#include "identity/provision.hpp"
#include "tests/support/paths.hpp"

namespace seawall::test {
namespace {

/// Returns the first of 1,024 loopback addresses that no other test has. The abstract name that `claim` is
/// bound to keeps them for as long as it is open.
std::uint32_t claim_addresses(const UniqueFd& claim) {
  while (true) {
    const std::uint32_t first = (127U << 24) | (1U << 23) | (secret_number() & 0x7ffc00);
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "seawall-test-{}", first);
    const int result = ::bind(claim.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
    if (result != 0 && errno == EADDRINUSE) continue;
    check_errno(result, "claim loopback addresses");
    return first;
  }
}

std::string describe(const MeshShape& shape, std::uint32_t next_address) {
  const auto member = [&](std::string_view table, std::string_view role, int index) {
    return fmt::format("[[{}]]\nname = '{}-{}'\naddress = '{}'\n", table, role, index,
                       IpAddress::from_v4(++next_address).to_string());
  };
  std::string text = R"(name = 'test'
asn = 64512
prefixes = ['203.0.113.0/24']
ports = { controller_http = 0, gateway_http = 0, site_http = 0 }
service = [{ name = 'api', address = '203.0.113.1', port = 80 }]
user = [{ name = 'admin', role = 'writer' }, { name = 'viewer', role = 'reader' }]
)";
  for (int site = 0; site < shape.sites; ++site) {
    const int gbps = shape.capacity_gbps.contains(site) ? shape.capacity_gbps.at(site) : 10;
    text += member("site", "site", site) + fmt::format("capacity_gbps = {}", gbps) + R"(
[[site.neighbour]]
name = 'transit'
asn = 64600
address = '198.18.0.1'
local_address = '198.18.0.2'
interface = 'uplink'
)";
    for (int machine = 1; machine < shape.machines; ++machine) {
      text += member("site.machine", fmt::format("site-{}", site), machine) +
              fmt::format("sessions.transit.local_address = '198.18.0.{}'\n", 2 + machine);
    }
  }
  for (int origin = 0; origin < shape.origins; ++origin) {
    text += fmt::format("[[origin]]\nname = 'origin-{}'\ncap_rps = {}\napplications = {{ api = ['{}'] }}\n",
                        origin, shape.cap_rps, shape.application);
    for (int gateway = 0; gateway < shape.gateways_per_origin; ++gateway) {
      text += member("origin.gateway", "gateway", origin * shape.gateways_per_origin + gateway);
    }
  }
  for (int controller = 0; controller < shape.controllers; ++controller) {
    text += member("controller", "controller", controller);
  }
  return text + shape.extra_toml;
}

}  // namespace

LoopbackMesh::LoopbackMesh(const MeshShape& shape) : claim_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
  write_file(description(), describe(shape, claim_addresses(claim_)));
  identity::provision(description(), profiles());
}

node::Directories LoopbackMesh::directories(const std::string& name) const {
  return {profiles() / name, folder_.path() / "state" / name, folder_.path() / "run" / name};
}

std::vector<std::string> LoopbackMesh::command(const std::string& name,
                                               std::vector<std::string> arguments) const {
  const node::Directories folders = directories(name);
  arguments.insert(arguments.begin(), {program_path("seawall"), "--config", folders.config, "--state",
                                       folders.state, "--runtime", folders.runtime});
  return arguments;
}

bool run_until(const std::vector<node::Node*>& nodes, const std::function<bool()>& done, Duration limit) {
  for (const Instant deadline = Clock::now() + limit; !done();) {
    if (Clock::now() > deadline) return false;
    size_t handled = 0;
    for (node::Node* node : nodes) handled += node->loop().poll_one();
    if (handled == 0) std::this_thread::sleep_for(200us);
  }
  return true;
}

}  // namespace seawall::test
