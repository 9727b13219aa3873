#include "admission/limits/division.hpp"
#include "tests/admission/origins.hpp"

namespace seawall::admission {
namespace {

Layout limited(bool by_rate, int gateways, size_t shards) {
  return {.gateways = gateways, .cap = 3000, .shards = shards, .configure = [=](config::MeshConfig& config) {
            auto& limits = config.gateway.services["payments"];
            by_rate ? limits.max_rps = 60 : limits.max_in_flight = 6;
          }};
}

TEST(ServiceLimits, APartnerGoesFirstWhicheverShardOrGatewayHasTheCrowd) {
  for (const bool by_rate : {true, false}) {
    for (const size_t crowded : {0, 1}) {
      Origins origins(limited(by_rate, 2, 4));
      origins.service_time = [](const Request&) { return 100ms; };
      const auto crowd = origins.offer(crowded, 600, 20s);
      origins.time.run_for(3s);
      const auto partner = origins.offer(0, 5, 15s, {.source = {7}, .exempt = true});
      origins.time.run_for(20s);
      EXPECT_GT(partner->granted, 50);
      EXPECT_EQ(partner->refused, 0) << by_rate << crowded;
      EXPECT_LT(crowd->longest_wait, 2s);
    }
  }
}

TEST(ServiceLimits, OneOfThreeGatewaysCanUseMostOfThem) {
  for (const bool by_rate : {true, false}) {
    Origins origins(limited(by_rate, 3, 1));
    origins.service_time = [](const Request&) { return 100ms; };
    const auto tally = origins.offer(1, 35, 30s);
    origins.time.run_for(32s);
    EXPECT_GT(tally->granted, 900);
    EXPECT_EQ(tally->refused, 0) << by_rate;
  }
}

TEST(ServiceLimits, NoSecondHasMoreThanMaxRpsWhileAFloodMovesBetweenGateways) {
  Origins origins(limited(true, 3, 2));
  for (size_t turn = 0; turn < 12; ++turn) {
    origins.offer(turn % 3, 300, 3s);
    origins.time.run_for(turn % 2 == 0 ? 2s : 6s);
  }
  EXPECT_EQ(origins.peak_receipts(0), 60U);
}

TEST(ServiceLimits, LongPollsAtEveryGatewayTakeExactlyTheirShare) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Origins origins({.gateways = 3, .cap = 3000, .shards = 2, .seed = seed, .configure = [](auto& config) {
                       config.gateway.services["payments"].max_in_flight = 24;
                     }});
    origins.service_time = [](const Request&) { return 1min; };
    origins.time.run_for(3s);
    std::vector<std::shared_ptr<Tally>> tallies;
    for (size_t gateway = 0; gateway < 3; ++gateway) {
      const double rps = 1 + origins.random.below(2 * seed);
      tallies.push_back(origins.offer(gateway, rps, 20s, {.kind = Request::Kind::lasting}));
    }
    origins.time.run_for(25s);
    EXPECT_EQ(tallies[0]->granted + tallies[1]->granted + tallies[2]->granted, 18) << seed;
  }
}

TEST(Division, NeverGivesOutMoreThanTheLimitThoughReportsAreLost) {
  constexpr int kWhole = 20;
  struct Gateway {
    Division division;
    Counts::Part part{};
    int held = 0;
    int wanted = 0;
    std::array<Report, 3> heard;
  };
  std::array<Gateway, 3> gateways;
  Random random(1);
  int most = 0;
  for (Instant now; now < Instant(1h); now += kTickPeriod / 3) {
    const size_t self = random.below(3);
    Gateway& own = gateways[self];
    if (random.chance(0.05)) own.wanted = static_cast<int>(random.below(kWhole));
    std::vector<Division::Sibling> siblings;
    for (size_t other = 0; other < 3; ++other) {
      Report& report = own.heard[other];
      if (other != self)
        siblings.push_back({&(*report.mutable_claims())[0], Instant(Duration(report.loan_since_ns()))});
    }
    own.division.update(
        {kWhole, kWhole / 3, siblings, self}, own.part, [&] { return own.held; },
        std::max(own.wanted - own.held, 0), now);
    for (size_t other = 0; other < 3; ++other) {
      if (other == self || random.chance(0.5)) continue;
      Report& report = gateways[other].heard[self];
      (*report.mutable_claims())[0] = own.division.claim();
      report.set_sent_at_ns(now.time_since_epoch().count());
      report.set_loan_since_ns(own.heard[other].sent_at_ns());
    }
    own.held = std::min(own.wanted, std::max<int>(own.held, own.part.usable));
    most = std::max(most, gateways[0].held + gateways[1].held + gateways[2].held);
  }
  EXPECT_EQ(most, kWhole);
}

}  // namespace
}  // namespace seawall::admission
