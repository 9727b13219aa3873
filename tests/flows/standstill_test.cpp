// Connections that nothing gets moving again end in a reset, and those that only look so are left alone.
// Virtual time runs far ahead of the kernels' clocks here, as if the client's timer were stretched to
// minutes.
#include <gmock/gmock.h>

#include "flows/segments.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;
using Verdict = Stall::Verdict;

bool has_data(ByteView ip) {
  const auto segment = packet::parse_tcp(ip);
  return segment && segment->payload.size() > 1;  // a probe has one byte
}

class Standstills : public RigOnEitherTcp {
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
  /// A probe draws one in the end.
  void await_packet_at(size_t site) {
    const auto forwarded = [&] { return sites[site]->logic.counts().forwarded; };
    const Instant limit = now + 3 * StallWatch::kProbePeriod + 1s;
    for (const auto before = forwarded(); forwarded() == before && now < limit;)
      advance(SiteLogic::kTickPeriod);
  }
  void suspect_the_site() { gateways[0]->logic.connections().stalls().suspect(sites[0]->mesh.self()); }
};

INSTANTIATE_TEST_SUITE_P(On, Standstills, kEitherTcp);

TEST_P(Standstills, EndAtTheDeadlineForAClientThatSitsOnHalfARequest) {
  const Call made = call();
  leave_gap(made.client);
  advance(kStallPatience - 100ms);
  EXPECT_FALSE(was_reset(made.client));
  advance(600ms);
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_TRUE(was_reset(made.server.socket));
  advance(5s);
  EXPECT_EQ(sites[0]->logic.directory().size(), 0);
}

TEST_P(Standstills, AreBorneForAsLongAsAPlanAndARouteChangeTake) {
  const Call made = call();
  leave_gap(made.client);
  advance(15s + 30s);
  ASSERT_FALSE(was_reset(made.client));
  route = [](const auto&) { return 1; };
  std::string received;
  EXPECT_TRUE(eventually([&] {
    for (char byte = 0; made.server.socket.read({&byte, 1}) == 1;) received += byte;
    return received.size() >= 11;
  }));
  EXPECT_EQ(received, "firstsecond");
}

TEST_P(Standstills, AreTimedFromThePacketThatShowsThem) {
  const Call made = call();
  lose_all();
  say(made.client, "pay");
  suspect_the_site();
  advance(30s);
  lose_data();
  await_packet_at(0);
  advance(kStallPatience - 100ms);
  EXPECT_FALSE(was_reset(made.client));
  advance(600ms);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Standstills, EndInTimeHoweverManyThereAre) {
  idle_share = 0.02;  // a budget of 20 packets a second
  std::vector<Call> calls(40);
  std::ranges::generate(calls, [this] { return call(); });
  for (const Call& made : calls) leave_gap(made.client);
  advance(kStallPatience + 500ms);
  for (const Call& made : calls) EXPECT_TRUE(was_reset(made.client));
  EXPECT_LT(gateways[0]->logic.connections().stalls().counts().nudges, (kStallPatience / 1s + 2) * 40);
}

