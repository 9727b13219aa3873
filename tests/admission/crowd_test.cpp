// The door and the waiting room against clients that react to them.
#include "tests/admission/crowd.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace seawall::admission {
namespace {

struct Shape {
  int origins;
  int gateways;
  int scale;
  int seeds;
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
                         testing::Values(Shape{3, 2, 1000, 6}, Shape{3, 2, 2000, 6}, Shape{5, 3, 1000, 3},
                                         Shape{2, 1, 1000, 3}, Shape{3, 2, 200, 1}),
                         [](const auto& shape) {
                           return fmt::format("{}x{}_at_{}", shape.param.origins, shape.param.gateways,
                                              shape.param.scale);
                         });

TEST_P(AtEachShape, NoLullLeavesTheCapUnusedAndNewcomersAreRefusedAtTheDoor) {
  for (int seed = 1; seed <= GetParam().seeds; ++seed) {
    Crowd crowd(scenario_with(seed, R"(event = [{ at_s = 10, do = "demand", rps = 450000, )"
                                    R"(connections = 5000000, ramp_s = 5, for_s = 40 }])"),
                GetParam().scale);
    crowd.run_for(70s);
    crowd.kill_origin(0);
    crowd.run_for(40s);
    EXPECT_GT(crowd.worst_use(), 0.95) << seed;
    EXPECT_LT(crowd.worst_use(), 1) << seed;
    EXPECT_LT(crowd.fresh->refused, 0.01 * crowd.fresh->turned_away) << seed;
    EXPECT_LT(crowd.established->late, 0.05 * crowd.established->granted) << seed;
  }
}

TEST_P(AtEachShape, ABurstAtOneOriginIsWaitedOutWhileTheOthersHaveRoom) {
  for (int seed = 1; seed <= GetParam().seeds; ++seed) {
    Crowd crowd(scenario_with(seed, "clients = { rps = 180000 }"), GetParam().scale);
    crowd.run_for(5s);
    crowd.hold_up(0, 6s);
    crowd.run_for(20s);
    EXPECT_GT(crowd.established->late, 0) << seed;
    EXPECT_EQ(crowd.established->refused + crowd.fresh->refused + crowd.fresh->turned_away, 0) << seed;
  }
}

/// Three origins of two gateways, the last of them distant.
Crowd distant_mesh(int seed, std::string_view rest, double scale) {
  return {
      scenario::parse_scenario(fmt::format("seed = {}\n{}", seed, rest), "test"), scale, {35ms, 55ms, 125ms}};
}

double refusals(const Crowd& crowd) {
  return crowd.established->refused + crowd.fresh->refused + crowd.fresh->turned_away;
}

TEST(UnevenOrigins, ARushOfConnectionsIsEvenedOutBeforeAnyoneIsRefused) {
  for (int seed = 1; seed <= 3; ++seed) {
    Crowd crowd = distant_mesh(seed, "clients = { rps = 316000, connections = 600000 }", 100);
    crowd.origins.service_s = 0.02;
    crowd.rush(2880);
    crowd.run_for(20s);
    EXPECT_EQ(refusals(crowd), 0) << seed;
    EXPECT_LT(crowd.late, 0.04 * crowd.established->granted) << seed;
  }
}

TEST(UnevenOrigins, NobodyIsRefusedThoughEveryClientIsAtOneOrigin) {
  for (const std::string_view clients : {"clients = { rps = 300000, connections = 600000 }",
                                         "clients = { rps = 270000, connections = 20000000 }"}) {
    Crowd crowd = distant_mesh(1, clients, 200);
    crowd.gather_at(0);
    crowd.run_for(30s);
    EXPECT_GT(crowd.established->late, 0) << clients;
    EXPECT_EQ(refusals(crowd), 0) << clients;
  }
}

TEST(ExcessDemand, ADrainingGatewaysShareIsUsedByItsSibling) {
  for (int seed = 1; seed <= 4; ++seed) {
    Crowd crowd = distant_mesh(seed, "clients = { rps = 800000, connections = 900000 }", 1000);
    crowd.run_for(10s);
    for (const size_t gateway : {0, 2, 4}) crowd.origins.gateways[gateway]->draining = true;
    crowd.run_for(30s);
    EXPECT_GT(crowd.worst_use(), 0.95) << seed;
    EXPECT_LT(crowd.worst_use(), 1) << seed;
  }
}

TEST(ExcessDemand, ThePaceAddsLittleToWhatAStallCosts) {
  Crowd crowd = distant_mesh(1, "clients = { rps = 800000, connections = 900000 }", 1000);
  crowd.run_for(10s);
  for (int stall = 0; stall < 8; ++stall) {
    crowd.origins.stalled_until = crowd.origins.time.now() + 300ms;
    crowd.run_for(2500ms);
  }
  EXPECT_GT(crowd.worst_use(), 0.95);
  EXPECT_LT(crowd.worst_use(), 1);
}

}  // namespace
}  // namespace seawall::admission
