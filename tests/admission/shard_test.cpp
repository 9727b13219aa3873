// The cap and the limits beside it, against clients that do not react. tests/ledger/simulation checks the cap
// under random faults.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/admission/origins.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::admission {
namespace {

constexpr SourceId kMerchant{1};
constexpr SourceId kHog{2};

struct Size {
  std::uint32_t cap;
  size_t shards;
  Duration span;
};

class AtEachSize : public testing::TestWithParam<Size> {
 protected:
  static Layout layout(int gateways) {
    return {.gateways = gateways, .cap = GetParam().cap, .shards = GetParam().shards};
  }

  const std::uint32_t cap = GetParam().cap;
  const Duration span = GetParam().span;
};

INSTANTIATE_TEST_SUITE_P(Caps, AtEachSize,
                         testing::Values(Size{120, 1, 200s}, Size{120, 63, 60s}, Size{6000, 4, 10s}),
                         [](const auto& size) {
                           return fmt::format("{}_in_{}", size.param.cap, size.param.shards);
                         });

TEST_P(AtEachSize, NobodyIsRefusedBelowNinetyPercentHoweverSkewed) {
  test::OpenBug bug("at the small cap, chance takes single seconds over it");
  for (const double skew : {0.5, 0.6, 0.75, 0.9}) {
    Origins origins(layout(2));
    for (const double level : {0.4, 0.6, 0.8}) {
      origins.offer(0, level * cap * skew, 2s);
      origins.offer(1, level * cap * (1 - skew), 2s);
      origins.time.run_for(2s);
    }
    const auto tallies = {origins.offer(0, 0.82 * cap * skew, span),
                          origins.offer(1, 0.85 * cap * (1 - skew), span),
                          origins.offer(0, 0.03 * cap * skew, span, {.first = true})};
    origins.time.run_for(span + 3s);
    double late = 0;
    for (const auto& tally : tallies) {
      SCOPED_TRACE(skew);
      bug.expect_at_most("refusals", tally->refused + tally->turned_away, 0,
                         cap < 1000 ? 0.001 * cap * to_seconds(span) : 0);
      late += tally->late;
    }
    EXPECT_LT(late, 0.02 * cap * to_seconds(span)) << skew;
  }
}

TEST_P(AtEachSize, ExcessDemandUsesTheCapWhateverTheApplicationsSpeed) {
  test::OpenBug bug("at the small cap, chance takes the lender's demand under its share for seconds");
  for (const auto [skew, service] : {std::pair{0.5, 2ms}, {0.65, 150ms}, {0.9, 2000ms}}) {
    Origins origins(layout(2));
    origins.service_time = [service](const Request&) { return service; };
    const Instant settled = origins.time.now() + 10s;
    const auto first = origins.offer(0, 1.25 * cap * skew, span + 10s);
    const auto second = origins.offer(1, 1.25 * cap * (1 - skew), span + 10s);
    int closed_s = 0;
    for (; origins.time.now() < settled + span; origins.time.run_for(1s))
      closed_s += origins.gateways[0]->supervisor.door().closed() ? 1 : 0;
    EXPECT_LE(origins.peak_receipts(0), cap) << skew;
    EXPECT_LE(first->longest_wait, 1500ms) << skew;
    SCOPED_TRACE(skew);
    bug.expect_at_most("cap unused", 1 - origins.least_rate(0, settled, origins.time.now()) / cap, 0.05,
                       cap < 1000 && skew > 0.5 ? 0.07 : 0.05);
    bug.expect_at_most("door open", 1 - closed_s / to_seconds(span), 0.05, 0.1);
    bug.expect_at_most("late", (first->late + second->late) / first->granted, 0.05, 0.1);

    origins.offer(0, 0.4 * cap, 5s);
    origins.offer(1, 0.4 * cap, 5s);
    origins.time.run_for(4s);
    EXPECT_FALSE(origins.gateways[0]->supervisor.door().closed()) << skew;
  }
}

TEST_P(AtEachSize, NewcomersAreRefusedAtTheDoorAndOpenConnectionsAreNot) {
  Origins origins(layout(1));
  origins.offer(0, cap, 10s, {.first = true});
  origins.offer(0, 0.7 * cap, 10s);
  origins.time.run_for(10s);
  const auto fresh = origins.offer(0, cap, span, {.first = true});
  const auto established = origins.offer(0, 0.7 * cap, span);
  origins.time.run_for(span);
  EXPECT_GT(established->granted + fresh->granted, 0.95 * cap * to_seconds(span));
  test::OpenBug bug("newcomers are let in by an average, and some then find no room");
  bug.expect_at_most("503s on open connections", established->refused / established->granted, 0.002, 0.01);
  bug.expect_at_most("503s for each reset", fresh->refused / fresh->turned_away, 0.01, 0.1);
}

TEST_P(AtEachSize, TheHeaviestSourceGivesWayAndGetsWhatIsLeft) {
  Origins origins(layout(1));
  const auto hog = origins.offer(0, 4 * cap, span + 5s, {.source = kHog});
  origins.offer(0, 0.5 * cap, 5s);
  origins.time.run_for(5s);
  const Instant settled = origins.time.now();
  const auto others = origins.offer(0, 0.4 * cap, span, {.first = true});
  const auto merchant = origins.offer(0, 0.1 * cap, span, {.source = kMerchant});
  origins.time.run_for(span);
  EXPECT_EQ(others->refused + others->turned_away + others->late, 0);
  EXPECT_EQ(merchant->refused + merchant->late, 0);
  EXPECT_GT(origins.least_rate(0, settled, origins.time.now()), 0.95 * cap);
}

TEST_P(AtEachSize, ASourceKeepsWhatItsHistoryHasEarnedAgainstLighterNewcomers) {
  Origins origins(layout(1));
  origins.offer(0, 0.6 * cap, 20s, {.source = kMerchant});
  origins.time.run_for(20s);
  const auto merchant = origins.offer(0, 0.6 * cap, span, {.source = kMerchant});
  for (std::uint64_t source = 10; source < 20; ++source)
    origins.offer(0, 0.2 * cap, span, {.source = {source}});
  origins.time.run_for(span);
  EXPECT_LT(merchant->refused, 0.01 * merchant->granted);
}

TEST(WithdrawnGateway, IsAHostOnlyWhileNoSiblingTakesOverItsShare) {
  Origins origins({.origins = 2, .gateways = 2});
  const auto hosts_after_withdrawal = [&](size_t gateway) {
    origins.gateways[gateway]->supervisor.set_conditions({.withdrawn = true});
    origins.time.run_for(1s);
    return origins.gateways[0]->shards[0].shard.hosts();
  };
  EXPECT_EQ(hosts_after_withdrawal(2), 1);
  EXPECT_EQ(hosts_after_withdrawal(3), 2);
}

TEST(Uploads, SlowOnesFromSeveralSourcesLeaveTheCapToOthers) {
  Origins origins({.cap = 1000});
  Shard& shard = origins.gateways[0]->shards[0].shard;
  for (std::uint64_t number = 0; number < 220; ++number) {
    const Request upload{.source = {number % 3 + 1}, .kind = Request::Kind::upload};
    shard.request(upload, shard.screen(upload, 0s, origins.time.now()), [](Decision) {}, origins.time.now());
  }
  const auto payments = origins.offer(0, 850, 30s);
  origins.time.run_for(32s);
  EXPECT_LE(origins.peak_receipts(0) + origins.gateways[0]->unread(), 1000);
  test::OpenBug bug("each source's slow uploads may hold a tenth of the permits");
  // They leave 780 permits for 850 a second.
  bug.expect_at_most("refusals", payments->refused, 0, 1.2 * 70 * 30);
}

TEST(Uploads, OnlyUnfinishedOnesCountAgainstTheirSource) {
  Origins origins({.cap = 100});
  origins.time.run_for(3s);
  Shard& shard = origins.gateways[0]->shards[0].shard;
  std::vector<Request> going;
  const auto begin = [&](int count) {
    const Request upload{.source = kMerchant, .kind = Request::Kind::upload};
    const auto on_decision = [&going, upload](Decision decision) {
      if (decision.kind == Decision::Kind::go) going.push_back(upload);
    };
    while (count-- > 0)
      shard.request(upload, shard.screen(upload, 0s, origins.time.now()), on_decision, origins.time.now());
    origins.time.run_for(2s);
  };
  begin(11);
  ASSERT_EQ(going.size(), 10);
  for (const size_t index : {0, 1, 2, 2}) shard.mark_uploaded(going[index]);
  for (const size_t index : {2, 3}) shard.finish(going[index]);
  begin(5);
  EXPECT_EQ(going.size(), 14);
}

TEST(Uploads, ABurstFromOneSourceWaitsAndHoldsUpNobodyElse) {
  Origins origins({});
  origins.service_time = [](const Request& request) { return request.source == kHog ? 10s : 200ms; };
  const auto burst = [&](SourceId source, int count) {
    auto tally = std::make_shared<Tally>();
    while (count-- > 0) origins.request(0, 0, {.source = source, .kind = Request::Kind::upload}, tally, {});
    return tally;
  };
  const auto slow = burst(kHog, 20);
  const auto quick = burst(kMerchant, 20);
  origins.time.run_for(500ms);
  EXPECT_EQ(quick->granted, 20);
  origins.time.run_for(1500ms);
  EXPECT_EQ(slow->granted, 12);
  EXPECT_EQ(slow->refused, 8);
}

// The row "one address opens a connection for each request, to a minor service".
TEST_P(AtEachSize, ASourceThatConnectsForEachRequestComesLastAndLeavesTheDoorOpen) {
  Origins origins(layout(1));
  for (int i = 0; i < 100; ++i) {
    for (auto& process : origins.gateways[0]->shards)
      process.shard.admit_connection(kHog, false, origins.time.now());
  }
  origins.offer(0, 3 * cap, span, {.source = kHog, .service = 1, .first = true});
  origins.time.run_for(1s);
  const auto payments = origins.offer(0, 0.5 * cap, span - 1s, {.first = true});
  origins.time.run_for(span);
  EXPECT_EQ(payments->refused + payments->turned_away, 0);
}

TEST_P(AtEachSize, AFrozenApplicationFindsNoMoreThanTheCapWhenItWakes) {
  Origins origins({.gateways = 2, .cap = cap, .shards = GetParam().shards, .configure = [](auto& config) {
                     config.services.resize(1);
                   }});
  origins.service_time = [](const Request&) { return 2s; };
  const auto tally = origins.offer(0, 1.2 * cap, 20s);
  origins.offer(1, 0.2 * cap, 20s);
  for (const Duration freeze : {300ms, 1200ms, 4000ms}) {
    origins.time.run_for(5s);
    origins.applications[0].freeze(origins.time.now() + freeze);
  }
  origins.time.run_for(7s);
  EXPECT_LE(origins.peak_receipts(0), cap);
  EXPECT_GT(origins.peak_receipts(0), 0.95 * cap);
  EXPECT_LE(tally->longest_wait, 1500ms);
}

TEST(Shards, NoPausesOfShardsAndFreezesOfTheApplicationPassTheCap) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Origins origins({.gateways = 2, .cap = 400, .shards = 5, .seed = seed});
    Random& random = origins.random;
    for (int round = 0; round < 20; ++round) {
      for (const size_t gateway : {0, 1}) origins.offer(gateway, random.chance(0.4) ? 10 : 600, 2s);
      origins.time.run_for(from_seconds(random.uniform(0, 2)));
      const Instant until = origins.time.now() + from_seconds(random.exponential(1));
      if (random.chance(0.3)) origins.applications[0].freeze(until);
      if (random.chance(0.7)) origins.gateways[random.below(2)]->shards[random.below(5)].paused_until = until;
      origins.time.run_for(1s);
    }
    origins.time.run_for(10s);
    EXPECT_LE(origins.peak_receipts(0), 400) << seed;
    EXPECT_GT(origins.peak_receipts(0), 380) << seed;
  }
}

