// What a SYN gets back.
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using namespace packet;

class Answers : public BothEngines {
 protected:
  /// Checks what every answer must have.
  TcpPacket answer_to(const TcpPacket& request) {
    last_ = rig.send(framed(request));
    const TcpPacket answer = parse_tcp(last_.output).value();
    EXPECT_TRUE(checksums_hold(last_.output));
    EXPECT_EQ(answer.outbound_flow(), request.inbound_flow());
    EXPECT_EQ(answer.acknowledgement, request.sequence + 1);
    EXPECT_TRUE(answer.payload.empty() && answer.ip.options.empty());
    EXPECT_LE(last_.frame.size(), framed(request).size());
    return answer;
  }

  /// The share of many different SYNs that each gateway gets, with kDoorShut for a reset.
  std::map<int, double> shares() {
    constexpr int kSyns = 1500;
    std::map<int, double> result;
    for (uint32_t i = 0; i < kSyns; ++i) {
      const TcpPacket answer = answer_to(syn({0x64400000 + (i << 8), kService, 5000, 443}));
      result[answer.flags == (kRst | kAck) ? kDoorShut : Cookie(answer.sequence).gateway()] += 1.0 / kSyns;
    }
    return result;
  }

 private:
  Fate last_;
};
ON_BOTH_ENGINES(Answers);

TEST_P(Answers, LinuxGetsAllItsOptionsAndACookieThatHolds) {
  const TcpPacket answer = answer_to(syn());
  const Cookie cookie(answer.sequence);
  EXPECT_EQ(answer.flags, kSyn | kAck);
  EXPECT_TRUE(cookie.holds(kKeys, kFlow, kIsn));
  EXPECT_EQ(cookie.options(), (CookieOptions{1340, 7, true}));
  EXPECT_EQ(answer.options,
            (TcpOptions{1340, kServerWindowScale, true, Timestamps{cookie.timestamp(), 555}}));
}

TEST_P(Answers, WindowsKeepsScalingAndSackWithoutTimestamps) {
  const TcpPacket answer = answer_to(syn(kFlow, kWindowsOptions));
  EXPECT_EQ(Cookie(answer.sequence).options(), (CookieOptions{1340, 8, true}));
  EXPECT_EQ(answer.options, (TcpOptions{1340, kServerWindowScale, true}));
}

TEST_P(Answers, OfferOnlyWhatTheSynOfferedAndTheCookieKeeps) {
  for (int bits = 0; bits < 16; ++bits) {
    TcpOptions offered = {.sack_permitted = (bits & 1) != 0};
    if (bits & 2) offered.mss = 1400;
    if (bits & 4) offered.window_scale = 9;
    if (bits & 8) offered.timestamps = {1, 0};
    const TcpPacket answer = answer_to(syn(kFlow, offered));
    const CookieOptions kept = Cookie(answer.sequence).options();
    EXPECT_EQ(answer.options.mss.has_value(), offered.mss.has_value());
    EXPECT_EQ(answer.options.timestamps.has_value(), offered.timestamps.has_value());
    EXPECT_EQ(answer.options.sack_permitted, offered.sack_permitted);
    EXPECT_EQ(answer.options.window_scale.has_value(), kept.window_scale != kNoWindowScale);
    EXPECT_EQ(kept.mss, offered.mss ? 1340 : 536);
  }
}

TEST_P(Answers, DropTheSynsDataAndIpOptions) {
  const Bytes data(1000);
  const Bytes ip_options(40, 1);
  TcpPacket request = syn();
  request.payload = data;
  request.ip.options = ip_options;
  EXPECT_EQ(answer_to(request).sequence + 1, final_ack().acknowledgement);
}

TEST_P(Answers, GoBackToTheSenderOnItsVlan) {
  const Fate fate = rig.send(framed(build_tcp(syn()), {7, 8}));
  EXPECT_EQ(fate.frame, build_frame({kNeighbourMac, kHostMac, {7, 8}}, fate.output));
}

