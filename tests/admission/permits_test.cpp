// When a request counts as read: the cap against applications of several processes, and its use when they are
// slow.
#include <gtest/gtest.h>

#include <thread>

#include "admission/cap/reservations.hpp"
#include "tests/admission/origins.hpp"

namespace seawall::admission {
namespace {

Origins busy_origin(std::uint32_t cap, std::uint64_t seed) {
  return Origins({.gateways = 2, .cap = cap, .shards = 3, .seed = seed, .configure = [](auto& config) {
                    config.services.resize(1);
                  }});
}

void press(Origins& origins, std::uint32_t cap, Duration span) {
  for (const size_t gateway : {0, 1}) origins.offer(gateway, cap, span);
}

TEST(FastApplication, NeverGetsMoreThanTheCapWhicheverProcessesFreezeForHoweverLong) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    Origins origins = busy_origin(120, seed);
    Origins::Application& application = origins.applications[0];
    application.frozen_until.resize(std::array{2, 4, 64}[seed % 3]);
    application.shares_socket = seed % 2 == 0;
    press(origins, 120, 100s);
    for (int round = 0; round < 10; ++round) {
      origins.time.run_for(10s);
      application.freeze(origins.time.now() + from_seconds(0.01 * std::pow(600, origins.random.uniform())),
                         1 + origins.random.below(application.frozen_until.size()));
    }
    EXPECT_EQ(origins.peak_receipts(0), 120) << seed;
  }
}

TEST(SlowApplication, GetsNoMoreThanTheCapWhenAProcessFreezesForLongerThanItsAnswersTake) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Origins origins = busy_origin(120, seed);
    origins.says_continue = seed > 6;
    const Duration service = std::array{35ms, 500ms, 1900ms}[seed % 3];
    origins.service_time = [service](const Request&) { return service; };
    Origins::Application& application = origins.applications[0];
    application.frozen_until.resize(4);
    application.shares_socket = seed % 2 == 0;
    press(origins, 120, 60s);
    for (int round = 0; round < 4; ++round) {
      origins.time.run_for(15s);
      application.freeze(origins.time.now() + (service < 1s ? 2s : 6s), 1);
    }
    EXPECT_LE(origins.peak_receipts(0), 120) << seed;
  }
}

TEST(SlowApplication, UsesTheCapWhateverItsAnswersTake) {
  for (const double median_s : {0.012, 0.02, 0.035, 0.15, 0.5, 1.9}) {
    for (const double spread : {0.0, 0.6}) {
      Origins origins = busy_origin(1200, 1);
      origins.service_time = [&](const Request&) {
        return from_seconds(std::min(2.0, median_s * std::exp(spread * origins.random.normal())));
      };
      const Instant settled = origins.time.now() + 4s;
      press(origins, 1200, 20s);
      origins.time.run_for(20s);
      EXPECT_GT(origins.least_rate(0, settled, origins.time.now()), 0.95 * 1200) << median_s << " " << spread;
      EXPECT_LE(origins.peak_receipts(0), 1200);
    }
  }
}

TEST(SlowApplication, UsesTheCapWhileItsSpeedChanges) {
  Origins origins = busy_origin(1200, 1);
  press(origins, 1200, 60s);
  origins.time.run_for(5s);
  for (const Duration service : {1500ms, 2ms, 500ms, 2ms, 1900ms}) {
    origins.service_time = [service](const Request&) { return service; };
    const Instant before = origins.time.now() - 4s;
    origins.time.run_for(10s);
    EXPECT_GT(origins.least_rate(0, before, origins.time.now()), 0.95 * 1200) << to_seconds(service);
  }
}

TEST(LongPolls, LeaveNinetyPercentOfTheCap) {
  Origins origins = busy_origin(2400, 1);
  origins.service_time = [&](const Request& request) {
    return request.kind == Request::Kind::lasting && origins.random.chance(0.5) ? 60s : 2ms;
  };
  for (const size_t gateway : {0, 1}) origins.offer(gateway, 400, 20s, {.kind = Request::Kind::lasting});
  press(origins, 1200, 20s);
  const Instant settled = origins.time.now() + 3s;
  origins.time.run_for(20s);
  EXPECT_GT(origins.least_rate(0, settled, origins.time.now()), 0.9 * 2400);
}

