// A gateway that hears no controller, and a controller that has missed a reload.
#include "rollout/api/upload.hpp"
#include "rules/text.hpp"
#include "tests/rollout/simulation.hpp"

namespace seawall::rollout {
namespace {

class StaleNodeTest : public testing::Test {
 protected:
  void change(const std::string& list, std::string_view text) {
    mesh.leader()->submit(automatic_write("test", "", {.list = list, .records = rules::parse_changes(text)}),
                          [](const Verdict&) {});
    mesh.run_for(5s);
  }

  void leave_gateway_to_the_sites() {
    for (const char* other : {"controller", "gateway-1", "gateway-2"}) mesh.partition("gateway-0", other);
  }

  Simulation mesh;
  const GatewayLogic& gateway = mesh.gateway("gateway-0");
};

TEST_F(StaleNodeTest, AGatewayKeepsRelayedRulesWhenTheSitesLoseTheirLeases) {
  leave_gateway_to_the_sites();
  change("a", "drop requests path /refund");
  const auto relayed = gateway.interim_rules();
  ASSERT_TRUE(relayed && relayed->size() == 1);
  for (const char* other : {"controller", "gateway-1", "gateway-2"}) mesh.partition("site", other);
  mesh.run_for(5s);
  ASSERT_EQ(mesh.announcing(), 0);
  EXPECT_EQ(gateway.interim_rules(), relayed);
  mesh.heal();
  mesh.run_for(5s);
  EXPECT_FALSE(gateway.is_behind());
  EXPECT_EQ(gateway.request_rules(), relayed);
}

TEST_F(StaleNodeTest, SitesTellAGatewayWhoIsNoLongerProtectedButAddNobody) {
  const auto spares = [&](std::string_view client) {
    return gateway.partners().contains(*IpAddress::parse(client));
  };
  change("protected", "allow 10.1.0.0/16\nallow 10.2.0.0/16");
  ASSERT_TRUE(spares("10.1.0.1"));
  leave_gateway_to_the_sites();
  change("protected", "remove 10.1.0.0/16\nallow 10.1.1.0/24\nallow 10.3.0.0/16");
  EXPECT_FALSE(spares("10.1.0.1") || spares("10.3.0.1"));
  EXPECT_TRUE(spares("10.1.1.1") && spares("10.2.0.1"));
  mesh.heal();
  mesh.run_for(5s);
  EXPECT_TRUE(spares("10.3.0.1"));
}

TEST_F(StaleNodeTest, ALeaderDoesWithoutTheGatewaysOnlyIfItKnowsEverySite) {
  mesh.partition("controller", "gateway");
  mesh.partition("controller", "site-3");
  mesh.hide_site("controller-1", "site-3", false);
  mesh.elect("controller-1");
  mesh.run_for(2s);
  change("a", "10.0.0.1");
  EXPECT_LT(mesh.acknowledged(), mesh.leader()->head());
  mesh.kill("site-3");
  mesh.hide_site("controller-1", "site-3", true);
  change("a", "10.0.0.2");
  EXPECT_EQ(mesh.acknowledged(), mesh.leader()->head());
}

TEST(Upload, JoinsOnlyThePartsOfOneBackup) {
  api::Upload upload;
  upload.add("first", 0, "ab");
  for (int tries = 0; tries < 2; ++tries) upload.add("first", 2, "cd");
  EXPECT_THROW(upload.add("first", 5, "f"), InputError);
  EXPECT_THROW(upload.add("second", 4, "e"), InputError);
  EXPECT_EQ(upload.take(), "abcd");
  EXPECT_THROW(upload.add("first", 4, "e"), InputError);
}

}  // namespace
}  // namespace seawall::rollout
