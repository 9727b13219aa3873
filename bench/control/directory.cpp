#include "bench/control/directory.hpp"

#include <boost/asio/io_context.hpp>
#include <deque>
#include <future>

#include "base/error.hpp"
#include "bench/figures.hpp"
#include "flows/directory/publisher.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::bench {
namespace {

/// One gateway of six, with 4 million connections in all that last 300 s.
constexpr double kOpenedPerSecond = 4e6 / 6 / 300;
constexpr Duration kSpan = 10s;

/// Returns the cores that its thread took.
double publish(node::Node& gateway, flows::Publisher& publisher) {
  Random random(1);
  const Instant began = Clock::now();
  const double cpu_before = thread_cpu_seconds();
  for (std::uint32_t opened = 0; Clock::now() - began < kSpan;) {
    gateway.loop().run_for(publisher.gathering_time());
    for (; opened < kOpenedPerSecond * to_seconds(Clock::now() - began); ++opened) {
      const packet::Flow flow{static_cast<std::uint32_t>(random()), 1, 1, 443};
      publisher.open(flow, opened);
      publisher.close(flow, opened);
    }
    publisher.flush();
  }
  return (thread_cpu_seconds() - cpu_before) / to_seconds(kSpan);
}

}  // namespace

DirectoryCost stream_directory(int sites, int machines) {
  const test::LoopbackMesh files({.sites = sites, .machines = machines});
  node::Node gateway(config::Role::gateway, files.directories("gateway-0"));
  std::deque<node::Node> subscribers;
  std::vector<node::Node*> nodes;
  double bytes = 0;
  for (const config::Machine* machine : gateway.config().machines()) {
    nodes.push_back(&subscribers.emplace_back(config::Role::site, files.directories(machine->name)));
    nodes.back()->mesh().on_receive(mesh::Topic::directory,
                                    [&](const mesh::Peer&, ByteView payload) { bytes += payload.size(); });
  }
  std::vector<node::Node*> all = nodes;
  all.push_back(&gateway);
  if (!test::run_until(all, [&] { return gateway.mesh().peers(config::Role::site).size() == nodes.size(); }))
    throw Error("the machines did not all reach the gateway");

  const flows::Directory others([](const auto&, const auto&, bool) {});
  flows::Publisher publisher(gateway.mesh(), others);
  flows::v1::DirectoryMessage subscribe;
  subscribe.mutable_subscribe()->set_run(publisher.id().value);
  for (const mesh::Peer& peer : gateway.mesh().peers(config::Role::site))
    publisher.handle(peer, subscribe, Clock::now());
  auto cores = std::async(std::launch::async, [&] { return publish(gateway, publisher); });
  test::run_until(nodes, [&] { return cores.wait_for(0s) == std::future_status::ready; });
  return {cores.get(), bytes * 8e-6 / to_seconds(kSpan)};
}

}  // namespace seawall::bench