// The mission's size. Each of 4,000 bots asks twenty times a second, and hardly ever twice at one shard.
TEST(Shards, EightyOfThemShareATightCapOf120000Fairly) {
  constexpr std::uint32_t kCap = 120'000;
  Origins origins({.gateways = 2, .cap = kCap, .shards = 40});
  origins.service_time = [](const Request&) { return 500ms; };
  for (size_t gateway : {0, 1}) {
    origins.offer(gateway, 0.4 * kCap, 3s);
    for (std::uint64_t source = 0; source < 2000; ++source)
      origins.offer(gateway, 20, 9s, {.source = {10 + 2 * source + gateway}});
  }
  origins.time.run_for(3s);
  const Instant settled = origins.time.now();
  const auto clean = {origins.offer(0, 0.4 * kCap, 6s), origins.offer(1, 0.35 * kCap, 6s),
                      origins.offer(1, 0.05 * kCap, 6s, {.first = true})};
  origins.time.run_for(6s);
  for (const auto& tally : clean) {
    EXPECT_EQ(tally->refused + tally->late, 0);
    EXPECT_EQ(tally->turned_away, 0);
  }
  EXPECT_GT(origins.least_rate(0, settled, origins.time.now()), 0.95 * kCap);
  EXPECT_LE(origins.peak_receipts(0), kCap);
  RecordProperty("used", std::to_string(origins.least_rate(0, settled, origins.time.now())));
}

