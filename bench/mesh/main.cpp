// The CPU time to carry one packet through a tunnel, both ends together: a site sends a burst over loopback,
// and the gateway echoes each packet. Every echo is compared with what was sent.
#include <boost/asio/io_context.hpp>

#include "base/error.hpp"
#include "bench/figures.hpp"
#include "tests/support/loopback_mesh.hpp"

using namespace seawall;

namespace {

/// A payment's packets: acknowledgements, a request and an answer, and now and then a full segment.
std::vector<Bytes> draw_packets(size_t count, double bulk_share, Random& random) {
  std::vector<Bytes> packets;
  for (size_t i = 0; i < count; ++i) {
    const size_t size = random.chance(0.45) ? 54 : random.chance(0.85) ? 300 + random.below(600) : 1400;
    packets.emplace_back(random.chance(bulk_share) ? 1400 : size, static_cast<std::uint8_t>(random()));
  }
  return packets;
}

double nanoseconds_per_packet(size_t burst, double bulk_share = 0) {
  const test::LoopbackMesh files;
  node::Node site(config::Role::site, files.directories("site-0"));
  node::Node gateway(config::Role::gateway, files.directories("gateway-0"));
  const config::NodeId gateway_id = gateway.self().id;
  if (!test::run_until({&site, &gateway}, [&] { return site.mesh().find_peer(gateway_id) != nullptr; }))
    throw Error("the site never reached the gateway");

  Random random(burst);
  const auto packets = draw_packets(4096, bulk_share, random);
  size_t sent = 0;
  size_t echoed = 0;
  gateway.mesh().on_receive(mesh::Topic::tunnel, [&](const mesh::Peer& from, ByteView packet) {
    gateway.mesh().send_datagram(from.id, mesh::Topic::tunnel, packet);
  });
  site.mesh().on_receive(mesh::Topic::tunnel, [&](const mesh::Peer&, ByteView packet) {
    if (as_text(packet) != as_text(packets[echoed++ % packets.size()])) throw Error("an echo differs");
  });

  const double start = bench::thread_cpu_seconds();
  while (sent < 400'000) {
    for (size_t i = 0; i < burst; ++i) {
      site.mesh().send_datagram(gateway_id, mesh::Topic::tunnel, packets[sent++ % packets.size()]);
    }
    if (!test::run_until({&site, &gateway}, [&] { return echoed == sent; }, 5s))
      throw Error("a packet was lost");
  }
  return (bench::thread_cpu_seconds() - start) * 1e9 / static_cast<double>(2 * sent);
}

}  // namespace

int main() {
  bench::Figures figures;
  fmt::print(stderr, "tunnel, one packet at a time: {:.0f} ns\n", nanoseconds_per_packet(1));
  fmt::print(stderr, "tunnel, bursts of 8: {:.0f} ns\n", nanoseconds_per_packet(8));
  fmt::print(stderr, "tunnel, bursts of 64 from large bodies: {:.0f} ns\n", nanoseconds_per_packet(64, 0.9));
  // An origin at its cap carries about 500,000 packets a second. At this cost, that is one core for both
  // ends.
  figures.at_most("tunnel_ns_per_packet_in_bursts_of_64", nanoseconds_per_packet(64), 2000);
  figures.print();
}
