// Gateway 0 has two shards, and the second one dies.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

class Shards : public Rig {
 protected:
  Shards() {
    shard_count = 2;
    start_gateway(0);
    advance(1s);
  }

  /// A client's port that no other call has had.
  std::uint16_t port_of_shard(size_t shard) {
    const Endpoint& service = config.services[0].endpoint;
    while (true) {
      const packet::Flow flow{0xc6336407, service.address.v4(), ++last_port_, service.port};
      if (lane_of(sites[0]->mesh, gateways[0]->mesh.self(), flow).lane == mesh::packet_lane(shard))
        return last_port_;
    }
  }
  ConnectionTable& table(size_t shard) { return gateways[0]->shards[shard]->logic.connections(); }
  Bytes first_segment() {
    return *std::ranges::find_if(from_clients,
                                 [](const Bytes& ip) { return !packet::parse_tcp(ip)->payload.empty(); });
  }

 private:
  std::uint16_t last_port_ = 20000;
};

TEST_F(Shards, KeepTheirFlowsThroughAMove) {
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

TEST_F(Shards, ThatDieHaveTheirIdleClientsResetAndNoOthers) {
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

TEST_F(Shards, ThatDieTwiceStillResetAClientThatWasOutOfReach) {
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

TEST_F(Shards, DoNotReopenWhatAPredecessorHeld) {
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

TEST_F(Shards, DoNotReopenWhatAPredecessorAdoptedAndNeverReported) {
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
