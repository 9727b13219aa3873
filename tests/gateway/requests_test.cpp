#include <gmock/gmock.h>

#include <numeric>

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

using Requests = Origins;

TEST_F(Requests, ARetryAtAnotherOriginIsNeverCarriedOutAgain) {
  start();
  EXPECT_EQ(ask(0, charge("5 EUR")), "answered");
  EXPECT_EQ(ask(1, charge("5 EUR")), "replayed");
  EXPECT_EQ(ask(2, charge("6 EUR")), "key_mismatch");
  EXPECT_EQ(ask(2, charge("5 EUR", "another token")), "key_in_use");
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST_F(Requests, AreCountedByWhatTheirClientsGotAndWaited) {
  start();
  const auto served = [&] { return nodes[0]->status()["proxy"]["services"].front(); };
  ASSERT_EQ(ask(1, charge("5 EUR")), "answered");
  ASSERT_EQ(ask(1, charge("5 EUR")), "replayed");
  ASSERT_EQ(ask(0, "nonsense\r\n\r\n"), "malformed");
  ASSERT_EQ(ask(0, kGet), "answered");
  application.handle([](Peer& peer, const Answer&) {
    std::this_thread::sleep_for(300ms);
    return peer.send(answer_text(500, ""));
  });
  ASSERT_EQ(ask(0, kGet), "answered");
  Peer client = connect(0);
  ASSERT_TRUE(outcome(meanwhile([&] { return client.ask(charge("6 EUR")); })) != "answered");
  const auto is_counted = [&] {
    return served()["requests"] == http::Json({1, 0, 1, 0}) && served()["rejected"] == 1;
  };
  EXPECT_TRUE(run_until(nodes, is_counted)) << served();
  const std::vector<int> waits = served()["waits"];
  EXPECT_EQ(std::reduce(waits.begin(), waits.end()), 2);
  EXPECT_GE(std::reduce(waits.begin() + 6, waits.end()), 1);  // over 250 ms
}

TEST_F(Requests, ARequestWhoseShardDiedIsNeverCarriedOutAgain) {
  start();
  application.handle([](Peer&, const Answer&) { return true; });
  Peer client = connect(0);
  client.send(charge("5 EUR"));
  ASSERT_TRUE(run_until(nodes, [&] { return !application.receipts().empty(); }));
  gateways[0]->signal_shards(SIGKILL);
  EXPECT_EQ(ask(1, charge("5 EUR")), "key_outcome_lost");
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST_F(Requests, APipelineRunsInOrderAndEachKeyOnce) {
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

TEST_F(Requests, KeysDownAPipelineAreClaimedEarlyAndFreedIfTheirTurnDoesNotCome) {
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

TEST_F(Requests, WithItsApplicationDownAnOriginUsesNoKeyAndWantsNoClients) {
  start();
  application.stop();
  EXPECT_EQ(ask(0, charge("5 EUR")), "no_application");
  EXPECT_EQ(ask(1, charge("6 EUR")), "no_application");
  Peer client = connect(0);
  EXPECT_THAT(meanwhile([&] { return client.ask(kGet); })->head.find("Connection"),
              testing::Pointee(std::string("close")));
  EXPECT_TRUE(run_until(nodes, [&] { return gateways[0]->room == flows::Room(); }));
}

TEST_F(Requests, ADrainLeavesTheDoorAjarAndEndsWithTheLastConnection) {
  start(1000, "[gateway]\ndrain_s = 600\n");
  Peer client = try_connect(0).value();
  bool drained = false;
  gateways[0]->supervisor.drain([&] { drained = true; });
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
