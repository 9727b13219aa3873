#include "steering/site/load_meter.hpp"

#include <gtest/gtest.h>

#include "steering/site/sflow.hpp"
#include "tests/steering/small_mesh.hpp"

namespace seawall::steering {
namespace {

constexpr Instant kStart{100s};

/// One second in which the site of small_mesh() is full, all from its first neighbour.
LinkLoad measure_full_second(LoadMeter& meter, Instant from) {
  meter.measure({{}, {}}, from);
  return meter.measure({{.packets = 1'000'000, .bytes = 1'226'000'000}, {}}, from + 1s)[0];
}

TEST(LoadMeter, AFullSiteWithoutCountersKnowsThatItSeesOnlyPart) {
  LoadMeter meter(small_mesh(1)[0]);
  const LinkLoad load = measure_full_second(meter, kStart);
  EXPECT_DOUBLE_EQ(load.bits_per_s, 10e9);
  EXPECT_TRUE(load.clipped);
}

TEST(LoadMeter, ALinkThatIsFullOfTheSmallestFramesReadsAsFull) {
  config::Site site = small_mesh(1)[0];
  site.neighbours[0].capacity_gbps = 0.672;
  LoadMeter meter(site);
  meter.measure({{}, {}}, kStart);
  const LinkLoad load = meter.measure({{.packets = 1'000'000, .bytes = 60'000'000}, {}}, kStart + 1s)[0];
  EXPECT_DOUBLE_EQ(load.bits_per_s, 0.672e9);
  EXPECT_TRUE(load.clipped);
}

TEST(LoadMeter, OnlyPromptCountersShowThatAFullLinkLosesNothing) {
  for (const Duration interval : {1s, 20s}) {
    LoadMeter meter(small_mesh(1)[0]);
    meter.on_neighbour_counters(0, {1, 0, 0}, kStart - interval);
    meter.on_neighbour_counters(0, {1, 100, 0}, kStart);
    EXPECT_EQ(measure_full_second(meter, kStart).clipped, interval == 20s);
  }
}

TEST(LoadMeter, JunkAndCleanLoadAreCountedAsTheWholeIs) {
  LoadMeter meter(small_mesh(1)[0]);
  meter.measure({{}, {}}, kStart);
  const LinkLoad load = meter.measure({{1000, 60'000, 100, 6000, 900, 54'000}, {}}, kStart + 1s)[0];
  EXPECT_DOUBLE_EQ(load.junk_bits_per_s, 900 * 84 * 8);
  EXPECT_DOUBLE_EQ(load.junk_bits_per_s + load.clean_bits_per_s, load.bits_per_s);
}

TEST(LoadMeter, AMachineKnowsFromItsShareThatItsSiteIsFull) {
  LoadMeter meter(small_mesh(1)[0]);
  const auto is_clipped_at_a_quarter = [&](size_t machines, Instant from) {
    meter.share_with(machines);
    meter.measure({{}, {}}, from);
    return meter.measure({{.packets = 250'000, .bytes = 312'500'000}, {}}, from + 1s)[0].clipped;
  };
  EXPECT_TRUE(is_clipped_at_a_quarter(4, kStart));
  EXPECT_FALSE(is_clipped_at_a_quarter(3, kStart + 2s));
}

TEST(LoadMeter, DiscardsCountAsOfferedAlsoWhenCountersWrap) {
  LoadMeter meter(small_mesh(1)[0]);
  meter.on_neighbour_counters(0, {.packets = UINT32_MAX - 49, .discards = 7}, kStart);
  meter.on_neighbour_counters(0, {.packets = 50, .discards = 207}, kStart);
  const LinkLoad load = measure_full_second(meter, kStart);
  EXPECT_DOUBLE_EQ(load.bits_per_s, 30e9);
  EXPECT_DOUBLE_EQ(load.packets_per_s, 3e6);
  EXPECT_FALSE(load.clipped);
  EXPECT_TRUE(measure_full_second(meter, kStart + 1min).clipped);
}

TEST(LoadMeter, BelievesNeitherARestartedRouterNorAnotherPort) {
  LoadMeter meter(small_mesh(1)[0]);
  meter.on_neighbour_counters(0, {1, 5000, 5000}, kStart);
  meter.on_neighbour_counters(0, {1, 10, 10}, kStart);
  meter.on_neighbour_counters(0, {2, 9000, 9000}, kStart);
  EXPECT_FALSE(meter.hears(0, kStart));
}

TEST(LoadMeter, DoesNotTakeAnUnknownCounterForNoDiscards) {
  LoadMeter meter(small_mesh(1)[0]);
  meter.on_neighbour_counters(0, {1, 0, UINT32_MAX}, kStart);
  meter.on_neighbour_counters(0, {1, 1'000'000, UINT32_MAX}, kStart + 1s);
  EXPECT_FALSE(meter.hears(0, kStart + 1s));
  EXPECT_TRUE(measure_full_second(meter, kStart + 1s).clipped);
}

TEST(LoadMeter, TellsARestartFromAWrapByTheSamplesSequence) {
  LoadMeter meter(small_mesh(1)[0]);
  meter.on_neighbour_counters(0, {1, 4'000'000'000, 5000, 900}, kStart);
  meter.on_neighbour_counters(0, {1, 10, 0, 1}, kStart + 20s);
  EXPECT_FALSE(meter.hears(0, kStart + 20s));
}

TEST(LoadMeter, ReadsDiscardsOfOverHalfTheCountersRange) {
  LoadMeter meter(small_mesh(1)[0]);
  meter.on_neighbour_counters(0, {1, 0, 0}, kStart);
  meter.on_neighbour_counters(0, {1, 20'000'000, 0}, kStart + 20s);
  meter.on_neighbour_counters(0, {1, 40'000'000, 3'000'000'000}, kStart + 40s);
  EXPECT_DOUBLE_EQ(measure_full_second(meter, kStart + 40s).packets_per_s, 151e6);
}

TEST(LoadMeter, FindsOurPortAmongAllOfARoutersByWhatWeReceive) {
  for (const bool reports_ours : {true, false}) {
    LoadMeter meter(small_mesh(1)[0]);
    LinkLoad load;
    for (std::uint32_t second = 0; second <= 20; ++second) {
      const Instant now = kStart + second * 1s;
      load = meter.measure({{second * 1'000'000ULL, second * 1'250'000'000ULL}, {}}, now)[0];
      if (second % 5 != 0) continue;
      meter.on_neighbour_counters(0, {1, second * 3'000'000, 0}, now);
      if (reports_ours) meter.on_neighbour_counters(0, {2, second * 1'000'000, second * 2'000'000}, now);
      // An agent may send a quiet port more than once in a round.
      for (int copy = 0; copy < 2; ++copy) meter.on_neighbour_counters(0, {3, second * 10, 0}, now);
    }
    EXPECT_DOUBLE_EQ(load.packets_per_s, reports_ours ? 3e6 : 1e6);
    EXPECT_EQ(load.clipped, !reports_ours);
  }
}

Bytes to_xdr(const std::vector<std::uint32_t>& words) {
  Bytes bytes;
  for (const std::uint32_t word : words) {
    for (const int shift : {24, 16, 8, 0}) bytes.push_back(word >> shift);
  }
  return bytes;
}

TEST(Sflow, FindsInterfaceCountersAmongOtherSamplesAndRefusesEveryCutDatagram) {
  const Bytes datagram = to_xdr({
      5,  1,   0xc6120001, 0,  77, 123456, 2,  // version, agent, sub-agent, sequence, uptime, two samples
      1,  4,   0,                              // a flow sample
      2,  120, 9,          3,  2,              // a counter sample: sequence, source, two records
      2,  4,   0,                              // Ethernet counters
      1,  88,  3,          6,  0,  1000,   1,
      3,  // ifIndex, ifType, ifSpeed, ifDirection, ifStatus
      0,  11,  12,         13, 14, 15,     16,
      17,  // inbound
      0,  21,  22,         23, 24, 25,     26,
      0,  // outbound: octets, unicast, multicast, broadcast, discards, errors
  });
  const std::vector<Sent> ports = parse_sflow(datagram);
  ASSERT_EQ(ports.size(), 1);
  EXPECT_EQ(ports[0].interface_index, 3);
  EXPECT_EQ(ports[0].packets, 22);
  EXPECT_EQ(ports[0].discards, 25);
  for (size_t size = 0; size < datagram.size(); ++size)
    EXPECT_TRUE(parse_sflow({datagram.data(), size}).empty());

  Bytes nameless = to_xdr({5, 0});  // an agent without an address
  nameless.insert(nameless.end(), datagram.begin() + 12, datagram.end());
  EXPECT_EQ(parse_sflow(nameless).size(), 1);
}

}  // namespace
}  // namespace seawall::steering