TEST_P(Answers, FollowTheDoorsWeights) {
  rig.tables().set_keys(30, kKeys);
  rig.tables().set_doors(service(), std::array{Door{kSlot, 30}, Door{7, 0}, Door{30, 10}}, 0.2);
  const auto near = [](double share) { return testing::DoubleNear(share, 0.08); };
  EXPECT_THAT(shares(), testing::ElementsAre(testing::Pair(kSlot, near(0.6)), testing::Pair(30, near(0.2)),
                                             testing::Pair(kDoorShut, near(0.2))));
}

TEST_P(Answers, AreResetsOnlyForTheQueueWhoseThreadIsShortOfCpu) {
  const Queues queues = rig.tables().state().queues = {.seed = 7, .count = 4};
  rig.tables().refuse_syns(2, 1);
  for (packet::Flow flow : {kFlow, kFlow6}) {
    int refused = 0;
    for (flow.client_port = 2000; flow.client_port < 2040; ++flow.client_port) {
      const bool is_short = packet::range_of(packet::hash_flow(flow, queues.seed), queues.count) == 2;
      ASSERT_EQ(rig.verdict(syn(flow)), is_short ? Verdict::syn_refused : Verdict::syn_answered);
      refused += is_short ? 1 : 0;
    }
    EXPECT_GT(refused, 0);
  }
}

TEST_P(Answers, AreResetsForTheShareThatAThreadHasNoTimeFor) {
  rig.tables().state().geometry.secret = 0x2545f4914f6cdd1d;
  rig.tables().set_doors(service(), std::array{Door{kSlot, 1}}, 0.5);
  rig.tables().refuse_syns(0, 0.5);
  EXPECT_NEAR(shares()[kDoorShut], 0.75, 0.05);
}

TEST_P(Answers, AreResetsWhenNoDoorIsOpen) {
  rig.tables().set_doors(service(), std::array{Door{kSlot, 0}}, 0);
  EXPECT_EQ(answer_to(syn()).flags, kRst | kAck);
  EXPECT_EQ(rig.verdict(final_ack()), Verdict::handshake);
}

TEST_P(Answers, LetRegularsThroughAClosedDoor) {
  const IpAddress client = ip_address_of(kFlow.client);
  rig.tables().set_doors(service(), {}, 1, std::array{Door{kSlot, 1}});
  std::vector<Prefix> others;
  for (uint32_t i = 1; i <= 1000; ++i) others.emplace_back(IpAddress::from_v4(client.v4() + i), 32);
  for (const int length : {32, 20, 0}) {
    rig.tables().set_regulars(others);
    EXPECT_EQ(rig.verdict(syn()), Verdict::syn_refused);
    std::vector<Prefix> all = others;
    all.emplace_back(client, length);
    rig.tables().set_regulars(all);
    EXPECT_EQ(rig.verdict(syn()), Verdict::syn_answered) << length;
  }
  rig.tables().set_doors(service(), {}, 1);
  EXPECT_EQ(rig.verdict(syn()), Verdict::syn_refused);
}

TEST_P(Answers, StopWhenTheSiteKnowsNoGateway) {
  rig.tables().set_keys(kSlot, {});
  EXPECT_EQ(rig.verdict(syn()), Verdict::no_gateway);
  rig.tables().set_keys(kSlot, kKeys);
  rig.tables().fall_silent(service());
  EXPECT_EQ(rig.verdict(syn()), Verdict::no_gateway);
}

TEST_P(Answers, AreHonouredByAnotherSiteWithOtherDoors) {
  TcpPacket ack = final_ack();
  ack.acknowledgement = answer_to(syn(kFlow, kWindowsOptions)).sequence + 1;
  Rig other(Engine::native);
  other.tables().set_doors(service(), {}, 0);
  EXPECT_EQ(other.verdict(ack), Verdict::handshake);
}

}  // namespace
}  // namespace seawall::filter
