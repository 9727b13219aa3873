#include "flows/site/regular_lists.hpp"

#include <gtest/gtest.h>

#include "tests/flows/paper_edge.hpp"

namespace seawall::flows {
namespace {

struct CountingEdge : PaperEdge {
  void set_regulars(std::span<const Prefix> regulars) override { sizes.push_back(regulars.size()); }
  std::vector<size_t> sizes;
};

class Regulars : public testing::Test {
 protected:
  static constexpr std::uint32_t kGateways = 30;

  Regulars() {
    std::vector<config::Gateway>& gateways = config.origins.emplace_back().gateways;
    for (std::uint32_t id = 1; id <= kGateways; ++id) gateways.emplace_back().id = {id};
  }

  static v1::GatewayMessage::Regulars list_of(std::uint32_t count) {
    v1::GatewayMessage::Regulars listed;
    for (std::uint32_t number = 0; number < count; ++number)
      listed.add_addresses(std::string(as_text(IpAddress::from_v4(number).bytes())));
    listed.mutable_lengths()->assign(count, 32);
    return listed;
  }

  config::MeshConfig config;
  CountingEdge edge;
  RegularLists lists{config, edge};
  Instant now{1h};
};

TEST_F(Regulars, ShortListsReachTheFilterAtOnceUnlessAStrangerSentThem) {
  lists.take({1}, list_of(100), now);
  lists.take({2}, list_of(50), now + 1ms);
  lists.take({kGateways + 1}, list_of(7), now + 2ms);
  lists.take({1}, list_of(0), now + 3ms);
  EXPECT_EQ(edge.sizes, (std::vector<size_t>{100, 150, 150, 50}));
}

TEST_F(Regulars, LongListsReachItTogetherAndNoneIsLeftOut) {
  const auto listed = list_of(50'000);
  for (std::uint32_t id = 1; id <= kGateways; ++id, now += 333ms) lists.take({id}, listed, now);
  lists.tick(now + 10s);
  lists.tick(now + 20s);
  EXPECT_LE(edge.sizes.size(), 10);
  EXPECT_EQ(edge.sizes.back(), kGateways * 50'000);
}

}  // namespace
}  // namespace seawall::flows
