// Floods on the ports of a real connection, and how much of them crosses the backhaul.
#include "flows/sequence.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;

class Junk : public RigOnEitherTcp {
 protected:
  /// 1,000 segments a second, each made from the client's last one. Returns how many reached the gateway.
  std::uint64_t flood(Duration span, const std::function<void(TcpPacket&)>& spoil, size_t site = 0) {
    const Bytes last = from_clients.back();
    const std::uint64_t before = sites[site]->logic.counts().forwarded;
    for (const Instant end = now + span; now < end; advance(100ms)) {
      for (int i = 0; i < 100; ++i) {
        TcpPacket junk = segment_of(last);
        junk.sequence = end_of(junk);
        junk.payload = filler_;
        spoil(junk);
        inject(site, packet::build_tcp(junk));
        settle();
      }
    }
    return sites[site]->logic.counts().forwarded - before;
  }

  /// What a throttle lets through in ten seconds, after the bursts of the gateway and the site.
  static constexpr std::uint64_t kFew = 400;
  static void make_old(TcpPacket& junk) { junk.sequence -= junk.payload.size(); }
  static void make_far(TcpPacket& junk) { junk.sequence += 1U << 30; }

 private:
  Bytes filler_ = Bytes(1200);
};

TEST_P(Junk, OfOldBytesStaysAtTheSite) {
  const Call made = call();
  EXPECT_LT(flood(10s, make_old), kFew);
  advance(Throttles::kLife);
  EXPECT_TRUE(converses(made));
}

TEST_P(Junk, ThatCreepsOnBeyondAGapStaysAtTheSite) {
  const Call made = call();
  EXPECT_LT(flood(10s, [step = 0](TcpPacket& junk) mutable { junk.sequence += ++step; }), kFew);
}

TEST_P(Junk, BeyondTheWindowStaysAtTheSite) {
  const Call made = call();
  EXPECT_LT(flood(10s, [step = 8000](TcpPacket& junk) mutable { junk.sequence += 1200 * ++step; }), kFew);
}

TEST_P(Junk, AfterASilentHandshakeStaysAtTheSite) {
  delivers = [](ByteView ip) { return (segment_of(ip).flags & packet::kSyn) != 0; };
  const UniqueFd client = dial();
  EXPECT_LT(flood(3s, make_far), kFew);
}

TEST_P(Junk, OfAForgerStaysAtAnySiteAndCostsTheClientNothing) {
  const Call made = call();
  EXPECT_LT(flood(10s, make_far, 1), kFew);
  EXPECT_LT(flood(10s, make_far), kFew);
  EXPECT_EQ(sites[0]->edge.windows.size(), 1);
  const std::uint64_t throttled = sites[0]->logic.counts().throttled;
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(carries(made.client, made.server.socket, std::string(8000, 'q')));
    ASSERT_TRUE(carries(made.server.socket, made.client, std::string(8000, 'a')));
  }
  EXPECT_EQ(sites[0]->logic.counts().throttled, throttled);
}

TEST_P(Junk, IsNotWhatAClientSendsThatIsHeardTwice) {
  const Call made = call();
  route = [this](const TcpPacket& segment) {
    inject(1, packet::build_tcp(segment));
    return 0;
  };
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(carries(made.client, made.server.socket, std::string(8000, 'q')));
  for (const auto& site : sites) EXPECT_TRUE(site->edge.windows.empty());
}

TEST(JunkMeter, ForgivesCopiesOfAWholeWindowBeyondAGap) {
  JunkMeter meter;
  for (int i = 0; i < 4000; ++i) {
    meter.note_new_bytes(1340);
    ASSERT_FALSE(meter.note_repeat(1380, {}, Instant(1h)));
  }
}

TEST(Throttles, PassAWholeWindowOfNewBytesWithTheirCopiesAndNothingBeyondIt) {
  const Instant now(1h);
  const Bytes payload(1280);
  TcpPacket segment = {.sequence = 1000, .acknowledgement = 7, .flags = packet::kAck, .payload = payload};
  Throttles throttles;
  throttles.impose(segment.inbound_flow(), {1000, 7}, now);
  throttles.note_reply({.sequence = 7, .acknowledgement = 1000, .flags = packet::kAck, .window = 30'000},
                       now);
  int passed = 0;
  for (int i = 0; i < 6000; ++i, segment.sequence += payload.size()) {
    for (int copy = 0; copy < 2; ++copy) passed += throttles.admits(segment, 1320, false, now) ? 1 : 0;
  }
  EXPECT_GE(passed, 6000);
  EXPECT_LT(passed, 6400);
}

INSTANTIATE_TEST_SUITE_P(, Junk, kEitherTcpAndFamily);

}  // namespace
}  // namespace seawall::flows
