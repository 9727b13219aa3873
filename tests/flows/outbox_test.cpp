#include "flows/gateway/outbox.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "tests/flows/paper_mesh.hpp"

namespace seawall::flows {
namespace {

class OutboxTest : public testing::Test {
 protected:
  static constexpr mesh::Address kLane{NodeId{3}, mesh::packet_lane(0)};

  void send(Urgency urgency, mesh::Address to = kLane, size_t size = 52, Link link = 0) {
    outbox_.send(to, {Frame::Kind::reply, link, Bytes(size, link)}, urgency);
  }
  size_t take_count() { return std::exchange(post_.letters, {}).size(); }

  PaperMesh::Post post_;
  PaperMesh mesh_{post_, {.id = NodeId{1}, .role = config::Role::gateway}, {}};
  Outbox outbox_{mesh_};
};

TEST_F(OutboxTest, OnAQuietLaneNothingWaitsPastItsOwnTick) {
  for (int round = 0; round < 3; ++round) {
    send(Urgency::soon);
    outbox_.end_tick();
    EXPECT_EQ(take_count(), 1);
    outbox_.end_tick();
  }
}

TEST_F(OutboxTest, OnABusyLaneAFrameLeavesWithTheNextUrgentOne) {
  send(Urgency::now);
  EXPECT_EQ(take_count(), 1);
  send(Urgency::soon);
  outbox_.end_tick();
  send(Urgency::now, {kLane.node, mesh::packet_lane(1)});
  EXPECT_EQ(take_count(), 1);
  send(Urgency::now);
  EXPECT_EQ(take_count(), 2);
}

TEST_F(OutboxTest, HoldsNoMoreThanADatagramForALane) {
  for (int i = 0; i < 1000; ++i) send(Urgency::soon);
  EXPECT_GE(take_count(), 1000 - mesh::kMaxDatagramBytes / 52);
}

TEST_F(OutboxTest, EveryFrameLeavesWholeAndInOrderByTheEndOfTheNextTick) {
  struct Sent {
    size_t size;
    Link link;
    int tick;
  };
  Random random(1);
  std::map<mesh::Address, std::deque<Sent>> under_way;
  for (int tick = 0; tick < 5000; ++tick) {
    for (auto count = random.below(random.chance(0.05) ? 300 : 4); count > 0; --count) {
      const mesh::Address to{kLane.node, mesh::packet_lane(random.below(random.chance(0.9) ? 3 : 40))};
      const Sent sent{random.below(random.chance(0.9) ? 100 : 400), static_cast<Link>(random.below(256)),
                      tick};
      under_way[to].push_back(sent);
      send(random.chance(0.1) ? Urgency::now : Urgency::soon, to, sent.size, sent.link);
    }
    outbox_.end_tick();
    for (const PaperMesh::Letter& letter : std::exchange(post_.letters, {})) {
      std::deque<Sent>& expected = under_way[{letter.to, letter.lane}];
      ASSERT_FALSE(expected.empty());
      const Frame frame = parse_frame(letter.payload).value();
      ASSERT_EQ(frame.kind, Frame::Kind::reply);
      ASSERT_EQ(frame.link, expected.front().link);
      ASSERT_TRUE(std::ranges::equal(frame.ip, Bytes(expected.front().size, frame.link)));
      expected.pop_front();
    }
    for (const auto& [to, left] : under_way) ASSERT_TRUE(left.empty() || left.front().tick == tick);
  }
}

}  // namespace
}  // namespace seawall::flows