Layout with_limits(std::uint32_t max_in_flight, std::uint32_t max_rps) {
  return {.cap = 200, .configure = [=](config::MeshConfig& config) {
            config.gateway.services["other"] = {.max_in_flight = max_in_flight, .max_rps = max_rps};
          }};
}

TEST(InFlight, LongPollsStarveNeitherPaymentsNorOtherSources) {
  Origins origins(with_limits(100, 0));
  origins.service_time = [](const Request& request) {
    return request.kind == Request::Kind::lasting ? 60s : 10ms;
  };
  const auto hog = origins.offer(0, 50, 10s, {.source = kHog, .service = 1, .kind = Request::Kind::lasting});
  origins.time.run_for(10s);
  const auto polls = origins.offer(0, 50, 10s, {.service = 1, .kind = Request::Kind::lasting});
  const auto unlimited = origins.offer(0, 50, 10s, {.kind = Request::Kind::lasting});
  const auto payments = {origins.offer(0, 50, 10s), origins.offer(0, 50, 10s, {.service = 1})};
  origins.time.run_for(11s);
  EXPECT_GT(polls->granted, 5);
  EXPECT_EQ(hog->granted + polls->granted, 75);
  EXPECT_EQ(unlimited->refused, 0);
  for (const auto& tally : payments) EXPECT_EQ(tally->refused + tally->late, 0);
}

