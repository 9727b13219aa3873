// From a SYN to a socket at a gateway.
#include <fmt/format.h>
#include <gmock/gmock.h>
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
  const Call made = call();
  EXPECT_TRUE(carries(made.client, made.server.socket, noise(1'000'000)));
  EXPECT_TRUE(carries(made.server.socket, made.client, noise(1'000'001)));
  EXPECT_EQ(std::ranges::max(to_clients, {}, &Bytes::size).size(), kMaxPacketBytes);
  EXPECT_EQ(std::ranges::max(from_clients, {}, &Bytes::size).size(), kMaxPacketBytes);
  EXPECT_EQ(made.server.caller.client.address.to_string(), "198.51.100.7");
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
    while (!accepted.empty() && ::read(accepted[0].socket.get(), &byte, 1) == 1) received += byte;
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
}

TEST_F(Handshakes, ThatAreForgedGetNoSocketAndAreForgotten) {
  delivers = [](ByteView ip) { return (packet::parse_tcp(ip)->flags & packet::kSyn) != 0; };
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

  if (GetParam() != 0) gateways[0]->logic.set_room({}, now);
  settle();
  const Call fresh = call(GetParam(), 40000);
  EXPECT_TRUE(converses(fresh));

  abort_socket(old.server.socket);
  gateways[0]->logic.connections().release(old.server.id, now);
  inject(0, old_first);
  for (size_t site = 0; site < kCount; ++site) {
    route = [site](const auto&) { return site; };
    EXPECT_TRUE(converses(fresh));
    advance(3min);
  }
  EXPECT_EQ(sites[0]->logic.directory().size(), 1);
}

INSTANTIATE_TEST_SUITE_P(AtGateway, ReusedPorts, testing::Values(0, 1));

TEST(Tracker, TellsANewCookieThatLiesCloseToItsOwnFromALateSegment) {
  constexpr std::uint32_t kCookie = 500'000;
  Tracker tracker(kCookie, 7000, {});
  const Bytes answer(3000);
  tracker.note_outbound(
      {.sequence = kCookie + 1, .acknowledgement = 7401, .flags = packet::kAck, .payload = answer}, {});
  tracker.note_inbound({.sequence = 7401, .acknowledgement = kCookie + 3001, .flags = packet::kAck},
                       Instant());

  EXPECT_TRUE(tracker.surely_fits({.sequence = 7001, .acknowledgement = kCookie + 1, .flags = packet::kAck}));
  EXPECT_TRUE(
      tracker.surely_fits({.sequence = 8741, .acknowledgement = kCookie + 3001, .flags = packet::kAck}));
  EXPECT_FALSE(
      tracker.surely_fits({.sequence = 30'000, .acknowledgement = kCookie - 900, .flags = packet::kAck}));
}

TEST_F(Handshakes, GoToTheNearestOriginWithRoomAndAreThenRefused) {
  sites[0]->mesh.sessions[gateways[1]->mesh.self()].round_trip = 80ms;
  gateways[0]->logic.set_room({.wanted = 0, .bearable = 1}, now);
  settle();
  const Call elsewhere = call(2);
  for (const auto& gateway : gateways) gateway->logic.set_room({}, now);
  settle();
  EXPECT_TRUE(was_reset(dial()));
  EXPECT_TRUE(converses(elsewhere));
}

TEST_F(Handshakes, WhoseResetWasLostAreResetAgain) {
  Call made = call();
  delivers = [](ByteView) { return false; };
  abort_socket(made.server.socket);
  gateways[0]->logic.connections().release(made.server.id, now);
  settle();
  delivers = [](ByteView) { return true; };
  advance(10s);
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_EQ(sites[0]->logic.directory().size(), 0);
}

}  // namespace
}  // namespace seawall::flows
