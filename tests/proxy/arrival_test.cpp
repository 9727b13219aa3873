#include "proxy/request/arrival.hpp"

#include <gtest/gtest.h>

namespace seawall::proxy {
namespace {

TEST(Arrival, TricklingIsToldFromAStalledPathAndASlowLink) {
  const Instant now{1h};
  Arrival bot(now);
  for (int second = 1; second < 10; ++second) EXPECT_TRUE(bot.on_read(now + second * 1s, 1));
  EXPECT_FALSE(bot.on_read(now + 10s, 1));

  Arrival stalled(now);
  EXPECT_GT(stalled.deadline(), now + 70s);
  EXPECT_TRUE(stalled.on_read(now + 70s, 20));

  Arrival slow_link(now);
  for (Instant at = now; at < now + 1h; at += 1s)
    ASSERT_TRUE(at < slow_link.deadline() && slow_link.on_read(at, 1000));
}

}  // namespace
}  // namespace seawall::proxy
