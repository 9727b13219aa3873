// Three origins with the real cap, ledger and workers. Only the tunnels are left out.
//
//   Peer, curl or an SDK ──▶ Front ×3 ──▶ one Application
#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "base/error.hpp"
#include "base/process.hpp"
#include "gateway/front.hpp"
#include "identity/provision.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "tests/ledger/lone_controller.hpp"
#include "tests/proxy_support/peers.hpp"
#include "tests/support/loopback_mesh.hpp"
#include "tests/support/paths.hpp"

namespace seawall::test {

constexpr std::uint32_t kSources = 0xc6336400;
inline const IpAddress kPartner = IpAddress::from_v4(kSources + 6);

constexpr const char* kPlaceholder = "192.0.2.9:9";

inline void replace_first(std::string& text, std::string_view part, std::string_view replacement) {
  text.replace(text.find(part), part.size(), replacement);
}

struct Gateway {
  explicit Gateway(const node::Directories& directories) : node(config::Role::gateway, directories) {}

  node::Node node;
  admission::Admission admission{node};
  ledger::Ledger ledger{node,
                        [](const http::Response& answer) {
                          return proxy::encode_resolution(answer.status, answer.content_type, answer.body);
                        },
                        proxy::stored_status, proxy::read_redirect};
  flows::Room room;
  std::vector<IpAddress> banned;
  gateway::Front front{node,
                       admission,
                       ledger,
                       {program_path("test-worker")},
                       {.on_room = [this](flows::Room latest) { room = std::move(latest); },
                        .on_closed = [](std::uint64_t) {},
                        .on_ban = [this](const IpAddress& source, Duration) { banned.push_back(source); },
                        .is_protected = [](const IpAddress& source) { return source == kPartner; }}};
};

inline std::string outcome(const std::optional<proxy::Answer>& answer) {
  if (!answer) return "no answer";
  if (const std::string* status = answer->head.find("Seawall-Status")) return *status;
  return answer->head.find("Idempotent-Replayed") != nullptr ? "replayed" : "answered";
}

class Origins : public testing::Test {
 protected:
  void start(int cap_rps = 1000, const std::string& extra_toml = "") {
    mesh.emplace(MeshShape{.origins = 3,
                           .cap_rps = cap_rps,
                           .application = application.endpoint().to_string(),
                           .extra_toml = extra_toml});
    start_gateways(3);
  }

  /// Only origin 0 has `application`, and the others have one each `elsewhere`. `edit` may change mesh.toml.
  void start_apart(
      int cap_rps = 1000, const std::string& extra_toml = "",
      const std::function<void(std::string&)>& edit = [](std::string&) {}) {
    mesh.emplace(MeshShape{.origins = 3, .cap_rps = cap_rps, .application = kPlaceholder});
    std::string text = read_file(mesh->description()) + extra_toml;
    for (const Application* one : {&application, &elsewhere.front(), &elsewhere.back()})
      replace_first(text, kPlaceholder, one->endpoint().to_string());
    edit(text);
    write_file(mesh->description(), text);
    remove_all(mesh->profiles());  // it is a new mesh, and no change to one
    identity::provision(mesh->description(), mesh->profiles());
    start_gateways(3);
    ASSERT_TRUE(run_until(nodes, [&] {
      return std::ranges::all_of(gateways,
                                 [](const auto& one) { return one->node.status()["cap"]["hosts"] == 2; });
    }));
  }

  void start_gateways(int count) {
    for (int i = 0; i < count; ++i) {
      gateways.push_back(std::make_unique<Gateway>(mesh->directories(fmt::format("gateway-{}", i))));
      nodes.push_back(&gateways.back()->node);
    }
    nodes.push_back(&controller.emplace(mesh->directories("controller-0")).node);
    ASSERT_TRUE(run_until(nodes, [&] {
      return std::ranges::all_of(
          gateways, [](const auto& one) { return one->ledger.available() && one->room.wanted > 0; });
    }));
  }

  Peer connect(int gateway, std::uint32_t source = 0) {
    auto [client, socket] = connected_pair();
    hand_over(std::move(socket), gateway, source);
    return std::move(client);
  }

  void hand_over(UniqueFd socket, int gateway, std::uint32_t source = 0) {
    const IpAddress address = IpAddress::from_v4(kSources + source);
    if (!gateways[gateway]->front.admit(address, 0)) throw Error("refused");
    gateways[gateway]->front.accept(++connections, address, 0, std::move(socket));
  }

  /// Runs the gateways while `work`, which blocks, runs on a thread.
  template <class Work>
  auto meanwhile(Work work) {
    auto result = std::async(std::launch::async, work);
    EXPECT_TRUE(run_until(nodes, [&] { return result.wait_for(0s) == std::future_status::ready; }));
    return result.get();
  }

  /// Like a payment SDK, it repeats a request that it was told to repeat.
  std::optional<proxy::Answer> fetch(int gateway, std::string_view request) {
    std::optional<proxy::Answer> answer;
    for (const Instant end = Clock::now() + 30s; Clock::now() < end;) {
      Peer client = connect(gateway);
      answer = meanwhile([&] { return client.ask(request); });
      if (outcome(answer) != "key_running" && outcome(answer) != "ledger_unavailable") break;
    }
    return answer;
  }

  std::string ask(int gateway, std::string_view request) { return outcome(fetch(gateway, request)); }

  /// Runs a real client to its end. It connects to `front_door`, and `route` names the gateway for each
  /// connection, or nothing to have it closed. `on_turn` is called between the gateways' turns.
  Finished run_client(
      const Command& command, const std::function<std::optional<int>()>& route,
      const std::function<void()>& on_turn = [] {}) {
    auto result = std::async(std::launch::async, [&] { return run(command); });
    const auto has_ended = [&] {
      on_turn();
      if (pollfd door{front_door.fd(), POLLIN}; poll(&door, 1, 0) == 1) {
        UniqueFd socket = front_door.accept();
        fcntl(socket.get(), F_SETFL, O_NONBLOCK);
        if (const auto gateway = route())
          hand_over(std::move(socket), *gateway, client_roams ? connections : 0);
      }
      return result.wait_for(0s) == std::future_status::ready;
    };
    EXPECT_TRUE(run_until(nodes, has_ended, 120s));
    return result.get();
  }

  Listener front_door;
  Application application;
  std::array<Application, 2> elsewhere;
  std::optional<LoopbackMesh> mesh;
  std::optional<ledger::LoneController> controller;
  std::vector<std::unique_ptr<Gateway>> gateways;
  std::vector<node::Node*> nodes;
  std::uint64_t connections = 0;
  bool client_roams = false;  ///< Each connection of run_client() comes from a new address.
};

}  // namespace seawall::test
