// Connections that nothing gets moving again end in a reset, and those that only look so are left alone.
// Virtual time runs far ahead of the kernels' clocks here, as if the client's timer were stretched to
// minutes.
#include <gmock/gmock.h>

#include "flows/patience.hpp"
#include "flows/segments.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;

bool has_data(ByteView ip) {
  const auto segment = packet::parse_tcp(ip);
  return segment && !segment->payload.empty();
}

class Standstills : public Rig {
 protected:
  void lose_all() {
    route = [](const auto&) { return std::nullopt; };
  }
  void lose_data() {
    route = [](const TcpPacket& segment) {
      return segment.payload.empty() ? std::optional<size_t>(0) : std::nullopt;
    };
  }
  /// Sends two segments, of which only the second arrives.
  void leave_gap(const UniqueFd& client) {
    lose_data();
    say(client, "first");
    settle();
    route = [passed = false](const TcpPacket& segment) mutable {
      const bool passes =
          segment.payload.empty() || (segment.payload.size() == 6 && !std::exchange(passed, true));
      return passes ? std::optional<size_t>(0) : std::nullopt;
    };
    say(client, "second");
    settle();
  }
  void suspect_the_site() { gateways[0]->logic.connections().stalls().suspect(sites[0]->mesh.self()); }
};

TEST_F(Standstills, EndBeforeTheTimeoutOfAClientThatSitsOnHalfARequest) {
  const Call made = call();
  leave_gap(made.client);
  advance(60s);
  EXPECT_FALSE(was_reset(made.client));
  advance(7s);
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_TRUE(was_reset(made.server.socket));
  advance(5s);
  EXPECT_EQ(sites[0]->logic.directory().size(), 0);
}

TEST_F(Standstills, AreBorneForAsLongAsTheClientCanBeSureToWait) {
  const Call made = call();
  advance(10min);
  suspect_the_site();
  advance(4s);  // the client answers a probe, so its request begins later
  lose_data();
  say(made.client, "pay");
  gateways[0]->logic.connections().stalls().suspect(sites[1]->mesh.self());
  advance(55s);
  EXPECT_FALSE(was_reset(made.client));
  advance(12s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_F(Standstills, AreBorneFor20SecondsIfTheRequestMayBeOld) {
  const Call made = call();
  advance(10min);
  lose_data();
  say(made.client, "pay");
  suspect_the_site();
  advance(kStallPatience);
  EXPECT_FALSE(was_reset(made.client));
  advance(4s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_F(Standstills, EndThoughTheWayInIsFullAndTheFirstResetsAreLost) {
  const Call made = call();
  advance(10min);
  leave_gap(made.client);
  lose_all();
  ASSERT_TRUE(carries(made.server.socket, made.client, "an answer whose ACK is lost"));
  delivers = [](ByteView) { return false; };
  advance(kStallPatience - 1s);
  EXPECT_FALSE(was_reset(made.server.socket));
  advance(3s);
  EXPECT_TRUE(was_reset(made.server.socket));
  delivers = [](ByteView) { return true; };
  advance(3s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_F(Standstills, EndIfTheAnswerNeverReachesAClientThatIsHeard) {
  const Call made = call();
  delivers = std::not_fn(has_data);
  say(made.server.socket, "answer");
  suspect_the_site();
  advance(kStallPatience);
  EXPECT_FALSE(was_reset(made.client));
  advance(5s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_F(Standstills, EndIfNothingFollowsTheHandshake) {
  const UniqueFd client = dial();
  lose_all();
  say(client, "hello");
  advance(kStallPatience - 1s);
  EXPECT_FALSE(was_reset(client));
  delivers = [](ByteView) { return false; };
  advance(1500ms);
  delivers = [](ByteView) { return true; };
  advance(2s);
  EXPECT_TRUE(was_reset(client));
}

TEST_F(Standstills, AreFoundByAProbeThatIsAnsweredLongAfterTheHandshake) {
  const UniqueFd client = dial();
  lose_all();
  say(client, "hello");
  advance(kStallPatience - 3s);
  lose_data();
  advance(2s);
  EXPECT_EQ(gateways[0]->accepted.size(), 1);
}

TEST_F(Standstills, AreNotInferredFromLostAcknowledgements) {
  const Call made = call();
  lose_all();
  ASSERT_TRUE(carries(made.server.socket, made.client, "answer"));
  suspect_the_site();
  advance(1min);
  route = [](const auto&) { return 1; };
  advance(1min);
  EXPECT_TRUE(converses(made));
}

TEST_F(Standstills, AreNotInferredFromAForgedSegment) {
  const Call made = call();
  advance(1min);
  const Bytes last = from_clients.back();
  const Bytes payload(100);
  TcpPacket forged = *packet::parse_tcp(last);
  forged.sequence += 1'000'000;
  forged.payload = payload;
  inject(0, packet::build_tcp(forged));
  advance(2min);
  EXPECT_GT(gateways[0]->logic.connections().stalls().counts().nudges, 0) << "the forgery must have fitted";
  EXPECT_TRUE(converses(made));
}

TEST(Stall, IsNoneWhileTheReceiverHasNoRoom) {
  for (const bool inbound : {false, true}) {
    for (const std::uint16_t window : {0, 100}) {
      Instant now;
      Tracker tracker(999, 1999, now);
      const Bytes data(inbound ? 0 : 100);
      tracker.note_outbound({.sequence = 1000, .acknowledgement = 2000, .window = window, .payload = data},
                            now);
      tracker.note_inbound({.sequence = inbound ? 2100U : 2000U, .acknowledgement = 1000, .window = window},
                           Instant());
      Stall stall(tracker, now);
      for (int second = 0; second < 70; ++second) stall.look(tracker, true, now += 1s);
      EXPECT_EQ(stall.is_hopeless(tracker, now), window > 0);
    }
  }
}

TEST(Stall, IsNoneWhileBytesKeepComingHoweverSlowly) {
  Instant now;
  Tracker tracker(999, 1999, now);
  tracker.note_inbound({.sequence = 50'000, .acknowledgement = 1000}, Instant());
  Stall stall(tracker, now);
  for (std::uint32_t second = 1; second < 120; ++second) {
    const bool data = second % 15 == 0;
    if (data) tracker.note_outbound({.sequence = 1000, .acknowledgement = 2000 + second}, now);
    stall.look(tracker, data, now += 1s);
    EXPECT_FALSE(stall.is_hopeless(tracker, now));
  }
}

TEST(Stall, DoesNotCountThePauseOfItsGateway) {
  Tracker tracker(999, 1999, Instant());
  tracker.note_inbound({.sequence = 2100, .acknowledgement = 1000}, Instant());
  Stall stall(tracker, Instant());
  stall.look(tracker, false, Instant(2min));
  EXPECT_FALSE(stall.is_hopeless(tracker, Instant(2min)));
}

}  // namespace
}  // namespace seawall::flows
