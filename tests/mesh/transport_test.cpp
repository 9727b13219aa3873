//   site-0 ──┬── gateway-0 ──┐
//            ├── gateway-1 ──┤   gateways and the controller also hold sessions with each other
//            └── controller-0┘
#include <gmock/gmock.h>

#include "identity/provision.hpp"
#include "tests/mesh/simulated_network.hpp"

namespace seawall::mesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kSite = config::node_id("site-0");
constexpr NodeId kGateway = config::node_id("gateway-0");

class TransportTest : public testing::Test {
 protected:
  TransportTest() {
    listen("site-0", at_site);
    listen("gateway-0", at_gateway);
  }

  void listen(const std::string& name, std::vector<std::string>& inbox) {
    network[name].on_receive(Topic::rules,
                             [&inbox](const Peer&, ByteView bytes) { inbox.emplace_back(as_text(bytes)); });
  }

  bool is_connected() {
    const Peer* gateway = network["site-0"].find_peer(kGateway);
    const Peer* site = network["gateway-0"].find_peer(kSite);
    return gateway != nullptr && gateway->reachable && site != nullptr && site->reachable &&
           gateway->run == network["gateway-0"].run() && site->run == network["site-0"].run();
  }

  bool connects_within(Duration limit) {
    return network.run_for(limit, [this] { return is_connected(); });
  }

  void exchange_datagrams() {
    network["site-0"].send_datagram(kGateway, Topic::rules, as_bytes("up"));
    network["gateway-0"].send_datagram(kSite, Topic::rules, as_bytes("down"));
    network.run_for(200ms);
  }

  SimulatedNetwork network{{.sites = 1, .gateways_per_origin = 2}};
  std::vector<std::string> at_site;
  std::vector<std::string> at_gateway;
};

TEST(Transport, ANodeThatIsBehindTakesHandshakesAFewAtATime) {
  SimulatedNetwork network({.sites = 12});
  Lane& gateway = network["gateway-0"];
  const auto sites = [&] { return gateway.peers(config::Role::site).size(); };
  gateway.set_behind(true, network.now - 1s);
  network.run_for(400ms);
  EXPECT_THAT(sites(), testing::AllOf(testing::Ge(1), testing::Le(8)));
  EXPECT_TRUE(network.run_for(3s, [&] { return sites() == 12; }));
}

TEST(Transport, NeitherAPauseNorASteadyFlowPassesForABacklog) {
  SimulatedNetwork network({.sites = 1});
  Lane& gateway = network["gateway-0"];
  const Instant woke = network.now;
  gateway.set_behind(true, woke, woke - 5s);
  EXPECT_EQ(gateway.input_lag(woke + 10ms), 10ms);
  gateway.set_behind(true, woke + 9s, woke + 9s - 20ms);
  EXPECT_EQ(gateway.input_lag(woke + 9s), 20ms);
}

TEST_F(TransportTest, ConnectsInTwoRoundTripsAndMeasuresThePath) {
  ASSERT_TRUE(connects_within(4 * network.delay + 5ms));
  network.run_for(1s);
  const Peer& site = *network["gateway-0"].find_peer(kSite);
  EXPECT_EQ(site.role, config::Role::site);
  EXPECT_EQ(site.round_trip, 2 * network.delay);
  EXPECT_EQ(site.loss, 0);
}

TEST_F(TransportTest, EveryPacketFitsTheBackhaulAndHidesItsPayload) {
  const std::string secret(kMaxDatagramBytes, 's');
  size_t largest = 0;
  network.tap = [&](const auto& packet) {
    largest = std::max(largest, packet.bytes.size());
    EXPECT_EQ(as_text(packet.bytes).find("ssssssss"), std::string::npos);
  };
  network.cut = {{"site-0", "gateway-0"}};
  ASSERT_TRUE(connects_within(3s));
  network["site-0"].send_datagram(kGateway, Topic::rules, as_bytes(secret));
  network.run_for(200ms);
  EXPECT_THAT(at_gateway, ElementsAre(secret));
  EXPECT_LE(largest, 1500 - 20 - 8);
}

