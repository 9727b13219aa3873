#include <gtest/gtest.h>

#include <deque>

#include "tests/admission/origins.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::admission {
namespace {

/// A gateway far below its cap, whose one CPU serves 1,000 requests a second or refuses 1,600. Each client
/// asks once a second, and one that has been closed knocks instead.
class SlowGateway : public testing::Test {
 protected:
  void run(size_t clients, Duration span) {
    served = refused = 0;
    outside.resize(clients);
    for (size_t turn = 0; turn < clients * to_seconds(span); ++turn) {
      origins.time.run_for(Duration(1s) / clients);
      idle_at = std::max(idle_at, origins.time.now());
      if (outside[turn % clients] && !origins.random.chance(supervisor.door().room().bearable)) continue;
      if (outside[turn % clients] && handshake) {
        const bool is_let_in = shard.admit_connection({turn % clients}, false, origins.time.now());
        idle_at += is_let_in ? *handshake : 20us;
        if (!is_let_in) continue;
      }
      const Decision decision = shard.screen({.source = {turn % clients}}, lag(), origins.time.now());
      outside[turn % clients] = decision.move_client;
      ++(decision.is_refusal() ? refused : served);
      idle_at += decision.is_refusal() ? 625us : 1000us;
      for (int bot = 0; bot < handshakes_for_each; ++bot)
        idle_at += shard.admit_connection({clients + turn % 10}, false, origins.time.now()) ? 2000us : 20us;
      longest_lag = std::max(longest_lag, lag());
    }
  }

  [[nodiscard]] Duration lag() const { return idle_at - origins.time.now(); }

