// 600,000 of 4 million flows arrive at a site that has never carried them, among forged ACKs.
//
// Six gateways publish their flows over the real mesh on loopback, and go on opening and closing others. The
// site runs the native filter and its own logic, and each packet is checked at the gateway that it reaches.
// All seven nodes share one thread.
#include <boost/asio/io_context.hpp>
#include <deque>

#include "base/error.hpp"
#include "bench/figures.hpp"
#include "filter/native_filter.hpp"
#include "flows/directory/publisher.hpp"
#include "flows/site_end.hpp"
#include "mesh/udp_lane.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint32_t kGateways = 6;
constexpr std::uint32_t kFlows = 4'000'000;
constexpr std::uint32_t kMoved = 600'000;
constexpr int kForgedPerMoved = 10;
constexpr std::uint32_t kService = 0xcb007101;

/// Distinct for each number, and scattered over 100.0.0.0/8.
packet::Flow flow_number(std::uint32_t number) {
  return {100U << 24 | (number * 0x9e3779b1U & 0xffffff), kService,
          static_cast<std::uint16_t>(1024 + number % 60'000), 80};
}

class Gateway {
 public:
  Gateway(const test::LoopbackMesh& mesh, std::uint32_t index)
      : node(config::Role::gateway, mesh.directories(fmt::format("gateway-{}", index))) {
    for (std::uint32_t number = index; number < kFlows; number += kGateways)
      publisher.open(flow_number(number), number);
    publisher.flush();
    node.mesh().on_receive(mesh::Topic::directory, [this](const mesh::Peer& from, ByteView payload) {
      publisher.handle(from, *mesh::decode<v1::DirectoryMessage>(payload), Clock::now());
    });
    node.mesh().on_receive(mesh::Topic::tunnel, [this](const mesh::Peer&, ByteView payload) {
      const auto segment = packet::parse_tcp(parse_frame(payload)->ip);
      ++(publisher.run().flows.contains(segment->inbound_flow()) ? own_packets : other_packets);
    });
  }

  node::Node node;
  Directory others{[](const auto&, const auto&, bool) {}};
  Publisher publisher{node.mesh(), others};
  size_t own_packets = 0;
  size_t other_packets = 0;
};

class Site : public Edge {
 public:
  explicit Site(const test::LoopbackMesh& mesh) : node(config::Role::site, mesh.directories("site-0")) {
    filter.tables().configure(node.config(), node.config().sites[0].machines[0], kMaxPacketBytes);
    filter.tables().alive_until(Instant::max());
    filter.tables().serve_until(Instant::max());
    node.lanes().set_packet_lanes(1);
    lane.emplace(node.loop(), node.lanes().open_lane(mesh::packet_lane(0)));
    end.emplace(node.loop(), node.mesh(), node.config(), *this, [](const Arrival&) {});
    forwarder = &end->add_forwarder(lane->mesh(), [](ByteView, Link) {});
  }

  void receive(const packet::Flow& flow, std::uint32_t acknowledgement) {
    static const Bytes request(400);
    Bytes frame =
        packet::build_frame({}, packet::build_tcp({.ip = {.source = flow.client, .destination = flow.service},
                                                   .source_port = flow.client_port,
                                                   .destination_port = flow.service_port,
                                                   .acknowledgement = acknowledgement,
                                                   .flags = packet::kAck,
                                                   .payload = request}));
    const filter::Judgement judgement = filter.run(frame, Clock::now());
    if (is_forwarded(judgement.verdict))
      forwarder->handle_packet({judgement.output, judgement.flow, 0, judgement.verdict}, Clock::now());
  }

  bool add_flow(const packet::Flow& flow) override { return filter.tables().add_flow(flow); }
  void remove_flow(const packet::Flow& flow) override { filter.tables().remove_flow(flow); }
  // The benchmark has no handshakes and no replies.
  size_t set_gone_flows(size_t) override { return 0; }
  [[nodiscard]] double flow_fullness() const override { return 0; }
  void set_keys(filter::GatewaySlot, const filter::CookieKeys&,
                std::span<const filter::CookieKeys>) override {}
  void set_doors(const Endpoint&, const std::optional<Doors>&) override {}
  void send(const packet::Flow&, ByteView, flows::Link) override {}
  void reset_recent(RunId) override {}

  node::Node node;
  filter::NativeFilter filter{filter::table_sizes(node.config(), *node.config().machines()[0])};
  std::optional<mesh::UdpLane> lane;
  std::optional<SiteEnd> end;
  Forwarder* forwarder = nullptr;
};

void shift(Site& site, std::deque<Gateway>& gateways, const std::vector<node::Node*>& nodes) {
  Random random(1);
  site.lane->mesh().refresh();
  for (std::uint32_t number = 0; number < kMoved; ++number) {
    site.receive(flow_number(number), number + 5000);
    for (int i = 0; i < kForgedPerMoved; ++i)
      site.receive(flow_number(kFlows * 2 + random.below(kFlows)), random());
    // Moved flows surface at 45,000 a second, while 13,000 others close and as many open.
    if (number % 3 == 0) {
      const std::uint32_t leaving = kMoved + number / 3;
      gateways[leaving % kGateways].publisher.close(flow_number(leaving), leaving);
      gateways[leaving % kGateways].publisher.open(flow_number(kFlows + number), leaving);
    }
    if (number % 256 != 0) continue;
    for (Gateway& gateway : gateways) gateway.publisher.flush();
    for (node::Node* node : nodes) node->loop().poll();
  }
}

void run() {
  const test::LoopbackMesh mesh({.sites = 1, .origins = 3, .gateways_per_origin = 2});
  std::deque<Gateway> gateways;
  std::vector<node::Node*> nodes;
  nodes.reserve(kGateways + 1);
  for (std::uint32_t index = 0; index < kGateways; ++index)
    nodes.push_back(&gateways.emplace_back(mesh, index).node);

  const Instant start = Clock::now();
  Site site(mesh);
  nodes.push_back(&site.node);
  const bool copied = test::run_until(nodes, [&] {
    for (Gateway& gateway : gateways) gateway.publisher.tick(Clock::now());
    return site.filter.tables().flow_count() == kFlows;
  });
  if (!copied) throw Error("the site did not get the whole directory");
  const double copy_s = to_seconds(Clock::now() - start);

  shift(site, gateways, nodes);
  test::run_until(nodes, [] { return false; }, 300ms);
  size_t dropped = kMoved;
  size_t strays = 0;
  for (const Gateway& gateway : gateways) {
    dropped -= gateway.own_packets;
    strays += gateway.other_packets;
  }
  bench::Figures figures;
  figures.at_most("moved_flows_dropped", dropped, 0);
  figures.at_most("forged_acks_at_gateways", strays, 0);
  figures.at_most("directory_copy_s", copy_s, 5);
  figures.print();
}

}  // namespace
}  // namespace seawall::flows

int main() {
  seawall::flows::run();
}
