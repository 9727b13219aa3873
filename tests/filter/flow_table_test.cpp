#include "base/random.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;

packet::Flow flow_number(uint32_t number) {
  return {0x64400000 + number / 50, kService, static_cast<uint16_t>(32768 + number % 50), 443};
}

TEST(FlowTable, HoldsItsWholeCapacityThroughChurnAndThenRefuses) {
  constexpr uint32_t kFlows = 4'000'000;
  constexpr uint32_t kReplaced = 1'000'000;
  NativeFilter filter({.flows = kFlows, .rules = {16, 16}});
  Tables& tables = filter.tables();
  tables.configure(mesh(), mesh().sites[0].machines[0], kMaxPacketBytes);
  for (uint32_t i = 0; i < kFlows + kReplaced; ++i) {
    if (i >= kFlows) tables.remove_flow(flow_number(i - kFlows));
    ASSERT_TRUE(tables.add_flow(flow_number(i))) << i;
  }
  EXPECT_FALSE(tables.add_flow(flow_number(0)));
  EXPECT_TRUE(tables.add_flow(flow_number(kFlows)));
  for (uint32_t i = 0; i < kFlows + kReplaced; ++i) {
    ASSERT_EQ(holds_flow(tables.memory(), flow_entry({}, narrow(flow_number(i)), 0)), i >= kReplaced) << i;
  }
  uint32_t ghosts = 0;
  for (uint32_t i = 0; i < kReplaced; ++i)
    ghosts += may_hold_flow(tables.memory(), flow_entry({}, narrow(flow_number(i)), 0)) ? 1 : 0;
  EXPECT_LT(ghosts, kReplaced / 10);
}

TEST(FlowTable, DoubledHoldsTwiceAsManyBehindTheSameSketches) {
  constexpr uint32_t kFlows = 100'000;
  NativeFilter filter({.flows = kFlows, .rules = {16, 16}, .doubled = true});
  Tables& tables = filter.tables();
  tables.configure(mesh(), mesh().sites[0].machines[0], kMaxPacketBytes);
  EXPECT_EQ(tables.state().geometry.flow_sketches.count,
            plan_geometry({.flows = kFlows}).flow_sketches.count);
  for (uint32_t i = 0; i < 2 * kFlows; ++i) ASSERT_TRUE(tables.add_flow(flow_number(i))) << i;
  EXPECT_FALSE(tables.add_flow(flow_number(2 * kFlows)));
  for (uint32_t i = 0; i < kFlows; ++i) tables.remove_flow(flow_number(i));
  uint32_t ghosts = 0;
  for (uint32_t i = 0; i < 2 * kFlows; ++i) {
    const uint64_t entry = flow_entry({}, narrow(flow_number(i)), 0);
    ASSERT_EQ(holds_flow(tables.memory(), entry), i >= kFlows) << i;
    ghosts += i < kFlows && may_hold_flow(tables.memory(), entry) ? 1 : 0;
  }
  EXPECT_LT(ghosts, kFlows / 10);
}

TEST(FlowTable, IsAsNewOnceEmptied) {
  Rig rig(Engine::native);
  for (uint32_t i = 0; i < 1000; ++i) rig.tables().add_flow(flow_number(i));
  for (uint32_t i = 0; i < 2000; ++i) rig.tables().remove_flow(flow_number(i));
  EXPECT_EQ(rig.tables().flow_count(), 0U);
  const Geometry& geometry = rig.tables().state().geometry;
  for (const Region region : {geometry.flows, geometry.flow_sketches}) {
    for (const Line& line : rig.tables().memory().lines(region)) ASSERT_THAT(line.words, testing::Each(0));
  }
}

TEST(FlowTable, TheKernelFindsDisplacedFlows) {
  Rig rig(Engine::xdp);
  for (uint32_t i = 0; i < 1000; ++i) ASSERT_TRUE(rig.tables().add_flow(flow_number(i)));
  for (uint32_t i = 0; i < 1000; i += 3) rig.tables().remove_flow(flow_number(i));
  for (uint32_t i = 0; i < 1000; ++i) {
    ASSERT_EQ(rig.verdict(segment(flow_number(i))),
              i % 3 == 0 ? Verdict::unknown_flow : Verdict::established);
  }
}

}  // namespace
}  // namespace seawall::filter
