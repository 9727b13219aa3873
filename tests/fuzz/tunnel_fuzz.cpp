// Both ends of the tunnels, joined to each other, while a third party with a session feeds them anything: as
// tunnel frames, directory messages, beacons and clean packets. It needs root, for the gateway's namespace.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "flows/gateway/gateway_logic.hpp"
#include "flows/shard/shard_logic.hpp"
#include "flows/site/site_logic.hpp"
#include "tests/flows/paper_edge.hpp"
#include "tests/flows/paper_mesh.hpp"
#include "tests/flows/server_socket.hpp"

namespace seawall::flows {
namespace {

constexpr packet::Flow kFlow = {.client = 0xc6336407, .service = 0xcb007101, .service_port = 443};
constexpr packet::Flow kIpv6Flow = {
    .client = {0x3fffULL << 48, 7}, .service = {0x20010db8ULL << 32, 1}, .service_port = 443};

config::MeshConfig describe_mesh() {
  config::MeshConfig config;
  config.services = {{.name = "pay",
                      .endpoint = {ip_address_of(kFlow.service), kFlow.service_port},
                      .second_address = ip_address_of(kIpv6Flow.service)}};
  config.sites.emplace_back().machines = {{{.id = {1}, .role = config::Role::site}}};
  config.origins = {
      {.applications = {{"pay", {}}}, .gateways = {{{.id = {3}, .role = config::Role::gateway}}}}};
  return config;
}

/// It lives on from one input to the next, because a network namespace takes long to make.
class World {
 public:
  World() {
    spdlog::set_level(spdlog::level::off);
    site_mesh_.sessions[gateway_mesh_.self()] = gateway_mesh_.as_peer();
    gateway_mesh_.sessions[site_mesh_.self()] = site_mesh_.as_peer();
    gateway_.set_room({1, 1}, now_);
    gateway_.shards().handle_lane(shard_mesh_.as_peer());
  }

  void run(FuzzedDataProvider& input) {
    PaperEdge edge;
    SiteLogic site(site_mesh_, config_, edge, [](const Arrival&) {}, now_);
    forwarder_ = &site.add_forwarder(thread_mesh_, [](ByteView, Link) {});
    site.handle_session(gateway_mesh_.as_peer(), now_);
    gateway_.handle_session(site_mesh_.as_peer(), now_);
    for (deliver(site); input.remaining_bytes() > 0; deliver(site)) {
      const auto topic =
          input.PickValueInArray({mesh::Topic::tunnel, mesh::Topic::directory, mesh::Topic::gateways});
      const std::string payload = input.ConsumeRandomLengthString(kMaxPacketBytes);
      const int step = input.ConsumeIntegralInRange(0, 5);
      if (step == 0) to_site(site, topic, gateway_mesh_.as_peer(), as_bytes(payload));
      if (step == 1) to_gateway(topic, site_mesh_.as_peer(), as_bytes(payload));
      if (step == 5) gateway_.shards().handle_report(shard_mesh_.as_peer(), as_bytes(payload));
      if (step == 2 || step == 3) {
        const Bytes ip =
            step == 2 ? Bytes(payload.begin(), payload.end()) : near_handshake(input, edge, payload);
        if (const auto clean = edge.filter(ip)) forwarder_->handle_packet(*clean, now_);
      }
      if (step == 4) {
        now_ += 1s;
        site.tick(now_);
        gateway_.tick(now_);
        shard_.tick(now_);
      }
    }
    for (auto& [id, socket] : std::exchange(open_, {})) {
      socket.close();
      shard_.connections().release(id, now_);
    }
    now_ += 1s;
    gateway_.tick(now_);
  }

 private:
  // Chance would never find a valid cookie.
  static Bytes near_handshake(FuzzedDataProvider& input, const PaperEdge& edge, const std::string& payload) {
    packet::Flow flow = input.ConsumeBool() ? kIpv6Flow : kFlow;
    flow.client_port = input.ConsumeIntegralInRange(1, 4);
    const auto isn = input.ConsumeIntegral<std::uint32_t>();
    const filter::CookieKeys& keys = edge.keys[0];
    const auto cookie = filter::Cookie::draft(0, keys.signing, {}).sign(keys.keys[keys.signing], flow, isn);
    return packet::build_tcp({.ip = {.source = flow.client, .destination = flow.service},
                              .source_port = flow.client_port,
                              .destination_port = flow.service_port,
                              .sequence = isn + input.ConsumeIntegralInRange(1U, 2U),
                              .acknowledgement = cookie.value() + 1,
                              .flags = input.ConsumeIntegral<std::uint8_t>(),
                              .payload = as_bytes(payload)});
  }

  void to_site(SiteLogic& site, mesh::Topic topic, const mesh::Peer& from, ByteView payload) {
    topic == mesh::Topic::tunnel ? forwarder_->handle_frame(from, payload, now_)
                                 : site.handle(topic, from, payload, now_);
  }

  void to_gateway(mesh::Topic topic, const mesh::Peer& from, ByteView payload) {
    if (topic == mesh::Topic::directory) return gateway_.handle_directory(from, payload, now_);
    if (from.lane == mesh::kMainLane) return shard_.handle(topic, from, payload, now_);
    gateway_.shards().handle_report(from, payload);
  }

  void deliver(SiteLogic& site) {
    shard_.connections().pump(now_);
    for (; !post_.letters.empty(); post_.letters.pop_front()) {
      const PaperMesh::Letter& letter = post_.letters.front();
      if (letter.to == site_mesh_.self()) to_site(site, letter.topic, letter.from, letter.payload);
      if (letter.to == gateway_mesh_.self()) to_gateway(letter.topic, letter.from, letter.payload);
    }
  }

  Instant now_ = Instant(1h);
  config::MeshConfig config_ = describe_mesh();
  PaperMesh::Post post_;
  PaperMesh site_mesh_{post_, config_.sites[0].machines[0], {1}, 1};
  PaperMesh thread_mesh_{site_mesh_, mesh::packet_lane(0)};
  Forwarder* forwarder_ = nullptr;
  PaperMesh gateway_mesh_{post_, config_.origins[0].gateways[0], {2}, 1};
  PaperMesh shard_mesh_{gateway_mesh_, mesh::packet_lane(0)};
  std::vector<std::pair<FlowId, ServerSocket>> open_;
  GatewayLogic gateway_{gateway_mesh_, config_, {}, now_};
  ShardLogic shard_{
      shard_mesh_,
      config_,
      gateway_.shards().spent_cookies(0),
      1,
      {.admit = [](const Caller& caller) { return caller.client.port != 4; },
       .accept =
           [this](Connection connection) {
             std::ignore = open_.emplace_back(connection.id, ServerSocket(std::move(connection.tcp), now_))
                               .second.write("hello");
           }},
      now_};
};

}  // namespace
}  // namespace seawall::flows

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static seawall::flows::World world;
  FuzzedDataProvider input(data, size);
  world.run(input);
  return 0;
}
