// From a SYN to a socket at a gateway.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/random.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;
using Handshakes = Rig;

std::string noise(size_t size) {
  Random random(size);
  std::string text(size, '\0');
  for (char& c : text) c = static_cast<char>(random());
  return text;
}

void abort_socket(UniqueFd& socket) {
  const linger at_once = {.l_onoff = 1};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  socket.reset();
}

Bytes first_with_payload(const std::vector<Bytes>& packets) {
  return *std::ranges::find_if(packets,
                               [](const Bytes& ip) { return !packet::parse_tcp(ip)->payload.empty(); });
}

class ClientKinds : public Rig, public testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(ClientKinds, CarryBulkBothWaysInFullSegments) {
  for (const std::string& feature : GetParam()) outside.set("ipv4/tcp_" + feature, "0");
  for (const std::string_view client : {"198.51.100.7", "2001:db8:c::7"}) {
    over_ipv6 = client.find(':') != client.npos;
    const Call made = call();
    to_clients.clear();
    from_clients.clear();
    EXPECT_TRUE(carries(made.client, made.server.socket, noise(1'000'000)));
    EXPECT_TRUE(carries(made.server.socket, made.client, noise(1'000'001)));
    EXPECT_EQ(std::ranges::max(to_clients, {}, &Bytes::size).size(), kMaxPacketBytes);
    EXPECT_EQ(std::ranges::max(from_clients, {}, &Bytes::size).size(), kMaxPacketBytes);
    EXPECT_EQ(made.server.caller.client.address.to_string(), client);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Without, ClientKinds,
    testing::ValuesIn(std::vector<std::vector<std::string>>{
        {}, {"timestamps"}, {"window_scaling"}, {"timestamps", "window_scaling", "sack"}}),
    [](const auto& kind) { return fmt::format("_{}", fmt::join(kind.param, "_")); });

TEST_F(Handshakes, FinishAtAnotherSiteAfterAKeyRotation) {
  advance(KeyRing::kOverlap + KeyRing::kLead - 2s);
  route = [](const TcpPacket& segment) {
    return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  const auto signing = sites[1]->edge.keys[0].signing;
  advance(15min);
  ASSERT_NE(sites[1]->edge.keys[0].signing, signing);

  route = [](const auto&) { return 1; };
  say(client, "hello");
  EXPECT_TRUE(eventually([&] { return gateways[0]->accepted.size() == 1; }));
}

TEST_F(Handshakes, LoseNoByteWhenTheFinalAckAndATinyFirstSegmentAreLost) {
  int losses = 2;
  route = [&](const TcpPacket& segment) {
    return segment.flags != packet::kSyn && losses-- > 0 ? std::nullopt : std::optional<size_t>(0);
  };
  const UniqueFd client = dial();
  say(client, "a");
  settle();
  say(client, "bcd");
  std::string received;
  EXPECT_TRUE(eventually([&] {
    char byte = 0;
    auto& accepted = gateways[0]->accepted;
    while (!accepted.empty() && accepted[0].socket.read({&byte, 1}) == 1) received += byte;
    return received.size() >= 4;
  }));
  EXPECT_EQ(received, "abcd");
}

TEST_F(Handshakes, ThatLoseTheRaceAreResetWithNothingAcknowledged) {
  gateways[0]->admitting = false;
  const UniqueFd client = dial();
  to_clients.clear();
  say(client, "pay");
  ASSERT_TRUE(eventually([&] { return was_reset(client); }));
  for (const Bytes& ip : to_clients) EXPECT_EQ(packet::parse_tcp(ip)->flags, packet::kRst);

  gateways[0]->admitting = true;
  inject(1, first_with_payload(from_clients));
  settle();
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty()) << "a refused request must stay refused";
  EXPECT_TRUE(sites[0]->edge.flows.empty());
}

TEST_F(Handshakes, ThatAreForgedGetNoSocketAndAreForgotten) {
  delivers = [](ByteView ip) { return (segment_of(ip).flags & packet::kSyn) != 0; };
  const UniqueFd mute = dial();
  EXPECT_EQ(gateways[0]->logic.connections().silent_count(), 1);
  advance(KeyRing::kLeastOverlap);
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
  EXPECT_EQ(gateways[0]->logic.connections().silent_count(), 0);
  for (const auto& site : sites) EXPECT_THAT(site->edge.flows, testing::IsEmpty());
}

TEST_F(Handshakes, OfAQuietClientOutliveTheirKey) {
  const UniqueFd client = dial();
  advance(2 * KeyRing::kOverlap + 1min);
  ASSERT_EQ(gateways[0]->accepted.size(), 1);
  route = [](const auto&) { return 2; };
  EXPECT_TRUE(carries(client, gateways[0]->accepted[0].socket, "at last"));
}

TEST_F(Handshakes, ReplayedNeverOpenAgain) {
  Call made = call();
  const Bytes first = first_with_payload(from_clients);
  made = {.server = {.id = made.server.id}};
  settle();
  gateways[0]->logic.connections().release(made.server.id, now);
  advance(2s);
  ASSERT_THAT(sites[1]->edge.flows, testing::IsEmpty());

  for (int step = 0; step < 16; ++step) {
    if (step == 4) start_gateway(0);
    advance(10s);
    inject(1, first);
    settle();
    EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
  }
}

class ReusedPorts : public Rig, public testing::WithParamInterface<size_t> {};

// The client forgets a connection without a word, as after a reboot, and dials from the same port.
TEST_P(ReusedPorts, OpenANewConnectionThatTheOldOneCannotHarm) {
  Call old = call(0, 40000);
  const Bytes old_first = first_with_payload(from_clients);
  const auto usual = std::exchange(route, [](const auto&) { return std::nullopt; });
  abort_socket(old.client);
  settle();
  route = usual;

  if (GetParam() != 0) gateways[0]->supervisor.set_room({}, now);
  settle();
  Call fresh{dial(40000)};
  say(fresh.client, "?");
  advance(700ms);  // the old one's time to answer a probe
  auto& accepted = gateways[GetParam()]->accepted;
  ASSERT_EQ(accepted.size(), 1);
  fresh.server = std::move(accepted.front());
  char first = 0;
  ASSERT_TRUE(eventually([&] { return fresh.server.socket.read({&first, 1}) == 1; }));
  EXPECT_TRUE(converses(fresh));

  old.server.socket.abort();
  gateways[0]->logic.connections().release(old.server.id, now);
  inject(0, old_first);
  for (size_t site = 0; site < kCount; ++site) {
    route = [site](const auto&) { return site; };
    EXPECT_TRUE(converses(fresh));
    advance(3min);
  }
  EXPECT_EQ(sites[0]->logic.directory().size(), 1);
}

TEST_P(ReusedPorts, AreNotTakenFromALivingConnectionByAGuessedCookie) {
  const Call made = call(0, 40000);
  const packet::Flow flow = packet::parse_tcp(from_clients[0])->inbound_flow();
  const PaperEdge& edge = sites[0]->edge;
  const filter::GatewaySlot slot = edge.doors.value().doors.at(GetParam()).gateway;
  const filter::CookieKeys& keys = edge.keys[slot];
  for (const std::string_view payload : {"x", ""}) {
    const std::uint32_t isn = packet::parse_tcp(from_clients[0])->sequence + (1U << 30) + payload.size();
    const auto cookie =
        filter::Cookie::draft(slot, keys.signing, {1460, 7, true}).sign(keys.keys[keys.signing], flow, isn);
    const Bytes guess = packet::build_tcp({.ip = {flow.client, flow.service},
                                           .source_port = flow.client_port,
                                           .destination_port = flow.service_port,
                                           .sequence = isn + 1,
                                           .acknowledgement = cookie.value() + 1,
                                           .flags = packet::kAck,
                                           .window = 1000,
                                           .payload = as_bytes(payload)});
    // A repeat passes for the answer to a probe.
    for (int copy = 0; copy < 10; ++copy) {
      inject(0, guess);
      advance(250ms);
    }
    ASSERT_TRUE(converses(made));
  }
}

INSTANTIATE_TEST_SUITE_P(AtGateway, ReusedPorts, testing::Values(0, 1));

TEST_F(Handshakes, OnReusedPortsGetThroughWhileSilentOnesHaveTakenAllTheRoom) {
  config.gateway.max_connections = 8;
  Call old = call(0, 40000);
  advance(1s);
  vanish(old.client);
  route = [](const TcpPacket& segment) {
    const bool answers_a_probe = segment.source_port != 40000 && segment.options.sack.front().end != 0;
    return answers_a_probe ? std::nullopt : std::optional(0);
  };
  const std::array silent = {dial(40001), dial(40002), dial(40003)};
  ASSERT_EQ(gateways[0]->logic.connections().silent_count(), 2);

  const UniqueFd fresh = dial(40000);
  say(fresh, "?");
  advance(4500ms);  // in such a crowd, probes are rare
  EXPECT_EQ(gateways[0]->accepted.size(), 1);
}

TEST(Tracker, TellsANewCookieThatLiesCloseToItsOwnFromALateSegment) {
  constexpr std::uint32_t kCookie = 500'000;
  Tracker tracker(kCookie, 7000, {});
  const Bytes answer(3000);
  tracker.note_outbound(
      {.sequence = kCookie + 1, .acknowledgement = 7401, .flags = packet::kAck, .payload = answer}, {});
  tracker.note_inbound({.sequence = 7401, .acknowledgement = kCookie + 3001, .flags = packet::kAck});

  EXPECT_TRUE(tracker.surely_fits({.sequence = 7001, .acknowledgement = kCookie + 1, .flags = packet::kAck}));
  EXPECT_TRUE(
      tracker.surely_fits({.sequence = 8741, .acknowledgement = kCookie + 3001, .flags = packet::kAck}));
  EXPECT_FALSE(
      tracker.surely_fits({.sequence = 30'000, .acknowledgement = kCookie - 900, .flags = packet::kAck}));
  // The new connection's later segments bear no cookie.
  EXPECT_FALSE(tracker.fits({.sequence = 30'001, .acknowledgement = kCookie - 900, .flags = packet::kAck}));
  EXPECT_TRUE(tracker.fits({.sequence = 7401, .acknowledgement = kCookie + 1, .flags = packet::kAck}));
}

TEST_F(Handshakes, GoToTheNearestOriginWithRoomAndAreThenRefused) {
  sites[0]->mesh.sessions[gateways[1]->mesh.self()].round_trip = 80ms;
  gateways[0]->supervisor.set_room({.wanted = 0, .bearable = 1}, now);
  settle();
  const Call elsewhere = call(2);
  for (const auto& gateway : gateways) gateway->supervisor.set_room({}, now);
  settle();
  EXPECT_TRUE(was_reset(dial()));
  EXPECT_TRUE(converses(elsewhere));
}

TEST_F(Handshakes, GoByAPathThatLosesLongPacketsOnlyIfNoOtherGatewayHasRoom) {
  sites[0]->edge.behind_narrow_paths = {gateways[0]->mesh.self()};
  advance(1s);
  EXPECT_TRUE(converses(call(1)));
  for (const size_t full : {1, 2}) gateways[full]->supervisor.set_room({}, now);
  advance(1s);
  EXPECT_TRUE(converses(call(0)));
}

TEST_F(Handshakes, AvoidAGatewayThatCannotServeTheirService) {
  sites[0]->mesh.sessions[gateways[1]->mesh.self()].round_trip = 80ms;
  gateways[0]->supervisor.set_room({1, 1, {stable_hash(config.services[0].name)}}, now);
  gateways[1]->supervisor.set_room({1, 1, {stable_hash("another")}}, now);
  settle();
  EXPECT_TRUE(converses(call(2)));
  EXPECT_EQ(gateways[0]->logic.connections().open_count(), 0);
}

TEST_F(Handshakes, WhoseResetWasLostAreResetAgain) {
  Call made = call();
  delivers = [](ByteView) { return false; };
  made.server.socket.abort();
  gateways[0]->logic.connections().release(made.server.id, now);
  settle();
  delivers = [](ByteView) { return true; };
  advance(10s);
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_EQ(sites[0]->logic.directory().size(), 0);
}

TEST_F(Handshakes, AreRefusedAtTheSynWhileTheFlowTableIsFull) {
  sites[0]->edge.capacity = 1;
  const Call first = call();
  const UniqueFd second = dial();
  EXPECT_TRUE(was_reset(second));
  EXPECT_EQ(packet::parse_tcp(to_clients.back())->flags, packet::kRst | packet::kAck);
  EXPECT_TRUE(converses(first));

  sites[0]->edge.capacity = 2;
  advance(SiteLogic::kTickPeriod);
  EXPECT_TRUE(converses(call()));
}

TEST_F(Handshakes, ThatLoseTheRaceForTheFlowTableAreResetAndNeverRunLater) {
  route = [](const TcpPacket& segment) {
    return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd late = dial();
  say(late, "charge");
  settle();
  const Bytes request = first_with_payload(from_clients);
  route = [](const auto&) { return 0; };
  sites[0]->edge.capacity = 0;
  to_clients.clear();
  inject(0, request);
  settle();
  EXPECT_TRUE(was_reset(late));
  for (const Bytes& ip : to_clients) EXPECT_EQ(packet::parse_tcp(ip)->flags, packet::kRst);

  inject(1, request);  // a late copy, at a site with room
  settle();
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
}

class RaisedMss : public Rig {
 protected:
  /// As a router that sets the MSS of every SYN-ACK to what suits PPPoE, and not only lowers it.
  RaisedMss() {
    delivers = [](ByteView ip) {
      TcpPacket segment = *packet::parse_tcp(ip);
      if (!segment.options.mss) return true;
      segment.options.mss = 1452;
      std::ranges::copy(packet::build_tcp(segment), const_cast<std::uint8_t*>(ip.data()));
      return true;
    };
  }
};

TEST_F(RaisedMss, CarriesLongSegmentsFromTheFirstOn) {
  for (const size_t earlier : {0, 1}) {
    over_ipv6 = earlier == 1;
    const UniqueFd client = dial();
    say(client, noise(4000));
    ::shutdown(client.get(), SHUT_WR);
    settle();
    EXPECT_EQ(std::ranges::max(from_clients, {}, &Bytes::size).size(), over_ipv6 ? 1500 : 1492);
    ASSERT_EQ(gateways[0]->accepted.size(), earlier + 1);
    std::string received(5000, '\0');
    received.resize(std::max<ssize_t>(0, gateways[0]->accepted.back().socket.read(received)));
    EXPECT_TRUE(received == noise(4000));
  }
}

TEST_F(RaisedMss, DoesNotHideDamageBehindAFreshChecksum) {
  const Call made = call();
  route = [](const auto&) { return std::nullopt; };
  from_clients.clear();
  say(made.client, noise(1440));
  settle();
  Bytes damaged = first_with_payload(from_clients);
  damaged.back() ^= 1;
  inject(0, damaged);
  route = [](const auto&) { return 0; };
  std::string received;
  ASSERT_TRUE(eventually([&] {
    for (char byte = 0; made.server.socket.read({&byte, 1}) == 1;) received += byte;
    return received.size() >= 1440;
  }));
  EXPECT_TRUE(received == noise(1440));
}

class WindowScales : public Rig, public testing::WithParamInterface<int> {};

TEST_P(WindowScales, LetTheGatewaySeeTheClientsWholeWindow) {
  outside.set("ipv4/tcp_rmem", fmt::format("4096 131072 {}", 1 << (15 + GetParam())));
  const Call made = call();
  ASSERT_GE(packet::parse_tcp(from_clients[0])->options.window_scale, GetParam());
  settle();
  tcp_info server{};
  socklen_t size = sizeof server;
  ::getsockopt(made.server.socket.kernel_socket(), IPPROTO_TCP, TCP_INFO, &server, &size);
  EXPECT_EQ(server.tcpi_snd_wscale, packet::parse_tcp(from_clients[0])->options.window_scale.value());
  EXPECT_TRUE(carries(made.server.socket, made.client, noise(1'000'000)));
}

INSTANTIATE_TEST_SUITE_P(Of, WindowScales, testing::Values(9, 12, 13, 14));

}  // namespace
}  // namespace seawall::flows
