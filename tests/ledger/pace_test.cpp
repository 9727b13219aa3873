#include "ledger/voter/pace.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::ledger {
namespace {

struct Copy {
  double share_used = 0;
  Duration longest_queue{};
};

/// A minute of pulls through a link with an endless queue. The first ten seconds are not counted.
Copy copy_through(double link_bytes_per_s, Duration sync = {}) {
  Random random(1);
  constexpr double kPageBytes = 64 << 10;
  constexpr Duration kOneWay = 55ms;
  constexpr Duration kSkew = 3h;
  Pace pace;
  Copy copy;
  Instant now{10h};
  Instant link_free;
  const Instant from = now + 10s;
  while (now < from + 50s) {
    const Instant asked = now + kOneWay;
    for (Instant sent = asked; sent < asked + 250ms; sent += from_seconds(kPageBytes / pace.bytes_per_s())) {
      if (sent > from) {
        copy.longest_queue = std::max(copy.longest_queue, link_free - sent);
        copy.share_used += kPageBytes / link_bytes_per_s / 50;
      }
      link_free = std::max(link_free, sent) + from_seconds(kPageBytes / link_bytes_per_s);
      now = std::max(now, link_free + kOneWay + from_seconds(random.uniform(0, to_seconds(sync))));
      pace.on_page(sent - kSkew, now);
    }
    pace.on_pull_end(true, now);
  }
  return copy;
}

TEST(Pace, UsesMuchOfALinkAndKeepsItsQueueShort) {
  for (const double link_bytes_per_s : {5e6, 12.5e6, 125e6}) {
    const Copy copy = copy_through(link_bytes_per_s);
    EXPECT_GT(copy.share_used, 0.4) << link_bytes_per_s;
    EXPECT_LT(copy.longest_queue, 70ms) << link_bytes_per_s;
  }
}

TEST(Pace, IsNotPutOffByASlowDisk) {
  EXPECT_GT(copy_through(50e6, 40ms).share_used, 0.4);
}

}  // namespace
}  // namespace seawall::ledger
