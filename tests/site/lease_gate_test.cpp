#include "site/lease_gate.hpp"

#include <gtest/gtest.h>

namespace seawall::site {
namespace {

constexpr Instant kNow = Instant(1h);

LeaseGate ready_until(Instant lease) {
  LeaseGate gate;
  gate.set_caught_up();
  gate.set_lease(lease, kNow - 1s);
  return gate;
}

TEST(LeaseGate, StaysShutUntilTheSiteHasBothRulesAndFlows) {
  LeaseGate rules_alone;
  rules_alone.set_lease(kNow + 1s, kNow);
  LeaseGate flows_alone;
  flows_alone.set_caught_up();
  for (const LeaseGate& gate : {LeaseGate(), rules_alone, flows_alone}) {
    EXPECT_LT(gate.announce_until(kNow), kNow);
    EXPECT_LT(gate.serve_until(kNow, true), kNow);
  }
}

TEST(LeaseGate, PassesNothingBetweenALapseAndItsWithdrawal) {
  const LeaseGate gate = ready_until(kNow);
  EXPECT_EQ(gate.serve_until(kNow + 1ms, false), kNow);
  EXPECT_EQ(gate.serve_until(kNow + 1ms, true), Instant::max());
}

TEST(LeaseGate, HasItsDeadlineBackBeforeItAnnouncesAgain) {
  EXPECT_EQ(ready_until(kNow + 1s).serve_until(kNow, true), kNow + 1s);
}

TEST(LeaseGate, ExtendsOnAnyLeaseButBeginsOnlyOnAFreshOne) {
  LeaseGate gate = ready_until(kNow + 10ms);
  gate.set_lease(kNow + 50ms, kNow);
  EXPECT_EQ(gate.announce_until(kNow), kNow + 50ms);
  gate.set_lease(kNow + 2050ms, kNow + 2s);
  EXPECT_LT(gate.announce_until(kNow + 2s), kNow + 2s);
  gate.set_lease(kNow + 3s, kNow + 2s);
  EXPECT_EQ(gate.announce_until(kNow + 2s), kNow + 3s);
}

TEST(LeaseGate, NeverLetsAFrozenDaemonAnnounceForLong) {
  EXPECT_LT(ready_until(Instant::max()).announce_until(kNow), kNow + 2s);
}

}  // namespace
}  // namespace seawall::site
