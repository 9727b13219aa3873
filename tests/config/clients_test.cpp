#include "config/clients.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::config {
namespace {

TEST(Clients, ShareAHostJustIfSomeHostLeadsToBoth) {
  const std::vector<std::string> listed{"a.x", "b.x", "*.x", "a.y", "*.y", "a.a.x", "*.a.x", "x", "0.x"};
  std::vector<std::string> asked{"other", "other.x", "other.y", "other.a.x"};
  asked.insert(asked.end(), listed.begin(), listed.end());
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    // Two services at each of two endpoints.
    MeshConfig mesh;
    for (std::uint16_t index = 0; index < 4; ++index)
      mesh.services.push_back(
          {.name = std::to_string(index), .endpoint = {.port = std::uint16_t(index / 2)}});
    for (const size_t first : {0, 2}) {
      for (const std::string& host : listed) {
        if (random.chance(0.3)) mesh.services[first + random.below(2)].hosts.push_back(host);
      }
    }
    const Clients one = clients_of(mesh, mesh.services[0]);
    const Clients other = clients_of(mesh, mesh.services[2]);
    const bool shares = std::ranges::any_of(
        asked, [&](const std::string& host) { return one.gets(host) && other.gets(host); });
    ASSERT_EQ(share_a_host(one, other), shares) << trial;
    if (shares && !other.is_default())
      ASSERT_TRUE(HostFilter(one).may_share_any_of(mesh.services[2].hosts)) << trial;
  }
}

}  // namespace
}  // namespace seawall::config
