// Gateway 0 has two shards, and the second one dies.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

class Shards : public RigOnEitherTcp {
 protected:
  Shards() {
    shard_count = 2;
    start_gateway(0);
    advance(1s);
  }

  /// A client's port that no other call has had.
  std::uint16_t port_of_shard(size_t shard) {
    while (true) {
      const packet::Flow flow = flow_from(++last_port_);
      if (lane_of(sites[0]->mesh, gateways[0]->mesh.self(), flow).lane == mesh::packet_lane(shard))
        return last_port_;
    }
  }
  ConnectionTable& table(size_t shard) { return gateways[0]->shards[shard]->logic.connections(); }
  static bool tells_of_a_rival(const PaperMesh::Letter& letter) {
    return letter.topic == mesh::Topic::tunnel && parse_frame(letter.payload)->kind == Frame::Kind::rivalled;
  }
  Bytes first_segment() {
    return *std::ranges::find_if(from_clients,
                                 [](const Bytes& ip) { return !packet::parse_tcp(ip)->payload.empty(); });
  }

 private:
  std::uint16_t last_port_ = 20000;
};

INSTANTIATE_TEST_SUITE_P(On, Shards, kEitherTcpAndFamily);

TEST_P(Shards, KeepTheirFlowsThroughAMove) {
  const Call first = call(0, port_of_shard(0));
  const Call second = call(0, port_of_shard(1));
  route = [](const auto&) { return 2; };
  EXPECT_TRUE(converses(first));
  EXPECT_TRUE(converses(second));
  EXPECT_EQ(table(0).open_count(), 1);
  EXPECT_EQ(table(1).open_count(), 1);
  advance(1s);
  EXPECT_EQ(gateways[0]->supervisor.shards().figures().status()["open"], 2);
}

TEST_P(Shards, ThatDieHaveTheirIdleClientsResetAndNoOthers) {
  const Call spared = call(0, port_of_shard(0));
  const Call lost = call(0, port_of_shard(1));
  restart_shard(0, 1);
  advance(300ms);
  EXPECT_TRUE(eventually([&] { return was_reset(lost.client); }));
  EXPECT_TRUE(converses(spared));
  advance(3s);
  EXPECT_EQ(sites[1]->logic.directory().size(), 1) << "the client has confirmed its reset";
  EXPECT_TRUE(converses(call(0, port_of_shard(1))));
}

TEST_P(Shards, ThatDieTwiceStillResetAClientThatWasOutOfReach) {
  const Call lost = call(0, port_of_shard(1));
  delivers = [](ByteView) { return false; };
  for (int death = 0; death < 2; ++death) {
    restart_shard(0, 1);
    advance(2min);
  }
  delivers = [](ByteView) { return true; };
  say(lost.client, "pay");
  EXPECT_TRUE(eventually([&] { return was_reset(lost.client); }));
}

TEST_P(Shards, DoNotReopenWhatAPredecessorHeld) {
  const Call lost = call(0, port_of_shard(1));
  const Bytes replay = first_segment();
  for (const Duration wait : {0s, 5s, 5s}) {
    restart_shard(0, 1);
    advance(wait);
    inject(1, replay);
    settle();
    EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
  }
  EXPECT_EQ(table(1).counts().replayed, 1);
}

TEST_P(Shards, DoNotReopenWhatAPredecessorAdoptedAndNeverReported) {
  const UniqueFd client = dial(port_of_shard(1));
  route = [](const auto&) { return std::nullopt; };
  say(client, "pay");
  settle();
  inject(0, first_segment());
  const PaperMesh::Letter letter = post.letters.front();
  gateways[0]->shards[1]->logic.handle(letter.topic, letter.from, letter.payload, now);
  ASSERT_EQ(std::exchange(gateways[0]->accepted, {}).size(), 1);
  restart_shard(0, 1);
  inject(0, first_segment());
  EXPECT_TRUE(eventually([&] { return was_reset(client); }));
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
}

