#include <gmock/gmock.h>

#include "steering/scheduler.hpp"
#include "tests/steering/small_mesh.hpp"

namespace seawall::steering {
namespace {

using testing::Each;
using testing::ElementsAre;

Prefix prefix_of(std::uint32_t client) {
  return {IpAddress::from_v4(0xf000'0000 + (client << 16)), 16};
}

/// Two sites. Both neighbours take ten rules, and only a enforces them, 5 s after it is asked. Each link of
/// s0 is sent the same flood. Clients 0 to 19 come by s0/a, and the lower numbers are the busier.
class UpstreamTest : public testing::Test {
 protected:
  UpstreamTest() {
    for (Layout::Link& link : layout->links) link.filter_rules = 10;
    take_over(State(*layout, now));
    run_for(20s);
  }

  void take_over(State state) {
    state.shaping_tries_left = 0;
    scheduler.emplace(layout, std::make_shared<Atlas>(), config::SteeringSettings{}, std::move(state), now);
  }

  LinkLoad load_under(const UpstreamFilter& filter) const {
    const double junk_bps = filter.drop_junk ? 0 : junk_gbps * 1e9;
    const double bps = std::min(tcp_gbps * 1e9 + junk_bps, filter.rest_bps.value_or(INFINITY));
    return {bps, bps / 1e4, false, junk_bps, junk_bps / 1e4};
  }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until;) {
      now += 1s;
      asked.push_back(filter(0));
      if (asked.size() > 5) asked.pop_front();
      SiteReport report{{load_under(asked.front()), load_under({})}, {true, true}};
      for (std::uint32_t client = 0; client < 20; ++client)
        report.arrivals.push_back({{client, prefix_of(client)}, 0, 20.0 - client});
      scheduler->on_report(0, report, now);
      scheduler->on_report(1, {{{}, {}}, {true, true}}, now);
      if (scheduler->tick(now)) scheduler->adopt({}, now);
    }
  }

  const Upstream& upstream() const { return scheduler->state().upstream; }
  const UpstreamFilter& filter(LinkIndex link) const { return upstream().filters[link]; }

  std::shared_ptr<Layout> layout = std::make_shared<Layout>(small_mesh(2), announce::RuleCounts{.junk = 4});
  Instant now{1000s};
  std::optional<Scheduler> scheduler;
  std::deque<UpstreamFilter> asked;
  double tcp_gbps = 0.01;
  double junk_gbps = 0;
};

TEST_F(UpstreamTest, InCalmAsksOnlyForJunkToBeDroppedAndOnlyWithinTheBudget) {
  EXPECT_THAT(upstream().filters, Each(UpstreamFilter{.drop_junk = true}));
  EXPECT_THAT(upstream().enforcement, Each(Enforcement::unknown));
  layout->links[0].filter_rules = 3;
  layout->links[1].filter_rules = 5;
  tcp_gbps = 20;
  run_for(5s);
  EXPECT_EQ(filter(0), UpstreamFilter{});
  EXPECT_EQ(filter(1), UpstreamFilter{.drop_junk = true});
}

TEST_F(UpstreamTest, LearnsFromJunkWhichNeighboursEnforceAndPlansWithThat) {
  tcp_gbps = 2;
  junk_gbps = 3;
  run_for(3s);
  EXPECT_THAT(upstream().enforcement, ElementsAre(Enforcement::enforces, Enforcement::ignores,
                                                  Enforcement::enforces, Enforcement::ignores));
  const Situation situation = scheduler->situation(Goal::relieve, now);
  EXPECT_NEAR(situation.reliefs[0].bits_kept, 0.4, 1e-3);
  EXPECT_EQ(situation.reliefs[1], Relief{});
  EXPECT_NEAR(situation.loads.newest().links[0].bits_per_s, 5e9, 1e7);
  EXPECT_NEAR(scheduler->measured().utilisation[0], 0.7, 1e-3);
}

TEST_F(UpstreamTest, UnderPureTcpPassesTheBusiestClientsPolicesTheRestAndStopsAfterwards) {
  tcp_gbps = 7;
  run_for(60s);
  EXPECT_THAT(filter(0).known_clients,
              ElementsAre(prefix_of(0), prefix_of(1), prefix_of(2), prefix_of(3), prefix_of(4)));
  EXPECT_EQ(filter(2).known_clients, filter(0).known_clients) << "a change of exit would bring them there";
  EXPECT_NEAR(scheduler->measured().utilisation[0], 0.9, 0.05);
  EXPECT_EQ(upstream().enforcement[0], Enforcement::enforces);
  EXPECT_EQ(upstream().enforcement[1], Enforcement::ignores);

  run_for(20min);
  EXPECT_TRUE(filter(0).rest_bps) << "the flood is only hidden";
  tcp_gbps = 0.01;
  run_for(6min);
  EXPECT_THAT(upstream().filters, Each(UpstreamFilter{.drop_junk = true}));
}

TEST_F(UpstreamTest, NeverShutsOutUnknownClientsHoweverFullTheSiteIs) {
  tcp_gbps = 500;
  run_for(60s);
  EXPECT_DOUBLE_EQ(filter(0).rest_bps.value_or(0), Relief::kLeastRest * 10e9);
}

TEST_F(UpstreamTest, PolicesNobodyUnlessTheModeIsAuto) {
  tcp_gbps = 7;
  run_for(10s);
  scheduler->set_mode(Mode::advise);
  run_for(1s);
  EXPECT_THAT(upstream().filters, Each(UpstreamFilter{.drop_junk = true}));
}

TEST_F(UpstreamTest, ASuccessorKeepsTheFiltersAndWhatWasLearnt) {
  tcp_gbps = 7;
  run_for(60s);
  const Upstream before = upstream();
  take_over(
      load_state(nlohmann::json::parse(save_state(scheduler->state(), *layout, now).dump()), *layout, now));
  EXPECT_EQ(upstream().clients.seen.size(), 20);
  run_for(30s);
  EXPECT_EQ(upstream().filters, before.filters);
  EXPECT_EQ(upstream().enforcement, before.enforcement);
}

}  // namespace
}  // namespace seawall::steering
