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

class FrozenApplication : public Front {
 protected:
  static constexpr size_t kCap = 10;

  ~FrozenApplication() override { application.stop(); }

  /// Has gateway 0 send all that it may to an application that reads none of it.
  void pile_up(const std::string& extra_toml = "") {
    start(kCap, extra_toml);
    application.handle([this](Peer& peer, const Answer&) {
      const std::scoped_lock lock(mutex);
      receipt_times.push_back(Clock::now());
      return peer.send(answer_text(200, ""));
    });
    application.freeze();
    press_until([&] { return nodes[0]->status()["cap"]["granted"] >= kCap; });
  }

  /// Each request is a new client's, from a new address.
  void press_until(const std::function<bool()>& condition) {
    Instant next;
    ASSERT_TRUE(run_until(nodes, [&] {
      if (Clock::now() > next) {
        next = Clock::now() + 50ms;
        clients.emplace_back(connect(0, clients.size() << 8)).send(kGet);
      }
      return condition();
    }));
  }

  void expect_cap_kept_on_waking() {
    const Instant waking = Clock::now() + 3500ms;
    press_until([&] { return Clock::now() > waking; });
    application.thaw();
    press_until([&] { return application.receipts().size() > 3 * kCap; });
    const std::scoped_lock lock(mutex);
    for (size_t i = kCap; i < receipt_times.size(); ++i)
      EXPECT_GT(receipt_times[i] - receipt_times[i - kCap], 1s) << i;
  }

  std::vector<Peer> clients;
  std::mutex mutex;
  std::vector<Instant> receipt_times;
};

TEST_F(FrozenApplication, LosesTheClientsThatAreRefusedToOtherOrigins) {
  pile_up();
  const Instant backed_up = Clock::now() + 2s;
  press_until([&] { return Clock::now() > backed_up; });
  Peer client = connect(0);
  auto answer = std::async(std::launch::async, [&] { return client.ask(kGet); });
  press_until([&] { return answer.wait_for(0s) == std::future_status::ready; });
  const auto refusal = answer.get();
  ASSERT_EQ(outcome(refusal), "over_cap");
  EXPECT_THAT(refusal->head.find("Connection"), testing::Pointee(std::string("close")));
}

TEST_F(FrozenApplication, GetsNoMoreThanTheCapAfterRequestsHaveTimedOut) {
  pile_up("[gateway]\napplication_timeout_s = 1\n");
  expect_cap_kept_on_waking();
}

TEST_F(FrozenApplication, GetsNoMoreThanTheCapAfterAWorkerHasDied) {
  pile_up();
  for (const pid_t worker : gateways[0]->front.crew().pids()) kill(worker, SIGKILL);
  ASSERT_TRUE(run_until(nodes, [&] {
    return gateways[0]->front.crew().connections() == 0 && gateways[0]->front.crew().has_room();
  }));
  expect_cap_kept_on_waking();
}

TEST_F(FrozenApplication, GetsNoMoreThanTheCapAfterItsGatewayHasRestarted) {
  pile_up();
  gateways[0].reset();
  gateways[0] = std::make_unique<Gateway>(mesh->directories("gateway-0"));
  nodes[0] = &gateways[0]->node;
  expect_cap_kept_on_waking();
}

TEST_F(Front, ACrowdOfFloodersIsBannedButForTheProtectedOne) {
  start(200);
  std::vector<std::jthread> bots;
  std::atomic<bool> stop = false;
  for (std::uint32_t source = 1; source <= 6; ++source) {
    bots.emplace_back([&, client = connect(0, source)]() mutable {
      while (!stop && client.ask(kGet)) {
      }
    });
  }
  EXPECT_TRUE(run_until(nodes, [&] { return gateways[0]->banned.size() == 5; }));
  stop = true;
  meanwhile([&] { bots.clear(); });
  EXPECT_THAT(gateways[0]->banned, testing::Not(testing::Contains(kPartner)));
  EXPECT_THROW(connect(0, 1), Error);
  EXPECT_EQ(ask(0, kGet), "answered");
}

TEST_F(Front, UnfinishedUploadsCannotTakeAllThePermits) {
  start(16);
  const std::string upload =
      "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 9000000\r\n\r\n" + std::string(300'000, 'x');
  std::vector<Peer> uploaders;
  for (size_t count = 1; count <= 4; ++count) {
    Peer& client = uploaders.emplace_back(connect(0));
    meanwhile([&] { client.send(upload); });
    ASSERT_TRUE(run_until(nodes, [&] { return nodes[0]->status()["proxy"]["requests_in_flight"] == count; }));
  }
  EXPECT_EQ(ask(0, upload), "gateway_busy");
  EXPECT_EQ(ask(0, kGet), "answered");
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

TEST_F(Front, AtItsLimitItShutsTheDoorAndRefusesHandshakes) {
  start(1000, "[gateway]\nmax_connections = 1\n");
  const Peer client = connect(0);
  EXPECT_THROW(connect(0), Error);
  EXPECT_TRUE(run_until(nodes, [&] { return gateways[0]->room == flows::Room(); }));
}

TEST(Resolution, IsReplayedForAnyBodyAndCannotAddFields) {
  const auto stored = proxy::decode_stored(proxy::encode_resolution(201, "text/plain", "done"));
  EXPECT_EQ(stored.answer->body, "done");
  EXPECT_FALSE(stored.tail);
  EXPECT_THROW(proxy::encode_resolution(200, "a\r\nSet-Cookie: b", ""), InputError);
}

}  // namespace
}  // namespace seawall::test
