// What is left of old connections: ports that are used again, and entries that others need.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "flows/segments.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;

constexpr std::uint16_t kPort = 40000;

class OldFlows : public RigOnEitherTcp {
 protected:
  void close_server(Call& made) {
    made.server.socket.close();
    table().release(made.server.id, now);
    settle();
  }
  /// The client's kernel may delay its ACK of the FIN, on the real clock.
  void close_and_tell(Call& made) {
    const std::uint32_t end = packet::parse_tcp(to_clients.back())->sequence + 2;
    close_server(made);
    const int on = 1;
    ::setsockopt(made.client.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
    ASSERT_TRUE(eventually([&] { return packet::parse_tcp(from_clients.back())->acknowledgement == end; }));
  }
  std::uint32_t cookie_at(size_t gateway) {
    std::uint32_t only = 0;
    gateways[gateway]->supervisor.publisher().run().flows.for_each(
        [&](const packet::Flow&, std::uint32_t cookie) { only = cookie; });
    return only;
  }
  /// Shows a site the client's last segment, as it would be once the answers have run past another cookie.
  void acknowledge_past(std::uint32_t cookie) {
    TcpPacket segment = *packet::parse_tcp(from_clients.back());
    segment.acknowledgement = cookie + 100;
    to_clients.clear();
    inject(0, packet::build_tcp(segment));
    settle();
  }
  ConnectionTable& table(size_t gateway = 0) { return gateways[gateway]->logic.connections(); }
};

INSTANTIATE_TEST_SUITE_P(On, OldFlows, kEitherTcp);

TEST_P(OldFlows, OfAnEndedRunDrawNoResetFromARestartedSite) {
  Call old = call(0, kPort);
  const std::uint32_t old_cookie = cookie_at(0);
  vanish(old.client);
  start_gateway(0);
  advance(2s);
  const Call fresh = call(0, kPort);
  start_site(0);
  advance(3s);
  ASSERT_TRUE(converses(fresh));
  acknowledge_past(old_cookie);
  EXPECT_EQ(sites[0]->logic.counts().reset, 0);
}

TEST_P(OldFlows, OfADeadGatewayDrawNoReset) {
  Call old = call(0, kPort);
  const std::uint32_t old_cookie = cookie_at(0);
  vanish(old.client);
  kill_gateway(0);
  advance(10s);
  const Call fresh = call(1, kPort);
  acknowledge_past(old_cookie);
  EXPECT_THAT(to_clients, testing::IsEmpty());
}

TEST_P(OldFlows, AtAnotherGatewayTakeNoSegmentAway) {
  Call old = call(0, kPort);
  const Call fresh = replace_elsewhere(old);
  const std::uint64_t before = table(1).counts().packets_in;
  acknowledge_past(cookie_at(0));
  EXPECT_GT(table(1).counts().packets_in, before);
}

TEST_P(OldFlows, AtAnotherGatewayEndSoThatTheNewOneCanBeReset) {
  Call old = call(0, kPort);
  const Call fresh = replace_elsewhere(old);
  advance(5s);
  EXPECT_TRUE(was_reset(old.server.socket));
  EXPECT_EQ(sites[0]->logic.directory().size(), 1);
  EXPECT_TRUE(converses(fresh));
}

TEST_P(OldFlows, ThatAreHeardOfLateDoNotEndTheNewOne) {
  delays = [&](const auto& letter) {
    return letter.from.id == gateways[0]->mesh.self() && letter.to == gateways[1]->mesh.self();
  };
  Call old = call(0, kPort);
  const Call fresh = replace_elsewhere(old);
  delays = [](const auto&) { return false; };
  advance(10s);
  EXPECT_TRUE(converses(fresh));
}

TEST_P(OldFlows, ThatAreHeardOfLateDoNotEndANewOneWhoseClientIsOffline) {
  delays = [&](const auto& letter) {
    return letter.from.id == gateways[0]->mesh.self() && letter.to == gateways[1]->mesh.self();
  };
  Call old = call(0, kPort);
  const Call fresh = replace_elsewhere(old);
  delivers = [](ByteView) { return false; };
  delays = [](const auto&) { return false; };
  advance(10s);
  delivers = [](ByteView) { return true; };
  advance(5s);
  EXPECT_TRUE(converses(fresh));
  EXPECT_EQ(sites[0]->logic.directory().size(), 1);
}

TEST_P(OldFlows, AreNotInferredFromAcknowledgementsThatWereLongOvertaken) {
  const Call made = call();
  ASSERT_TRUE(carries(made.client, made.server.socket, "request"));
  const Bytes early = from_clients.back();
  ASSERT_TRUE(carries(made.server.socket, made.client, std::string(300'000, 'x')));
  ASSERT_TRUE(converses(made));
  const auto usual = std::exchange(route, [](const auto&) { return std::nullopt; });
  inject(0, early);
  inject(0, early);
  advance(10s);
  route = usual;
  EXPECT_FALSE(was_reset(made.client));
}

TEST_P(OldFlows, AreNotInferredFromAnUploadsSegmentsThatWereLongOvertaken) {
  const Call made = call();
  ASSERT_TRUE(carries(made.client, made.server.socket, "request"));
  const Bytes early = from_clients.back();
  ASSERT_TRUE(carries(made.client, made.server.socket, std::string(300'000, 'x')));
  ASSERT_TRUE(carries(made.server.socket, made.client, std::string(300'000, 'x')));
  ASSERT_TRUE(converses(made));
  const auto usual = std::exchange(route, [](const auto&) { return std::nullopt; });
  inject(0, early);
  inject(0, early);
  advance(10s);
  route = usual;
  EXPECT_FALSE(was_reset(made.client));
}

TEST_P(OldFlows, AreNotEndedByStraysThatCameDuringAStall) {
  const Call made = call();
  ASSERT_TRUE(converses(made));
  ASSERT_TRUE(carries(made.client, made.server.socket, "request"));
  const Bytes last = from_clients.back();
  TcpPacket stray = *packet::parse_tcp(last);
  stray.sequence += 1U << 30;
  // A gap begins a stall, which lasts until the next look at it.
  const auto usual = std::exchange(route, [](const auto&) { return std::nullopt; });
  say(made.client, "first");
  settle();
  const Bytes overtaken = from_clients.back();
  route = usual;
  say(made.client, "second");
  settle();
  inject(0, overtaken);
  settle();
  inject(0, packet::build_tcp(stray));
  inject(0, packet::build_tcp(stray));
  advance(10s);
  EXPECT_FALSE(was_reset(made.client));
}

TEST_P(OldFlows, AreNotInferredFromForgedSegmentsWhileTheClientIsOffline) {
  const Call made = call();
  ASSERT_TRUE(converses(made));
  TcpPacket forged = *packet::parse_tcp(from_clients.back());
  forged.sequence += 1U << 30;
  forged.acknowledgement += 1U << 30;
  const Bytes ip = packet::build_tcp(forged);
  const auto usual = std::exchange(route, [](const auto&) { return std::nullopt; });
  for (int second = 0; second < 10; ++second) {
    inject(0, ip);
    advance(1s);
  }
  route = usual;
  ASSERT_FALSE(was_reset(made.client));
  EXPECT_TRUE(converses(made));
}

TEST(Tracker, ForgetsAResetOnceTheClientGoesOn) {
  Tracker tracker(500, 7000, {});
  tracker.note_inbound({.sequence = 30'000, .flags = packet::kRst});
  ASSERT_TRUE(tracker.client_has_left());
  tracker.note_inbound({.sequence = 7001, .acknowledgement = 501, .flags = packet::kAck});
  EXPECT_TRUE(tracker.client_has_left()) << "the reset may have overtaken that one";
  const Bytes request(10);
  tracker.note_inbound({.sequence = 7001, .acknowledgement = 501, .flags = packet::kAck, .payload = request});
  EXPECT_FALSE(tracker.client_has_left());
}

TEST_P(OldFlows, KeepNoResetFromANewOneWhoseGatewayDiedBeforeItToldThem) {
  delays = [&](const auto& letter) {
    return letter.topic == mesh::Topic::directory && letter.to == gateways[0]->mesh.self();
  };
  Call old = call(0, kPort);
  const Call fresh = replace_elsewhere(old);
  delivers = [](ByteView) { return false; };
  start_gateway(1);
  advance(1s);
  delivers = [](ByteView) { return true; };
  say(fresh.client, "anyone?");
  advance(6s);
  EXPECT_TRUE(was_reset(old.server.socket));
  EXPECT_TRUE(eventually([&] { return was_reset(fresh.client); }));
}

TEST_P(OldFlows, KeepNoResetFromAHandshakeWhoseGatewayDied) {
  Call old = call(0, kPort);
  vanish(old.client);
  gateways[0]->supervisor.set_room({}, now);
  settle();
  const UniqueFd fresh = dial(kPort);
  delivers = [](ByteView) { return false; };
  start_gateway(1);
  advance(1s);
  delivers = [](ByteView) { return true; };
  say(fresh, "anyone?");
  settle();
  EXPECT_TRUE(was_reset(fresh));
}

TEST_P(OldFlows, HideNoRecentClientOfADeadGatewayBehindTheirProbes) {
  Call old = call(0, kPort);
  const Call fresh = replace_elsewhere(old);
  route = [](const auto&) { return std::nullopt; };
  advance(1s);
  start_gateway(1);
  advance(1s);
  EXPECT_TRUE(was_reset(fresh.client));
}

TEST(Tracker, TakesNoNewCookieForAnAcknowledgementOfALongAnswer) {
  constexpr std::uint32_t kCookie = 500'000;
  Tracker tracker(kCookie, 7000, {});
  const Bytes answer(60'000);
  tracker.note_outbound(
      {.sequence = kCookie + 1, .acknowledgement = 7401, .flags = packet::kAck, .payload = answer}, {});
  const auto at = [](std::uint32_t sequence) {
    return TcpPacket{.sequence = sequence, .acknowledgement = kCookie + 30'000, .flags = packet::kAck};
  };
  EXPECT_TRUE(tracker.surely_fits(at(200'000)));
  EXPECT_FALSE(tracker.surely_fits(at(4'000'000)));

  tracker.note_inbound({.sequence = 7401, .flags = packet::kRst});
  EXPECT_TRUE(tracker.surely_fits(at(7401)));
  EXPECT_FALSE(tracker.surely_fits(at(200'000)));
  EXPECT_FALSE(tracker.fits(at(200'000)));
}

TEST_P(OldFlows, AnswerNoSegmentThatOvertookTheFirstOfANewConnection) {
  Call old = call(0, kPort);
  close_and_tell(old);
  old.client = {};
  settle();
  ASSERT_EQ(table().lingering_count(), 1);
  TcpPacket second = *packet::parse_tcp(from_clients.back());
  second.flags = packet::kAck;
  second.sequence += 4'000'000;
  second.acknowledgement -= 30'000;  // a new cookie of the same gateway
  for (int copy = 0; copy < 2; ++copy) {
    // The first time its socket waits in TIME_WAIT, and the second it is gone.
    to_clients.clear();
    inject(0, packet::build_tcp(second));
    settle();
    EXPECT_THAT(to_clients, testing::IsEmpty());
    inject(0, reset_from_client(second.inbound_flow(), second.sequence - 4'000'000 + 1));
    settle();
  }
}

TEST_P(OldFlows, AreNotForgottenBeforeAClientThatNeverClosedIsReset) {
  Call made = call();
  close_and_tell(made);
  advance(1min);
  EXPECT_FALSE(was_reset(made.client));
  delivers = [](ByteView) { return false; };
  advance(40s);
  delivers = [](ByteView) { return true; };
  advance(20s);
  EXPECT_TRUE(was_reset(made.client));
  advance(40s);
  EXPECT_THAT(sites[0]->edge.flows, testing::IsEmpty());
}

TEST_P(OldFlows, ThatNobodyConfirmsGiveWayOnlyInACrowdedTable) {
  std::vector<Call> calls(20);
  std::ranges::generate(calls, [this] { return call(); });
  route = [](const auto&) { return std::nullopt; };
  for (Call& made : calls) close_server(made);
  advance(30s);
  EXPECT_EQ(sites[0]->edge.flows.size(), 20);
  config.filter.flows = 20;
  advance(1s);
  EXPECT_EQ(sites[0]->edge.flows.size(), 18);
  EXPECT_TRUE(was_reset(calls.front().client));
  EXPECT_FALSE(was_reset(calls.back().client));
}

TEST_P(OldFlows, GiveWayToTheConnectionsOfOtherGateways) {
  config.filter.flows = 10;
  Call closed = call();
  close_and_tell(closed);
  gateways[0]->supervisor.set_room({}, now);
  settle();
  std::vector<Call> calls(9);
  std::ranges::generate(calls, [this] { return call(1); });
  advance(2s);
  EXPECT_EQ(sites[0]->edge.flows.size(), 9);
}

TEST_P(OldFlows, OfARemovedServiceStillGetTheirAnswers) {
  config.prefixes = {*Prefix::parse("203.0.113.0/24")};
  const Call made = call();
  config.services[0].endpoint.port = 444;
  advance(SiteLogic::kTickPeriod);
  say(made.server.socket, "answer");
  settle();
  char first = 0;
  EXPECT_EQ(::read(made.client.get(), &first, 1), 1);
}

TEST_P(OldFlows, OfSilentHandshakesAreFewForEachSource) {
  config.filter.flows = 1000;
  std::vector<UniqueFd> clients(40);
  std::ranges::generate(clients, [this] { return dial(); });
  EXPECT_EQ(table().silent_count(), 32);
  EXPECT_EQ(gateways[0]->accepted.size(), 8) << "the rest are admission's to count";
}

TEST(ClosedFlows, SpareLightSourcesAndAnswersThatAreGettingThrough) {
  const Instant now(1h);
  FlowStates flows;
  ClosedFlows closed(flows, {});
  const auto add = [&](std::uint32_t source, std::uint16_t port, Duration age, Duration stood) {
    const packet::Flow flow{.client = source, .client_port = port};
    FlowState state{
        .id = {port}, .tracker = Tracker(0, 0, now), .last_progress = now - stood, .closed = now - age};
    closed.add(flow, flows.emplace(flow, state).first->second);
    return flow;
  };
  const packet::Flow light = add(1, 1, 60s, 60s);
  const packet::Flow moving = add(2, 2, 30s, 1s);
  const packet::Flow stalled = add(2, 3, 20s, 20s);
  add(2, 4, 0s, 0s);
  EXPECT_THAT(closed.choose(1, 10, now), testing::ElementsAre(stalled));
  EXPECT_THAT(closed.choose(9, 10, now), testing::ElementsAre(stalled, light));
  EXPECT_THAT(closed.choose(1, 2, now), testing::ElementsAre(moving)) << "its source holds over its share";
  closed.remove(stalled, flows.at(stalled));
  EXPECT_THAT(closed.choose(9, 2, now), testing::ElementsAre(light));
}

}  // namespace
}  // namespace seawall::flows
