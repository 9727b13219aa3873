// A whole site, on a real leader's orders, with FRR as its neighbour.
#include <gmock/gmock.h>

#include "tests/announce/frr.hpp"
#include "tests/site_system/running_site.hpp"

namespace seawall::site {
namespace {

class SiteBehindFrr : public RunningSite {
 protected:
  void SetUp() override {
    start_mesh({{"interface = 'uplink'", "interface = 'uplink'\nflowspec_rules = 20"}});
  }

  bool has_rules(size_t count) {
    return eventually([&] { return frr.rules().size() == count; });
  }

  test::Frr frr{neighbour.outside};
};

TEST_F(SiteBehindFrr, AsksForJunkToBeDroppedUntilItLosesItsLeaseOrIsKilled) {
  ASSERT_TRUE(has_rules(5));
  EXPECT_THAT(frr.rules(), testing::Each(testing::HasSubstr("Destination Address 203.0.113.0/24")));
  EXPECT_THAT(run_checked({mesh->command("viewer", {"steering", "standing-filter"})}),
              testing::ContainsRegex("203.0.113.0/24 +6 +0..79, 81..65535"));

  neighbour.site.visit([&] {
    EXPECT_THAT(run_checked({mesh->command("viewer", {"steering"})}),
                testing::ContainsRegex("site-0/transit +drop junk +unknown"));
  });

  gateway->signal(SIGSTOP);
  controller->signal(SIGSTOP);
  EXPECT_TRUE(has_rules(0));
  gateway->signal(SIGCONT);
  controller->signal(SIGCONT);
  ASSERT_TRUE(has_rules(5));

  site->signal(SIGKILL);
  EXPECT_TRUE(has_rules(0));
  EXPECT_THAT(frr.ask("show bgp summary"), testing::HasSubstr("198.18.0.2")) << "FRR itself still runs";
}

}  // namespace
}  // namespace seawall::site