TEST(Services, OneMayHaveARateOfItsOwnAndSharesItFairly) {
  Origins origins(with_limits(0, 50));
  const auto hog = origins.offer(0, 100, 60s, {.source = kHog, .service = 1});
  const auto others = origins.offer(0, 10, 60s, {.service = 1});
  const auto payments = origins.offer(0, 50, 60s);
  origins.time.run_for(61s);
  EXPECT_NEAR(hog->granted + others->granted, 50 * 60, 100);
  EXPECT_EQ(others->refused + payments->refused, 0);
}

TEST(Services, AFrozenOneLeavesPermitsToTheOthers) {
  Origins origins({.cap = 200});
  Shard& shard = origins.gateways[0]->shards[0].shard;
  size_t unread = 0;
  for (std::uint64_t source = 0; source < 200; ++source) {
    const Request request{.source = {source}, .service = 1, .route = source};
    const Decision screened = shard.screen(request, 0s, origins.time.now());
    if (!screened.is_refusal())
      shard.request(
          request, screened, [&](Decision decision) { unread += decision.is_refusal() ? 0 : 1; },
          origins.time.now());
  }
  EXPECT_NEAR(unread, 100, 1);
  const auto payments = origins.offer(0, 60, 10s);
  origins.time.run_for(11s);
  EXPECT_EQ(payments->refused, 0);
}

