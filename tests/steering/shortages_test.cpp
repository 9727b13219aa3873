// Steering round sites that are short of CPU for their clean traffic.
#include <gmock/gmock.h>

#include "steering/planner/planner.hpp"
#include "steering/scheduler.hpp"
#include "tests/steering/small_mesh.hpp"

namespace seawall::steering {
namespace {

/// Four sites and 100 networks of 1 Mbit/s each. A network takes its transit's shortest path, and among
/// equals its favourite site, which is s0 for 40 of them.
class ShortOfCpu : public testing::Test {
 protected:
  static constexpr SiteIndex kSites = 4;

  ShortOfCpu() {
    State state(*layout, now);
    state.shaping_tries_left = 0;
    scheduler.emplace(layout, std::make_shared<Atlas>(), config::SteeringSettings{}, std::move(state), now);
    run_for(2min);
  }

  static LinkIndex link_of(SourceId network, const ExportActions& orders) {
    const SourceId favourite = network < 40 ? 0 : network / 20 - 1;
    std::vector<LinkIndex> links{static_cast<LinkIndex>(2 * favourite + network % 2)};
    for (SourceId other = 0; other < 3; ++other)
      links.push_back(2 * ((favourite + 1 + (network + other) % 3) % kSites) + network % 2);
    return std::ranges::min(links, {}, [&](LinkIndex link) { return orders[link]; });
  }

  void report(SiteIndex site) {
    SiteReport report{std::vector<LinkLoad>(2), {true, true}};
    const ExportActions orders = scheduler->state().orders(*layout);
    for (SourceId network = 0; network < 100; ++network) {
      const LinkIndex link = link_of(network, orders);
      if (link / 2 != site) continue;
      report.loads[link % 2] += {.bits_per_s = 1e6, .packets_per_s = 1e3, .clean_bits_per_s = 1e6};
      report.arrivals.push_back({{100 + network}, link, 1});
    }
    const auto offered_mbps = static_cast<double>(report.arrivals.size());
    const double excess_mbps = std::max(0.0, offered_mbps - capacities_mbps[site]);
    for (LinkLoad& load : report.loads)
      load.late_bits_per_s = load.clean_bits_per_s * excess_mbps / std::max(1.0, offered_mbps);
    late_mbps += excess_mbps;
    scheduler->on_report(site, report, now);
  }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until;) {
      now += 1s;
      late_mbps = 0;
      for (SiteIndex site = 0; site < kSites; ++site) report(site);
      if (const auto situation = scheduler->tick(now)) scheduler->adopt(propose(*situation), now);
    }
  }

  const auto& decisions() { return scheduler->state().decisions; }

  std::shared_ptr<const Layout> layout = std::make_shared<Layout>(small_mesh(kSites));
  Instant now{1000s};
  std::optional<Scheduler> scheduler;
  std::array<double, kSites> capacities_mbps{100, 100, 100, 100};
  double late_mbps = 0;
};

TEST_F(ShortOfCpu, OneSiteIsRelievedAndGetsItsClientsBackAfterTheHoldDown) {
  capacities_mbps[0] = 24;
  run_for(20s);
  ASSERT_EQ(decisions().size(), 1);
  EXPECT_NEAR(decisions().front().without_changes->utilisation.at("s0"), 40.0 / 24, 0.05);
  EXPECT_THAT(decisions().front().changes.front().reason, testing::HasSubstr("s0"));
  run_for(4min);
  EXPECT_EQ(late_mbps, 0);
  EXPECT_EQ(decisions().size(), 1);

  capacities_mbps[0] = 100;
  run_for(20min);
  EXPECT_EQ(decisions().size(), 2);
  EXPECT_EQ(scheduler->state().plan, scheduler->state().baseline);
}

TEST_F(ShortOfCpu, ASiteThatStaysShortIsTriedEverLessOften) {
  capacities_mbps[0] = 24;
  int late_s = 0;
  for (int second = 0; second < 3600; ++second) {
    run_for(1s);
    late_s += late_mbps > 0 ? 1 : 0;
  }
  EXPECT_LE(decisions().size(), 7);  // Relief, and a relapse after each of 5, 10 and 20 minutes.
  EXPECT_LT(late_s, 150);            // A relapse lasts until routes have settled, which takes 40 s.
}

TEST_F(ShortOfCpu, BriefSpellsMoveNobody) {
  for (int spell = 0; spell < 10; ++spell) {
    for (const double mbps : {10, 100}) {
      capacities_mbps[0] = mbps;
      run_for(10s);
    }
  }
  EXPECT_TRUE(decisions().empty());
}

TEST_F(ShortOfCpu, SitesThatStarveTogetherMoveNobodyThoughOneIsFirstAndLast) {
  capacities_mbps[0] = 10;
  run_for(10s);
  capacities_mbps = {10, 15, 18, 100};
  run_for(5min);
  capacities_mbps = {10, 100, 100, 100};
  run_for(20s);
  EXPECT_TRUE(decisions().empty());
  EXPECT_FALSE(scheduler->state().overloaded_at);
}

TEST_F(ShortOfCpu, ALoadThatFitsNowhereIsNotPassedAround) {
  capacities_mbps = {24, 24, 24, 24};
  run_for(1h);
  EXPECT_LE(decisions().size(), 7);
}

}  // namespace
}  // namespace seawall::steering
