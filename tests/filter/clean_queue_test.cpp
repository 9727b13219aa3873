#include "filter/clean_queue.hpp"

#include <boost/asio/io_context.hpp>

#include "filter/kernel/test_run.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;

// Its thread may sleep for milliseconds once it says that none are left.
TEST(CleanQueue, SaysThatPacketsAreLeftUntilItHasReadThemAll) {
  constexpr std::uint32_t kPackets = 700;
  Rig rig(Engine::xdp);
  Loop loop;
  const Uplinks uplinks(loop, rig.xdp().program(), rig.tables().state().links);
  CleanQueue queue(rig.xdp().clean_ring(), rig.tables(), uplinks);
  for (std::uint32_t index = 0; index < kPackets; ++index) {
    packet::Flow flow = kFlow;
    flow.client = kClient + (index << 8);
    ASSERT_TRUE(rig.tables().add_flow(flow));
    test_run(rig.xdp().program(), framed(segment(flow)));
  }
  ASSERT_EQ(rig.xdp().counters(0).passed().packets, kPackets);

  std::uint64_t delivered = 0;
  for (bool has_more = true; has_more;) {
    const std::uint64_t before = delivered;
    has_more = queue.read([&](const CleanPacket&, Instant) { ++delivered; });
    EXPECT_LE(delivered - before, 512);
  }
  EXPECT_EQ(delivered + queue.stale_packets(), kPackets);
}

}  // namespace
}  // namespace seawall::filter
