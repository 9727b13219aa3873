#include "proxy/worker/held_bytes.hpp"

#include <gtest/gtest.h>

#include "proxy/worker/decoder_memory.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::proxy {
namespace {

TEST(HeldBytes, OneSourcesAnswersLeaveRoomToHoldAndDecodeThoseOfOthers) {
  constexpr auto kByChoice = HeldBytes::Need::can_do_without;
  Context context;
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
  Context context;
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
  Context context;
  const IpAddress hog = IpAddress::from_v4(1);
  std::deque<HeldBytes> bodies;
  while (bodies.emplace_back(context, hog).grow_to(250'000)) continue;
  EXPECT_TRUE(HeldBytes(context, hog).grow_to(30'000));
}

TEST(HeldBytes, OneSourcesStreamsThatBeginTogetherLeaveRoomForTheDecodersOfOthers) {
  Context context;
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
  test::OpenBug bug("a window is counted only once it has grown");
  bug.expect_at_most("streams that must end first", streams.size() - windows.size(), 0, 2);
}

}  // namespace
}  // namespace seawall::proxy
