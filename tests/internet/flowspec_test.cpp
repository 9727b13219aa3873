#include "lab/internet/flowspec.hpp"

#include <gtest/gtest.h>

namespace seawall::internet {
namespace {

class FlowspecTest : public testing::Test {
 protected:
  Ingress ingress_at(double now_s, const AttackSource& source) {
    flowspec.advance(now_s);
    Ingress ingress(flowspec);
    for (LinkIndex link = 0; link < topology.links.size(); ++link)
      ingress.add_flood(link, source, {100, 10}, {60, 2});
    return ingress;
  }

  Topology topology = generate_topology({.internet = {.flowspec_share = 1}});
  Flowspec flowspec{topology, FlowspecRules::kJunkRules + 2};
};

TEST_F(FlowspecTest, TransitsDropJunkAfterTwoToTenSecondsAndPeersNever) {
  for (LinkIndex link = 0; link < topology.links.size(); ++link) flowspec.ask(link, {.drop_junk = true}, 0);
  for (const Rate rate : ingress_at(1.99, {}).offered()) EXPECT_EQ(rate.bits_per_s, 100);
  const Ingress later = ingress_at(10, {});
  for (LinkIndex link = 0; link < topology.links.size(); ++link) {
    EXPECT_EQ(later.offered()[link].bits_per_s, topology.links[link].transit ? 40 : 100);
    EXPECT_EQ(later.junk()[link].packets_per_s, topology.links[link].transit ? 0 : 2);
  }
}

TEST_F(FlowspecTest, APolicerSparesListedNetworksAndTheFloodThatBearsTheirAddresses) {
  flowspec.ask(0, {.passed = {topology.networks[7].prefix}, .rest_bps = 10}, 0);
  const Ingress outsider = ingress_at(10, {.network = 8});
  EXPECT_DOUBLE_EQ(outsider.offered()[0].bits_per_s, 10);
  EXPECT_EQ(outsider.pass(0, 7), 1);
  EXPECT_DOUBLE_EQ(outsider.pass(0, 9), 0.1);
  EXPECT_DOUBLE_EQ(ingress_at(10, {.network = 7}).offered()[0].bits_per_s, 100);
  EXPECT_DOUBLE_EQ(ingress_at(10, {.network = 8, .forges = true}).offered()[0].bits_per_s,
                   10 + 100 * topology.networks[7].client_share);
}

TEST_F(FlowspecTest, APrefixCountsForTheAddressesThatItCovers) {
  const Prefix own = topology.networks[8].prefix;
  flowspec.ask(0, {.passed = {Prefix(own.address(), own.length() + 2)}}, 0);
  flowspec.ask(1, {.passed = {Prefix(own.address(), own.length() - 1)}}, 0);
  flowspec.advance(10);
  EXPECT_EQ(flowspec.passed_share(0, 8), 0.25);
  EXPECT_EQ(flowspec.passed_share(1, 9), 1);
  EXPECT_EQ(flowspec.passed_share(1, 10), 0);
}

TEST_F(FlowspecTest, ANeighbourThatIsSentTooManyRulesKeepsNone) {
  flowspec.ask(0, {true, {topology.networks[7].prefix, topology.networks[8].prefix}, 10}, 0);
  EXPECT_EQ(ingress_at(10, {}).offered()[0].bits_per_s, 100);
}

}  // namespace
}  // namespace seawall::internet
