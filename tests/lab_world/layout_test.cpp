#include <gtest/gtest.h>

#include "base/error.hpp"
#include "config/mesh_config.hpp"
#include "lab/internet/geography.hpp"
#include "lab/world/events/targets.hpp"
#include "lab/world/mesh/description.hpp"
#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

TEST(Description, GivesTheProductTheScenariosMeshAtScale) {
  const SmallWorld world("", {"origins.count=4", "origins.gateways=3", "origins.cap_rps=50000",
                              "origins.regions=[\"eu\", \"oc\"]"});
  const config::MeshConfig mesh = config::parse_mesh_config(describe_mesh(world.layout), "mesh.toml");
  ASSERT_EQ(mesh.sites.size(), 12);
  ASSERT_EQ(mesh.origins.size(), 4);
  EXPECT_EQ(mesh.gateways().size(), 12);
  EXPECT_EQ(mesh.origins[3].cap_rps, 50);
  EXPECT_EQ(mesh.origins[3].location, internet::region_centre(scenario::Region::oc));
  EXPECT_EQ(mesh.controllers[2].location, internet::region_centre(scenario::Region::eu));
  double gbps = 0;
  double mpps = 0;
  for (const config::Site& site : mesh.sites) {
    gbps += site.capacity_gbps;
    mpps += site.capacity_mpps;
  }
  EXPECT_NEAR(gbps, 3, 1e-4);
  EXPECT_NEAR(mpps, 1.35, 1e-4);
}

TEST(Description, LeavesTheServicesSettingsAtTheirDefaults) {
  const SmallWorld world("", {"origins.says_continue=true", "origins.declined_share=0.1"});
  EXPECT_EQ(describe_mesh(world.layout).find("[gateway"), std::string::npos);
}

TEST(Description, LeavesTlsOutIfClientsUseNone) {
  const SmallWorld world("", {"clients.tls=false"});
  EXPECT_FALSE(config::parse_mesh_config(describe_mesh(world.layout), "mesh.toml").services.at(0).tls);
  EXPECT_EQ(world.layout.service_url(), "http://203.0.113.10/");
}

TEST(Description, TakesSettingsForATableThatTheLabSetsToo) {
  const SmallWorld world;
  const std::string text =
      with_settings(describe_mesh(world.layout),
                    {{"[filter]\nflows = 70000"}, {"name = \"other\"\n[filter]\ncount_only = true"}});
  const config::MeshConfig mesh = config::parse_mesh_config(text, "mesh.toml");
  EXPECT_EQ(mesh.name, "other");
  EXPECT_EQ(mesh.filter.flows, 70000);
  EXPECT_TRUE(mesh.filter.count_only);
  EXPECT_EQ(mesh.sites.at(3).name, world.layout.topology.sites[3].name);
}

