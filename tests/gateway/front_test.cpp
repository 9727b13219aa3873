#include "gateway/front.hpp"

#include <gmock/gmock.h>

#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;

std::string charge(std::string_view body, std::string_view token = "t1", std::string_view key = "k") {
  return fmt::format(
      "POST /charge HTTP/1.1\r\nHost: a\r\nIdempotency-Key: {}\r\nAuthorization: {}\r\nContent-Length: "
      "{}\r\n\r\n{}",
      key, token, body.size(), body);
}

constexpr std::string_view kGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";

using Front = Origins;

TEST_F(Front, ARetryAtAnotherOriginIsNeverCarriedOutAgain) {
  start();
  EXPECT_EQ(ask(0, charge("5 EUR")), "answered");
  EXPECT_EQ(ask(1, charge("5 EUR")), "replayed");
  EXPECT_EQ(ask(2, charge("6 EUR")), "key_mismatch");
  EXPECT_EQ(ask(2, charge("5 EUR", "another token")), "key_in_use");
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST_F(Front, ARequestWhoseWorkerDiedIsNeverCarriedOutAgain) {
  start();
  application.handle([](Peer&, const Answer&) { return true; });
  Peer client = connect(0);
  client.send(charge("5 EUR"));
  ASSERT_TRUE(run_until(nodes, [&] { return !application.receipts().empty(); }));
  for (const pid_t worker : gateways[0]->front.crew().pids()) kill(worker, SIGKILL);
  EXPECT_EQ(ask(1, charge("5 EUR")), "key_outcome_lost");
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST_F(Front, APipelineRunsInOrderAndEachKeyOnce) {
  start();
  ASSERT_EQ(ask(0, charge("0")), "answered");
  Peer client = connect(0);
  client.send(charge("1", "t1", "a") + charge("2", "t1", "b") + charge("0") + charge("3", "t1", "c") +
              charge("2", "t1", "b"));
  for (const std::string_view expected : {"answered", "answered", "replayed", "answered", "replayed"})
    EXPECT_EQ(outcome(meanwhile([&] { return client.read_answer("POST"); })), expected);
  std::string bodies;
  for (const Answer& receipt : application.receipts()) bodies += receipt.body;
  EXPECT_EQ(bodies, "0123");
}

TEST_F(Front, KeysDownAPipelineAreClaimedEarlyAndFreedIfTheirTurnDoesNotCome) {
  start();
  ASSERT_EQ(ask(0, charge("0")), "answered");
  application.handle([](Peer&, const Answer&) { return true; });
  Peer client = connect(0);
  client.send(charge("1", "t1", "a") + charge("2", "t1", "b") + charge("3", "t1", "c"));
  ASSERT_TRUE(run_until(nodes, [&] {
    return nodes[0]->status()["ledger"]["claims"] == 4 && application.receipts().size() == 2;
  }));
  application.handle([](Peer& peer, const Answer&) { return peer.send("HTTP/1.1 204 No Content\r\n\r\n"); });
  EXPECT_EQ(ask(1, charge("3", "t1", "c")), "answered");
  EXPECT_EQ(application.receipts().size(), 3);
}

TEST_F(Front, WithItsApplicationDownAnOriginUsesNoKeyAndWantsNoClients) {
  start();
  application.stop();
  EXPECT_EQ(ask(0, charge("5 EUR")), "no_application");
  EXPECT_EQ(ask(1, charge("6 EUR")), "no_application");
  Peer client = connect(0);
  EXPECT_THAT(meanwhile([&] { return client.ask(kGet); })->head.find("Connection"),
              testing::Pointee(std::string("close")));
  EXPECT_TRUE(run_until(nodes, [&] { return gateways[0]->room == flows::Room(); }));
}

TEST_F(Front, ADrainLeavesTheDoorAjarAndEndsWithTheLastConnection) {
  start(1000, "[gateway]\ndrain_s = 600\n");
  Peer client = connect(0);
  bool drained = false;
  gateways[0]->front.drain([&] { drained = true; });
  EXPECT_EQ(gateways[0]->room.wanted, 0);
  EXPECT_GT(gateways[0]->room.bearable, 0);
  const auto answer = meanwhile([&] { return client.ask(kGet); });
  EXPECT_EQ(outcome(answer), "answered");
  EXPECT_EQ(*answer->head.find("Connection"), "close");
  EXPECT_FALSE(drained);
  client.close();
  EXPECT_TRUE(run_until(nodes, [&] { return drained; }));
  EXPECT_EQ(gateways[0]->room, flows::Room());
}

TEST(Resolution, IsReplayedForAnyBodyAndCannotAddFields) {
  const auto stored = proxy::decode_stored(proxy::encode_resolution(201, "text/plain", "done"));
  EXPECT_EQ(stored.answer->body, "done");
  EXPECT_FALSE(stored.tail);
  EXPECT_THROW(proxy::encode_resolution(200, "a\r\nSet-Cookie: b", ""), InputError);
}

}  // namespace
}  // namespace seawall::test
