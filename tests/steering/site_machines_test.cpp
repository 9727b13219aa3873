#include "steering/controller/site_machines.hpp"

#include <gmock/gmock.h>

#include "steering/site/siblings.hpp"
#include "tests/steering/small_mesh.hpp"

namespace seawall::steering {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr Instant kStart{100s};

/// Machines m0, m1 and m2, each for 4 Gbps, behind links of 10.
config::Site site_of_three() {
  config::Site site = small_mesh(1)[0];
  site.machine_gbps = 4;
  for (const char* name : {"m0", "m1", "m2"})
    site.machines.push_back({{name, config::node_id(name)}, site.name});
  return site;
}

class ThreeMachines : public testing::Test {
 protected:
  std::optional<SiteReport> report(size_t machine, double gbps, std::vector<bool> usable = {true, true}) {
    return site.on_report(machine, {{{gbps * 1e9}, {}}, std::move(usable), {{}}}, drained, now);
  }

  SiteReport report_all(double gbps) {
    report(0, gbps);
    report(1, gbps);
    return report(2, gbps).value();
  }

  Instant now = kStart;
  MachineNames drained;
  SiteMachines site{site_of_three(), now};
};

TEST_F(ThreeMachines, APartIsNotTakenForTheWhole) {
  EXPECT_FALSE(report(0, 2));
  const SiteReport whole = report_all(2);
  EXPECT_EQ(whole.loads[0].bits_per_s, 6e9);
  EXPECT_EQ(whole.capacity_bps, 10e9);
  EXPECT_EQ(whole.arrivals.size(), 1);
}

TEST_F(ThreeMachines, ADeadOneTakesItsCapacityAndItsLoadIsCountedOnce) {
  report_all(2);
  now += 2s;
  report(0, 3);
  const SiteReport whole = report(1, 3).value();
  EXPECT_EQ(whole.loads[0].bits_per_s, 6e9);
  EXPECT_EQ(whole.capacity_bps, 8e9);
  EXPECT_THAT(whole.usable, testing::Each(true));
}

TEST_F(ThreeMachines, OneThatIsHandingOverStillCounts) {
  report_all(2);
  now += 5s;
  site.presume_alive(2, now);
  report(0, 2);
  EXPECT_EQ(report(1, 2)->capacity_bps, 10e9);
}

TEST_F(ThreeMachines, ALinkIsUsableOnlyThroughOneThatIsNotDrained) {
  drained = {"m0"};
  report(0, 0);
  report(1, 0, {true, false});
  const SiteReport whole = report(2, 0, {false, false}).value();
  EXPECT_EQ(whole.usable, (std::vector{true, false}));
  EXPECT_EQ(whole.capacity_bps, 4e9);
}

TEST_F(ThreeMachines, ADrainMustLeaveRoomAndEveryRoute) {
  report_all(2);
  EXPECT_FALSE(site.objection({}, {"m0"}, now));
  EXPECT_THAT(site.objection({"m0"}, {"m0", "m1"}, now), Optional(HasSubstr("150% full")));
  EXPECT_FALSE(site.objection({"m0", "m1"}, {"m1"}, now));
  report(1, 0, {true, false});
  report(2, 0, {true, false});
  EXPECT_THAT(site.objection({}, {"m0"}, now), Optional(HasSubstr("left to announce to b")));
}

TEST_F(ThreeMachines, CleanLoadAddsUpAndAGatewayIsKnownOnlyIfAllThatServeKnowIt) {
  const SiteReport fresh{
      .loads = {{.bits_per_s = 5, .clean_bits_per_s = 2}, {}}, .usable = {true, true}, .gateways = {1, 2}};
  SiteReport stale = fresh;
  stale.gateways = {1};
  stale.unknown = "g2";
  stale.is_silent = true;
  site.on_report(0, fresh, drained, now);
  site.on_report(1, stale, drained, now);
  const SiteReport whole = site.on_report(2, fresh, drained, now).value();
  EXPECT_EQ(whole.loads[0].clean_bits_per_s, 6);
  EXPECT_EQ(whole.gateways, stale.gateways);
  EXPECT_EQ(whole.unknown, "g2");
  EXPECT_TRUE(whole.is_silent);
  EXPECT_EQ(site.on_report(2, fresh, {"m1"}, now)->gateways, fresh.gateways);
  EXPECT_THAT(site.objection({"m1"}, {}, now), Optional(HasSubstr("lacks the gateway g2")));
  stale.is_silent = false;
  EXPECT_FALSE(site.on_report(0, stale, drained, now)->is_silent);
}

TEST_F(ThreeMachines, AnUnderstudysLoadCountsOnlyInALongHandover) {
  report_all(2);
  EXPECT_EQ(site.on_standbys_loads(2, {{5e9}, {}}, now)[0].bits_per_s, 6e9);
  now += 4s;
  site.on_standbys_loads(2, {{5e9}, {}}, now);
  report(0, 2);
  EXPECT_EQ(report(1, 2)->loads[0].bits_per_s, 9e9);
}

wire::Standing standing(std::uint64_t generation, bool in_service = true) {
  wire::Standing made;
  made.mutable_orders()->set_generation(generation);
  made.set_in_service(in_service);
  return made;
}

TEST(Siblings, LimitsAreSharedAmongAllUntilAGatewaySaysWhoIsInService) {
  const config::Site site = site_of_three();
  SiblingBoard board;
  Siblings siblings;
  EXPECT_EQ(siblings.machines_in_service(3, kStart), 3);
  board.post(site, site.machines[1].id, standing(1), kStart);
  board.post(site, site.machines[2].id, standing(1, false), kStart);
  const auto count_at = [&](Instant now) {
    siblings.on_answer({1}, board.post(site, site.machines[0].id, standing(1), now), now);
    return siblings.machines_in_service(3, now);
  };
  EXPECT_EQ(count_at(kStart), 2);
  EXPECT_EQ(count_at(kStart + 3s), 1);
  EXPECT_EQ(siblings.machines_in_service(3, kStart + 6s), 3);
}

TEST(Siblings, OrdersRankByFoundingThenTermThenGeneration) {
  const config::Site site = site_of_three();
  SiblingBoard board;
  const auto post = [&](size_t machine, std::uint64_t founded_ms, std::uint64_t term,
                        std::uint64_t generation) {
    wire::Standing posted = standing(generation);
    posted.mutable_orders()->set_founded_ms(founded_ms);
    posted.mutable_orders()->set_term(term);
    board.post(site, site.machines[machine].id, posted, kStart);
    return board.answer_for(site, site.machines[0].id, kStart).newest_orders().generation();
  };
  post(1, 10, 100, 9);
  EXPECT_EQ(post(2, 10, 200, 5), 5);
  EXPECT_EQ(post(1, 20, 50, 2), 2);
  EXPECT_EQ(post(2, 20, 50, 3), 3);
}

TEST(Siblings, OneGatewayOfThreeCannotRaiseTheFounding) {
  Siblings siblings;
  for (const std::uint32_t gateway : {1, 2, 3}) {
    wire::Siblings answer;
    answer.mutable_newest_orders()->set_founded_ms(gateway == 1 ? 99 : 10);
    siblings.on_answer({gateway}, answer, kStart);
  }
  ASSERT_NE(siblings.agreed_orders(3, kStart), nullptr);
  EXPECT_EQ(siblings.agreed_orders(3, kStart)->founded_ms(), 10);
}

TEST(Siblings, OneGatewayOfThreeCannotGiveOrders) {
  Siblings siblings;
  const auto hear = [&](std::uint32_t gateway, std::uint64_t generation) {
    wire::Siblings answer;
    answer.mutable_newest_orders()->set_generation(generation);
    siblings.on_answer({gateway}, answer, kStart);
  };
  hear(1, 99);
  hear(2, 7);
  EXPECT_EQ(siblings.agreed_orders(3, kStart), nullptr);
  hear(3, 7);
  ASSERT_NE(siblings.agreed_orders(3, kStart), nullptr);
  EXPECT_EQ(siblings.agreed_orders(3, kStart)->generation(), 7);
}

}  // namespace
}  // namespace seawall::steering
