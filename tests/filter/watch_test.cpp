// Captures and top sources.
#include "base/error.hpp"
#include "filter/kernel/test_run.hpp"
#include "filter/watch/watcher.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;

class Watching : public testing::Test {
 protected:
  void flood(uint32_t source, int packets) {
    test_run(rig.xdp().program(), framed(packet::build_udp({source, kService}, 53, 443, Bytes(458))),
             packets);
  }

  Rig rig{Engine::xdp};
  Watcher watcher{rig.xdp().sample_ring(), rig.tables().state().sampling};
  Instant now = Clock::now();
};

TEST_F(Watching, ACaptureHoldsFramesAsTheyArrivedWithTheirVerdicts) {
  watcher.start_capture("a", {.packets = 2, .snap_bytes = 1536}, now);
  rig.verdict(syn());
  flood(kClient, 1000);
  watcher.tick(now);
  const Capture& capture = *watcher.find_capture("a");
  ASSERT_TRUE(capture.is_done());
  ASSERT_EQ(capture.frames().size(), 2U);
  EXPECT_EQ(capture.frames()[0].bytes, framed(syn()));
  EXPECT_EQ(capture.frames()[0].verdict, Verdict::syn_answered);
  EXPECT_EQ(capture.frames()[1].verdict, Verdict::wrong_protocol);
}

TEST_F(Watching, ACaptureSelectsByVerdictAndSourceAndEndsInTime) {
  watcher.start_capture(
      "a", {.verdicts = verdicts_named("Dropped"), .source = *Prefix::parse("198.51.100.0/24")}, now);
  rig.verdict(syn());
  flood(kClient + 256, 5);
  flood(kClient, 3);
  watcher.tick(now + 10s);
  flood(kClient, 3);
  watcher.tick(now + 11s);
  const Capture& capture = *watcher.find_capture("a");
  EXPECT_TRUE(capture.is_done());
  ASSERT_EQ(capture.frames().size(), 3U);
  EXPECT_EQ(capture.frames()[0].bytes.size(), 96U);
  EXPECT_EQ(capture.frames()[0].frame_bytes, 500U);
}

TEST_F(Watching, TheLargestCaptureFillsUpUnderAFlood) {
  watcher.start_capture("a", {.packets = CaptureRequest::kMaxPackets}, now);
  for (int i = 0; i < 4; ++i) {
    flood(kClient, 100'000);
    watcher.tick(now);
  }
  EXPECT_EQ(watcher.find_capture("a")->frames().size(), CaptureRequest::kMaxPackets);
}

TEST_F(Watching, ABadRequestLeavesTheRunningCaptureAlone) {
  watcher.start_capture("a", {}, now);
  EXPECT_THROW(watcher.start_capture("b", {.packets = 1'000'000}, now), InputError);
  EXPECT_THROW(watcher.start_capture("b", {.duration = 1h}, now), InputError);
  EXPECT_THROW(verdicts_named("lost"), InputError);
  EXPECT_NE(watcher.find_capture("a"), nullptr);
}

TEST_F(Watching, TopSourcesAreEstimatedFromFewSamples) {
  for (int tick = 0; tick < 10; ++tick) {
    flood(kClient, 300'000);
    flood(0x64400001, 100'000);
    watcher.tick(now += 1s);
  }
  const std::vector<TopSource> top = watcher.top_sources().top(5, 24);
  ASSERT_EQ(top.size(), 2U);
  EXPECT_EQ(top[0].source.to_string(), "198.51.100.0/24");
  EXPECT_NEAR(top[0].packets_per_s, 300'000, 15'000);
  EXPECT_NEAR(top[1].bits_per_s, 4e8, 4e7);
  EXPECT_EQ(top[0].commonest, Verdict::wrong_protocol);
  watcher.tick(now + 11s);
  EXPECT_THAT(watcher.top_sources().top(5, 24), testing::IsEmpty());
}

}  // namespace
}  // namespace seawall::filter
