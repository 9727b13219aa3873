#include "flows/witness.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace seawall::flows
