// Segments of flows that a site does not know: whose sender is reset, and whose is not.
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

class Orphaned : public Rig {
 protected:
  /// Sends data that goes nowhere, and returns its last segment.
  Bytes lose(const UniqueFd& client, const std::string& data = "request") {
    route = [](const auto&) { return std::nullopt; };
    from_clients.clear();
    say(client, data);
    settle();
    return *std::ranges::max_element(
        from_clients, {}, [first = sequence_of(from_clients.front())](const Bytes& ip) {
          return packet::parse_tcp(ip)->payload.empty() ? 0 : sequence_of(ip) - first + 1;
        });
  }
  static std::uint32_t sequence_of(const Bytes& ip) { return packet::parse_tcp(ip)->sequence; }
  void repeat(size_t site, const Bytes& ip, int times, Duration gap) {
    for (int sent = 0; sent < times; ++sent) {
      inject(site, ip);
      advance(gap);
    }
  }
  std::uint64_t resets(size_t site) { return sites[site]->logic.counts().reset; }
};

TEST_F(Orphaned, ClientsAreResetThoughAFullTableHasForgottenThem) {
  const Call made = call();
  const Bytes request = lose(made.client);
  delivers = [](ByteView) { return false; };
  sites[0]->edge.capacity = 1;
  start_gateway(0);
  advance(5s);
  ASSERT_FALSE(sites[0]->edge.flows.contains(packet::parse_tcp(request)->inbound_flow()));
  delivers = [](ByteView) { return true; };
  repeat(0, request, 3, 1s);
  EXPECT_TRUE(was_reset(made.client));
}

TEST_F(Orphaned, ClientsThatHaveLongBackedOffAreResetAtTheirSecondCopy) {
  const Call made = call();
  const Bytes request = lose(made.client);
  delivers = [](ByteView) { return false; };
  sites[0]->edge.capacity = 1;
  start_gateway(0);
  advance(5s);
  ASSERT_FALSE(sites[0]->edge.flows.contains(packet::parse_tcp(request)->inbound_flow()));
  delivers = [](ByteView) { return true; };
  repeat(0, request, 1, 120s);
  EXPECT_EQ(resets(0), 0);
  repeat(0, request, 1, 1s);
  EXPECT_EQ(resets(0), 1);
}

TEST_F(Orphaned, ClientsAreNotResetByASiteWhoseDirectoryLags) {
  delays = [&](const auto& letter) {
    return letter.topic == mesh::Topic::directory && letter.to == sites[1]->mesh.self();
  };
  const Call made = call();
  repeat(1, lose(made.client), 10, 1s);
  EXPECT_EQ(resets(1), 0);
}

TEST_F(Orphaned, ClientsAreNotResetByASiteThatDoesNotHearTheirGateway) {
  delays = [&](const auto& letter) {
    return letter.from.id == gateways[0]->mesh.self() && letter.to == sites[1]->mesh.self();
  };
  const Call made = call();
  repeat(1, lose(made.client), 10, 1s);
  EXPECT_EQ(resets(1), 0);
}

TEST_F(Orphaned, LaterSegmentsOfAHandshakeDrawAResetOnlyOnceItsGatewayIsGone) {
  route = [](const packet::TcpPacket& segment) {
    return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  const Bytes second = lose(client, std::string(2000, 'x'));
  repeat(0, second, 5, 1s);
  EXPECT_EQ(resets(0), 0);
  start_gateway(0);
  advance(1s);
  repeat(0, second, 1, 100ms);
  EXPECT_TRUE(was_reset(client));
}

TEST_F(Orphaned, ForgeriesGetNoAnswerUnlessTheyComeThriceOverSeconds) {
  const Bytes data(100);
  const auto forge = [&](std::uint32_t sequence) {
    // No gateway has the slot that this acknowledgement names.
    return packet::build_tcp({.ip = {.source = 1, .destination = 2},
                              .sequence = sequence,
                              .acknowledgement = 0xf000'0001,
                              .flags = packet::kAck,
                              .payload = data});
  };
  for (std::uint32_t sequence = 0; sequence < 50; ++sequence) repeat(0, forge(sequence), 1, 100ms);
  repeat(0, forge(100), 2, 3s);
  repeat(0, forge(101), 10, 100ms);
  EXPECT_EQ(resets(0), 0);
}

}  // namespace
}  // namespace seawall::flows
