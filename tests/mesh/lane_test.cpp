//   site-0: main, a thread ──── gateway-0: main, voter, two shards
//                          └─── gateway-1: main, a shard               which also relays
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "mesh/udp_lane.hpp"
#include "tests/mesh/simulated_network.hpp"

namespace seawall::mesh {
namespace {

using testing::ElementsAre;

constexpr NodeId kSite = config::node_id("site-0");
constexpr NodeId kGateway = config::node_id("gateway-0");
constexpr Address kThread{kSite, packet_lane(0)};
constexpr Address kShard{kGateway, packet_lane(1)};
constexpr Address kVoter{kGateway, kVoterLane};

class LaneTest : public testing::Test {
 protected:
  LaneTest() {
    network.transport("site-0").set_packet_lanes(1);
    network.transport("gateway-0").set_packet_lanes(2);
    network.transport("gateway-1").set_packet_lanes(1);
    thread = &start("site-0", kThread.lane);
    start("gateway-0", packet_lane(0));
    shard = &start("gateway-0", kShard.lane);
    voter = &start("gateway-0", kVoterLane);
    far_shard = &start("gateway-1", packet_lane(0));
    network.run_for(500ms);
    for (Lane* lane : {thread, shard, voter, far_shard}) lane->refresh();
  }

  Lane& start(const std::string& name, LaneId id) {
    Lane& lane = network.start_lane(name, id);
    for (const Topic topic : {Topic::tunnel, Topic::ledger}) {
      lane.on_receive(topic, [this, &lane](const Peer& from, ByteView bytes) {
        inboxes[{lane.self(), lane.lane()}].emplace_back(as_text(bytes));
        senders.push_back(from.address());
      });
    }
    return lane;
  }