TEST(Services, StuckRequestsDoNotShutTheRestOfTheirService) {
  for (const auto kind : {Request::Kind::brief, Request::Kind::lasting}) {
    Origins origins({.cap = 200});
    Shard& shard = origins.gateways[0]->shards[0].shard;
    for (std::uint64_t source = 0; source < 200; ++source) {
      const Request stuck{
          .source = {source}, .route = kind == Request::Kind::brief ? 1 : source + 1, .kind = kind};
      const Decision screened = shard.screen(stuck, 0s, origins.time.now());
      if (!screened.is_refusal()) shard.request(stuck, screened, [](Decision) {}, origins.time.now());
    }
    const auto payments = origins.offer(0, 60, 10s);
    origins.time.run_for(11s);
    EXPECT_GT(origins.gateways[0]->unread(), 75);
    EXPECT_EQ(payments->refused, 0);
  }
}

TEST(Services, ABurstForOneIsNotTakenForAFrozenApplications) {
  Origins origins({.cap = 200});
  const auto burst = std::make_shared<Tally>();
  for (std::uint64_t source = 0; source < 170; ++source) origins.request(0, 0, {.source = {source}}, burst);
  origins.time.run_for(2s);
  EXPECT_EQ(burst->granted, 170);
}

TEST(Services, AnInstantBurstForOneIsNotTakenForAFreeze) {
  Origins origins({.cap = 200});
  origins.service_time = [](const Request&) { return 500ms; };
  const auto burst = std::make_shared<Tally>();
  for (std::uint64_t source = 0; source < 190; ++source) origins.request(0, 0, {.source = {source}}, burst);
  origins.time.run_for(1s);
  EXPECT_EQ(burst->granted, 190);
}

TEST(Services, AFloodPastTheLimitOfOneLeavesTheDoorOpenToTheOthers) {
  for (const bool by_rate : {true, false}) {
    for (const bool first : {true, false}) {
      Origins origins({.cap = 200, .shards = 3, .configure = [&](config::MeshConfig& config) {
                         auto& limits = config.gateway.services["other"];
                         by_rate ? limits.max_rps = 80 : limits.max_in_flight = 8;
                       }});
      origins.service_time = [](const Request&) { return 100ms; };
      origins.claim_time = 30ms;
      const auto flood = origins.offer(0, 2000, 30s, {.service = 1, .first = first});
      const auto payments = origins.offer(0, 40, 30s, {.first = true});
      origins.time.run_for(32s);
      SCOPED_TRACE(fmt::format("{} {}", by_rate, first));
      EXPECT_EQ(payments->turned_away + payments->refused + payments->late, 0);
      EXPECT_GT(flood->granted, 0.7 * 80 * 30);
      EXPECT_LE(flood->granted, 80 * 31 + 10);
    }
  }
}