TEST(Description, ScalesCapacitiesWithTheFloodAndLimitsWithTheCleanLoad) {
  const scenario::Scenario scenario = SmallWorld::parse("", {});
  const Layout layout(scenario, 10, 100);
  const auto mesh =
      config::parse_mesh_config(with_settings(describe_mesh(layout), {scaled_limits(10)}), "mesh.toml");
  EXPECT_NEAR(mesh.sites[0].capacity_gbps, layout.topology.sites[0].capacity_gbps / 100, 1e-4);
  EXPECT_EQ(mesh.origins[0].cap_rps, 12'000);
  EXPECT_EQ(mesh.filter.flows, config::FilterSettings().flows / 10);
  EXPECT_EQ(mesh.gateway.max_connections, config::GatewaySettings().max_connections / 10);
  EXPECT_NO_THROW(with_settings(describe_mesh(layout), {scaled_limits(1e6)}));
}

TEST(Description, LeavesOutRemovedGatewaysAndAnOriginThatHasNoOther) {
  const SmallWorld world;
  const auto gateways = world.layout.with_role(Role::gateway);
  const auto mesh = config::parse_mesh_config(
      describe_mesh(world.layout, {gateways[1], gateways[4], gateways[5]}), "mesh.toml");
  EXPECT_EQ(mesh.origins.size(), 2);
  std::vector<std::string> names;
  for (const config::Gateway* gateway : mesh.gateways()) names.push_back(gateway->name);
  EXPECT_EQ(names, (std::vector<std::string>{"gateway-0", "gateway-2", "gateway-3"}));
}

std::vector<int> machines_of(Role role, const std::vector<std::string>& groups) {
  const scenario::Scenario scenario = SmallWorld::parse("", {});
  Placement placement{.machines = 16};
  placement.divide(groups);
  const Layout layout(scenario, 10, 10, placement);
  std::vector<int> machines;
  for (const StationIndex station : layout.with_role(role))
    machines.push_back(layout.stations()[station].machine);
  return machines;
}

TEST(Placement, GivesEachGatewayAndApplicationAMachine) {
  const std::vector<std::string> groups{"clients=4", "gateways=6", "applications+controllers=3", "sites=3"};
  EXPECT_EQ(machines_of(Role::gateway, groups), (std::vector{4, 5, 6, 7, 8, 9}));
  EXPECT_EQ(machines_of(Role::application, groups), (std::vector{10, 11, 12}));
  EXPECT_EQ(machines_of(Role::controller, groups), (std::vector{10, 11, 12}));
  const auto sites = machines_of(Role::site, groups);
  EXPECT_EQ(std::set(sites.begin(), sites.end()), (std::set{13, 14, 15}));
}

TEST(Placement, KeepsAnApplicationBesideAGatewayOfItsOwn) {
  const std::vector<std::string> groups{"sites+clients=9", "gateways+applications=6", "controllers=1"};
  EXPECT_EQ(machines_of(Role::application, groups), (std::vector{9, 11, 13}));
}

TEST(Placement, RefusesWhatDoesNotAddUp) {
  const std::string rest = "sites+gateways+applications+controllers";
  for (const std::vector<std::string>& groups :
       std::vector<std::vector<std::string>>{{"clients=4", rest + "=11"},
                                             {rest + "=12", "clients=4"},
                                             {rest + "=16"},
                                             {"clients=16"},
                                             {"clients+sites=4", rest + "=12"},
                                             {"clients+bots=4", rest + "=12"},
                                             {"clients=0", rest + "=16"},
                                             {"clients"}}) {
    EXPECT_THROW(machines_of(Role::site, groups), InputError) << groups.front();
  }
}

TEST(Layout, UsesOnlyReservedAddresses) {
  const SmallWorld world("", {"sites.count=300", "internet.networks=5000"});
  const auto lies_in = [](const char* prefix, const auto& what) {
    return Prefix::parse(prefix)->contains(what);
  };
  std::set<IpAddress> addresses;
  for (const Station& station : world.layout.stations()) {
    EXPECT_TRUE(lies_in("10.0.0.0/8", station.address));
    EXPECT_TRUE(addresses.insert(station.address).second);
  }
  for (const auto& network : world.layout.topology.networks)
    EXPECT_TRUE(lies_in("240.0.0.0/5", network.prefix));
  EXPECT_TRUE(lies_in("172.16.0.0/12", Layout::site_address(world.layout.topology.links.size())));
}

struct Targets : testing::Test {
  std::vector<int> pick(const std::string& target, std::uint64_t seed = 1) {
    Random random(seed);
    std::vector<int> indexes;
    for (const Victim victim : pick_victims(parse(target), world.layout, standings, random))
      indexes.push_back(victim.index);
    return indexes;
  }

  [[nodiscard]] std::vector<scenario::Target> parse(const std::string& target) const {
    return scenario::parse_event({"kill", target}, world.scenario).targets;
  }

  SmallWorld world;
  Standings standings{std::vector<double>(world.layout.stations().size()),
                      std::vector<double>(world.layout.stations().size()), 2};
};

TEST_F(Targets, GoByIndexRegionAndLeadership) {
  EXPECT_EQ(pick("site:7"), std::vector{7});
  EXPECT_EQ(pick("origin:all"), (std::vector{0, 1, 2}));
  EXPECT_EQ(pick("gateway:region=eu"), (std::vector{2, 3}));
  EXPECT_EQ(pick("controller:leader"), std::vector{2});
}

TEST_F(Targets, GoByConnectionsAndFlood) {
  standings.connections[4] = standings.flood[9] = 5;
  standings.connections[6] = standings.flood[1] = 3;
  standings.connections[world.layout.with_role(Role::gateway)[5]] = 1;
  EXPECT_EQ(pick("site:busiest"), std::vector{4});
  EXPECT_EQ(pick("site:busiest*2"), (std::vector{4, 6}));
  EXPECT_EQ(pick("origin:hottest").size(), 1);
  EXPECT_EQ(pick("controller:busiest*2").size(), 2);
  EXPECT_EQ(pick("site:hottest*2"), (std::vector{1, 9}));
  EXPECT_EQ(pick("origin:busiest"), std::vector{2});
}

TEST_F(Targets, RandomOnesFollowTheSeedSoTheirDisksCanBeCopiedBeforehand) {
  EXPECT_EQ(pick("site:random*4").size(), 4);
  EXPECT_NE(pick("site:random*4", 1), pick("site:random*4", 2));
  Random random(5);
  const auto foreseen = possible_victims(parse("site:random*4"), world.layout, random);
  EXPECT_EQ(foreseen, pick_victims(parse("site:random*4"), world.layout, standings, random));
  EXPECT_EQ(possible_victims(parse("site:busiest"), world.layout, random).size(), 12);
}

TEST_F(Targets, AnOriginIsItsGatewaysAndItsApplication) {
  std::vector<std::string> names;
  for (const auto station : stations_of({{scenario::NodeKind::origin, 1}}, world.layout)) {
    names.push_back(world.layout.stations()[station].name);
  }
  EXPECT_EQ(names, (std::vector<std::string>{"gateway-2", "gateway-3", "application-1"}));
}

}  // namespace
}  // namespace seawall::lab::world