TEST(DeadShard, KeepsItsUnreadPermitsUntilTheApplicationReads) {
  Origins origins({.cap = 100, .shards = 2, .configure = [](auto& config) { config.services.resize(1); }});
  origins.applications[0].freeze(origins.time.now() + 5s);
  const auto tally = std::make_shared<Tally>();
  for (std::uint64_t source = 1; source <= 100; ++source) origins.request(0, 0, {.source = {source}}, tally);
  origins.time.run_for(1s);
  origins.gateways[0]->shards[0].paused_until = origins.time.now() + 1h;
  Origins::Gateway& gateway = *origins.gateways[0];
  Shard heir(kSupervisorsShard, *gateway.memory.counts, gateway.memory.histories, 1);
  const int unread = gateway.unread();
  for (int count = 0; count < unread; ++count) heir.take_permit({});
  gateway.supervisor.on_shard_exit(0);
  EXPECT_EQ(gateway.unread(), unread);
  EXPECT_EQ(gateway.memory.counts->pool.held(), unread);
  origins.time.after(4500ms, [&] {
    for (int count = 0; count < unread; ++count) heir.mark_read({}, origins.time.now());
  });
  for (std::uint64_t source = 1; source <= 2000; ++source) {
    origins.request(0, 1, {.source = {source}}, tally);
    origins.time.run_for(5ms);
  }
  EXPECT_EQ(origins.peak_receipts(0), 100);
  EXPECT_GT(tally->granted, 400);
}

TEST(FrozenSupervisor, LeavesItsShardsTheirShareOnlyWhileNoOtherGatewayCanBeGivenIt) {
  Origins origins({.shards = 2});
  origins.gateways[0]->dead = true;
  const auto early = origins.offer(0, 50, 5s);
  origins.time.run_for(kReservationMemory - 2 * kStartDelay);
  const auto late = origins.offer(0, 50, 5s);
  origins.time.run_for(10s);
  EXPECT_GT(early->granted, 0);
  EXPECT_EQ(early->refused, 0);
  EXPECT_EQ(late->granted, 0);
  EXPECT_GT(late->refused, 0);
}

TEST(ShardsThatRace, KeepToMaxInFlight) {
  Origins origins({.cap = 1'000'000, .shards = 2, .configure = [](auto& config) {
                     config.gateway.services["payments"].max_in_flight = 1;
                   }});
  const Instant now = origins.time.now();
  std::atomic<int> in_flight = 0;
  std::atomic<int> granted = 0;
  std::atomic<int> overlaps = 0;
  const auto work = [&](size_t index) {
    Shard& shard = origins.gateways[0]->shards[index].shard;
    const auto on_decision = [&](Decision decision) {
      if (decision.is_refusal()) return;
      ++granted;
      overlaps += ++in_flight - 1;
      shard.return_unused({});
      --in_flight;
      shard.finish({});
    };
    for (int turn = 0; turn < 200'000; ++turn) shard.request({}, {.deadline = now + 1s}, on_decision, now);
  };
  {
    const std::jthread first(work, 0);
    const std::jthread second(work, 1);
  }
  EXPECT_GT(granted, 0);
  EXPECT_EQ(overlaps, 0);
}

TEST(AfterALongCalm, ARateThatHadDecayedComesBack) {
  Bucket bucket;
  const Instant now(1h);
  ASSERT_TRUE(bucket.take(1, 0, 1e-9, now));
  EXPECT_TRUE(bucket.take(1, 0, 100, now + 1min));
}

TEST(PermitPool, LosesNoPermitToThreadsThatRace) {
  const auto pool = std::make_unique<PermitPool>();
  std::atomic<Duration::rep> clock = Duration(1h).count();
  const auto work = [&] {
    for (int turn = 0; turn < 100'000; ++turn) {
      const Instant now{Duration(clock += 100'000)};
      pool->take();
      pool->cool(now);
      pool->advance(now);
      if (turn % 3 != 0) continue;
      pool->take();
      pool->cool(now - 1s);
    }
  };
  {
    const std::jthread first(work);
    const std::jthread second(work);
  }
  EXPECT_GT(pool->held(), 0);
  pool->advance(Instant(Duration(clock)) + 1min);
  EXPECT_EQ(pool->held(), 0);
}

}  // namespace
}  // namespace seawall::admission