TEST_F(TransportTest, ADatagramThatOutgrowsAPacketStillArrives) {
  ASSERT_TRUE(connects_within(1s));
  const std::string report(2 * kMaxDatagramBytes, 'r');
  network["site-0"].send_datagram(kGateway, Topic::rules, as_bytes(report));
  network.run_for(300ms);
  EXPECT_THAT(at_gateway, ElementsAre(report));
}

TEST_F(TransportTest, AMessageThatIsTooLongCostsOnlyItsSession) {
  ASSERT_TRUE(connects_within(1s));
  network["site-0"].send_message(kGateway, Topic::rules, Bytes(kMaxMessageBytes + 1));
  network.run_for(15s);
  ASSERT_TRUE(connects_within(5s));
  network["site-0"].send_message(kGateway, Topic::rules, as_bytes("next"));
  network.run_for(300ms);
  EXPECT_THAT(at_gateway, ElementsAre("next"));
}

TEST_F(TransportTest, TunnelDatagramsOfOneTurnSharePackets) {
  network.cut = {{"site-0", "gateway-0"}};
  ASSERT_TRUE(connects_within(3s));
  std::vector<size_t> sizes;
  network["gateway-0"].on_receive(Topic::tunnel,
                                  [&](const Peer&, ByteView bytes) { sizes.push_back(bytes.size()); });
  std::vector<size_t> large_packets;
  network.tap = [&](const auto& packet) {
    if (packet.from == "site-0" && packet.bytes.size() > 1000) large_packets.push_back(packet.bytes.size());
  };
  for (const size_t size : {54, 600, 0, 700, 1400})
    network["site-0"].send_datagram(kGateway, Topic::tunnel, Bytes(size));
  network.run_for(200ms);
  EXPECT_THAT(sizes, ElementsAre(54, 600, 0, 700, 1400));
  EXPECT_THAT(large_packets,
              ElementsAre(testing::Le(wire::kMaxPacketBytes), testing::Le(wire::kMaxPacketBytes)));
}

TEST_F(TransportTest, TunnelDatagramsCrossALossyPathAndArriveOnce) {
  ASSERT_TRUE(connects_within(3s));
  network.loss = 0.4;
  std::map<size_t, int> arrivals;
  network["gateway-0"].on_receive(Topic::tunnel,
                                  [&](const Peer&, ByteView bytes) { ++arrivals[bytes.size()]; });
  network.run_for(10s);
  for (size_t size = 0; size < 1000; ++size) {
    network["site-0"].send_datagram(kGateway, Topic::tunnel, Bytes(size));
    network.run_for(10ms);
  }
  EXPECT_GE(arrivals.size(), 970);
  EXPECT_THAT(arrivals, testing::Each(testing::Pair(testing::_, 1)));
  EXPECT_NEAR(network["site-0"].find_peer(kGateway)->loss, 0.4, 0.1) << "copies do not hide the loss";
}

TEST_F(TransportTest, ReplayedAndAlteredPacketsAreNeitherDeliveredNorAnswered) {
  std::vector<SimulatedNetwork::Packet> captured;
  network.tap = [&](const auto& packet) {
    if (packet.to == "gateway-0") captured.push_back(packet);
  };
  ASSERT_TRUE(connects_within(1s));
  exchange_datagrams();

  size_t answers = 0;
  network.tap = [&](const auto&) { ++answers; };
  for (auto packet : captured) {
    if (packet.bytes[0] == static_cast<std::uint8_t>(wire::Kind::sealed)) {
      network.inject(packet);
    }
    for (std::uint8_t& byte : packet.bytes) {
      byte ^= 0x40;
      network.inject(packet);
      byte ^= 0x40;
    }
  }
  EXPECT_THAT(at_gateway, ElementsAre("up"));
  EXPECT_EQ(answers, 0);
}