TEST_P(Shards, AllLearnOfASiteWithNoWayOut) {
  const std::array calls = {call(0, port_of_shard(0)), call(0, port_of_shard(1))};
  sites[0]->edge.without_way_out = {kAnyLink, 0};
  advance(1s);
  const std::uint64_t before = sites[0]->logic.counts().replies;
  for (const Call& made : calls) EXPECT_TRUE(carries(made.server.socket, made.client, "answer"));
  EXPECT_EQ(sites[0]->logic.counts().replies, before);
}

TEST_P(Shards, LearnOfARivalFromTheirSupervisorOrFromASite) {
  for (const bool from_a_site : {false, true}) {
    gateways[0]->supervisor.set_room({1, 1}, now);
    settle();
    Call old = call(0, port_of_shard(1));
    delays = [&, from_a_site](const PaperMesh::Letter& letter) {
      return letter.to == gateways[0]->mesh.self() &&
             (from_a_site ? letter.topic == mesh::Topic::directory : tells_of_a_rival(letter));
    };
    const Call fresh = replace_elsewhere(old);
    ASSERT_TRUE(converses(fresh));
    advance(5s);
    EXPECT_TRUE(was_reset(old.server.socket)) << from_a_site;
    EXPECT_TRUE(converses(fresh));
  }
}

TEST_P(Shards, ThatDiedResetNoConnectionThatHasTakenTheirPorts) {
  Call old = call(0, port_of_shard(1));
  const Call fresh = replace_elsewhere(old);
  // A site's word of a rival is a datagram, which may be lost.
  delays = tells_of_a_rival;
  restart_shard(0, 1);
  advance(2s);
  EXPECT_TRUE(converses(fresh));
  EXPECT_EQ(sites[0]->logic.directory().size(), 1);
}

TEST_P(Shards, GiveUpNoMoreClosedFlowsTogetherThanTheSitesNeed) {
  std::vector<Call> calls(20);
  for (size_t i = 0; i < calls.size(); ++i) calls[i] = call(0, port_of_shard(i % 2));
  route = [](const auto&) { return std::nullopt; };
  for (size_t i = 0; i < calls.size(); ++i) {
    calls[i].server.socket.close();
    table(i % 2).release(calls[i].server.id, now);
  }
  advance(10s);
  config.filter.flows = 20;
  advance(3s);
  EXPECT_EQ(table(0).lingering_count(), 9);
  EXPECT_EQ(table(1).lingering_count(), 9);
}

TEST_P(Shards, ShareASourcesAllowanceOfSilentHandshakes) {
  config.filter.flows = 1000;
  std::vector<UniqueFd> clients(40);
  for (size_t i = 0; i < clients.size(); ++i) clients[i] = dial(port_of_shard(i % 2));
  EXPECT_EQ(table(0).silent_count() + table(1).silent_count(), 32);
}

TEST(CookieChecker, RemembersAcrossStartsForAsLongAsTheKeyLasts) {
  const TempDirectory folder;
  const auto start = [&](const filter::CookieKeys& keys) {
    CookieChecker checker(UniqueFd(::open((folder.path() / "spent").c_str(), O_RDWR | O_CREAT, 0600)));
    checker.set_keys(keys);
    return checker;
  };
  const auto handshake = [](std::uint32_t number) {
    return Handshake{{.client = number}, filter::Cookie::draft(0, number % 2, {}), number};
  };
  filter::CookieKeys keys{{{1, 2}, {3, 4}}};
  std::uint32_t spent = 0;
  for (const std::uint32_t count : {0, 1, 8189, 2, 20000}) {
    CookieChecker checker = start(keys);
    for (std::uint32_t number = 0; number < spent + 100; ++number)
      ASSERT_EQ(checker.is_spent(handshake(number)), number < spent) << number;
    for (const std::uint32_t end = spent + count; spent < end; ++spent)
      ASSERT_TRUE(checker.spend(handshake(spent)));
  }
  keys.keys[1] = {5, 6};
  const CookieChecker checker = start(keys);
  EXPECT_EQ(checker.spent_count(0), spent / 2);
  EXPECT_EQ(checker.spent_count(1), 0);
}

}  // namespace
}  // namespace seawall::flows
