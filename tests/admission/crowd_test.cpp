// Admission against clients, merchants and bots that react to it.
#include "tests/admission/crowd.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/support/open_bug.hpp"
#include "tests/support/paths.hpp"

namespace seawall::admission {
namespace {

struct Shape {
  int origins;
  int gateways;
  int scale;
  int seeds;
  double most_after_handshake;  ///< Newcomers that get 503, for each that is refused at the SYN.
  double most_under_best;
};

class AtEachShape : public testing::TestWithParam<Shape> {
 protected:
  /// The caps add up to 360,000.
  static scenario::Scenario scenario_with(int seed, std::string_view rest) {
    return scenario::parse_scenario(
        fmt::format("seed = {}\norigins = {{ count = {}, gateways = {}, cap_rps = {} }}\n{}", seed,
                    GetParam().origins, GetParam().gateways, 360'000 / GetParam().origins, rest),
        "test");
  }
};

INSTANTIATE_TEST_SUITE_P(Meshes, AtEachShape,
                         testing::Values(Shape{3, 2, 1000, 6, 0.1, 0.07}, Shape{3, 2, 2000, 6, 0.12, 0.08},
                                         Shape{5, 3, 1000, 3, 0.45, 0.135}, Shape{2, 1, 1000, 3, 0.05, 0.04},
                                         Shape{3, 2, 200, 1, 0.05, 0.05}),
                         [](const auto& shape) {
                           return fmt::format("{}x{}_at_{}", shape.param.origins, shape.param.gateways,
                                              shape.param.scale);
                         });

TEST_P(AtEachShape, NoLullLeavesTheCapUnusedAndNoRequestWaitsLong) {
  test::OpenBug bug("newcomers are let in by an average, and some then find no room");
  for (int seed = 1; seed <= GetParam().seeds; ++seed) {
    Crowd crowd(scenario_with(seed, R"(event = [{ at_s = 10, do = "demand", rps = 450000, )"
                                    R"(connections = 5000000, ramp_s = 5, for_s = 40 }])"),
                {.scale = static_cast<double>(GetParam().scale),
                 .detours = true,
                 .rush = 240'000.0 / GetParam().scale});
    crowd.run_for(70s);
    crowd.kill_origin(0);
    crowd.run_for(40s);
    EXPECT_GT(crowd.worst_use(), 0.95) << seed;
    EXPECT_LT(crowd.worst_use(), 1) << seed;
    EXPECT_EQ(crowd.clean_banned(), 0) << seed;
    SCOPED_TRACE(seed);
    bug.expect_at_most("503s for each reset", crowd.first_refused / crowd.clean->turned_away, 0.01,
                       GetParam().most_after_handshake);
    bug.expect_at_most("gap to the best score", crowd.best_score() - crowd.all.share(), 0.07,
                       GetParam().most_under_best);
    bug.expect_at_most("longest wait", to_seconds(crowd.clean->longest_wait), 1.5, 1.6);
  }
}

double refusals(const Crowd& crowd) {
  return crowd.clean->refused + crowd.clean->turned_away;
}

scenario::Scenario scenario_of(int seed, std::string_view rest) {
  return scenario::parse_scenario(fmt::format("seed = {}\n{}", seed, rest), "test");
}

/// The last of the three origins is distant.
const std::vector<Duration> kDistances = {35ms, 55ms, 125ms};

TEST(UnevenOrigins, ARushOfConnectionsIsEvenedOutBeforeAnyoneIsRefused) {
  for (int seed = 1; seed <= 3; ++seed) {
    Crowd crowd(scenario_of(seed, "clients = { rps = 316000, connections = 600000 }"),
                {.scale = 100, .detours = true, .distances = kDistances, .rush = 2880});
    crowd.run_for(20s);
    EXPECT_EQ(refusals(crowd), 0) << seed;
    EXPECT_LT(crowd.clean->late, 0.04 * crowd.clean->granted) << seed;
  }
}

TEST(UnevenOrigins, NobodyIsRefusedThoughEveryClientIsAtOneOrigin) {
  for (const std::string_view clients : {"clients = { rps = 300000, connections = 600000 }",
                                         "clients = { rps = 270000, connections = 20000000 }"}) {
    Crowd crowd(
        scenario_of(1, clients),
        {.scale = 200, .detours = true, .distances = kDistances, .rush = 1400, .limits_connections = false});
    crowd.gather_at(0);
    crowd.run_for(30s);
    EXPECT_EQ(refusals(crowd), 0) << clients;
  }
}

TEST(UnevenOrigins, ABurstAtOneIsServedWhileTheOthersHaveRoom) {
  test::OpenBug bug("a burst is refused where a longer wait would serve it");
  for (int seed = 1; seed <= 6; ++seed) {
    Crowd crowd(scenario_of(seed, "clients = { rps = 180000 }"), {.detours = true});
    crowd.run_for(5s);
    crowd.hold_up(0, 6s);
    crowd.run_for(20s);
    // Some 360 requests arrive at once, which is over the caps for that second, and none may wait for long.
    SCOPED_TRACE(seed);
    bug.expect_at_most("refusals", refusals(crowd), 0, 19);
  }
}

// Every origin is a little short, by an amount that comes and goes. A detour then only trades places.
TEST(EvenOrigins, AtTheEdgeOfTheirCapsDoNotSwapRequests) {
  for (int seed = 1; seed <= 2; ++seed) {
    Crowd crowd(scenario_of(seed, "origins = { gateways = 3 }\nclients = { connections = 1000000 }"),
                {.scale = 40, .shards = 2, .detours = true, .rush = 8000});
    Origins& mesh = crowd.origins;
    mesh.says_continue = false;
    mesh.claim_time = 120ms;
    mesh.service_time = [&](const Request&) {
      const double swing = 0.5 * std::sin(4 * to_seconds(mesh.time.now().time_since_epoch()));
      return from_seconds(0.26 * (1 + swing) * mesh.random.uniform(0.5, 1.5));
    };
    const auto detours = [&] {
      double sum = 0;
      for (const auto& gateway : mesh.gateways)
        sum += gateway->memory.counts->counters[0].detoured + gateway->memory.counts->counters[1].detoured;
      return sum;
    };
    crowd.run_for(8s);
    const double detours_before = detours();
    const double granted_before = crowd.clean->granted;
    crowd.run_for(12s);
    EXPECT_GT(crowd.clean->refused, 0) << seed;
    EXPECT_LT(detours() - detours_before, 0.1 * (crowd.clean->granted - granted_before)) << seed;
  }
}

TEST(ExcessDemand, ADrainingGatewaysShareIsUsedByItsSibling) {
  for (int seed = 1; seed <= 4; ++seed) {
    Crowd crowd(scenario_of(seed, "clients = { rps = 800000, connections = 900000 }"),
                {.distances = kDistances});
    crowd.run_for(10s);
    for (const size_t gateway : {0, 2, 4}) crowd.drain(gateway);
    crowd.run_for(30s);
    EXPECT_GT(crowd.worst_use(), 0.95) << seed;
    EXPECT_LT(crowd.worst_use(), 1) << seed;
  }
}

TEST(ExcessDemand, AnOriginWhoseGatewaysAllDrainGoesOnUsingItsCap) {
  for (int seed = 1; seed <= 3; ++seed) {
    Crowd crowd(scenario_of(seed, "clients = { rps = 800000, connections = 900000 }"),
                {.detours = true, .distances = kDistances});
    crowd.run_for(10s);
    for (const size_t gateway : {4, 5}) crowd.drain(gateway);
    crowd.run_for(20s);
    EXPECT_GT(crowd.worst_use(), 0.95) << seed;
    EXPECT_LT(crowd.worst_use(), 1) << seed;
  }
}

TEST(ExcessDemand, AStallCostsLittleOfTheCap) {
  Crowd crowd(scenario_of(1, "clients = { rps = 800000, connections = 900000 }"), {.distances = kDistances});
  crowd.run_for(10s);
  for (int stall = 0; stall < 8; ++stall) {
    for (auto& application : crowd.origins.applications) application.freeze(crowd.origins.time.now() + 300ms);
    crowd.run_for(2500ms);
  }
  EXPECT_GT(crowd.worst_use(), 0.95);
  EXPECT_LT(crowd.worst_use(), 1);
}

TEST(SlowApplication, ScoresAsIfTheCapsWereDoubled) {
  const auto score = [](int cap) {
    Crowd crowd(scenario_of(1, fmt::format("origins = {{ service_ms = [150, 600], cap_rps = {} }}", cap)));
    crowd.run_for(120s);
    return crowd.all.share();
  };
  EXPECT_GT(score(120'000), score(240'000) - 0.01);
}

TEST(Merchants, NewOnesThatTakeTheLoadTo93PercentAreServedAndNotBanned) {
  for (int seed = 1; seed <= 3; ++seed) {
    Crowd crowd(scenario_of(seed, "clients = { rps = 265000 }\nmerchants = [{ start_s = 20 }]"),
                {.detours = true});
    crowd.run_for(120s);
    EXPECT_GT(crowd.all.share(), 0.98) << seed;
    EXPECT_EQ(crowd.clean_banned(), 0) << seed;
  }
}

TEST(Merchants, OldAndNewOnesAreServedThroughAnAttackByBotsThatPassForClients) {
  for (const auto [seed, scale] : {std::pair{1, 1000.0}, {2, 1000.0}, {3, 250.0}}) {
    Crowd crowd(scenario::load_scenario(test::source_path("scenarios/merchants.toml"),
                                        {fmt::format("seed={}", seed)}),
                {.scale = scale, .detours = true, .rush = 240'000 / scale});
    crowd.run_for(170s);
    EXPECT_GT(crowd.all.share(), 0.98) << seed;
    EXPECT_EQ(crowd.clean_banned(), 0) << seed;
  }
}

class Bots : public testing::TestWithParam<const char*> {
 protected:
  static void expect_clients_served(std::string_view attack) {
    for (int seed = 1; seed <= 2; ++seed) {
      Crowd crowd(
          scenario_of(seed, fmt::format(R"(attack = [{{ bot_behaviour = "{}", {} }}])", GetParam(), attack)),
          {.detours = true});
      crowd.run_for(170s);
      EXPECT_GT(crowd.all.share(), 0.99) << seed;
      EXPECT_GT(crowd.newcomers.share(), 0.98) << seed;
      EXPECT_LT(crowd.bot_share(), 0.1) << seed;
      EXPECT_EQ(crowd.clean_banned(), 0) << seed;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Behaviours, Bots,
                         testing::Values("idle", "slow", "requests", "one-shot", "sleeper", "handshakes",
                                         "hoard"));

TEST_P(Bots, OnManyAddressesLeaveTheClientsTheirService) {
  expect_clients_served("connections_per_s = 10000");
}

TEST_P(Bots, OnTenAddressesLeaveTheClientsTheirService) {
  expect_clients_served("connections_per_s = 10000, bot_addresses = 10000");
}

}  // namespace
}  // namespace seawall::admission
