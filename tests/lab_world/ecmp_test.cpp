#include "lab/world/neighbours/ecmp.hpp"

#include <gtest/gtest.h>

#include "config/mesh_config.hpp"
#include "lab/world/events/targets.hpp"
#include "lab/world/mesh/description.hpp"
#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

TEST(Multipath, OnlyTheShortestPathsShareTheLoad) {
  const Multipath route(std::vector<Adjacency>{{true, 1}, {true, 2}, {true, {}}, {true, 1}});
  EXPECT_EQ(route.best, 1);
  EXPECT_EQ(route.next_hops, 0b1001);
  EXPECT_EQ(Multipath(std::vector<Adjacency>{{true, {}}, {false, {}}}).next_hops, 0b01);
}

TEST(Multipath, SpreadsTheFlowsOfOneClientEvenly) {
  std::array<int, 4> flows{};
  for (std::uint16_t port = 0; port < 3000; ++port)
    ++flows.at(pick_next_hop(0b1101, packet::build_udp({0xf0000001, kServiceAddress}, port, 443, {})));
  EXPECT_EQ(flows[1], 0);
  for (const int machine : {0, 2, 3}) EXPECT_NEAR(flows[machine], 1000, 100);
}

TEST(Machines, ShareTheirSitesFilterAndNotItsLinks) {
  const SmallWorld world("", {"sites.machines=3"});
  const config::MeshConfig mesh = config::parse_mesh_config(describe_mesh(world.layout), "mesh.toml");
  ASSERT_EQ(mesh.machines().size(), 36);
  const config::Site& site = mesh.sites[5];
  EXPECT_DOUBLE_EQ(site.mpps_with(2), site.capacity_mpps * 2 / 3);
  EXPECT_EQ(site.gbps_with(1), site.capacity_gbps);
  EXPECT_EQ(site.machines[1].neighbours.back().local_address,
            Layout::site_address(world.layout.cables_at(16).back()));
}

TEST(Machines, APickTakesOneOfEachSiteThatItNames) {
  const SmallWorld world("", {"sites.machines=3"});
  Standings standings{std::vector<double>(36)};
  for (const int machine : {6, 7, 8, 30, 31, 32}) standings.connections[machine] = 1;
  Random random(1);
  std::vector<SiteIndex> sites;
  const scenario::Target busiest{
      .kind = scenario::NodeKind::machine, .pick = scenario::Pick::busiest, .count = 2};
  for (const StationIndex station :
       stations_of(pick_victims({busiest}, world.layout, standings, random), world.layout))
    sites.push_back(world.layout.site_of(station));
  EXPECT_EQ(sites, (std::vector<SiteIndex>{2, 10}));
  EXPECT_EQ(stations_of({{scenario::NodeKind::site, 2}}, world.layout), (Stations{6, 7, 8}));
}

}  // namespace
}  // namespace seawall::lab::world
