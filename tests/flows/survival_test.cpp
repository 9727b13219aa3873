// Open connections while routes move and nodes fail.
#include <gmock/gmock.h>

#include "flows/flows.pb.h"
#include "flows/segments.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using Connections = RigOnEitherTcp;

INSTANTIATE_TEST_SUITE_P(On, Connections, kEitherTcpAndFamily);

TEST_P(Connections, MoveToASiteThatHasNeverSeenThem) {
  const Call made = call();
  advance(20min);
  route = [](const auto&) { return 2; };
  EXPECT_TRUE(converses(made));
  EXPECT_GT(sites[2]->logic.counts().replies, 0);
  advance(SiteLogic::kTickPeriod);
  EXPECT_EQ(sites[2]->arrivals.size(), 1);
}

TEST_P(Connections, SurviveWhenEveryPacketTakesAnotherSite) {
  size_t turn = 0;
  route = [&](const auto&) { return ++turn % 2; };
  const Call made = call();
  EXPECT_TRUE(carries(made.client, made.server.socket, std::string(100'000, 'x')));
  EXPECT_TRUE(converses(made));
}

TEST_P(Connections, WorkAtTheirFirstSiteBeforeTheDirectoryArrives) {
  delays = [](const auto& letter) { return letter.topic == mesh::Topic::directory; };
  const Call made = call();
  EXPECT_TRUE(converses(made));
  EXPECT_THAT(sites[1]->edge.flows, testing::IsEmpty());
}

TEST_P(Connections, GetTheirAnswerThroughAnotherSiteWhenTheirsDies) {
  const Call made = call();
  kill_site(0);
  EXPECT_TRUE(carries(made.server.socket, made.client, "answer"));
  EXPECT_GT(sites[1]->logic.counts().replies, 0) << "the nearest site stands in";
}

TEST_P(Connections, GetTheirAnswerThroughAnotherSiteWhenTheWayToTheirsIsCongested) {
  const Call made = call();
  gateways[0]->mesh.sessions[sites[0]->mesh.self()].loss = 0.5;
  gateways[0]->mesh.sessions[sites[1]->mesh.self()].loss = 0.3;
  EXPECT_TRUE(converses(made));
  EXPECT_GT(sites[2]->logic.counts().replies, 0);
}

TEST_P(Connections, KeepTheirPeerAtASiteWithoutTransitWhileOtherSitesLoseMore) {
  const Call made = call();
  sites[0]->edge.without_way_out = {kAnyLink};
  advance(1s);
  for (size_t site = 0; site < kCount; ++site)
    gateways[0]->mesh.sessions[sites[site]->mesh.self()].loss = site == 0 ? 0.2 : 0.7;
  EXPECT_TRUE(carries(made.server.socket, made.client, "answer"));
  EXPECT_EQ(sites[1]->logic.counts().replies + sites[2]->logic.counts().replies, 0);
}

TEST_P(Connections, AreKnownToARestartedSiteBeforeItIsCaughtUp) {
  const Call made = call();
  delays = [&](const auto& letter) { return letter.from.id == gateways[0]->mesh.self() && letter.reliable; };
  start_site(0);
  advance(10s);
  EXPECT_FALSE(sites[0]->logic.caught_up());
  delays = [](const auto&) { return false; };
  settle();
  EXPECT_TRUE(sites[0]->logic.caught_up());
  EXPECT_TRUE(converses(made));
}

/// The client's tcp_timestamps, and whether the kernel has the connection from the start.
class FloodedWayIn : public Rig, public testing::WithParamInterface<std::tuple<const char*, bool>> {};

// A flood loses a client's acknowledgements, but nothing on the way to it.
TEST_P(FloodedWayIn, DoesNotSlowTheAnswersThatGoTheOtherWay) {
  const auto [timestamps, is_in_kernel] = GetParam();
  outside.set("ipv4/tcp_timestamps", timestamps);
  const Call made = call();
  if (is_in_kernel) ASSERT_GE(made.server.socket.kernel_socket(), 0);
  bool passes_requests = false;
  route = [&](const packet::TcpPacket& segment) {
    return passes_requests && !segment.payload.empty() ? std::optional<size_t>(0) : std::nullopt;
  };
  to_clients.clear();
  ASSERT_TRUE(carries(made.server.socket, made.client, "answer"));
  if (!is_in_kernel) advance(2s);
  const auto is_answer = [](const Bytes& ip) { return segment_of(ip).payload.size() > 1; };
  ASSERT_TRUE(eventually([&] { return std::ranges::count_if(to_clients, is_answer) >= 4; }))
      << "the gateway's timer has run out";

  passes_requests = true;
  ASSERT_TRUE(carries(made.client, made.server.socket, "request"));
  EXPECT_TRUE(carries(made.server.socket, made.client, std::string(30'000, 'x')));
}

INSTANTIATE_TEST_SUITE_P(Timestamps, FloodedWayIn,
                         testing::Combine(testing::Values("0", "1"), testing::Bool()));

TEST_P(Connections, FindTheMtuOfASmallPathThroughAnySite) {
  constexpr size_t kPathMtu = 1280;
  const Call made = call();
  delivers = [&](ByteView ip) {
    if (ip.size() <= kPathMtu) return true;
    const packet::Ip router = {.source = over_ipv6 ? packet::Address(0x2001'0db8'000f'0000, 1) : 0xc0000201,
                               .destination = packet::parse_ip(ip)->ip.source};
    inject(2, packet::build_too_big(router, kPathMtu, ip));
    return false;
  };
  EXPECT_TRUE(carries(made.server.socket, made.client, std::string(50'000, 'x')));
  EXPECT_THAT(to_clients, testing::Contains(testing::SizeIs(kPathMtu)));
}

TEST_P(Connections, ShrugOffForgedPacketsOnTheirOwnPorts) {
  const Call made = call();
  packet::TcpPacket forged = *packet::parse_tcp(from_clients.back());
  to_clients.clear();
  for (const std::uint8_t flags : {packet::kAck, packet::kRst, std::uint8_t{packet::kFin | packet::kAck}}) {
    forged.flags = flags;
    forged.sequence += 0x3000'0000;
    forged.acknowledgement += 0x3000'0000;
    inject(1, packet::build_tcp(forged));
  }
  settle();
  EXPECT_THAT(to_clients, testing::IsEmpty());
  EXPECT_TRUE(converses(made));
}

TEST_P(Connections, OfARestartedGatewayAreResetWithoutSendingAnything) {
  const Call made = call();
  advance(1min);
  start_gateway(0);
  advance(1s);
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_TRUE(converses(call()));
}

TEST_P(Connections, OfARestartedGatewayAreResetThoughTheirLastAcknowledgementsWereLost) {
  const Call made = call();
  route = [](const auto&) { return std::nullopt; };
  ASSERT_TRUE(carries(made.server.socket, made.client, std::string(5000, 'x')));
  start_gateway(0);
  advance(1s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST(RecentFlows, KnowWhereTheRepliesOfTheLatestConnectionEnd) {
  RecentFlows recent;
  const Bytes data(100);
  const auto end_after = [&](std::uint32_t sequence, std::uint8_t flags, ByteView payload) {
    recent.note_reply({.sequence = sequence, .flags = flags, .payload = payload}, RunId{1}, 0);
    std::optional<std::uint32_t> end;
    recent.for_each([&](const packet::Flow&, const RecentFlows::Sighting& seen) { end = seen.sent; });
    return end;
  };
  recent.note({}, {RunId{1}, 5000}, 5001, 0, Instant());
  EXPECT_EQ(end_after(1'000'000, packet::kAck, data), 1'000'100);
  EXPECT_EQ(end_after(5001, packet::kAck, data), 1'000'100) << "a retransmission from far behind";
  EXPECT_EQ(end_after(1'000'100, packet::kFin, {}), 1'000'101);
  recent.note({}, {RunId{1}, 999'000}, 999'001, 0, Instant());
  EXPECT_EQ(end_after(999'001, packet::kAck, data), 999'101) << "a new connection on the same ports";
}

TEST_P(Connections, OfARetiredGatewayAreResetAtOnce) {
  const Call made = call();
  gateways[0]->supervisor.publisher().retire(now);
  advance(200ms);
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_TRUE(converses(call(1)));
}

TEST_P(Connections, WhoseHandshakeStraddlesARestartAreReset) {
  route = [](const auto& segment) {
    return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  start_gateway(0);
  advance(30s);
  route = [](const auto&) { return 1; };
  say(client, "pay");
  EXPECT_TRUE(eventually([&] { return was_reset(client); }));
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
}

TEST_P(Connections, AreNotAcknowledgedBeforeTheyArePublished) {
  const UniqueFd client = dial();
  route = [](const auto&) { return std::nullopt; };
  say(client, "pay");
  settle();
  inject(0, from_clients.back());
  const PaperMesh::Letter first = post.letters.front();
  post.letters.clear();
  ConnectionTable& connections = gateways[0]->logic.connections();
  connections.handle_frame(first.from.id, *parse_frame(first.payload), now);
  say(gateways[0]->accepted.at(0).socket, "paid");
  connections.pump(now);
  EXPECT_THAT(post.letters, testing::IsEmpty());
  gateways[0]->logic.report();
  const auto only_letter = [&] { return std::exchange(post.letters, {}).at(0); };
  const PaperMesh::Letter report = only_letter();
  ASSERT_TRUE(gateways[0]->supervisor.shards().handle_report(report.from, report.payload));
  EXPECT_THAT(post.letters, testing::IsEmpty());
  gateways[0]->supervisor.shards().publish();
  EXPECT_EQ(post.letters.front().topic, mesh::Topic::directory);
  const PaperMesh::Letter orders = post.letters.back();
  post.letters.clear();
  gateways[0]->logic.handle(orders.topic, orders.from, orders.payload, now);
  EXPECT_EQ(only_letter().topic, mesh::Topic::tunnel);
}

TEST_P(Connections, AreResetLongAfterTheirGatewayDiedWithItsWordOnTheWay) {
  delays = [](const auto& letter) { return letter.topic == mesh::Topic::directory; };
  const Call made = call();
  kill_gateway(0);
  delivers = [](ByteView) { return false; };
  advance(1min);
  delivers = [](ByteView) { return true; };
  say(made.client, "pay");
  EXPECT_TRUE(eventually([&] { return was_reset(made.client); }));
}

class SignedBeforeARotation : public Rig, public testing::WithParamInterface<int> {};

// The way in loses all but the SYN, so the cookie is the only trace of this connection.
TEST_P(SignedBeforeARotation, IsResetAfterAnyNumberOfRestarts) {
  advance(KeyRing::kOverlap);
  route = [](const auto& segment) {
    return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  advance(2 * KeyRing::kLead);
  for (int restart = 0; restart < GetParam(); ++restart) {
    start_gateway(0);
    advance(2s);
  }
  route = [](const auto&) { return 1; };
  say(client, "pay");
  EXPECT_TRUE(eventually([&] { return was_reset(client); }));
}

INSTANTIATE_TEST_SUITE_P(Restarts, SignedBeforeARotation, testing::Values(1, 2, 7));

class HalfOpen : public Rig, public testing::WithParamInterface<bool> {};

TEST_P(HalfOpen, IsResetThoughEverySiteRestartedToo) {
  advance(KeyRing::kOverlap + KeyRing::kLead + 1s);
  route = [](const auto& segment) {
    return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  for (size_t i = 0; i < kCount; ++i) kill_site(i);
  kill_gateway(0);
  if (GetParam()) {
    for (size_t i = 0; i < kCount; ++i) kill_gateway(i);
    for (size_t i = 0; i < kCount; ++i) start_gateway(i);
  }
  start_site(0);
  advance(5s);
  route = [](const auto&) { return 0; };
  say(client, "pay");
  EXPECT_TRUE(eventually([&] { return was_reset(client); }));
}

INSTANTIATE_TEST_SUITE_P(AndEveryGateway, HalfOpen, testing::Bool());

TEST_P(Connections, OfADeadGatewayAreResetByASiteThatMissedTheirOpening) {
  const NodeId gateway = gateways[0]->mesh.self();
  delays = [&](const auto& letter) {
    return letter.from.id == gateway && letter.to == sites[2]->mesh.self();
  };
  const Call made = call();
  kill_gateway(0);
  kill_site(0);
  kill_site(1);
  route = [](const auto&) { return 2; };
  advance(1min);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Connections, CostNoMoreWhenAGatewayKeepsCrashing) {
  for (int crash = 0; crash < 12; ++crash) {
    start_gateway(0);
    advance(2s);
  }
  EXPECT_LE(sites[0]->logic.directory().runs_of(gateways[0]->mesh.self()).size(), 9);
  EXPECT_TRUE(converses(call()));
}

TEST_P(Connections, OfADeadGatewayAreResetOnTheWordOfEitherQuorum) {
  const Call by_gateways = call();
  for (const auto& controller : controllers) cut_off(controller->mesh.self(), true);
  kill_gateway(0);
  say(by_gateways.client, "pay");
  advance(1s);
  EXPECT_FALSE(was_reset(by_gateways.client));
  advance(1500ms);
  EXPECT_TRUE(was_reset(by_gateways.client));

  const Call by_controllers = call(1);
  kill_gateway(1);
  advance(20s);
  EXPECT_FALSE(was_reset(by_controllers.client)) << "one gateway of three is no quorum";
  for (const auto& controller : controllers) cut_off(controller->mesh.self(), false);
  advance(3s);
  EXPECT_TRUE(was_reset(by_controllers.client));
}

TEST_P(Connections, AreNotResetByASiteThatIsCutOff) {
  const Call made = call();
  cut_off(sites[0]->mesh.self(), true);
  advance(1min);
  to_clients.clear();
  inject(0, from_clients.back());
  settle();
  EXPECT_THAT(to_clients, testing::IsEmpty());
  EXPECT_FALSE(sites[0]->edge.doors) << "nor does it refuse anyone";
  route = [](const auto&) { return 1; };
  EXPECT_TRUE(converses(made));
}

TEST_P(Connections, AreNotResetOnTheWordOfOutnumberedControllers) {
  const NodeId gateway = gateways[0]->mesh.self();
  for (const auto& controller : controllers) cut_off(controller->mesh.self(), true);
  kill_gateway(0);
  kill_gateway(1);
  advance(10s);
  const auto fate_after_testimony = [&](bool is_outnumbered) {
    v1::GatewayMessage message;
    message.mutable_testimony()->set_is_outnumbered(is_outnumbered);
    message.mutable_testimony()->add_silent_gateways(gateway.value);
    for (Duration passed{}; passed < 3s; passed += Witness::kPeriod) {
      for (const auto& controller : controllers) {
        sites[0]->logic.handle(mesh::Topic::gateways,
                               {.id = controller->mesh.self(), .role = config::Role::controller},
                               as_bytes(message.SerializeAsString()), now);
      }
      advance(Witness::kPeriod);
    }
    return sites[0]->logic.roster().fate_of_gateway(gateway);
  };
  EXPECT_EQ(fate_after_testimony(true), Fate::unknown);
  EXPECT_EQ(fate_after_testimony(false), Fate::dead);
}

TEST_P(Connections, SurviveAShortPauseOfTheirGateway) {
  const Call made = call();
  advance(1min);
  pause_gateway(0, true);
  advance(3s);
  pause_gateway(0, false);
  advance(1s);
  EXPECT_TRUE(converses(made));
}

TEST_P(Connections, SurviveAPauseOfTheirSiteWhileAQuorumMissesTheirGateway) {
  const Call made = call();
  const NodeId gateway = gateways[0]->mesh.self();
  const auto testify = [&](Duration span) {
    for (const auto& controller : controllers) controller->mesh.sessions[gateway].reachable = false;
    advance(span);
  };
  testify(5s);
  now += 1900ms;  // a little too short for the gateway to call the roll
  sites[0]->mesh.sessions[gateway].reachable = false;
  testify(1s);
  EXPECT_EQ(sites[0]->logic.roster().fate_of_gateway(gateway), Fate::unknown);
  EXPECT_TRUE(converses(made));
  testify(1s);
  EXPECT_EQ(sites[0]->logic.roster().fate_of_gateway(gateway), Fate::dead);
}

TEST_P(Connections, ResetDuringAPauseDoNotRunWhenTheGatewayWakes) {
  const UniqueFd client = dial();
  pause_gateway(0, true);
  say(client, "pay");
  advance(5s);
  ASSERT_TRUE(was_reset(client));
  pause_gateway(0, false);
  advance(70s);
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
  EXPECT_TRUE(converses(call()));
}

TEST_P(Connections, OfADeadGatewayAreResetByASiteThatStartedLater) {
  const Call made = call();
  for (size_t i = 0; i < kCount; ++i) kill_site(i);
  kill_gateway(0);
  advance(1min);
  start_site(0);
  advance(2s);
  EXPECT_TRUE(sites[0]->logic.caught_up());
  std::ignore = ::write(made.client.get(), "pay", 3);
  EXPECT_TRUE(eventually([&] { return was_reset(made.client); }));
}

TEST_P(Connections, AreResetAfterEveryNodeHasRestartedTwice) {
  const Call made = call();
  for (size_t i = 0; i < kCount; ++i) kill_site(i);
  for (int round = 0; round < 2; ++round) {
    for (size_t i = 0; i < kCount; ++i) kill_gateway(i);
    for (size_t i = 0; i < kCount; ++i) start_gateway(i);
  }
  for (size_t i = 0; i < kCount; ++i) start_site(i);
  advance(2s);
  EXPECT_TRUE(was_reset(made.client));
  advance(Directory::kAfterlife);
  EXPECT_THAT(sites[0]->edge.flows, testing::IsEmpty());
}

TEST_P(Connections, AreResetByARestartedSiteThoughOnlyAnotherSiteRemembersThem) {
  const Call made = call();
  kill_site(0);
  for (size_t i = 0; i < kCount; ++i) {
    kill_gateway(i);
    std::filesystem::remove(disks[i].path() / "flows.log");
  }
  delivers = [](ByteView) { return false; };
  for (size_t i = 0; i < kCount; ++i) start_gateway(i);
  start_site(0);
  advance(3s);
  delivers = [](ByteView) { return true; };
  say(made.client, "pay");
  settle();
  EXPECT_GT(sites[0]->logic.counts().reset, 0);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_P(Connections, DisplaceTheFlowsOfEndedRunsFromAFullTable) {
  sites[2]->edge.capacity = 1;
  const Call old = call();
  start_gateway(0);
  advance(1s);
  const Call fresh = call();
  advance(200ms);
  route = [](const auto&) { return 2; };
  EXPECT_TRUE(converses(fresh));
}

TEST_P(Connections, DisplaceTheFlowsOfALongDeadGatewayFromAFullTable) {
  sites[2]->edge.capacity = 1;
  const Call old = call();
  kill_gateway(0);
  sites[2]->mesh.sessions.erase(config.gateways()[0]->id);
  advance(11s);
  const Call fresh = call(1);
  advance(200ms);
  route = [](const auto&) { return 2; };
  EXPECT_TRUE(converses(fresh));
}

class TightTable : public Rig {
 protected:
  static constexpr size_t kFlows = 8;

  TightTable() { sites[0]->edge.capacity = sites[0]->edge.room_for_gone = kFlows; }

  std::vector<Call> fill(size_t gateway) {
    std::vector<Call> calls;
    calls.reserve(kFlows);
    for (size_t i = 0; i < kFlows; ++i) calls.push_back(call(gateway));
    return calls;
  }
  void unheard(const std::function<void()>& happen) {
    delivers = [](ByteView) { return false; };
    happen();
    advance(6s);
    delivers = [](ByteView) { return true; };
  }
  void expect_resets(const std::vector<Call>& calls) {
    for (const Call& made : calls) say(made.client, "pay");
    settle();
    for (const Call& made : calls) EXPECT_TRUE(was_reset(made.client));
  }
};

TEST_F(TightTable, KeepsTheLatestEndedRunBesideItsSuccessor) {
  std::vector<Call> before = fill(0);
  for (int restart = 0; restart < 4; ++restart) {
    unheard([&] { start_gateway(0); });
    std::vector<Call> after;
    for (size_t i = 0; i < kFlows; ++i) {
      after.push_back(call());
      advance(SiteLogic::kTickPeriod);
    }
    expect_resets(before);
    for (const Call& made : after) EXPECT_TRUE(converses(made));
    before = std::move(after);
  }
}

TEST_F(TightTable, RefusesNobodyForTheFlowsOfAGatewayThatPausedOrHasJustWoken) {
  const std::vector<Call> before = fill(0);
  unheard([&] { pause_gateway(0, true); });
  EXPECT_TRUE(converses(call(1)));
  pause_gateway(0, false);
  advance(1s);
  EXPECT_EQ(sites[0]->edge.doors->refused_share, 0);
}

TEST_P(Connections, LetNothingOutButTcpFromAService) {
  const Call made = call();
  const packet::Flow flow = packet::parse_tcp(from_clients.back())->inbound_flow();
  const std::uint32_t inside = 0x0a000001;
  const Bytes record_route = {7, 7, 8, 10, 0, 0, 1, 0};
  packet::TcpPacket reply = *packet::parse_tcp(to_clients.back());
  reply.ip.ttl = 61;
  const Bytes aged = packet::build_tcp(reply);
  reply.ip.options = record_route;
  const std::vector<Bytes> packets = {
      reset_to_client({flow.client, inside, flow.client_port, flow.service_port}, 0),
      packet::build_too_big({.source = flow.service, .destination = flow.client}, 1000, aged),
      packet::build_tcp(reply), aged};

  to_clients.clear();
  for (const Bytes& ip : packets)
    send_frame(gateways[0]->mesh, {sites[0]->mesh.self(), mesh::packet_lane(0)}, {Frame::Kind::reply, 0, ip});
  settle();
  ASSERT_EQ(to_clients.size(), 1);
  EXPECT_EQ(packet::parse_ip(to_clients[0])->ip.ttl, 64);
  EXPECT_TRUE(packet::checksums_hold(to_clients[0]));
}

}  // namespace
}  // namespace seawall::flows
