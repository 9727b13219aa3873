#include "tests/admission/origins.hpp"

namespace seawall::admission {
namespace {

TEST(Supervisors, OfferDetoursAfterTheirOwnPauseUntilTheHostItselfIsSilent) {
  Origins origins({.origins = 2});
  origins.time.run_for(5s);
  Instant now = origins.time.now();
  const auto hosts_after = [&](Duration gap) {
    size_t hosts = 0;
    const Supervisor::Orders orders = origins.gateways[0]->supervisor.tick(now += gap);
    for (const auto& [number, terms] : orders.allowance.services) hosts += terms.detours.size();
    return hosts;
  };
  EXPECT_GT(hosts_after(800ms), 0U);
  for (int i = 0; i < 3; ++i) hosts_after(kTickPeriod);
  EXPECT_EQ(hosts_after(kTickPeriod), 0U);
}

}  // namespace
}  // namespace seawall::admission