TEST(Services, AFloodPastTheLimitOfOneDoesNotFillTheQueueWhilePermitsAreShort) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Origins origins({.cap = 200, .shards = 1 + seed % 3, .seed = seed, .configure = [&](auto& config) {
                       auto& limits = config.gateway.services["other"];
                       seed % 2 == 0 ? limits.max_rps = 80 : limits.max_in_flight = 8;
                     }});
    origins.service_time = [](const Request&) { return 100ms; };
    origins.claim_time = 30ms;
    origins.offer(0, 10'000, 10s, {.service = 1, .first = seed > 6});
    const auto payments = origins.offer(0, 40, 10s, {.first = true});
    origins.time.run_for(5s);
    EXPECT_EQ(payments->turned_away, 0) << seed;
    // This fills the cap itself, so the door may narrow while it lasts.
    const auto burst = origins.offer(0, 200, 500ms);
    origins.time.run_for(1s);
    const double turned_away = payments->turned_away;
    origins.time.run_for(6s);
    EXPECT_EQ(payments->turned_away, turned_away) << seed;
    EXPECT_EQ(payments->refused + burst->refused, 0) << seed;
  }
}

TEST(Shards, CountEachRouteAndSourceTogether) {
  const auto granted_of_200 = [](size_t shards, Request like) {
    Origins origins(
        {.cap = 200, .shards = shards, .configure = [](auto& config) { config.services.resize(1); }});
    origins.applications[0].freeze(origins.time.now() + 1h);
    const auto tally = std::make_shared<Tally>();
    for (size_t count = 0; count < 200; ++count) origins.request(0, count % shards, like, tally);
    origins.time.run_for(2s);
    EXPECT_EQ(tally->granted + tally->refused, 200);
    return tally->granted;
  };
  for (const size_t shards : {1, 7}) {
    EXPECT_EQ(granted_of_200(shards, {.source = kHog}), 150);
    EXPECT_EQ(granted_of_200(shards, {.source = kHog, .kind = Request::Kind::lasting}), 134);
    EXPECT_EQ(granted_of_200(shards, {.source = kHog, .kind = Request::Kind::upload}), 20);
  }
}

TEST(Shards, CountEachSourcesConnectionsTogether) {
  Origins origins({.shards = 8});
  auto& shards = origins.gateways[0]->shards;
  for (std::uint64_t id = 0; id < 97; ++id)
    shards[id % 8].shard.open(id, address_of(id < 16 ? kHog : SourceId{id}), {});
  EXPECT_TRUE(shards[0].shard.must_leave_room(kHog, 100));
  EXPECT_FALSE(shards[0].shard.must_leave_room({96}, 100));
  origins.gateways[0]->supervisor.on_shard_exit(1);
  EXPECT_FALSE(shards[0].shard.must_leave_room(kHog, 100));
}

TEST(FlowEntries, ASourceThatOpensAndClosesConnectionsCannotFillTheTables) {
  Origins origins({.configure = [](config::MeshConfig& config) { config.filter.flows = 1000; }});
  Sockets& sockets = origins.gateways[0]->supervisor.sockets();
  Shard& shard = origins.gateways[0]->shards[0].shard;
  for (std::uint64_t id = 0; id < 800; ++id) sockets.open(id, address_of({100 + id}));
  int admitted = 0;
  for (std::uint64_t id = 1000; id < 21'000; ++id) {
    origins.time.run_for(1ms);
    EXPECT_TRUE(shard.admit_connection({id}, false, origins.time.now()));
    if (!shard.admit_connection(kHog, false, origins.time.now())) continue;
    ++admitted;
    sockets.open(id, address_of(kHog));
    sockets.close(id);
  }
  EXPECT_LT(admitted / 20, 200);  // a second, and each holds an entry for as long
  EXPECT_EQ(sockets.count(), 800);
}

TEST(Detours, GoOnlyWhereTheServiceIsHealthyAndHasRoomAndCountUnderThatCap) {
  Origins origins({.origins = 3, .cap = 1200});
  origins.gateways[0]->supervisor.set_conditions({.healthy = {true, false}});
  origins.gateways[1]->supervisor.set_conditions({.healthy = {true, false}});
  origins.time.run_for(1s);
  const auto other = origins.offer(0, 500, 10s, {.service = 1, .may_detour = true});
  origins.time.run_for(11s);
  EXPECT_EQ(other->refused + other->late, 0);
  EXPECT_EQ(origins.applications[2].receipts.size(), other->granted);

  origins.offer(1, 1200, 13s);
  origins.time.run_for(3s);
  const auto payments = origins.offer(0, 2000, 10s, {.may_detour = true});
  origins.time.run_for(11s);
  EXPECT_EQ(payments->refused, 0);
  EXPECT_LT(payments->late, 0.02 * payments->granted);
  for (const size_t origin : {0, 1, 2}) EXPECT_LE(origins.peak_receipts(origin), 1200);
}

