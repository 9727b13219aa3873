#include <gtest/gtest.h>

#include "lab/world/neighbours/flow_routers.hpp"
#include "lab/world/wire/congestion.hpp"
#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

constexpr std::uint32_t kTarget = 0xc000'0201;
constexpr std::uint32_t kClient = 0xcb00'7101;

FlowMatch match_of(Bytes components) {
  components.insert(components.begin(), components.size());
  FieldReader list(components);
  return FlowMatch(list);
}

Bytes segment(std::uint16_t port, packet::Ip ip = {.source = kClient, .destination = kTarget}) {
  return packet::build_tcp({.ip = ip, .source_port = 40'000, .destination_port = port});
}

TEST(FlowMatch, ReadsRangesAndAlternatives) {
  // From 203.0.113.0/24 to 192.0.2.0/24, on ports 137 to 139 or 8080.
  const FlowMatch match =
      match_of({1, 24, 192, 0, 2, 2, 24, 203, 0, 113, 4, 0x03, 137, 0x45, 139, 0x91, 0x1f, 0x90});
  for (const int port : {137, 139, 8080}) EXPECT_TRUE(match.matches(segment(port))) << port;
  for (const int port : {136, 140, 8081}) EXPECT_FALSE(match.matches(segment(port))) << port;
  EXPECT_FALSE(match.matches(segment(137, {.source = kClient + 256, .destination = kTarget})));
  EXPECT_FALSE(match.matches(segment(137, {.source = kClient, .destination = kTarget + 256})));
  EXPECT_FALSE(match.matches(segment(137, {.source = kClient, .destination = kTarget, .fragment = 185})));
}

TEST(FlowMatch, TheFirstRouteInTheStandardOrderDecides) {
  const FlowRoutes routes{{match_of({1, 24, 192, 0, 2}), 0},
                          {match_of({1, 24, 192, 0, 2, 3, 0x81, 6, 5, 0x81, 80}), 1e6},
                          {match_of({1, 24, 192, 0, 2, 3, 0x01, 1, 0x81, 6, 12, 0x01, 2, 0x81, 4}), 0},
                          {match_of({1, 24, 192, 0, 2, 2, 8, 203}), std::nullopt},
                          {match_of({1, 24, 192, 0, 2, 2, 24, 203, 0, 0}), 0}};
  const auto treatment = [&](std::uint32_t source, std::uint16_t port, std::uint16_t fragment = 0) {
    return treatment_of(routes,
                        segment(port, {.source = source, .destination = kTarget, .fragment = fragment}));
  };
  EXPECT_EQ(treatment(kClient, 80), Treatment::pass);
  EXPECT_EQ(treatment(0xcb00'0001, 80), Treatment::drop);
  EXPECT_EQ(treatment(1, 80), Treatment::police);
  EXPECT_EQ(treatment(1, 80, packet::kMoreFragments), Treatment::drop);
  EXPECT_EQ(treatment(1, 81), Treatment::drop);
  EXPECT_EQ(policed_bytes_per_s(routes), 1e6);
}

TEST(FlowMatch, RandomBytesAreReadOrRefused) {
  Random random(1);
  int read = 0;
  for (int round = 0; round < 20'000; ++round) {
    Bytes bytes(random.below(8));
    for (auto& byte : bytes) byte = random.chance(0.6) ? random.below(14) : random();
    try {
      read += match_of(bytes).matches(segment(80)) ? 1 : 0;
    } catch (const std::out_of_range&) {
      continue;
    }
  }
  EXPECT_GT(read, 0);
}

SharedFlowRoutes policers(std::uint8_t count, float rate) {
  FlowRoutes routes;
  for (std::uint8_t i = 0; i < count; ++i) routes[match_of({2, 8, i})] = rate;
  return std::make_shared<FlowRoutes>(routes);
}

TEST(FlowRouters, OnlyTransitsEnforceAfterTheirDelayAndWithinTheirBudget) {
  const SmallWorld world("[internet]\nflowspec_share = 1\nflowspec_rules = 2");
  FlowRouters routers(world.layout);
  const auto& links = world.layout.topology.links;
  const Instant start;
  for (LinkIndex link = 0; link < links.size(); ++link) {
    routers.hear(link, std::vector<Adjacency>{{.flows = policers(2, 1)}, {.flows = policers(2, 1)}}, start);
    routers.hear(link, std::vector<Adjacency>{{.flows = policers(3, 1)}}, start + 20s);
  }
  EXPECT_EQ(std::ranges::count(routers.in_force(start + 1999ms), nullptr), links.size());
  for (LinkIndex link = 0; const auto& routes : routers.in_force(start + 10s))
    EXPECT_EQ(routes ? routes->size() : 0, links[link++].transit ? 2 : 0);
  EXPECT_EQ(std::ranges::count(routers.in_force(start + 30s), nullptr), links.size());
}

TEST(Congestion, ALinkIsOfferedOnlyWhatFlowspecLeaves) {
  const SmallWorld world("[[attack]]\nstart_s = 0");
  Congestion congestion(world.layout, world.population);
  congestion.add_attack(world.scenario.attacks[0], 0);
  const std::vector<Volume> clean(world.layout.topology.links.size());
  const auto before = congestion.update(50, world.routes, clean);
  const LinkIndex link = std::ranges::min_element(before, {}, &LinkCondition::pass) - before.begin();
  ASSERT_LT(before[link].pass, 1);

  congestion.set_flows(link, policers(1, 1000), {}, {Volume{}, Volume{10, 1000}, Volume{90, 9000}});
  const double policer_pass = congestion.update(50, world.routes, clean)[link].policer_pass;
  congestion.update(51, world.routes, clean);
  const LinkTotals& totals = congestion.totals()[link];
  EXPECT_NEAR(totals.offered.bytes, 1000, 1e-6);
  EXPECT_NEAR(totals.offered.packets, totals.flood_offered / 10 * policer_pass, 1e-6);
}

}  // namespace
}  // namespace seawall::lab::world
