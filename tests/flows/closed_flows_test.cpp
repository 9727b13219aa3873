// Closed connections stay known while there is room, and give way to open ones when there is not.
#include <gmock/gmock.h>

#include "tests/flows/rig.hpp"
#include "tests/flows/turnover.hpp"

namespace seawall::flows {
namespace {

class Closings : public RigOnEitherTcp {
 protected:
  /// Nothing more is heard from any client.
  void close_unheard(Call& made) {
    route = [](const auto&) { return std::nullopt; };
    made.server.socket.close();
    settle();
    gateways[0]->logic.connections().release(made.server.id, now);
  }
  size_t flows_at_sites() { return sites[1]->edge.flows.size(); }
};

INSTANTIATE_TEST_SUITE_P(On, Closings, kEitherTcp);

TEST_P(Closings, LingerWhileThereIsRoom) {
  Call made = call();
  route = [](const auto&) { return std::nullopt; };
  made.server.socket.abort();  // the kernel would repeat a FIN by its own clock, which prolongs the stay
  close_unheard(made);
  advance(4min);
  EXPECT_EQ(flows_at_sites(), 1);
  advance(2min);
  EXPECT_EQ(flows_at_sites(), 0);
}

TEST_P(Closings, GiveWayToAnotherGatewaysConnectionsAndAreNeverOpenedAgain) {
  config.filter.flows = 3;
  Call closed = call();
  const std::vector<Bytes> recorded = from_clients;
  gateways[0]->supervisor.set_room({}, now);
  advance(1s);
  const std::array open = {call(1), call(1)};
  delivers = [](ByteView) { return false; };
  close_unheard(closed);
  advance(kShortPatience - 100ms);
  EXPECT_EQ(flows_at_sites(), 3);
  delivers = [](ByteView) { return true; };
  advance(2s);
  EXPECT_EQ(flows_at_sites(), 2);
  EXPECT_TRUE(was_reset(closed.client));

  for (const Bytes& ip : recorded) inject(1, ip);
  route = [](const auto&) { return 0; };
  advance(10s);
  EXPECT_THAT(gateways[0]->accepted, testing::IsEmpty());
  EXPECT_EQ(gateways[0]->logic.connections().counts().adopted, 1);
  for (const Call& made : open) EXPECT_TRUE(converses(made));
}

TEST_P(Closings, KeepTheirPlaceInACrowdWhileTheirLastAnswerIsBeingRead) {
  Call made = call();
  packet::TcpPacket acknowledgement = segment_of(from_clients.back());
  acknowledgement.payload = {};
  say(made.server.socket, std::string(1000, 'a'));
  close_unheard(made);
  config.filter.flows = 1;
  for (int second = 0; second < 20; ++second) {
    ++acknowledgement.acknowledgement;
    inject(0, packet::build_tcp(acknowledgement));
    advance(1s);
    ASSERT_EQ(flows_at_sites(), 1);
  }
  advance(kShortPatience);
  EXPECT_EQ(flows_at_sites(), 0);
  EXPECT_TRUE(was_reset(made.client));
}

TEST(ClosedFlows, ThatAreOldAreFoundBehindThousandsThatHaveJustClosed) {
  Turnover turnover({.table = 400'000, .open = 330'000, .new_per_s = 3000});
  turnover.run(40s);
  EXPECT_EQ(turnover.counts.refused, 0);
}

// bench-full-links runs it at full size.
TEST(ClosedFlows, CrowdOutNoOpenOnesAndLetNoReplayInAcrossKeyRotations) {
  Turnover turnover({.table = 22'500, .open = 20'000, .new_per_s = 65});
  turnover.run(40min);
  EXPECT_EQ(turnover.counts.refused, 0);
  EXPECT_GT(turnover.counts.most_flows, 0.9 * 22'500) << "they should linger while there is room";
  EXPECT_GT(turnover.counts.replays, 1000);
  EXPECT_EQ(turnover.counts.reopened, 0);
}

}  // namespace
}  // namespace seawall::flows