TEST_F(TransportTest, RelaysEachDirectionThatIsCutAndReturnsWhenItHeals) {
  ASSERT_TRUE(connects_within(1s));
  for (const bool both_ways : {false, true}) {
    at_site.clear();
    at_gateway.clear();
    network.cut = {{"gateway-0", "site-0"}};
    if (both_ways) network.cut.emplace("site-0", "gateway-0");
    network.run_for(1200ms);
    exchange_datagrams();
    EXPECT_THAT(at_site, ElementsAre("down"));
    EXPECT_THAT(at_gateway, ElementsAre("up"));
    EXPECT_TRUE(network["gateway-0"].find_peer(kSite)->relayed);
    EXPECT_EQ(network["site-0"].find_peer(kGateway)->relayed, both_ways);

    network.cut.clear();
    network.run_for(400ms);
    EXPECT_FALSE(network["gateway-0"].find_peer(kSite)->relayed);
  }
}

TEST_F(TransportTest, APeerThatCannotHearUsIsNotReachable) {
  ASSERT_TRUE(connects_within(1s));
  for (const char* other : {"gateway-0", "gateway-1", "controller-0"}) network.cut.emplace("site-0", other);
  network.run_for(1200ms);
  EXPECT_FALSE(network["site-0"].find_peer(kGateway)->reachable);
}

TEST_F(TransportTest, AStrangerWhoReplaysAHelloGetsNoAnswer) {
  Bytes hello;
  network.tap = [&](const auto& packet) {
    if (packet.from == "site-0" && packet.to == "gateway-0" && hello.empty() &&
        packet.bytes[offsetof(wire::HandshakeHeader, flight)] == 1)
      hello = packet.bytes;
  };
  ASSERT_TRUE(connects_within(1s));
  auto profile = identity::Profile::load(network.files.directories("gateway-0").config);
  const Endpoint site{profile.mesh.find_member(config::node_id("site-0"))->address, 4000};
  const Endpoint stranger = Endpoint::parse("192.0.2.66:4000").value();
  std::vector<Endpoint> answered;
  const Lane::Shell shell{.transmit =
                              [&](const Endpoint& to, ByteView) {
                                if (to.port == 4000) answered.push_back(to);
                              },
                          .request_poll = [] {}};

  Transport gateway(profile, {}, shell);
  gateway.main_lane().receive(site, hello, network.now);
  for (const Duration later : {0s, 60s}) {
    gateway.poll(network.now + later);
    gateway.main_lane().receive(stranger, hello, network.now + later);
  }
  EXPECT_EQ(answered, std::vector{site});

  const_cast<config::Member*>(profile.mesh.find_member(kGateway))->address = IpAddress::from_v4(0xc0000201);
  Transport(profile, {}, shell).main_lane().receive(stranger, hello, network.now);
  EXPECT_EQ(answered, std::vector{site});
}

TEST_F(TransportTest, AProfileThatIsStartedOnASecondHostDoesNotTakeTheNodesSession) {
  const auto [dialler, listener] = std::minmax<std::string>(
      {"gateway-0", "gateway-1"},
      [](const auto& one, const auto& other) { return config::node_id(one) < config::node_id(other); });
  network.run_for(2s);
  ASSERT_TRUE(network[listener].find_peer(config::node_id(dialler))->reachable);
  std::vector<Bytes> hellos;
  Transport second(
      identity::Profile::load(network.files.directories(dialler).config), {},
      {.transmit = [&](const Endpoint&, ByteView sent) { hellos.emplace_back(sent.begin(), sent.end()); },
       .request_poll = [] {}});
  second.poll(network.now);
  ASSERT_FALSE(hellos.empty());
  // The network throws at an answer, which would be for an unknown address.
  for (const Bytes& hello : hellos)
    EXPECT_NO_THROW(
        network[listener].receive(Endpoint::parse("192.0.2.66:7400").value(), hello, network.now));
}

