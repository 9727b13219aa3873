// The scenario's keys that decide what clients, bots and the application do, seen on real connections.
#include <set>

#include "bench.hpp"
#include "lab/checks/checks.hpp"
#include "lab/traffic/bots.hpp"

namespace seawall::lab::test {
namespace {

using history::Attempt;
using history::Ending;
using history::Receipt;
using testing::Each;
using testing::Field;

template <class Items, class ValueOf>
double percentile(const Items& items, double share, const ValueOf& value_of) {
  std::vector<double> values;
  values.reserve(items.size());
  for (const auto& item : items) values.push_back(value_of(item));
  return checks::percentile(values, share);
}

void send_many(Bench& bench) {
  for (size_t slot = 0; slot < 10; ++slot) bench.send(slot, 50);
  bench.settle();
}

TEST(Clients, RequestAndResponseSizesFollowTheirSpreads) {
  Bench bench(Flaw::none, {"clients.request_bytes=[1000,3000]", "clients.response_bytes=[5000,20000]"});
  send_many(bench);
  const auto request_bytes = [](const CrookedGateway::Request& request) {
    return request.body().size() + 230;
  };
  const auto response_bytes = [](const Attempt& attempt) { return attempt.body_bytes; };
  EXPECT_NEAR(percentile(bench.gateway->requests(), 0.5, request_bytes), 1000, 100);
  EXPECT_NEAR(percentile(bench.gateway->requests(), 0.99, request_bytes), 3000, 700);
  EXPECT_NEAR(percentile(bench.finish().all<Attempt>(), 0.5, response_bytes), 5000, 500);
  EXPECT_NEAR(percentile(bench.finish().all<Attempt>(), 0.99, response_bytes), 20'000, 5000);
}

TEST(Clients, KeyedShareSetsHowManyRequestsHaveAKey) {
  Bench bench(Flaw::none, {"clients.keyed_share=0.3"});
  send_many(bench);
  EXPECT_NEAR(std::ranges::count_if(bench.gateway->requests(),
                                    [](const auto& request) { return request.count("Idempotency-Key") > 0; }),
              150, 35);
}

TEST(Clients, AKeyedRequestIsRetriedUnchangedOnNewConnections) {
  Bench bench(Flaw::refuses, {"clients.retries=2"});
  bench.send(0);
  const std::vector<Attempt> attempts = bench.finish().all<Attempt>();
  const std::vector<CrookedGateway::Request> requests = bench.gateway->requests();
  ASSERT_EQ(attempts.size(), 3);
  for (size_t retry = 1; retry < 3; ++retry) {
    EXPECT_NE(attempts[retry].connection, attempts[retry - 1].connection);
    EXPECT_GE(attempts[retry].sent - attempts[retry - 1].at, 500ms);
    EXPECT_EQ(requests.at(retry)["Idempotency-Key"], requests[0]["Idempotency-Key"]);
    EXPECT_EQ(requests[retry].body(), requests[0].body());
  }
}

TEST(Clients, AnUnkeyedRequestIsNeverRetried) {
  Bench bench(Flaw::refuses, {"clients.retries=2", "clients.keyed_share=0"});
  bench.send(0);
  EXPECT_EQ(bench.finish().all<Attempt>().size(), 1);
}

TEST(Clients, CloseTheConnectionAfterTheirTimeout) {
  Bench bench(Flaw::never_answers, {"clients.timeout_s=1"});
  bench.send(0);
  const history::Connection connection = bench.finish().all<history::Connection>().at(0);
  EXPECT_EQ(connection.ending, Ending::timeout);
  EXPECT_GE(connection.at - connection.dialled, 1s);
  EXPECT_LT(connection.at - connection.dialled, 80s);
}

TEST(Clients, TlsHidesTheRequestFromTheWire) {
  for (const bool tls : {false, true}) {
    Bench bench(Flaw::none, {fmt::format("clients.tls={}", tls)});
    bool readable = false;
    bench.on_packet = [&](ByteView, const packet::TcpPacket& tcp) {
      readable |= as_text(tcp.payload).starts_with("POST");
    };
    bench.send(0);
    EXPECT_EQ(bench.judge().answered, 1);
    EXPECT_NE(readable, tls);
  }
}

TEST(Application, TakesItsServiceTimeAndCanBeSlowed) {
  Bench bench(Flaw::none, {"origins.service_ms=[3,9]"});
  send_many(bench);
  bench.application->set_service_time({300, 300});
  bench.send(0);
  const history::History& history = bench.finish();
  EXPECT_NEAR(percentile(history.all<Receipt>(), 0.5,
                         [](const Receipt& receipt) { return to_milliseconds(receipt.service); }),
              3, 0.3);
  EXPECT_GE(history.all<Attempt>().back().at - history.all<Attempt>().back().sent, 299ms);
}

TEST(Application, NamesItsAddressInAShareOfAnswersInThreeWays) {
  Bench bench(Flaw::none, {"origins.leaky_share=0.2", "clients.tls=true"});
  send_many(bench);
  std::set<history::Leakiness> ways;
  for (const Receipt& receipt : bench.finish().all<Receipt>()) ways.insert(receipt.leak);
  EXPECT_EQ(ways.size(), 4);
  EXPECT_NEAR(bench.finish().all<history::Leak>().size(), 100, 30);
}

/// Runs an attack of five bots a second for 2 s, on a clock of its own, and then until `done`.
struct BotsOnBench {
  explicit BotsOnBench(const std::string& behaviour)
      : bench(Flaw::none, {"attack.connections_per_s=1", "attack.start_s=0", "attack.ramp_s=0",
                           "attack.bot_behaviour=" + behaviour}) {
    bots.emplace(bench.scenario.attacks[0], 5, bench.population.bots(0), 100, Random(1), *bench.dialer,
                 bench.recorder);
    bench.on_packet = [this](ByteView, const packet::TcpPacket& tcp) {
      if (tcp.destination_port != bench.stage.service.port) return;
      if (tcp.flags == packet::kAck) handshakes.insert({tcp.ip.source, tcp.source_port});
      if (!tcp.payload.empty()) payload_sizes.push_back(tcp.payload.size());
    };
    bots->tick(2);
  }

  Bench bench;
  std::optional<traffic::Bots> bots;
  std::set<std::pair<std::uint32_t, std::uint16_t>> handshakes;
  std::vector<size_t> payload_sizes;
};

TEST(Bots, IdleOnesFinishTheHandshakeAndSendNothing) {
  BotsOnBench attack("idle");
  attack.bench.run_until([&] { return attack.handshakes.size() == 10; });
  attack.bench.loop.run_for(100ms);
  EXPECT_THAT(attack.payload_sizes, testing::IsEmpty());
}

TEST(Bots, SlowOnesSendAByteNowAndThen) {
  BotsOnBench attack("slow");
  double now_s = 2;
  attack.bench.run_until([&] {
    attack.bots->tick(now_s += 0.01);
    return attack.payload_sizes.size() >= 40;
  });
  EXPECT_THAT(attack.payload_sizes, Each(1));
  EXPECT_GT(now_s, 3);
}

TEST(Bots, BusyOnesSendRequestsAsFastAsTheyAreAnswered) {
  BotsOnBench attack("requests");
  attack.bench.run_until([&] { return attack.bench.gateway->requests().size() > 200; });
  attack.bots.reset();
  const history::History& history = attack.bench.finish();
  EXPECT_EQ(history.all<history::BotActivity>().at(0).connections, 10);
  EXPECT_THAT(history.all<Receipt>(), Each(Field(&Receipt::sender, history::Sender::bot)));
  EXPECT_EQ(attack.bench.judge().flood.bot_share_of_origin, 1);
}

}  // namespace
}  // namespace seawall::lab::test
