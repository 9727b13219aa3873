#include "proxy/worker/held_bytes.hpp"

#include <gtest/gtest.h>

#include "proxy/worker/decoder_memory.hpp"
#include "tests/proxy/no_admitter.hpp"

namespace seawall::proxy {
namespace {

NoAdmitter no_admitter;

TEST(HeldBytes, OneSourcesAnswersLeaveRoomToHoldAndDecodeThoseOfOthers) {
  constexpr auto kByChoice = HeldBytes::Need::can_do_without;
  Context context{no_admitter};
  const IpAddress hog = IpAddress::from_v4(1);
  const IpAddress other = IpAddress::from_v4(2);
  std::deque<HeldBytes> answers;
  while (answers.emplace_back(context, hog).grow_to(size_t{1} << 20, kByChoice)) continue;

  EXPECT_TRUE(DecoderMemory::is_short(context, hog));
  EXPECT_FALSE(DecoderMemory::is_short(context, other));
  EXPECT_TRUE(HeldBytes(context, other).grow_to(size_t{8} << 20, kByChoice));
  answers.clear();
  EXPECT_TRUE(HeldBytes(context, hog).grow_to(size_t{64} << 20, kByChoice));
}

TEST(HeldBytes, OneSourcesSmallBodiesLeaveRoomToOthers) {
  Context context{no_admitter};
  const IpAddress hog = IpAddress::from_v4(1);
  const IpAddress other = IpAddress::from_v4(2);
  std::deque<HeldBytes> bodies;
  while (bodies.size() < 20'000 && bodies.emplace_back(context, hog).grow_to(30'000)) continue;

  EXPECT_GT(bodies.size(), 2000);
  EXPECT_LT(context.bodies.held, size_t{128} << 20);
  EXPECT_TRUE(HeldBytes(context, other).grow_to(30'000));
  EXPECT_TRUE(HeldBytes(context, other).grow_to(size_t{8} << 20, HeldBytes::Need::can_do_without));
  bodies.clear();
  EXPECT_TRUE(context.bodies.small_by_source.empty());
}

TEST(HeldBytes, ASourceThatIsRefusedLargeBodiesMayStillSendSmallOnes) {
  Context context{no_admitter};
  const IpAddress hog = IpAddress::from_v4(1);
  std::deque<HeldBytes> bodies;
  while (bodies.emplace_back(context, hog).grow_to(250'000)) continue;
  EXPECT_TRUE(HeldBytes(context, hog).grow_to(30'000));
}

TEST(HeldBytes, OneSourcesStreamsThatBeginTogetherLeaveRoomForTheDecodersOfOthers) {
  Context context{no_admitter};
  const IpAddress hog = IpAddress::from_v4(1);
  Head head;
  head.set("Content-Encoding", "br");
  std::deque<DecoderMemory> streams;
  while (streams.size() < 50 && streams.emplace_back(context, hog).admits(head)) continue;
  std::deque<HeldBytes> windows;  // as follow() counts them
  while (windows.size() < streams.size())
    windows.emplace_back(context, hog).grow_to(size_t{4} << 20, HeldBytes::Need::can_do_without);

  const IpAddress other = IpAddress::from_v4(2);
  EXPECT_TRUE(HeldBytes(context, other).grow_to(30'000));
  while (!windows.empty() && !DecoderMemory(context, other).admits(head)) windows.pop_back();
  EXPECT_EQ(streams.size(), windows.size()) << "some streams had to end first";
}

TEST(HeldBytes, OneSourcesWindowsAreCutBeforeTheyShutOutTheStreamsOfOthers) {
  Context context{no_admitter};
  Fiber fiber;
  std::deque<DecoderMemory> streams;
  const auto grow = [&]() -> Task<> {
    while (co_await streams.emplace_back(context, IpAddress::from_v4(1)).follow(fiber, size_t{1} << 20, 0))
      continue;
    streams.pop_back();
  };
  Task<> growing = grow();
  growing.start();

  Head head;
  head.set("Content-Encoding", "br");
  EXPECT_GE(streams.size(), 200);
  EXPECT_TRUE(DecoderMemory(context, IpAddress::from_v4(2)).admits(head));
}

class SharedBudgets : public testing::Test {
 protected:
  static constexpr size_t kShards = 11;

  SharedBudgets() {
    for (size_t index = 0; index < kShards; ++index) start(index);
  }

  Context& start(size_t index) {
    Context& shard = shards.emplace_back(no_admitter);
    shard.usage.join(UniqueFd(dup(memory.fd())), index);
    return shard;
  }

  /// How many bodies of that size one source gets, with connections to every shard.
  size_t fill(size_t bytes, HeldBytes::Need need = HeldBytes::Need::must_hold) {
    while (bodies.emplace_back(shards[bodies.size() % kShards], hog).grow_to(bytes, need)) continue;
    bodies.pop_back();
    return bodies.size();
  }

  const IpAddress hog = IpAddress::from_v4(1);
  const IpAddress other = IpAddress::from_v4(2);
  ipc::SharedMemory memory = Usage::make_memory();
  std::deque<Context> shards;
  std::deque<HeldBytes> bodies;
};

TEST_F(SharedBudgets, AllShardsTogetherHoldWhatOneMayHoldAlone) {
  EXPECT_TRUE(HeldBytes(shards[3], hog).grow_to(256 << 20));
  EXPECT_EQ(fill(1 << 20), 256);
  for (Context& shard : shards) EXPECT_TRUE(HeldBytes(shard, other).grow_to(8 << 20));
}

TEST_F(SharedBudgets, ASourceGainsNothingBySpreadingOverTheShards) {
  EXPECT_EQ(fill(1 << 20, HeldBytes::Need::can_do_without), 64);
  for (Context& shard : shards) {
    EXPECT_TRUE(DecoderMemory::is_short(shard, hog));
    EXPECT_FALSE(DecoderMemory::is_short(shard, other));
  }
  bodies.clear();
  EXPECT_LT(fill(30'000) * 30'000, 70 << 20);
}

TEST_F(SharedBudgets, WhatADeadShardHeldComesFreeWithItsSuccessor) {
  ASSERT_TRUE(bodies.emplace_back(shards[2], hog).grow_to(200 << 20));
  ASSERT_TRUE(shards[2].usage.try_take(Usage::kLastRoom, 1));
  EXPECT_TRUE(DecoderMemory::is_short(shards[0], hog));
  EXPECT_FALSE(shards[0].usage.try_take(Usage::kLastRoom, 1));
  start(2);
  EXPECT_FALSE(DecoderMemory::is_short(shards[0], hog));
  EXPECT_EQ(shards[0].usage.total(hog), 0);
  EXPECT_TRUE(shards[0].usage.try_take(Usage::kLastRoom, 1));
}

TEST_F(SharedBudgets, EightFarRangesSkipAtOnce) {
  EXPECT_EQ(std::ranges::count_if(shards, [](Context& shard) { return shard.far_ranges.begin_skipping(); }),
            8);
  shards[0].far_ranges.end_skipping();
  EXPECT_TRUE(shards[10].far_ranges.begin_skipping());
}

}  // namespace
}  // namespace seawall::proxy