  SimulatedNetwork network{{.sites = 1, .gateways_per_origin = 2}};
  std::map<Address, std::vector<std::string>> inboxes;
  std::vector<Address> senders;
  Lane* thread;
  Lane* shard;
  Lane* voter;
  Lane* far_shard;
};

TEST_F(LaneTest, EachLaneGetsWhatIsItsOwnAndKnowsFromWhom) {
  EXPECT_EQ(thread->find_peer(kGateway)->packet_lanes, 2);
  thread->send_datagram(kShard, Topic::tunnel, as_bytes("packet"));
  network.run_for(100ms);
  far_shard->send_message(kVoter, Topic::ledger, as_bytes("far claim"));
  network.run_for(100ms);
  shard->send_message(kVoter, Topic::ledger, as_bytes("own claim"));
  network.run_for(100ms);
  EXPECT_THAT(inboxes, ElementsAre(testing::Pair(kVoter, ElementsAre("far claim", "own claim")),
                                   testing::Pair(kShard, ElementsAre("packet"))));
  EXPECT_THAT(senders, ElementsAre(kThread, Address(far_shard->self(), packet_lane(0)), kShard));
  EXPECT_EQ(shard->backlog_bytes(kVoter, Topic::ledger), 0);
}

TEST_F(LaneTest, BatchesAndTheirRepliesCarryEachOthersAcks) {
  size_t packets = 0;
  network.tap = [&](const auto& packet) { packets += packet.bytes[wire::kLaneOffset] != 0 ? 1 : 0; };
  for (int i = 0; i < 100; ++i) {
    far_shard->send_message(kVoter, Topic::ledger, as_bytes("batch"));
    voter->send_message({far_shard->self(), far_shard->lane()}, Topic::ledger, as_bytes("reply"));
    network.run_for(8ms);
  }
  network.run_for(200ms);
  EXPECT_THAT(inboxes[kVoter], testing::AllOf(testing::SizeIs(100), testing::Each("batch")));
  EXPECT_EQ(far_shard->backlog_bytes(kVoter, Topic::ledger), 0);
  EXPECT_LE(packets, 206);
}

TEST_F(LaneTest, ASteadyStreamOverALongPathGetsFewAcksAndRepeatsNothing) {
  network.delay = 50ms;
  network.run_for(2s);
  size_t segments = 0;
  size_t acks = 0;
  network.tap = [&](const auto& packet) {
    segments += packet.bytes[wire::kLaneOffset] == kShard.lane.value ? 1 : 0;
    acks += packet.bytes[wire::kLaneOffset] == kThread.lane.value ? 1 : 0;
  };
  for (int i = 0; i < 1000; ++i) {
    thread->send_message(kShard, Topic::tunnel, as_bytes("change"));
    network.run_for(9ms);
  }
  network.run_for(200ms);
  EXPECT_THAT(inboxes[kShard], testing::SizeIs(1000));
  EXPECT_EQ(thread->backlog_bytes(kShard, Topic::tunnel), 0);
  EXPECT_EQ(segments, 1000);
  EXPECT_LE(acks, 450);
}

TEST_F(LaneTest, IdleLanesNeitherSendNorWakeAndStillSeeAPeerFallSilent) {
  network.run_for(100ms);
  network.lane_polls = 0;
  network.tap = [](const auto& packet) { EXPECT_EQ(packet.bytes[wire::kLaneOffset], 0); };
  EXPECT_TRUE(shard->find_peer(kSite)->reachable);
  for (const char* other : {"gateway-0", "gateway-1", "controller-0"}) network.cut.emplace("site-0", other);
  network.run_for(2s);
  EXPECT_FALSE(shard->find_peer(kSite)->reachable);
  EXPECT_EQ(network.lane_polls, 0);
}

TEST_F(LaneTest, ARestartedLaneHasNewKeysBothWays) {
  std::vector<SimulatedNetwork::Packet> captured;
  network.tap = [&](const auto& packet) {
    if (packet.bytes[wire::kLaneOffset] != 0) captured.push_back(packet);
  };
  const auto exchange = [&] {
    thread->refresh();
    thread->send_datagram(kShard, Topic::tunnel, as_bytes("up"));
    network.run_for(50ms);
    shard->send_datagram(kThread, Topic::tunnel, as_bytes("down"));
    network.run_for(50ms);
  };
  exchange();
  const auto before = std::exchange(captured, {});
  shard = &start("gateway-0", kShard.lane);
  network.run_for(100ms);
  for (const auto& packet : before) network.inject(packet);
  EXPECT_EQ(senders.size(), 2);
  captured.clear();
  exchange();
  EXPECT_THAT(inboxes[kShard], ElementsAre("up", "up"));
  EXPECT_THAT(inboxes[kThread], ElementsAre("down", "down"));
  // The same header and content under the same key would be the same bytes.
  EXPECT_EQ(std::ranges::count(captured, before[1].bytes, &SimulatedNetwork::Packet::bytes), 0);
}

TEST_F(LaneTest, OthersHearOfEachStartOfALaneAndOfItsEnd) {
  std::vector<std::uint32_t> starts;
  far_shard->on_lane([&](const Peer& peer) {
    if (peer.address() == kVoter) starts.push_back(peer.generation);
  });
  far_shard->send_message(kVoter, Topic::ledger, as_bytes("lost with the first"));
  start("gateway-0", kVoterLane);
  network.run_for(300ms);
  EXPECT_THAT(starts, ElementsAre(3));
  far_shard->send_message(kVoter, Topic::ledger, as_bytes("for the second"));
  network.run_for(300ms);
  EXPECT_THAT(inboxes[kVoter], ElementsAre("for the second"));

  network.transport("gateway-0").close_lane(kVoterLane);
  network.run_for(300ms);
  EXPECT_EQ(far_shard->find_lane(kVoter), nullptr);
}

TEST_F(LaneTest, AFullDatagramIsRelayedBothWaysByAShard) {
  network.cut = {{"site-0", "gateway-0"},
                 {"gateway-0", "site-0"},
                 {"site-0", "controller-0"},
                 {"controller-0", "site-0"}};
  network.run_for(3s);
  size_t through_the_shard = 0;
  network.tap = [&](const auto& packet) {
    EXPECT_LE(packet.bytes.size(), wire::kMaxPacketBytes);
    through_the_shard += packet.to == "gateway-1" && packet.bytes[wire::kLaneOffset] != 0 ? 1 : 0;
  };
  const std::string full(kMaxDatagramBytes, 'x');
  thread->send_datagram(kShard, Topic::tunnel, as_bytes(full));
  shard->send_datagram(kThread, Topic::tunnel, as_bytes(full));
  network.run_for(200ms);
  EXPECT_THAT(inboxes[kShard], ElementsAre(full));
  EXPECT_THAT(inboxes[kThread], ElementsAre(full));
  EXPECT_GE(through_the_shard, 2);
}

TEST_F(LaneTest, AShardCannotSpeakForItsNodeNorWriteItsTables) {
  std::vector<std::string> heard;
  network["site-0"].on_receive(Topic::lease,
                               [&](const Peer&, ByteView bytes) { heard.emplace_back(as_text(bytes)); });
  shard->send_datagram(kSite, Topic::lease, as_bytes("shard"));
  shard->send_message(kSite, Topic::lease, as_bytes("shard"));
  network["gateway-0"].send_datagram(kSite, Topic::lease, as_bytes("main"));
  network.run_for(200ms);
  EXPECT_THAT(heard, ElementsAre("main"));

  const LaneTables tables = network.transport("gateway-0").open_lane(packet_lane(0));
  for (const int fd : {tables.peers.get(), tables.keys.get()})
    EXPECT_EQ(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fd, 0), MAP_FAILED);
}

TEST_F(LaneTest, ALaneThatBreaksItsChannelHasTheSessionBegunAgain) {
  int sessions = 0;
  far_shard->on_session([&](const Peer& peer) { sessions += peer.id == kGateway ? 1 : 0; });
  const Bytes message(kMaxMessageBytes);
  for (int i = 0; i < 5; ++i) far_shard->send_message(kVoter, Topic::ledger, message);
  ASSERT_TRUE(network.run_for(3s, [&] { return sessions == 1 && far_shard->find_lane(kVoter) != nullptr; }));
  far_shard->send_message(kVoter, Topic::ledger, as_bytes("again"));
  network.run_for(200ms);
  EXPECT_THAT(inboxes[kVoter], ElementsAre("again"));
}

TEST(UdpLane, TheKernelGivesEachPacketToItsLaneOnOnePort) {
  const test::LoopbackMesh files;
  node::Node site(config::Role::site, files.directories("site-0"));
  node::Node gateway(config::Role::gateway, files.directories("gateway-0"));
  constexpr size_t kShards = 5;
  UdpLane thread(site.loop(), site.lanes().open_lane(packet_lane(0)));
  std::array<std::optional<UdpLane>, kShards> shards;
  for (const size_t index : {3, 0, 1, 2, 4, 1}) {
    shards[index].reset();
    Lane& lane = shards[index].emplace(gateway.loop(), gateway.lanes().open_lane(packet_lane(index))).mesh();
    lane.on_receive(Topic::tunnel, [&lane](const Peer& from, ByteView bytes) {
      lane.send_datagram(from.address(), Topic::tunnel, bytes);
    });
  }
  size_t echoes = 0;
  thread.mesh().on_receive(Topic::tunnel, [&](const Peer& from, ByteView bytes) {
    EXPECT_EQ(from.lane, packet_lane(bytes[0]));
    ++echoes;
  });
  ASSERT_TRUE(test::run_until({&site, &gateway}, [&] {
    return site.mesh().find_lane(kShard) != nullptr && gateway.mesh().find_lane(kThread) != nullptr;
  }));
  thread.mesh().refresh();
  // All of one size, so they would leave as one train if lanes were not kept apart.
  for (size_t i = 0; i < 100; ++i)
    thread.mesh().send_datagram({kGateway, packet_lane(i % kShards)}, Topic::tunnel,
                                Bytes(1000, i % kShards));
  EXPECT_TRUE(test::run_until({&site, &gateway}, [&] { return echoes == 100; }));
}

}  // namespace
}  // namespace seawall::mesh