  Origins origins{{.cap = 100'000}};
  Supervisor& supervisor = origins.gateways[0]->supervisor;
  Shard& shard = origins.gateways[0]->shards[0].shard;
  int handshakes_for_each = 0;        ///< Of ten bots, for each request. One is two requests' work.
  std::optional<Duration> handshake;  ///< If set, a client that returns needs one, which may be refused.
  std::vector<bool> outside;
  Instant idle_at;
  Duration longest_lag{};
  int served = 0;
  int refused = 0;
};

TEST_F(SlowGateway, KeepsAnsweringUnderThreeTimesItsCapacityAndRecovers) {
  handshake = 3ms;
  run(3000, 20s);
  longest_lag = {};
  run(3000, 60s);
  EXPECT_GT(served, 0.7 * 60'000);
  EXPECT_LT(longest_lag, 1500ms);
  EXPECT_TRUE(supervisor.door().closed());

  run(800, 15s);
  run(800, 1s);
  EXPECT_EQ(served, 800);
  EXPECT_FALSE(supervisor.door().closed());
}

TEST_F(SlowGateway, AnswersNineTenthsOfItsCapacityUnderFiveTimesThatThoughHandshakesAreCostly) {
  handshake = 3ms;
  run(5000, 10s);
  longest_lag = {};
  run(5000, 20s);
  EXPECT_GT(served, 0.9 * 20'000);
  EXPECT_LT(longest_lag, 800ms);
}

TEST_F(SlowGateway, LetsRegularsInUnlessTheyAreTheCrowd) {
  constexpr SourceId kRegular{1'000'000};
  supervisor.sources().restore({kRegular.value, 1000}, origins.time.now());
  const auto knock = [&](int times, Duration gap) {
    int admitted = 0;
    for (int i = 0; i < times; ++i) {
      shard.note_handshake_lag(1200ms);
      origins.time.run_for(gap);
      shard.note_handshake_lag(1200ms);
      admitted +=
          supervisor.room().takes_regulars && shard.admit_connection(kRegular, false, origins.time.now()) ? 1
                                                                                                          : 0;
    }
    return admitted;
  };
  EXPECT_EQ(knock(50, 100ms), 50);
  EXPECT_EQ(supervisor.room().bearable, 0);
  EXPECT_FALSE(shard.admit_connection({1}, false, origins.time.now()));
  knock(1000, 2ms);
  EXPECT_FALSE(supervisor.room().takes_regulars);
}

TEST_F(SlowGateway, RefusesInTimeFromTheStartOfAnOverload) {
  run(3000, 20s);
  EXPECT_LE(longest_lag, 2s);
}

TEST_F(SlowGateway, OpensItsDoorSoonAfterAnOverloadIfFewAreKnocking) {
  run(3000, 20s);
  const Instant ended = origins.time.now();
  while (supervisor.door().closed() && origins.time.now() < ended + 20s) run(100, 100ms);
  EXPECT_FALSE(supervisor.door().closed());
  EXPECT_LE(origins.time.now() - ended, 2s);
}

TEST_F(SlowGateway, TakesABurstOfHandshakesThatItCanFinishWithinTwoSeconds) {
  int reset = 0;
  Duration backlog{};
  for (std::uint64_t client = 0; client < 750; ++client) {
    shard.note_handshake_lag(backlog);
    shard.admit_connection({client}, false, origins.time.now()) ? void(backlog += 2ms) : void(++reset);
  }
  EXPECT_GE(backlog, 1s);
  EXPECT_EQ(reset, 0);
}

TEST_F(SlowGateway, ShutsItsDoorOnABacklogOfHandshakesThoughNoRequestComesThrough) {
  shard.note_handshake_lag(1600ms);
  EXPECT_FALSE(shard.admit_connection({1}, false, origins.time.now()));
  EXPECT_TRUE(shard.admit_connection({2}, true, origins.time.now()));
  for (int i = 0; i < 10; ++i) {
    shard.note_handshake_lag(1100ms);
    origins.time.run_for(50ms);
  }
  EXPECT_EQ(supervisor.door().room().bearable, 0);

  run(500, 10s);
  EXPECT_EQ(refused, 0);
  EXPECT_FALSE(supervisor.door().closed());
}

TEST_F(SlowGateway, RefusesNobodyForAPauseWhileItReadsPackets) {
  for (int i = 0; i < 20; ++i) {
    shard.note_input_lag(i < 6 ? 5s : 0s);
    EXPECT_TRUE(shard.admit_connection({static_cast<std::uint64_t>(i)}, false, origins.time.now()));
    origins.time.run_for(50ms);
    EXPECT_FALSE(supervisor.door().closed());
  }
}

TEST_F(SlowGateway, ShutsItsDoorOnALastingBacklogOfPackets) {
  for (Duration lag = 50ms; lag < 1400ms; lag += 50ms) {
    shard.note_input_lag(lag);
    origins.time.run_for(50ms);
  }
  EXPECT_FALSE(shard.admit_connection({1}, false, origins.time.now()));
  EXPECT_EQ(supervisor.door().room().bearable, 0);
}

TEST_F(SlowGateway, RefusesNobodyForABurstOfHandshakes) {
  for (Duration lag = 50ms; lag < 900ms; lag += 50ms) {
    shard.note_handshake_lag(lag);
    origins.time.run_for(50ms);
    EXPECT_TRUE(shard.admit_connection({static_cast<std::uint64_t>(lag / 1ms)}, false, origins.time.now()));
    EXPECT_FALSE(supervisor.door().closed());
  }
}

TEST_F(SlowGateway, RefusesTheHandshakesOfHeavySourcesAndNothingElse) {
  handshakes_for_each = 1;
  run(500, 120s);
  EXPECT_EQ(served, 60'000);
  EXPECT_LT(longest_lag, 400ms);
}

TEST_F(SlowGateway, ServesItsHeaviestSourcesAgainSoonAfterALongStall) {
  for (int i = 0; i < 1000; ++i) shard.admit_connection({1}, false, origins.time.now());
  idle_at = origins.time.now() + 2s;
  run(100, 1s);
  EXPECT_TRUE(shard.screen({.source = {1}}, lag(), origins.time.now()).is_refusal());
  run(100, 4s);
  EXPECT_FALSE(shard.screen({.source = {1}}, lag(), origins.time.now()).is_refusal());
}

TEST_F(SlowGateway, RefusesNobodyForAPassingStall) {
  idle_at = origins.time.now() + 500ms;
  run(500, 5s);
  EXPECT_EQ(served, 2500);
}

/// Three origins of one gateway each.
class UnevenMesh : public testing::Test {
 protected:
  [[nodiscard]] Shard& shard(size_t gateway) { return origins.gateways[gateway]->shards[0].shard; }
  /// That gateway's requests wait so long, which is not long enough to refuse any.
  void fall_behind(size_t gateway, Duration lag, Duration span) {
    for (; span > 0s; span -= 50ms) {
      const Request request{.source = {origins.random.below(1'000'000)}, .may_detour = false};
      shard(gateway).withdraw(request, shard(gateway).screen(request, lag, origins.time.now()));
      shard(gateway).admit_connection(request.source, false, origins.time.now());
      origins.time.run_for(50ms);
    }
  }

  Origins origins{{.origins = 3, .cap = 1000}};
};

TEST_F(UnevenMesh, AGatewayThatIsShortOfCpuGetsNoGuestsThoughItsCapIsFree) {
  origins.time.run_for(2s);
  EXPECT_EQ(shard(0).hosts(), 2);
  for (const Duration lag : {250ms, 150ms}) {
    fall_behind(2, lag, 2s);
    EXPECT_EQ(shard(0).hosts(), 1);
  }
  origins.time.run_for(2s);
  EXPECT_EQ(shard(0).hosts(), 2);
}

TEST_F(UnevenMesh, AGatewayThatIsOnlyBuriedInHandshakesStillTakesGuests) {
  for (int i = 0; i < 40; ++i) {
    shard(2).note_handshake_lag(i < 4 ? 1200ms : 150ms);
    shard(2).admit_connection({1000U + i}, false, origins.time.now());
    origins.time.run_for(50ms);
  }
  EXPECT_TRUE(origins.gateways[2]->supervisor.door().closed());
  EXPECT_EQ(shard(0).hosts(), 2);
}

TEST(Moves, AreFewAtALargeGatewayAndNoneWhileItIsShortOfCpu) {
  const auto load = [](double home, float demand) {
    Load made;
    made.home = home;
    made.demand.by_weight[0] = demand;
    made.waiting = 2000;
    made.takes_clients = true;
    return made;
  };
  const Surroundings loads{load(12'000, 15'000), load(120'000, 150'000), load(360'000, 300'000)};
  Door door;
  door.update(loads, {.elapsed = 100ms, .share = 12'000});
  EXPECT_GT(door.moving_share(), 0);
  EXPECT_LT(door.moving_share(), 0.03);
  door.update(loads, {.elapsed = 100ms, .share = 12'000, .is_behind = true});
  EXPECT_EQ(door.moving_share(), 0);
}

/// One tick of 100 requests. Returns how many are refused.
int tick_with(Strain& strain, Duration lag, Weight weight = 0, size_t connections = 0) {
  int refused = 0;
  for (int i = 0; i < 100; ++i) refused += strain.relieve(lag, weight).refuse ? 1 : 0;
  strain.tick(connections);
  return refused;
}

/// Requests have waited so long for over a second.
Strain strained_by(Duration lag) {
  Strain strain;
  for (int i = 0; i < 12; ++i) tick_with(strain, lag);
  return strain;
}

TEST(Backlog, ThatKeepsGrowingShutsTheDoorAndClosesUntilItShrinks) {
  Strain strain;
  Duration lag{};
  const auto tick = [&](Duration growth) { return tick_with(strain, lag += growth, 0, 10'000); };
  for (int i = 0; i < 5; ++i) EXPECT_EQ(tick(100ms), 0);
  EXPECT_EQ(strain.opening(), 0);
  for (int i = 0; i < 4; ++i) EXPECT_EQ(tick(100ms), 100);
  EXPECT_TRUE(strain.relieve(lag, 0).close);
  for (int i = 0; i < 4; ++i) tick(-100ms);
  EXPECT_EQ(tick(0ms), 0);
}

/// A shard that answers or refuses 1,000 requests a second, behind a shut door. Each client asks once a
/// second.
struct Surge {
  Surge(size_t clients, Weight weight) : open(clients) {
    Strain strain;
    std::deque<Duration> queue;
    double due = 0;
    for (Duration now{}; now < 20s; now += 1ms) {
      for (due += static_cast<double>(open) / 1000; due >= 1; --due) queue.push_back(now);
      if (now % 100ms == 0ms) strain.tick(open);
      if (queue.empty()) continue;
      last_lag = now - queue.front();
      longest_lag = std::max(longest_lag, last_lag);
      queue.pop_front();
      open -= strain.relieve(last_lag, weight).close && open > 0 ? 1 : 0;
    }
  }

  size_t open;
  Duration last_lag{};
  Duration longest_lag{};
};

TEST(Backlog, OfTwiceTheLoadClosesLittleMoreThanHalfOfTheClientsHoweverHeavyTheyAllAre) {
  test::OpenBug bug("closing begins only once there is a backlog");
  for (const Weight weight : {Weight{0}, kHeavy, Weight{6}}) {
    const Surge surge(2000, weight);
    EXPECT_GT(surge.open, 750U) << int{weight};
    bug.expect_at_most("longest wait", to_seconds(surge.longest_lag), 1, 1.4);
    EXPECT_LT(surge.last_lag, 500ms) << int{weight};
  }
}

TEST(Backlog, ThatIsGoneRefusesNoHeavySource) {
  Strain strain = strained_by(330ms);
  EXPECT_FALSE(strain.relieve(330ms, 0).refuse);
  EXPECT_TRUE(strain.relieve(330ms, kHeavy).refuse);
  EXPECT_FALSE(strain.relieve(0ms, kHeavy).refuse);
}

TEST(Backlog, ClosesForEveryStreamOfASharedConnection) {
  Strain strain = strained_by(450ms);
  strain.relieve(450ms, 0, false);
  strain.tick(1);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(strain.relieve(1s, 0, false).close);
  EXPECT_FALSE(strain.relieve(1s, 0).close);
}

TEST(Backlog, OfAPauseClosesNothing) {
  Strain strain;
  for (Duration lag = 800ms; lag >= 0ms; lag -= 100ms) EXPECT_EQ(tick_with(strain, lag), 0);
  EXPECT_EQ(strain.opening(), 1);
  EXPECT_TRUE(strain.admit_handshake(0));
}

TEST(Backlog, OfHandshakesNarrowsTheDoor) {
  Strain strain = strained_by(300ms);
  tick_with(strain, 130ms);
  const double before = strain.opening();
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(strain.admit_handshake(0));
  tick_with(strain, 130ms);
  EXPECT_LT(strain.opening(), before);
}

TEST(Backlog, ThoseWhoComeBackDoNotCrowdOutThoseWhoStayed) {
  Strain strain = strained_by(300ms);
  EXPECT_FALSE(strain.admit_handshake(0));
  EXPECT_FALSE(strain.admit_handshake(0, true));
  tick_with(strain, 0ms);
  EXPECT_TRUE(strain.admit_handshake(0));
  EXPECT_LT(strain.opening(), 1);
  for (int i = 0; i < 20; ++i) tick_with(strain, 0ms);
  EXPECT_EQ(strain.opening(), 1);
  EXPECT_FALSE(strain.sheds());
}

TEST(Backlog, ThatIsSlightKeepsOutOnlyChurnersAndNotAllOfThem) {
  Strain strain;
  for (int i = 0; i < 20; ++i) tick_with(strain, 100ms);
  EXPECT_TRUE(strain.admit_handshake(kChurner));
  for (int i = 0; i < 10; ++i) strain.admit_handshake(kChurner);
  EXPECT_FALSE(strain.admit_handshake(kChurner));
  EXPECT_TRUE(strain.admit_handshake(kChurner - 1));
  strain.relieve(0ms, 0);
  EXPECT_TRUE(strain.admit_handshake(kChurner));
}

TEST(Backlog, OfAGreedySourceIsRefusedBeforeLightNewcomersAre) {
  constexpr Weight kGreedy = 10;
  Strain strain;
  for (int i = 0; i < 5; ++i) EXPECT_EQ(tick_with(strain, 300ms, kGreedy), 0);
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(tick_with(strain, 100ms, kGreedy), 100);
    EXPECT_TRUE(strain.admit_handshake(0));
    EXPECT_EQ(strain.opening(), 1);
  }
  EXPECT_TRUE(strain.relieve(100ms, kGreedy).close);
  EXPECT_FALSE(strain.relieve(100ms, kHeavy).refuse);
}

TEST(Backlog, NeverLetsInASourceWhoseRequestItWouldRefuse) {
  for (Duration lag = 210ms; lag < 1s; lag += 10ms) {
    for (Weight weight = 0; weight < kWeights; ++weight) {
      Strain strain = strained_by(lag);
      const bool refuses = strain.relieve(lag, weight).refuse;
      EXPECT_FALSE(refuses && (strain.admit_handshake(weight) || strain.admit_handshake(weight, true)));
    }
  }
}

TEST(Backlog, OfAPauseRefusesNoRequestEvenDuringAStormOfHandshakes) {
  Strain strain;
  strain.note_handshake_lag(1200ms);
  tick_with(strain, 0ms);
  ASSERT_TRUE(strain.sheds());
  for (int tick = 0; tick < 3; ++tick) EXPECT_EQ(tick_with(strain, 5s), 0);
}

TEST(Backlog, OfAPauseOfAnyLengthShedsNothingIfItIsWorkedOffInFourTicks) {
  Strain strain;
  for (int pause = 0; pause < 10; ++pause) {
    for (int tick = 0; tick < 4; ++tick) {
      EXPECT_EQ(tick_with(strain, 5s, kHeavy), 0);
      EXPECT_TRUE(strain.admit_handshake(kHeavy));
      EXPECT_EQ(strain.opening(), 1);
    }
    for (int tick = 0; tick < 4; ++tick) tick_with(strain, 0ms);
  }
}

}  // namespace
}  // namespace seawall::admission
