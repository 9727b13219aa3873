// The scenario's keys that decide what clients, bots and the application do, seen on real connections.
#include <set>

#include "bench.hpp"
#include "lab/traffic/ban_watch.hpp"
#include "lab/traffic/bots.hpp"
#include "lab/traffic/merchant.hpp"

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
  std::ranges::sort(values);
  return values.at(std::ceil(share * values.size()) - 1);
}

void send_many(Bench& bench) {
  for (size_t slot = 0; slot < 10; ++slot) bench.send(slot, 50);
  bench.settle();
}

TEST(Clients, RequestAndResponseSizesFollowTheirSpreads) {
  Bench bench(Flaw::none, {"clients.request_bytes=[1000,3000]", "clients.response_bytes=[5000,20000]"});
  send_many(bench);
  const auto request_bytes = [](const CrookedGateway::Request& request) {
    return request.body().size() + traffic::kRequestHeadBytes;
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

TEST(Application, NamesItsAddressInAShareOfAnswersInFiveWays) {
  Bench bench(Flaw::none, {"origins.leaky_share=0.2", "clients.tls=true"});
  send_many(bench);
  std::set<history::Leakiness> ways;
  for (const Receipt& receipt : bench.finish().all<Receipt>()) ways.insert(receipt.leak);
  EXPECT_EQ(ways.size(), 6);
  const auto leaky = std::ranges::count_if(bench.finish().all<Receipt>(), [](const Receipt& receipt) {
    return receipt.leak != history::Leakiness::none;
  });
  EXPECT_NEAR(leaky, 100, 30);
  EXPECT_EQ(bench.finish().all<history::Leak>().size(), leaky);  // those in gzip too
  EXPECT_EQ(bench.judge().answered, 1);
}

TEST(Application, LookAlikesNameNoOriginAndArriveWhole) {
  Bench bench(Flaw::none, {"origins.look_alike_share=1"});
  send_many(bench);
  std::set<int> statuses;
  for (const Attempt& attempt : bench.finish().all<Attempt>()) statuses.insert(attempt.status);
  EXPECT_THAT(statuses, testing::ElementsAre(200, 302, 402));
  EXPECT_THAT(bench.finish().all<Receipt>(), Each(Field(&Receipt::look_alike, true)));
  EXPECT_THAT(bench.finish().all<Attempt>(), Each(Field(&Attempt::fields_intact, true)));
  EXPECT_THAT(violations(bench.judge()), testing::IsEmpty());
  EXPECT_EQ(bench.judge().answered, 1);
}

TEST(Application, DeclinesAShareOfAttemptsWhichClientsRetry) {
  Bench bench(Flaw::none, {"origins.declined_share=0.5", "clients.retries=1"});
  bench.send(0, 40);
  std::set<std::uint64_t> declined;
  std::set<std::uint64_t> retried;
  for (const Receipt& receipt : bench.finish().all<Receipt>()) {
    EXPECT_EQ(receipt.declined, receipt.status == 429);
    if (receipt.attempt == 1) retried.insert(receipt.request);
    if (receipt.attempt == 0 && receipt.declined) declined.insert(receipt.request);
  }
  EXPECT_NEAR(declined.size(), 20, 10);
  EXPECT_EQ(retried, declined);
}

TEST(Clients, BorrowersSendAnothersKeyAndBodyUnderTheirOwnCredentials) {
  Bench bench(Flaw::none, {"clients.borrowing_share=1", "clients.nat_share=0"});
  for (size_t slot = 0; slot < 2; ++slot) {
    bench.send(slot);
    bench.settle();
  }
  const std::vector<CrookedGateway::Request> requests = bench.gateway->requests();
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[2]["Idempotency-Key"], requests[1]["Idempotency-Key"]);
  EXPECT_EQ(requests[2].body(), requests[1].body());
  const auto credentials = [](const CrookedGateway::Request& request) {
    return std::string(request["Authorization"])
        .append(request["Signature"])
        .append(request["Payment-Account"]);
  };
  EXPECT_NE(credentials(requests[2]), credentials(requests[1]));
  const history::Request& borrowed = bench.finish().all<history::Request>().back();
  EXPECT_EQ(borrowed.purpose, history::Purpose::borrowed);
  EXPECT_EQ(borrowed.lender, 2);
  EXPECT_EQ(bench.finish().all<Receipt>().back().request, borrowed.id);
}

/// Sends a second's requests on a clock of its own, and counts the connections.
size_t pool_size(bool waits_for_answers) {
  Bench bench(Flaw::none, {"merchants.count=1"});
  traffic::Merchant merchant({.rps = 40, .rps_per_connection = 10}, bench.population.merchants()[0],
                             {1000, 100}, Random(1), bench.clients());
  const Instant zero = Clock::now();
  for (int step = 1; step <= 1000; ++step) {
    merchant.advance(zero, step / 1000.0);
    if (waits_for_answers) bench.settle();
  }
  const history::History& history = bench.finish();
  EXPECT_NEAR(history.all<Receipt>().size(), 40, 15);
  EXPECT_THAT(history.all<history::Request>(), Each(Field(&history::Request::merchant, true)));
  for (const history::Connection& connection : history.all<history::Connection>())
    EXPECT_EQ(connection.client.address, bench.population.merchants()[0].address);
  if (!waits_for_answers) EXPECT_THAT(history.all<Attempt>(), Each(Field(&Attempt::position, 0)));
  return history.all<history::Connection>().size();
}

TEST(Merchants, KeepTheirPoolsFirstSizeUntilAllOfItIsBusy) {
  EXPECT_EQ(pool_size(true), 4);
  EXPECT_GT(pool_size(false), 25);
}

TEST(Merchants, ThatAreSteadyUseEachConnectionInTurnAndOpenNoMore) {
  Bench bench(Flaw::none, {"merchants.count=1"});
  traffic::Merchant merchant({.rps = 40, .rps_per_connection = 10, .steady = true},
                             bench.population.merchants()[0], {1000, 100}, Random(1), bench.clients());
  merchant.advance(Clock::now(), 1);
  const history::History& history = bench.finish();
  std::map<std::uint64_t, int> requests;
  for (const Attempt& attempt : history.all<Attempt>()) ++requests[attempt.connection];
  EXPECT_EQ(requests.size(), 4);
  for (const auto& [connection, count] : requests) EXPECT_NEAR(count, 10, 1);
}

TEST(BanWatch, RecordsEachSourceThatOthersListedOnce) {
  Bench bench;
  traffic::BanWatch watch(
      [](const std::string& path, const http::Query& query) -> http::Response {
        if (path == "/v1/rules/lists") return {.body = R"({"lists": {"lab": 9, "abusers": 2}})"};
        EXPECT_EQ(query.at("list"), "abusers");
        return {.body = R"({"rules": [{"rule": "drop 240.0.0.1"}, {"rule": "allow 240.0.0.2"}]})"};
      },
      bench.recorder);
  watch.look();
  watch.look();
  EXPECT_THAT(
      bench.finish().all<history::Bans>(),
      testing::ElementsAre(Field(&history::Bans::sources, testing::ElementsAre(*Prefix::parse("240.0.0.1"))),
                           Field(&history::Bans::sources, testing::IsEmpty())));
}

/// Runs an attack of five bots a second for 2 s, on a clock of its own, and then until `done`.
struct BotsOnBench {
  explicit BotsOnBench(const std::string& behaviour, bool tls = false)
      : bench(Flaw::none, {"attack.connections_per_s=1", "attack.start_s=0", "attack.ramp_s=0",
                           "attack.bot_behaviour=" + behaviour, fmt::format("clients.tls={}", tls)}) {
    bots.emplace(bench.scenario.attacks[0], bench.scenario.clients, 5, bench.population.bots(0), 100,
                 Random(1), *bench.dialer, bench.recorder);
    bench.on_packet = [this](ByteView, const packet::TcpPacket& tcp) {
      if (tcp.destination_port != bench.stage.service.port) {
        if (!tcp.payload.empty()) answered.insert({tcp.ip.destination.v4(), tcp.destination_port});
        return;
      }
      if ((tcp.flags & (packet::kFin | packet::kRst)) != 0)
        closed.insert({tcp.ip.source.v4(), tcp.source_port});
      if (tcp.flags == packet::kAck) handshakes.insert({tcp.ip.source.v4(), tcp.source_port});
      if (!tcp.payload.empty()) payload_sizes.push_back(tcp.payload.size());
    };
    bots->tick(2);
  }

  Bench bench;
  std::optional<traffic::Bots> bots;
  using Ends = std::set<std::pair<std::uint32_t, std::uint16_t>>;
  Ends handshakes;
  Ends answered;
  Ends closed;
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

TEST(Bots, PacedOnesUseTheirConnectionsAgain) {
  BotsOnBench attack("paced");
  const auto& bots = attack.bench.population.bots(0);
  attack.bots.emplace(attack.bench.scenario.attacks[0], attack.bench.scenario.clients, 1,
                      std::vector{bots[0]}, 100, Random(1), *attack.bench.dialer, attack.bench.recorder);
  double now_s = 0;
  attack.bench.run_until([&] {
    attack.bots->tick(now_s += 0.01);
    return attack.bench.gateway->requests().size() >= 6;
  });
  EXPECT_LT(attack.answered.size(), attack.bench.gateway->requests().size());
}

TEST(Personas, OfCopyingBotsAreDrawnLikeThoseOfClients) {
  const scenario::Clients clients{.accounts = 50};
  std::map<std::string, std::array<double, 2>> counts;
  Random random(1);
  for (std::uint32_t number = 0; number < 20'000; ++number) {
    const traffic::SourceHost host{IpAddress::from_v4(number)};
    const std::array personas{traffic::Persona::of_client(clients, host, number),
                              traffic::Persona::of_bot({}, clients, host, random)};
    for (size_t side = 0; side < personas.size(); ++side)
      ++counts[fmt::format("{} {}", personas[side].hello, personas[side].first_headers())][side];
  }
  EXPECT_EQ(counts.size(), 11);
  for (const auto& [software, count] : counts)
    EXPECT_NEAR(count[0], count[1], 6 * std::sqrt(count[0])) << software;
}

TEST(Bots, OneShotOnesCloseAfterOneRequestAndHoardersStay) {
  for (const std::string behaviour : {"one-shot", "hoard"}) {
    BotsOnBench attack(behaviour);
    attack.bench.run_until([&] { return attack.answered.size() == 10; });
    if (behaviour == "one-shot") attack.bench.run_until([&] { return attack.closed.size() == 10; });
    attack.bench.loop.run_for(100ms);
    EXPECT_EQ(attack.bench.gateway->requests().size(), 10);
    EXPECT_EQ(attack.closed.empty(), behaviour == "hoard");
  }
}

TEST(Bots, SomeOnlyMakeTlsHandshakes) {
  BotsOnBench attack("handshakes", true);
  attack.bench.run_until([&] { return attack.closed.size() == 10; });
  EXPECT_EQ(attack.answered.size(), 10);
  EXPECT_THAT(attack.bench.gateway->requests(), testing::IsEmpty());
}

TEST(Bots, SleepersBehaveForThirtyFiveSecondsAndThenFlood) {
  BotsOnBench attack("sleeper");
  attack.bench.run_until([&] { return attack.answered.size() == 10; });
  attack.bench.loop.run_for(100ms);
  EXPECT_EQ(attack.bench.gateway->requests().size(), 10);
  attack.bots->tick(35);
  attack.bench.run_until([&] { return attack.bench.gateway->requests().size() > 1000; });
}

}  // namespace
}  // namespace seawall::lab::test
