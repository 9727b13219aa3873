// Three origins with the real cap, ledger and shards. Only the tunnels are left out.
//
//   Peer, curl or an SDK ──▶ Supervisor and shards ×3 ──▶ one Application
#pragma once

#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "base/error.hpp"
#include "base/process.hpp"
#include "gateway/supervisor/supervisor.hpp"
#include "identity/provision.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "tests/gateway_support/handover.hpp"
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

inline rollout::Partners only(const IpAddress& partner) {
  rules::PrefixSet prefixes;
  prefixes.append({partner, 32});
  return rollout::Partners(prefixes);
}

/// The default would call for dozens of shards.
inline void limit_connections(const Path& description) {
  std::string text = read_file(description);
  if (text.find("max_connections") != std::string::npos) return;
  if (text.find("[gateway]\n") == std::string::npos) text += "[gateway]\n";
  replace_first(text, "[gateway]\n", "[gateway]\nmax_connections = 1000\n");
  write_file(description, text);
}

struct Gateway {
  explicit Gateway(const node::Directories& directories,
                   std::vector<std::string> shard = {program_path("test-shard")})
      : node(config::Role::gateway, directories), shard_command(std::move(shard)) {
    supervisor.shards().on_receive(ipc::Subject::flows, [this](size_t, const ipc::Message& reply) {
      admitted[std::stoul(reply.bytes.substr(1))] = reply.bytes[0] == 'y';
    });
  }

  /// To each shard in turn, unless one is named. Returns its place in `admitted`.
  size_t hand_over(const UniqueFd& socket, std::uint32_t source, std::uint32_t service = 0,
                   std::optional<size_t> shard = {}) {
    const Handover handover{admitted.size(), kSources + source, service};
    ipc::ShardPool& shards = supervisor.shards();
    shards.send(shard.value_or(admitted.size() % shards.size()), ipc::Subject::flows, ipc::bytes_of(handover),
                {socket.get()});
    shards.flush();
    admitted.emplace_back();
    return handover.number;
  }

  void signal_shards(int number) {
    for (size_t index = 0; index < supervisor.shards().size(); ++index)
      kill(supervisor.shards().pid(index), number);
  }

  node::Node node;
  std::vector<std::string> shard_command;
  flows::Room room;
  std::vector<IpAddress> banned;
  std::vector<std::optional<bool>> admitted;
  rollout::Partners partners = only(kPartner);
  gateway::Supervisor supervisor{node,
                                 shard_command,
                                 {.on_room = [this](flows::Room latest) { room = std::move(latest); },
                                  .on_ban = [this](const Prefix& source, Duration,
                                                   std::uint32_t) { banned.push_back(source.address()); },
                                  .partners = [this]() -> const rollout::Partners& { return partners; }}};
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
      const node::Directories directories = mesh->directories(fmt::format("gateway-{}", i));
      limit_connections(directories.config / "mesh.toml");
      gateways.push_back(std::make_unique<Gateway>(directories));
      nodes.push_back(&gateways.back()->node);
    }
    nodes.push_back(&controller.emplace(mesh->directories("controller-0")).node);
    ASSERT_TRUE(run_until(nodes, [&] {
      return std::ranges::all_of(gateways, [](const auto& one) { return one->room.wanted > 0; });
    }));
  }

  Peer connect(int gateway, std::uint32_t source = 0, std::optional<size_t> shard = {}) {
    auto [client, socket] = connected_pair();
    gateways[gateway]->hand_over(socket, source, 0, shard);
    return std::move(client);
  }

  /// Nothing if its handshake is refused.
  std::optional<Peer> try_connect(int gateway, std::uint32_t source = 0) {
    auto [client, socket] = connected_pair();
    const size_t number = gateways[gateway]->hand_over(socket, source);
    const auto& admitted = gateways[gateway]->admitted;
    EXPECT_TRUE(run_until(nodes, [&] { return admitted[number].has_value(); }));
    return admitted[number] == true ? std::optional(std::move(client)) : std::nullopt;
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
        const UniqueFd socket = front_door.accept();
        if (const auto gateway = route()) {
          gateways[*gateway]->hand_over(socket, client_roams ? connections : 0);
          ++connections;
        }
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
  std::uint64_t connections = 0;  ///< Through the front door.
  bool client_roams = false;      ///< Each of those comes from a new address.
};

}  // namespace seawall::test
