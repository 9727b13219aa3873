#include "ledger/disk_shares.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

class DiskShare : public testing::Test {
 protected:
  DiskShare() {
    shares.tick(1h, now);
    shares.count(hog.front(), 600'000);
    shares.count(2, 200'000);
  }

  const std::vector<std::uint64_t> hog{1};
  Instant now{1h};
  DiskShares shares;
};

TEST_F(DiskShare, LimitsASourceOnlyWhileSomeDiskIsShort) {
  EXPECT_TRUE(shares.heavy_sources().empty());
  shares.note_disk({7}, 1'000'000, now);
  shares.note_disk({8}, 0, now);
  EXPECT_EQ(shares.heavy_sources(), hog);
  shares.note_disk({7}, 0, now);
  EXPECT_TRUE(shares.heavy_sources().empty());
}

TEST_F(DiskShare, IgnoresTheDiskOfAVoterThatHasGone) {
  shares.note_disk({7}, 1'000'000, now);
  shares.tick(1h, now + 11s);
  EXPECT_TRUE(shares.heavy_sources().empty());
}

TEST_F(DiskShare, ComesBackAsAnswersExpire) {
  shares.tick(1h, now += 1h);
  shares.note_disk({7}, 1'000'000, now);
  EXPECT_TRUE(shares.heavy_sources().empty());
}

TEST_F(DiskShare, IsNotForgottenAmongManySources) {
  for (std::uint64_t source = 10; source < 3 * DiskShares::kMaxSources; ++source)
    shares.count(source, 40'000);
  shares.tick(1h, now);
  shares.note_disk({7}, 1'000'000, now);
  EXPECT_EQ(shares.heavy_sources(), hog);
}

}  // namespace
}  // namespace seawall::ledger
