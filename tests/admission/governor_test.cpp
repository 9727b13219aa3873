// How well the cap is used. That it is never exceeded, whatever fails, is checked in tests/ledger/simulation.
#include <gtest/gtest.h>

#include "tests/admission/origins.hpp"

namespace seawall::admission {
namespace {

struct Size {
  std::uint32_t cap;
  Duration span;
};

class AtEachSize : public testing::TestWithParam<Size> {
 protected:
  const std::uint32_t cap = GetParam().cap;
  const Duration span = GetParam().span;
};

INSTANTIATE_TEST_SUITE_P(Caps, AtEachSize, testing::Values(Size{120, 300s}, Size{12'000, 15s}),
                         [](const auto& size) { return std::to_string(size.param.cap); });

TEST_P(AtEachSize, NobodyIsRefusedBelowNinetyPercentHoweverSkewed) {
  for (const double skew : {0.5, 0.6, 0.75, 0.9}) {
    Origins origins(1, 2, cap);
    for (const double level : {0.4, 0.6, 0.8}) {
      origins.offer(0, level * cap * skew, 2s);
      origins.offer(1, level * cap * (1 - skew), 2s);
      origins.time.run_for(2s);
    }
    origins.ticks_all_closed = 0;
    const auto tallies = {origins.offer(0, 0.85 * cap * skew, span),
                          origins.offer(1, 0.88 * cap * (1 - skew), span),
                          origins.offer(0, 0.03 * cap * skew, span, Standing::fresh)};
    origins.time.run_for(span + 3s);
    double late = 0;
    for (const auto& tally : tallies) {
      EXPECT_EQ(tally->refused + tally->turned_away, 0) << skew;
      late += tally->late;
    }
    EXPECT_LT(late, 0.02 * cap * to_seconds(span)) << skew;
    EXPECT_EQ(origins.ticks_all_closed, 0) << skew;
  }
}

TEST_P(AtEachSize, ExcessDemandUsesTheCapAndShutsTheDoor) {
  for (const double skew : {0.5, 0.65, 0.9}) {
    Origins origins(1, 2, cap);
    origins.offer(0, 1.25 * cap * skew, 10s);
    origins.offer(1, 1.25 * cap * (1 - skew), 10s);
    origins.time.run_for(10s);
    origins.ticks_all_closed = 0;
    const auto first = origins.offer(0, 1.25 * cap * skew, span);
    const auto second = origins.offer(1, 1.25 * cap * (1 - skew), span);
    origins.time.run_for(span);
    const double used = (first->granted + second->granted) / to_seconds(span) / cap;
    EXPECT_GT(used, 0.95) << skew;
    EXPECT_LE(used, 1) << skew;
    EXPECT_GT(origins.ticks_all_closed, 0.95 * (span / kTickPeriod)) << skew;
    EXPECT_LT(first->late + second->late, 0.05 * first->granted) << skew;

    origins.offer(0, 0.4 * cap, 5s);
    origins.offer(1, 0.4 * cap, 5s);
    origins.time.run_for(4s);
    EXPECT_FALSE(origins.gateways[0]->governor.door().closed()) << skew;
  }
}

TEST_P(AtEachSize, EstablishedClientsComeFirst) {
  Origins origins(1, 1, cap);
  origins.offer(0, cap, 5s, Standing::fresh);
  origins.offer(0, 0.7 * cap, 5s);
  origins.time.run_for(5s);
  const auto fresh = origins.offer(0, cap, span, Standing::fresh);
  const auto established = origins.offer(0, 0.7 * cap, span);
  origins.time.run_for(span);
  EXPECT_LT(established->refused, 0.002 * established->granted);
  EXPECT_GT(established->granted + fresh->granted, 0.95 * cap * to_seconds(span));
  EXPECT_LT(fresh->refused, 0.01 * fresh->turned_away);
}

TEST_P(AtEachSize, OneSourceCannotStarveTheOthers) {
  Origins origins(1, 1, cap);
  origins.offer(0, 4 * cap, span + 5s, Standing::established, IpAddress::from_v4(1));
  origins.offer(0, 0.5 * cap, 5s);
  origins.time.run_for(5s);
  const auto others = origins.offer(0, 0.4 * cap, span);
  const auto merchant = origins.offer(0, 0.1 * cap, span, Standing::established, IpAddress::from_v4(2));
  origins.time.run_for(span);
  EXPECT_LT(others->refused, 0.01 * others->granted);
  EXPECT_LT(merchant->refused, 0.05 * merchant->granted);
}

TEST_P(AtEachSize, SuspectsGetOnlyWhatIsLeftAndLeaveTheDoorOpen) {
  Origins origins(1, 1, cap);
  origins.ticks_all_closed = 0;
  const auto clean = origins.offer(0, 0.83 * cap, span);
  origins.time.run_for(3s);
  const auto suspects = origins.offer(0, 2 * cap, span - 3s, Standing::suspect);
  origins.time.run_for(span - 3s);
  EXPECT_EQ(clean->refused + clean->late, 0);
  EXPECT_LT(suspects->granted, 0.1 * cap * to_seconds(span));
  EXPECT_EQ(origins.ticks_all_closed, 0);

  const auto alone = origins.offer(0, 2 * cap, span, Standing::suspect);
  origins.time.run_for(span);
  EXPECT_GT(alone->granted, 0.7 * cap * to_seconds(span));
}

TEST(Suspects, WaitLongerWhileTheMeshHasRoom) {
  Origins origins(3, 1, 1200);
  origins.offer(0, 900, 30s);
  origins.time.run_for(10s);
  const auto suspects = origins.offer(0, 550, 1s, Standing::suspect);
  origins.time.run_for(10s);
  EXPECT_GT(suspects->granted, 450);
  EXPECT_EQ(suspects->refused, 0);
}

TEST(Door, ASlowApplicationShutsIt) {
  Origins origins(1, 2, 1200);
  origins.service_s = 0.8;
  origins.offer(0, 400, 10s);
  origins.offer(1, 400, 10s);
  origins.time.run_for(10s);
  EXPECT_TRUE(origins.gateways[0]->governor.door().closed());
}

TEST(Door, MovesClientsOnlyToWhereThereIsRoom) {
  const auto moving_share = [](double here_rps, double elsewhere_rps) {
    Origins origins(2, 1, 1200);
    origins.offer(0, here_rps, 20s);
    origins.offer(1, elsewhere_rps, 20s);
    origins.time.run_for(20s);
    return origins.gateways[0]->governor.door().moving_share();
  };
  EXPECT_GT(moving_share(1200, 700), 0.05);
  EXPECT_EQ(moving_share(1000, 100), 0);
  EXPECT_EQ(moving_share(1500, 1200), 0);
}

/// The first of two origins is asked for twice its cap for 8 s, and its clients do not move.
double refused_in_a_long_queue(const std::function<void(Origins&)>& prepare) {
  Origins origins(2, 1, 600);
  prepare(origins);
  const auto tally = origins.offer(0, 1200, 8s);
  origins.time.run_for(20s);
  return tally->refused;
}

TEST(Waiting, OutlastsALongQueueOnlyIfItsClientsHaveSomewhereToGo) {
  EXPECT_EQ(refused_in_a_long_queue([](Origins&) {}), 0);
  EXPECT_GT(refused_in_a_long_queue([](Origins& all) { all.gateways[1]->governor.set_withdrawn(true); }),
            3000);
  EXPECT_GT(refused_in_a_long_queue([](Origins& all) { all.gateways[1]->dead = true; }), 3000);
  EXPECT_GT(refused_in_a_long_queue([](Origins& all) { all.offer(1, 600, 20s); }), 3000);
}

TEST(Waiting, EndsSoonBehindAStuckApplication) {
  Origins origins(2, 1, 600);
  origins.stalled_until = origins.time.now() + 60s;
  const auto tally = origins.offer(0, 500, 3s);
  origins.time.run_for(8100ms);
  EXPECT_GT(tally->refused, 800);
  EXPECT_EQ(origins.gateways[0]->governor.waiting(), 0);
}

TEST(Door, SpreadsConnectionsThatHaveSentNothingYet) {
  Origins origins(3, 1, 120);
  std::array<std::uint32_t, 3> connections{};
  for (int i = 0; i < 4000; ++i) {
    const size_t nearest = origins.random.chance(0.6) ? 0 : 1;
    size_t chosen = nearest;
    for (const size_t origin : {nearest, 1 - nearest, size_t{2}}) {
      if (!origins.random.chance(origins.gateways[origin]->governor.door().room().wanted)) continue;
      chosen = origin;
      break;
    }
    origins.gateways[chosen]->governor.set_connections(++connections[chosen]);
    origins.time.run_for(1ms);
  }
  EXPECT_LT(std::ranges::max(connections), 4000 * 0.38);
}

TEST(Share, AGatewayWaitsOutItsPreviousRun) {
  const Instant start{1h};
  Share share;
  share.set_home(60, start);
  share.advance(start + kLoanTerm + kCoolingTime);
  EXPECT_EQ(share.total(), 0);
  share.advance(start + kStartDelay);
  EXPECT_EQ(share.total(), 60);
}

TEST(Share, ALoanLapsesASecondEarlierForTheBorrower) {
  const Instant now{1h};
  Share lender;
  Share borrower;
  for (Share* share : {&lender, &borrower}) {
    share->set_home(60, now - kStartDelay);
    share->advance(now);
  }
  borrower.borrow({1}, lender.lend({2}, 50, /*held=*/20, now), now);
  EXPECT_EQ(borrower.total(), 100);
  borrower.advance(now + kLoanTerm);
  lender.advance(now + kLoanTerm + 1s);
  EXPECT_EQ(borrower.total(), 60);
  EXPECT_EQ(lender.total(), 20);
}

}  // namespace
}  // namespace seawall::admission