TEST(Detours, FillAnOriginThatDrainsWhoeverTheExcessComesFrom) {
  for (const std::uint64_t sources : {10, 40, 10'000}) {
    Origins origins({.origins = 3, .gateways = 2, .seed = sources});
    origins.claim_time = 120ms;
    for (const size_t gateway : {4, 5})
      origins.gateways[gateway]->supervisor.set_conditions({.withdrawn = true});
    for (std::uint64_t source = 1; source <= sources; ++source) {
      for (size_t gateway = 0; gateway < 4; ++gateway)
        origins.offer(gateway, 160.0 / sources, 40s, {.source = {source}, .may_detour = true});
    }
    const Instant settled = origins.time.now() + 3s;
    origins.time.run_for(40s);
    for (const size_t origin : {0, 1, 2})
      EXPECT_GT(origins.least_rate(origin, settled, origins.time.now()), 0.95 * 120)
          << sources << " " << origin;
  }
}

TEST(Deadline, ASlowClaimGetsNobodyRefusedLateWhileTheMeshHasRoom) {
  Origins origins({.configure = [](config::MeshConfig& config) { config.services.pop_back(); }});
  origins.time.run_for(3s);
  const auto stalled = std::make_shared<Tally>();
  for (std::uint32_t i = 0; i < 130; ++i) {  // they all come back at once, and are more than the permits
    origins.claim_time = 4s - i * 15ms;
    origins.request(0, 0, {.source = {100 + i}}, stalled);
    origins.time.run_for(15ms);
  }
  origins.time.run_for(5s);
  EXPECT_EQ(stalled->granted, 130);
  EXPECT_LE(origins.peak_receipts(0), 120);
}

TEST(Detours, NoneGoesBackToTheHostThatRefusedIt) {
  Origins origins({.origins = 3});
  Shard& shard = origins.gateways[0]->shards[0].shard;
  for (std::uint64_t source = 0; source < 20; ++source) {
    const Request request{
        .source = {source}, .may_detour = true, .found_no_application = true, .refused_by = NodeId{1}};
    EXPECT_EQ(shard.screen(request, 0s, origins.time.now()).gateway, NodeId{2});
  }
}

TEST(Door, MovesClientsOnlyToWhereThereIsRoom) {
  const auto moving_share = [](double here_rps, double elsewhere_rps) {
    Origins origins({.origins = 2, .cap = 1200});
    origins.offer(0, here_rps, 20s);
    origins.offer(1, elsewhere_rps, 20s);
    origins.time.run_for(20s);
    return origins.gateways[0]->supervisor.door().moving_share();
  };
  EXPECT_GT(moving_share(1200, 700), 0.05);
  EXPECT_EQ(moving_share(1000, 100), 0);
  EXPECT_EQ(moving_share(1500, 1200), 0);
}

TEST(Door, SpreadsConnectionsThatHaveSentNothingYet) {
  Origins origins({.origins = 3});
  std::array<std::uint32_t, 3> connections{};
  for (std::uint64_t i = 0; i < 4000; ++i) {
    const size_t nearest = origins.random.chance(0.6) ? 0 : 1;
    size_t chosen = nearest;
    for (const size_t origin : {nearest, 1 - nearest, size_t{2}}) {
      if (!origins.random.chance(origins.gateways[origin]->supervisor.room().wanted)) continue;
      chosen = origin;
      break;
    }
    origins.gateways[chosen]->supervisor.sockets().open(i, address_of({i}));
    ++connections[chosen];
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
