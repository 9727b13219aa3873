#include "flows/witness.hpp"

#include <gtest/gtest.h>

#include "flows/flows.pb.h"
#include "tests/flows/paper_mesh.hpp"

namespace seawall::flows {
namespace {

/// Whether a controller that reaches no gateway, and only these machines, accuses the gateway. Machines 1, 3
/// and 5 are one site, and 7 and 9 are a site each.
bool testifies(std::initializer_list<std::uint32_t> reached) {
  const auto machine = [](std::uint32_t id) { return config::Machine{{.id = {id}}}; };
  config::MeshConfig config;
  config.sites = {{.machines = {machine(1), machine(3), machine(5)}},
                  {.machines = {machine(7)}},
                  {.machines = {machine(9)}}};
  config.origins = {{.gateways = {{{.id = {11}}}}}};
  PaperMesh::Post post;
  PaperMesh mesh(post, {.id = {13}, .role = config::Role::controller}, {});
  for (const std::uint32_t id : reached)
    mesh.sessions[{id}] = {.id = {id}, .role = config::Role::site, .reachable = true};
  Witness witness(mesh, config);
  for (Duration passed{}; passed < 2 * Witness::kPatience; passed += Witness::kPeriod) witness.tick();
  return !post.letters.empty();
}

TEST(Witness, CountsASiteOnceHoweverManyMachinesItHas) {
  EXPECT_FALSE(testifies({1, 3, 5}));
  EXPECT_TRUE(testifies({5, 7}));
}

/// A controller with three origins of one gateway each, 11 to 15, and the sites 1 and 3.
class WitnessOfRegions : public testing::Test {
 protected:
  WitnessOfRegions() {
    for (const std::uint32_t id : {1, 3}) {
      config_.sites.push_back({.machines = {config::Machine{{.id = {id}}}}});
      mesh_.sessions[{id}] = {.id = {id}, .role = config::Role::site, .reachable = true};
    }
    for (const std::uint32_t id : {11, 13, 15}) {
      config_.origins.push_back({.gateways = {{{.id = {id}}}}});
      mesh_.sessions[{id}] = {.id = {id}, .role = config::Role::gateway, .reachable = true};
    }
    witness_.tick();
  }

  void reach(bool is_reached, std::initializer_list<std::uint32_t> ids) {
    for (const std::uint32_t id : ids) mesh_.sessions.at({id}).reachable = is_reached;
  }

  /// What it says at the end of that time.
  v1::GatewayMessage::Testimony after(Duration span) {
    for (Duration passed{}; passed < span; passed += Witness::kPeriod) {
      post_.letters.clear();
      witness_.tick();
    }
    if (post_.letters.empty()) return {};
    return mesh::decode<v1::GatewayMessage>(post_.letters.front().payload).value().testimony();
  }

 private:
  config::MeshConfig config_;
  PaperMesh::Post post_;
  PaperMesh mesh_{post_, {.id = {21}, .role = config::Role::controller}, {}};
  Witness witness_{mesh_, config_};
};

TEST_F(WitnessOfRegions, DoubtsForAWhileThatMostOfTheMeshHasDiedAtOnce) {
  reach(false, {3, 13, 15});
  for (const Duration span : {Duration(5s), Witness::kLongestDoubt - 10s}) {
    const auto testimony = after(span);
    EXPECT_TRUE(testimony.is_outnumbered());
    EXPECT_EQ(testimony.silent_gateways_size(), 2) << "for sites of 0.5.0";
  }
  const auto testimony = after(10s);
  EXPECT_FALSE(testimony.is_outnumbered());
  EXPECT_EQ(testimony.silent_gateways_size(), 2);
}

TEST_F(WitnessOfRegions, StopsDoubtingOnceTheOthersCouldNotServe) {
  reach(false, {3, 13, 15});
  ASSERT_TRUE(after(5s).is_outnumbered());
  reach(true, {13});
  EXPECT_EQ(after(5s).silent_gateways_size(), 1);
}

TEST_F(WitnessOfRegions, GivesTheOthersTimeToBeHeardWhenItStopsDoubting) {
  reach(false, {3, 13, 15});
  ASSERT_TRUE(after(5s).is_outnumbered());
  reach(true, {13});
  EXPECT_EQ(after(Witness::kPeriod).silent_gateways_size(), 0);
}

TEST_F(WitnessOfRegions, BelievesDeathsThatComeInTurn) {
  reach(false, {13});
  after(5s);
  reach(false, {3, 15});
  EXPECT_EQ(after(5s).silent_gateways_size(), 2);
}

TEST_F(WitnessOfRegions, BelievesDeathsThatLeaveNoOtherSite) {
  reach(false, {3});
  after(5s);
  reach(false, {13, 15});
  EXPECT_EQ(after(5s).silent_gateways_size(), 2);
}

}  // namespace
}  // namespace seawall::flows
