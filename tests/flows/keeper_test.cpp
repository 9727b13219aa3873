// Under load, a gateway tells a new flow at once only to its keeper.

#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

class Keeper : public Rig {
 protected:
  Keeper() { spreads_at_once = false; }

  Publisher& publisher() { return gateways[0]->supervisor.publisher(); }
  [[nodiscard]] const Directory& directory_of(size_t site) const { return sites[site]->logic.directory(); }
};

TEST_F(Keeper, AloneIsToldAtOnceAndTheOthersByTheNextBeacon) {
  for (std::uint32_t number = 1; number <= 10; ++number) {
    publisher().open(flow_from(number), number);
    publisher().flush();
  }
  ASSERT_EQ(post.letters.size(), 10);
  for (const auto& letter : post.letters) EXPECT_EQ(letter.to, post.letters.front().to);
  EXPECT_NE(config.find_gateway(post.letters.front().to), nullptr);
  advance(600ms);
  for (size_t site = 0; site < kCount; ++site) {
    EXPECT_EQ(directory_of(site).size(), 10);
    EXPECT_TRUE(sites[site]->logic.roster().knows_all_flows_of(now - 700ms));
  }
}

TEST_F(Keeper, LetsAnySiteResetAClientWhoseGatewayAndSiteHaveDied) {
  const Call made = call();
  ASSERT_EQ(directory_of(1).size(), 0);
  kill_gateway(0);
  kill_site(0);
  route = [](const auto&) { return 1; };
  advance(20s);
  EXPECT_TRUE(eventually([&] { return was_reset(made.client); }));
}

TEST_F(Keeper, IsNotTrustedOutOfReach) {
  for (const size_t other : {1, 2}) cut_off(gateways[other]->mesh.self(), true);
  const Call made = call();
  route = [](const auto&) { return 1; };
  EXPECT_EQ(directory_of(1).size(), 1);
  EXPECT_TRUE(converses(made));
}

TEST_F(Keeper, SendsOnlyWhatTheOthersLack) {
  for (std::uint32_t number = 1; number <= 1000; ++number) publisher().open(flow_from(number), number);
  advance(5s);
  publisher().close(flow_from(1), 1);
  publisher().open(flow_from(1001), 1001);
  publisher().flush();
  settle();
  const RunId run = publisher().id();
  const FlowCookies truth = publisher().run().flows;
  size_t longest = 0;
  delays = [&](const PaperMesh::Letter& letter) {
    longest = std::max(longest, letter.payload.size());
    return false;
  };
  kill_gateway(0);
  advance(2s);
  for (size_t site = 0; site < kCount; ++site) EXPECT_TRUE(directory_of(site).find_run(run)->flows == truth);
  EXPECT_LT(longest, 200);
}

TEST_F(Keeper, MayChangeAtAnyMomentAndAllCopiesEndAlike) {
  Random random(1);
  const RunId run = publisher().id();
  for (int step = 0; step < 3000; ++step) {
    const packet::Flow flow = flow_from(1 + random.below(30));
    if (const auto cookie = publisher().run().flows.find(flow); cookie && random.chance(0.7)) {
      publisher().close(flow, *cookie);
    } else {
      publisher().open(flow, step);
    }
    if (random.chance(0.5)) publisher().flush();
    if (random.chance(0.05)) publisher().spread();
    if (random.chance(0.3)) settle();
    if (random.chance(0.03)) pause_gateway(1 + random.below(2), random.chance(0.5));
    if (random.chance(0.005)) pause_gateway(0, true), advance(1500ms), pause_gateway(0, false);
    if (random.chance(0.005)) start_site(random.below(kCount));
  }
  for (const size_t other : {1, 2}) pause_gateway(other, false);
  advance(1s);
  publisher().open(flow_from(99), 0);
  publisher().flush();
  settle();
  const FlowCookies truth = publisher().run().flows;
  kill_gateway(0);
  advance(2s);
  for (size_t site = 0; site < kCount; ++site) EXPECT_TRUE(directory_of(site).find_run(run)->flows == truth);
}

}  // namespace
}  // namespace seawall::flows
