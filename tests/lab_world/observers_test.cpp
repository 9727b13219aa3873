#include <gtest/gtest.h>

#include "base/network_namespace.hpp"
#include "lab/world/flood/gateway_tap.hpp"
#include "lab/world/neighbours/sflow_agents.hpp"
#include "steering/site/sflow.hpp"
#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

TEST(GatewayTap, CountsFloodAndNotCleanSegmentsInAPrivateStack) {
  const SmallWorld world("[[attack]]\nvectors = { ack = 0.5, rst = 0.5 }");
  const NetworkNamespace stack = NetworkNamespace::create();
  const UniqueFd device = stack.add_device("tunnels", Framing::ip);
  stack.configure(bring_up("tunnels", "192.0.2.1/32"));
  GatewayTap tap;
  EXPECT_EQ(tap.poll(::getpid()), 0);

  const Forge forge(world.layout, world.population, world.scenario.attacks.front());
  Random random(1);
  for (std::uint32_t count = 0; count < 1000; ++count) {
    const Bytes clean = packet::build_tcp({.ip = {0xf0000001, kServiceAddress}, .sequence = count});
    const Bytes clean_twin = packet::build_tcp(
        {.ip = {internet::twin_of(0xf0000001), internet::twin_of(kServiceAddress)}, .sequence = count});
    for (const Bytes& packet : {clean, clean_twin, forge.make({.forges = true}, random),
                                forge.make({.forges = true}, random, internet::kIpv6)}) {
      ASSERT_GT(::write(device.get(), packet.data(), packet.size()), 0);
    }
  }
  EXPECT_EQ(tap.poll(::getpid()), 2000);
  EXPECT_EQ(tap.poll(::getpid()), 0);
}

TEST(SflowAgents, TellSitesWhatWasSentAndDroppedLateAndNotExactly) {
  const SmallWorld world;
  std::vector<steering::Sent> samples;
  SflowAgents agents(world.layout, [&](LinkIndex link, ByteView packet) {
    if (link == 0)
      samples.push_back(steering::parse_sflow(packet::parse_ip(packet)->payload.subspan(8)).at(0));
  });
  std::vector<LinkTotals> totals(world.layout.topology.links.size());
  for (int second = 0; second <= 20; ++second) {
    totals[0].offered += {3000, 300'000};
    totals[0].passed += {1000, 100'000};
    agents.poll(std::chrono::seconds(second), totals);
    ASSERT_EQ(samples.size(), second);
  }
  EXPECT_NEAR(samples.back().packets, 20'000, 600);
  EXPECT_NEAR(samples.back().discards, 40'000, 6000);
  EXPECT_NE(samples.back().discards, 40'000);
}

}  // namespace
}  // namespace seawall::lab::world
