// The fixed tables, under floods that aim to fill them. `bench-filter budgets` runs these at 67 million
// packets a second.
#include "filter/strain.hpp"
#include "tests/filter/busy_site.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;

constexpr TableSizes kSizes = {.flows = 30'000, .rules = {1, 1}, .packets_per_s = 1e6};

uint32_t behind_one_nat(Random& random) {
  return kClient ^ random.below(256);
}

TEST(Budgets, ACarrierNatConnectsFasterThanTheLimitOnAnswers) {
  const auto outcome = BusySite(kSizes).run({}, {10'000, behind_one_nat}, 2s);
  EXPECT_EQ(outcome.percent_answered(1), 100);
}

TEST(Budgets, ForgedClientsAreRememberedAtTheMachinesWholeCapacity) {
  BusySite site(kSizes);
  const BusySite::Flood flood = {kSizes.packets_per_s, behind_one_nat};
  site.run(flood, {}, 1200ms);
  const auto outcome = site.run(flood, {2000, behind_one_nat}, 500ms, 2);
  EXPECT_LT(outcome.percent_answered(1), 5);
  EXPECT_GT(outcome.percent_answered(2), 80);
}

TEST(Budgets, NoClientSharesAMeterWithABot) {
  constexpr uint32_t kFirstBot = 0x64400000;
  constexpr uint32_t kBots = 2000;
  BusySite site(kSizes);
  for (uint32_t bot = 0; bot < kBots; ++bot)
    site.tables().add_flow({kFirstBot + bot, kService, kFlow.client_port, 443});
  site.tables().halve_source_limit(Strain::kMostHalvings);
  const auto bots = [](Random& random) { return kFirstBot + random.below(kBots); };
  const auto outcome = site.run({1e6, bots, segment(kFlow), true}, {1000}, 1500ms);
  EXPECT_GT(outcome.flood_with(Verdict::source_limit), 500'000);
  EXPECT_LT(outcome.percent_segments_lost(), 0.2);
}

TEST(Budgets, StrangersFromEverywhereCannotSwampTheHost) {
  const auto outcome =
      BusySite(kSizes).run({.packets_per_s = 1e6, .model = syn({0, kHost, 1, 22})}, {}, 900ms);
  EXPECT_NEAR(outcome.flood_with(Verdict::host), 400'000, 40'000);
}

class Meters : public BothEngines {};
ON_BOTH_ENGINES(Meters);

TEST_P(Meters, AHandshakeBuysItsNetworkAnotherAnswer) {
  config::MeshConfig config = mesh();
  config.filter.syns_per_network_per_s = 1;
  rig.configure(config);
  rig.tables().share_limits(600);  // so that no time passes, even on the kernel's clock
  EXPECT_EQ(rig.verdict(syn()), Verdict::syn_answered);
  EXPECT_EQ(rig.verdict(syn({kClient + 1, kService, 1, 443})), Verdict::syn_limit);
  EXPECT_EQ(rig.verdict(syn({kClient + 256, kService, 1, 443})), Verdict::syn_answered);
  EXPECT_EQ(rig.verdict(final_ack()), Verdict::handshake);
  EXPECT_EQ(rig.verdict(syn({kClient + 2, kService, 1, 443})), Verdict::syn_answered);
}

}  // namespace
}  // namespace seawall::filter
