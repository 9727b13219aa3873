#include "flows/site/syn_ack_repeater.hpp"

#include <gtest/gtest.h>

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

class SynAckRepeats : public testing::Test {
 protected:
  packet::Flow add(std::uint32_t client) {
    const packet::Flow flow{packet::address_of(IpAddress::from_v4(client)),
                            packet::address_of(IpAddress::from_v4(0xcb007101)), 50'000, 25};
    repeater.add(segment_to_client(flow, packet::kSyn | packet::kAck, 1, 2), kAnyLink, now);
    return flow;
  }

  /// How long after the call each repeat went out.
  std::vector<Duration> run() {
    std::vector<Duration> times;
    const Instant began = now;
    const auto note = [&](auto&&...) {
      times.push_back(now - began);
      return true;
    };
    while (const auto next = repeater.repeat_due(now, note)) now = *next;
    return times;
  }

  SynAckRepeater repeater;
  Instant now{1h};
};

TEST_F(SynAckRepeats, BackOffAndEndHoweverOftenTheSynCame) {
  add(0x64400001);
  add(0x64400001);
  EXPECT_EQ(run(), (std::vector<Duration>{1s, 3s, 7s, 15s, 31s}));
}

TEST_F(SynAckRepeats, EndOnceAGatewayHasAnswered) {
  repeater.forget(add(0x64400001));
  EXPECT_TRUE(run().empty());
}

TEST_F(SynAckRepeats, AreBoundedForEachNetwork) {
  for (int round = 0; round < 2; ++round) {
    for (std::uint32_t host = 0; host <= 256; ++host) add(0x64400000 + host);
    EXPECT_EQ(run().size(), (SynAckRepeater::kMostOfANetwork + 1) * SynAckRepeater::kRepeats);
  }
}

}  // namespace
}  // namespace seawall::flows