TEST_F(TransportTest, AfterARestartARecordedHelloGetsNoAnswerAndASiteBehindANatDoes) {
  const auto start = [&](const std::string& name, const auto& transmit) {
    return Transport(identity::Profile::load(network.files.directories(name).config), {},
                     {.transmit = transmit, .request_poll = [] {}});
  };
  std::vector<Bytes> recorded;
  Transport site = start(
      "site-0", [&](const Endpoint&, ByteView sent) { recorded.emplace_back(sent.begin(), sent.end()); });
  site.poll(network.now);
  std::vector<Endpoint> answered;
  Transport gateway = start("gateway-0", [&](const Endpoint& to, ByteView) { answered.push_back(to); });
  const auto send_from = [&](const Endpoint& source) {
    for (const Bytes& packet : recorded) gateway.main_lane().receive(source, packet, network.now);
  };
  const Endpoint stranger = Endpoint::parse("192.0.2.66:4000").value();
  const Endpoint nat = Endpoint::parse("192.0.2.77:4000").value();
  send_from(stranger);
  EXPECT_THAT(answered, IsEmpty());

  recorded.clear();
  site.poll(network.now + kPingInterval);
  send_from(nat);
  send_from(stranger);
  EXPECT_THAT(answered, ElementsAre(nat));
}

TEST_F(TransportTest, AHelloThatWasLostGetsNoAnswerOnceItsSenderIsConnected) {
  std::vector<Bytes> lost;
  const auto lose = [&](const Endpoint&, ByteView sent) { lost.emplace_back(sent.begin(), sent.end()); };
  Transport(identity::Profile::load(network.files.directories("site-0").config), {},
            {.transmit = lose, .request_poll = [] {}})
      .poll(network.now);
  ASSERT_TRUE(connects_within(1s));
  Lane& gateway = network["gateway-0"];
  const Endpoint stranger = Endpoint::parse("192.0.2.66:4000").value();
  // The network throws at a packet for an unknown address.
  for (const Bytes& packet : lost) EXPECT_NO_THROW(gateway.receive(stranger, packet, network.now));
}

TEST_F(TransportTest, EitherEndMayRestart) {
  ASSERT_TRUE(connects_within(1s));
  int sessions = 0;
  network["site-0"].on_session([&](const Peer& peer) { sessions += peer.id == kGateway ? 1 : 0; });
  network.start("gateway-0");
  EXPECT_TRUE(connects_within(800ms));
  EXPECT_EQ(sessions, 1);
  network.start("site-0");
  EXPECT_TRUE(connects_within(200ms));
}

TEST_F(TransportTest, HalfOfAllPacketsLostEndsNoSession) {
  network.loss = 0.5;
  ASSERT_TRUE(connects_within(3s));
  int sessions = 0;
  network["site-0"].on_session([&](const Peer& peer) { sessions += peer.id == kGateway ? 1 : 0; });
  network.run_for(60s);
  EXPECT_EQ(sessions, 0);
}

TEST_F(TransportTest, ARevokedCertificateLosesItsSessionAndGetsNoOther) {
  ASSERT_TRUE(connects_within(1s));
  identity::provision(network.files.description(), network.files.profiles(), {"site-0"});
  network.transport("gateway-0")
      .reconfigure(identity::Profile::load(network.files.directories("gateway-0").config));
  EXPECT_FALSE(connects_within(5s));
  network.start("site-0");
  EXPECT_TRUE(connects_within(1s));
}

