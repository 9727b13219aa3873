// The stall watch with as many connections as a shard holds. bench-full-links runs a whole gateway's.
#include "tests/flows/crowd.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace seawall::flows {
namespace {

double packets_of(const Crowd& crowd) {
  return std::accumulate(crowd.counts.packets_out.begin(), crowd.counts.packets_out.end(), 0.0);
}

double answered_share(const Crowd& crowd) {
  return static_cast<double>(crowd.counts.answered) / static_cast<double>(crowd.counts.requests());
}

TEST(Crowd, CostsNothingInPeace) {
  Crowd crowd({.full_sites = 0});
  crowd.run(1min);
  EXPECT_EQ(packets_of(crowd), 0);
}

TEST(Crowd, IsAnsweredBehindFullLinksAndNoSiteCarriesItsNudgesAlone) {
  Crowd crowd({.full_sites = 6});
  crowd.run(5s);
  crowd.shift(0.15);
  crowd.run(20s);
  EXPECT_GT(answered_share(crowd), 0.97) << "TCP's own six tries give 62%";
  EXPECT_LT(std::ranges::max(crowd.counts.packets_out), 5 * packets_of(crowd) / Crowd::kSites)
      << "the six full sites alone would each send ten times the average";
}

TEST(Crowd, GetsFewerPacketsWhileThePathsToManySitesAreQueueing) {
  Crowd crowd({});
  const auto packets_per_flow_and_s = [&](Duration after) {
    crowd.run(after);
    const double before = packets_of(crowd);
    crowd.run(2s);
    return (packets_of(crowd) - before) / Crowd::Settings().flows / 2;
  };
  EXPECT_GT(packets_per_flow_and_s(8s), 1.2);
  crowd.set_queue(3, 500ms);
  EXPECT_GT(packets_per_flow_and_s(2s), 1.2) << "a few slow sites cost nobody else their help";
  crowd.set_queue(Crowd::kSites / 2, 500ms);
  EXPECT_LT(packets_per_flow_and_s(3s), 0.4);
  crowd.set_queue(Crowd::kSites, 0ms);
  EXPECT_GT(packets_per_flow_and_s(8s), 1.2);
}

TEST(Crowd, GetsFewerPacketsFromABusyShardAndStillHasNoHang) {
  Crowd crowd({.flows = 4000,
               .requests_per_flow_per_s = 0.5,
               .full_sites = 60,
               .idle_share = 0.02,
               .shows_gaps = true,
               .timeout = 80s});
  crowd.run(100s);
  EXPECT_LT(packets_of(crowd), 0.3 * 4000 * 100);
  EXPECT_GT(crowd.counts.reset, 100);
  EXPECT_EQ(crowd.counts.hung, 0);
}

}  // namespace
}  // namespace seawall::flows