TEST_P(Standstills, AreNotTimedWhileTheirSiteIsDead) {
  const Call made = call();
  leave_gap(made.client);
  kill_site(0);
  advance(30s);
  EXPECT_FALSE(was_reset(made.client));
  route = [](const TcpPacket& segment) {
    return segment.payload.empty() ? std::optional<size_t>(1) : std::nullopt;
  };
  await_packet_at(1);
  advance(kStallPatience - 100ms);
  EXPECT_FALSE(was_reset(made.client));
  advance(600ms);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Standstills, AreNotTimedWhileTheirGatewayIsPaused) {
  const Call made = call();
  leave_gap(made.client);
  advance(kStallPatience - 1100ms);
  pause_gateway(0, true);
  advance(1500ms);
  pause_gateway(0, false);
  advance(kStallPatience - 1100ms);
  EXPECT_FALSE(was_reset(made.client));
  advance(3s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Standstills, EndThoughTheWayInIsFullAndTheFirstResetsAreLost) {
  const Call made = call();
  advance(10min);
  leave_gap(made.client);
  lose_all();
  ASSERT_TRUE(carries(made.server.socket, made.client, "an answer whose ACK is lost"));
  delivers = [](ByteView) { return false; };
  advance(kStallPatience - 1s);
  EXPECT_FALSE(was_reset(made.server.socket));
  advance(1500ms);
  EXPECT_TRUE(was_reset(made.server.socket));
  delivers = [](ByteView) { return true; };
  advance(3s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Standstills, EndIfTheAnswerNeverReachesAClientThatIsHeard) {
  const Call made = call();
  delivers = std::not_fn(has_data);
  say(made.server.socket, "answer");
  suspect_the_site();
  advance(kStallPatience);
  EXPECT_FALSE(was_reset(made.client));
  advance(3s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Standstills, EndIfNothingFollowsTheHandshake) {
  const UniqueFd client = dial();
  lose_all();
  say(client, "hello");
  advance(kShortPatience - 1s);
  EXPECT_FALSE(was_reset(client));
  delivers = [](ByteView) { return false; };
  advance(1500ms);
  delivers = [](ByteView) { return true; };
  advance(2s);
  EXPECT_TRUE(was_reset(client));
}

TEST_P(Standstills, AreTimedFromTheHandshakeThoughAProbeIsAnsweredLater) {
  const UniqueFd client = dial();
  lose_all();
  say(client, "hello");
  advance(3s);
  lose_data();
  advance(kStallPatience - 3100ms);
  EXPECT_EQ(gateways[0]->accepted.size(), 1);
  EXPECT_FALSE(was_reset(client));
  advance(600ms);
  EXPECT_TRUE(was_reset(client));
}

TEST_P(Standstills, AreNotInferredFromLostAcknowledgements) {
  const Call made = call();
  lose_all();
  ASSERT_TRUE(carries(made.server.socket, made.client, "answer"));
  suspect_the_site();
  advance(1min);
  route = [](const auto&) { return 1; };
  advance(1min);
  EXPECT_TRUE(converses(made));
}

TEST_P(Standstills, AreNotInferredFromAForgedSegment) {
  const Call made = call();
  advance(1min);
  const Bytes last = from_clients.back();
  const Bytes payload(100);
  TcpPacket forged = *packet::parse_tcp(last);
  forged.sequence += 1'000'000;
  forged.payload = payload;
  inject(0, packet::build_tcp(forged));
  advance(2min);
  EXPECT_GT(gateways[0]->logic.connections().stalls().counts().probes, 0) << "the forgery must have fitted";
  EXPECT_TRUE(converses(made));
}

TEST_P(Standstills, ThatSitesEndedDuringAPauseAreFoundWhenTheGatewayWakes) {
  std::vector<Call> calls(20);
  std::ranges::generate(calls, [this] { return call(); });
  pause_gateway(0, true);
  advance(40s);
  for (const Call& made : calls) ASSERT_TRUE(was_reset(made.client));
  pause_gateway(0, false);
  advance(2500ms);
  for (const Call& made : calls) EXPECT_TRUE(was_reset(made.server.socket));
}

TEST(Stall, IsNoneWhileTheReceiverHasNoRoom) {
  for (const bool inbound : {false, true}) {
    for (const std::uint16_t window : {0, 100}) {
      Instant now;
      Tracker tracker(999, 1999, now);
      const Bytes data(inbound ? 0 : 100);
      tracker.note_outbound({.sequence = 1000, .acknowledgement = 2000, .window = window, .payload = data},
                            now);
      tracker.note_inbound({.sequence = inbound ? 2100U : 2000U, .acknowledgement = 1000, .window = window});
      Stall stall(tracker, now);
      Verdict verdict = Verdict::waiting;
      while (verdict == Verdict::waiting) verdict = stall.look(tracker, true, now += 1s);
      EXPECT_EQ(verdict, window > 0 ? Verdict::hopeless : Verdict::over);
    }
  }
}

TEST(Stall, IsNotShownByAPacketThatCrossedTheAnswer) {
  Tracker tracker(999, 1999, Instant());
  const Bytes data(100);
  tracker.note_outbound({.sequence = 1000, .acknowledgement = 2000, .window = 100, .payload = data},
                        Instant());
  Stall stall(tracker, Instant());
  EXPECT_EQ(stall.look(tracker, true, Instant(200ms)), Verdict::waiting);
  EXPECT_EQ(stall.look(tracker, false, Instant(5s)), Verdict::unheard);
}

/// Each second, segment `next()` of 100 bytes arrives beyond a gap. Returns how long the stall is borne.
Duration time_borne(bool inbound, const std::function<std::uint32_t(std::uint32_t second)>& next) {
  Instant now;
  Tracker tracker(999, 1999, now);
  const Bytes segment(100);
  const Bytes answer(inbound ? 0 : 50'000);
  tracker.note_outbound({.sequence = 1000, .acknowledgement = 2000, .window = 100, .payload = answer}, now);
  const auto arrive = [&](std::uint32_t number) {
    TcpPacket packet{.sequence = 2000, .acknowledgement = 1000};
    if (inbound) {
      packet.sequence += 100 * number;
      packet.payload = segment;
    } else {
      packet.options.sack = {
          {{999, 1000}, {1000 + 100 * number, 1100 + 100 * number}}};  // a probe's D-SACK first
    }
    tracker.note_inbound(packet);
  };
  arrive(next(0));
  Stall stall(tracker, now);
  for (std::uint32_t second = 1; second < 60; ++second) {
    arrive(next(second));
    now += 1s;
    if (stall.look(tracker, true, now) != Verdict::waiting) return now - Instant();
  }
  return 1min;
}

TEST(Stall, IsNoneWhileNewBytesArriveBeyondAGap) {
  for (const bool inbound : {false, true}) {
    EXPECT_EQ(time_borne(inbound, [](std::uint32_t second) { return 1 + second; }), 1min);
    EXPECT_EQ(time_borne(inbound, [](std::uint32_t second) { return 200 - 2 * second; }), 1min);
    EXPECT_LE(time_borne(inbound, [](std::uint32_t second) { return 1 + 2 * (second % 2); }),
              kStallPatience + 2s)
        << "repeats";
  }
}

TEST(Stall, IsNoSlowUpload) {
  Tracker tracker(999, 1999, Instant());
  const Bytes data(10);
  tracker.note_inbound({.sequence = 2000, .acknowledgement = 1000, .flags = packet::kAck, .payload = data});
  EXPECT_EQ(Stall(tracker, Instant()).look(tracker, true, Instant(1min)), Verdict::over);
}

}  // namespace
}  // namespace seawall::flows
