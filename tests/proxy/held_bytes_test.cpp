#include "proxy/worker/held_bytes.hpp"

#include <gtest/gtest.h>

#include "proxy/worker/decoder_memory.hpp"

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

}  // namespace
}  // namespace seawall::proxy