TEST_F(TransportTest, ReleasesConnectIfTheyShareAFormatAndBothSaySoIfNot) {
  network.start("gateway-0", {.oldest_format = 3, .newest_format = 5, .capabilities = 0b110});
  network.start("site-0", {.oldest_format = 3, .newest_format = 4, .capabilities = 0b011});
  ASSERT_TRUE(connects_within(1s));
  for (const Peer* peer : {network["site-0"].find_peer(kGateway), network["gateway-0"].find_peer(kSite)}) {
    EXPECT_EQ(peer->format, 4);
    EXPECT_EQ(peer->capabilities, 0b010);
  }

  network.start("site-0", {.oldest_format = 6, .newest_format = 7});
  EXPECT_FALSE(connects_within(5s));
  EXPECT_THAT(
      network.transport("gateway-0").mismatches(),
      ElementsAre("a format in common with site-0, which speaks 6 to 7 where this node speaks 3 to 5"));
  EXPECT_THAT(network.transport("site-0").mismatches(), testing::Contains(testing::HasSubstr("gateway-0")));

  network.start("site-0");
  EXPECT_TRUE(connects_within(1s));
  EXPECT_THAT(network.transport("gateway-0").mismatches(), IsEmpty());
}

TEST_F(TransportTest, ASiteCannotSpeakForAnother) {
  const test::LoopbackMesh& files = network.files;
  auto impostor = identity::Profile::load(files.directories("site-0").config);
  impostor.self.name = "gateway-1";
  const auto listener = identity::Profile::load(files.directories("gateway-0").config);
  Handshake dialler(impostor, Handshake::Side::dialler, {.session = {7}, .peer = kGateway});
  Handshake accepted(listener, Handshake::Side::listener,
                     {.session = {7}, .peer = config::node_id("gateway-1")});
  ASSERT_TRUE(accepted.receive(*Flight::verify(dialler.packet(), listener.knock_key)));
  ASSERT_TRUE(dialler.receive(*Flight::verify(accepted.packet(), listener.knock_key)));
  ASSERT_TRUE(accepted.receive(*Flight::verify(dialler.packet(), listener.knock_key)));
  EXPECT_TRUE(dialler.agreement());
  EXPECT_FALSE(accepted.agreement());
}

TEST_F(TransportTest, MessagesArriveOnceAndInOrderWhateverTheLoss) {
  ASSERT_TRUE(connects_within(1s));
  Random random(3);
  std::vector<std::string> sent;
  network.jitter = 30ms;
  for (const double loss : {0.0, 0.01, 0.2, 0.5, 0.7}) {
    network.loss = loss;
    for (int i = 0; i < 100; ++i) {
      sent.emplace_back(random.chance(0.1) ? random.below(100'000) : random.below(50),
                        static_cast<char>(random()));
      network["gateway-0"].send_message(kSite, Topic::rules, as_bytes(sent.back()));
      network.run_for(Duration(random.below(20'000'000)));
    }
  }
  EXPECT_TRUE(
      network.run_for(20s, [&] { return network["gateway-0"].backlog_bytes(kSite, Topic::rules) == 0; }));
  EXPECT_TRUE(at_site == sent);
  EXPECT_THAT(at_gateway, IsEmpty());
}

struct Transfer {
  double loss;
  Duration limit;
};

class BulkTest : public TransportTest, public testing::WithParamInterface<Transfer> {};

TEST_P(BulkTest, TenMegabytesCrossTheWorld) {
  network.delay = 100ms;
  network.loss = GetParam().loss;
  ASSERT_TRUE(connects_within(5s));
  network.run_for(2s);
  const Instant start = network.now;
  network["gateway-0"].send_message(kSite, Topic::rules, Bytes(10'000'000));
  EXPECT_TRUE(network.run_for(GetParam().limit, [&] { return !at_site.empty(); }));
  RecordProperty("virtual_ms", static_cast<int>((network.now - start) / 1ms));
}

INSTANTIATE_TEST_SUITE_P(Loss, BulkTest,
                         testing::Values(Transfer{0, 1500ms}, Transfer{0.01, 2s}, Transfer{0.5, 12s}));

}  // namespace
}  // namespace seawall::mesh
