// A controller, a gateway and a site in one namespace, and a client behind the site's neighbour.
#pragma once

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include "identity/provision.hpp"
#include "tests/announce/neighbour.hpp"
#include "tests/proxy_support/peers.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::site {

using test::eventually;

class RunningSite : public testing::Test {
 protected:
  void SetUp() override {
    neighbour.start();
    start_mesh();
    ASSERT_TRUE(is_served());
  }

  /// `edits` are replacements in mesh.toml.
  void start_mesh(const std::vector<std::pair<std::string, std::string>>& edits = {}) {
    neighbour.site.visit([&] { application.emplace(); });
    mesh.emplace(test::MeshShape{.sites = 1,
                                 .application = application->endpoint().to_string(),
                                 .extra_toml = "[filter]\nflows = 10000\n"});
    write_file(mesh->description(), absl::StrReplaceAll(read_file(mesh->description()), edits));
    identity::provision(mesh->description(), mesh->profiles());
    start(controller, "controller");
    start(gateway, "gateway");
    start(site, "site");
    neighbour.site.visit([&] { run_checked({mesh->command("admin", {"found"})}); });
  }

  bool is_served() {
    return eventually([&] { return neighbour.has_route() && connect() && is_answered(); });
  }

  void start(std::optional<Process>& daemon, const std::string& role) {
    neighbour.site.visit([&] { daemon.emplace(Command{mesh->command(role + "-0", {role})}); });
  }

  bool connect() {
    UniqueFd socket;
    clients_host->visit([&] { socket.reset(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)); });
    const sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(80), .sin_addr = {htonl(0xcb007101)}};
    const int fd = client.emplace(std::move(socket)).fd();
    return ::connect(fd, reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0;
  }

  bool is_answered() {
    const auto answer = client->ask("GET /pay HTTP/1.1\r\nHost: shop\r\n\r\n");
    return answer && answer->head.status == 200;
  }

  /// The keeper is its other child.
  bool has_standby() {
    return std::ranges::count(read_file(fmt::format("/proc/{0}/task/{0}/children", site->pid())), ' ') > 1;
  }

  test::Neighbour neighbour;
  const NetworkNamespace* clients_host = &neighbour.outside;
  std::optional<test::Application> application;
  std::optional<test::LoopbackMesh> mesh;
  std::optional<Process> controller;
  std::optional<Process> gateway;
  std::optional<Process> site;
  std::optional<test::Peer> client;
};

}  // namespace seawall::site
