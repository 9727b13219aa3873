// What a gateway's shards must be to each other and to their supervisor.
#include <fstream>

#include "proxy/descriptor_budget.hpp"
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;

constexpr std::string_view kGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";

std::string charge(std::string_view key, std::string_view path = "/charge") {
  return fmt::format("POST {} HTTP/1.1\r\nHost: a\r\nIdempotency-Key: {}\r\nContent-Length: 0\r\n\r\n", path,
                     key);
}

/// A value from /proc/PID/status.
std::string process_status(pid_t pid, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  std::string value;
  for (std::string word; file >> word;) {
    if (word == name) file >> value;
  }
  return value;
}

std::string scrape(node::Node& node) {
  std::string text;
  node.api().dispatch({.method = "GET", .path = "/metrics"},
                      [&](const http::Response& response) { text = response.body; });
  return text;
}

class Shards : public Origins {
 protected:
  void start_alone(int cap_rps, int shards, std::string_view settings = "") {
    mesh.emplace(MeshShape{.cap_rps = cap_rps,
                           .application = application.endpoint().to_string(),
                           .extra_toml = fmt::format("[gateway]\nworkers = {}\n{}", shards, settings)});
    start_gateways(1);
  }

  void never_answer(const std::string& path) {
    application.handle([path](Peer& peer, const Answer& request) {
      return request.head.target == path || peer.send(answer_text(200, ""));
    });
  }

  std::string ask_on(Peer& client, std::string_view request) {
    return outcome(meanwhile([&] { return client.ask(request); }));
  }

  ipc::ShardPool& shards() { return gateways[0]->supervisor.shards(); }
};

class LostShard : public Shards, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, LostShard, testing::Values(SIGKILL, SIGSTOP),
                         [](const auto& test) { return test.param == SIGKILL ? "killed" : "frozen"; });

TEST_P(LostShard, CostsOnlyItsOwnConnectionsAndIsReplaced) {
  start();
  never_answer("/slow");
  Peer doomed = connect(0, 0, 0);
  Peer waiting = connect(0, 0, 1);
  Peer spared = connect(0, 0, 1);
  ASSERT_EQ(ask_on(spared, charge("before")), "answered");
  doomed.send(charge("lost", "/slow"));
  waiting.send(charge("running", "/slow"));
  ASSERT_TRUE(run_until(nodes, [&] { return application.receipts().size() == 3; }));

  const pid_t other = shards().pid(1);
  kill(shards().pid(0), GetParam());
  size_t keys = 0;
  while (shards().deaths() == 0 || shards().ready_count() < shards().size()) {
    ASSERT_EQ(ask_on(spared, charge(std::to_string(++keys))), "answered");
    run_until(nodes, [] { return false; }, 50ms);
  }
  EXPECT_FALSE(doomed.read_answer());
  EXPECT_EQ(shards().pid(1), other);
  EXPECT_EQ(shards().deaths(), 1);

  for (const int gateway : {0, 0, 1}) EXPECT_EQ(ask(gateway, charge("lost", "/slow")), "key_outcome_lost");
  for (const int gateway : {0, 1}) {
    Peer client = connect(gateway, 0, 0);
    EXPECT_EQ(ask_on(client, charge("running", "/slow")), "key_running");
  }
  Peer newcomer = connect(0, 0, 0);
  EXPECT_EQ(ask_on(newcomer, charge("before")), "replayed");
  EXPECT_EQ(ask_on(newcomer, charge("after")), "answered");
  EXPECT_EQ(application.receipts().size(), 4 + keys);
  EXPECT_TRUE(run_until(nodes, [&] { return nodes[1]->status()["ledger"]["lost_outcomes"] == 1; }));
}

TEST_F(Shards, ServeKeyedRequestsWhileTheSupervisorsStandStill) {
  start();
  Peer client = connect(0);
  ASSERT_EQ(ask_on(client, charge("first")), "answered");
  // No node's loop runs from here on.
  for (const char* key : {"a", "b", "c"}) EXPECT_EQ(outcome(client.ask(charge(key))), "answered");
}

TEST_F(Shards, HoldNoCapability) {
  start_alone(1000, 2);
  for (size_t index = 0; index < shards().size(); ++index) {
    EXPECT_EQ(process_status(shards().pid(index), "CapPrm:"), "0000000000000000");
    EXPECT_EQ(process_status(shards().pid(index), "NoNewPrivs:"), "1");
  }
}

TEST_F(Shards, OneOfManyCanUseTheWholeOfASmallCap) {
  constexpr size_t kCap = 30;
  start_alone(kCap, 12);
  Peer client = connect(0, 6, 7);
  for (size_t i = 0; i < kCap; ++i) ASSERT_EQ(ask_on(client, kGet), "answered");
  ASSERT_TRUE(run_until(nodes, [&] { return nodes[0]->status()["cap"]["granted"] == kCap; }));
  const std::string metrics = scrape(*nodes[0]);
  EXPECT_THAT(metrics, testing::HasSubstr("\nseawall_cap_waits_total 0\n"));
}

TEST_F(Shards, HaveNoRoomAtTheirSharedLimitUntilAConnectionCloses) {
  start_alone(1000, 2, "max_connections = 1\n");
  Peer client = try_connect(0, 6).value();  // the partner, who is never evicted
  ASSERT_EQ(ask_on(client, kGet), "answered");
  for (const std::uint32_t source : {2, 3}) EXPECT_FALSE(try_connect(0, source));
  client.close();
  EXPECT_TRUE(run_until(nodes, [&] { return try_connect(0, 2).has_value(); }));
}

TEST_F(Shards, CountsAreSummedAndOutliveTheirShard) {
  start_alone(1000, 3);
  std::vector<Peer> clients;
  for (size_t index = 0; index < 3; ++index)
    ASSERT_EQ(ask_on(clients.emplace_back(connect(0, 0, index)), charge(std::to_string(index))), "answered");
  const auto shows = [&](int connections) {
    const std::string metrics = scrape(*nodes[0]);
    return std::ranges::all_of(std::array<std::string, 4>{fmt::format("proxy_connections {}", connections),
                                                          "proxy_answers_total{status=\"2xx\"} 3",
                                                          "ledger_claims_total{verdict=\"proceed\"} 3",
                                                          "cap_requests_total{outcome=\"granted\"} 3"},
                               [&](const std::string& line) {
                                 return metrics.find("\nseawall_" + line + "\n") != std::string::npos;
                               });
  };
  EXPECT_TRUE(run_until(nodes, [&] { return shows(3); })) << scrape(*nodes[0]);
  kill(shards().pid(2), SIGKILL);
  EXPECT_TRUE(run_until(nodes, [&] { return shows(2); })) << scrape(*nodes[0]);
}

TEST_F(Shards, AReloadReachesEveryShardAndItsSuccessor) {
  start_alone(1000, 2);
  Peer open = connect(0, 0, 0);
  ASSERT_EQ(ask_on(open, kGet), "answered");
  const Path description = nodes[0]->directories().config / "mesh.toml";
  std::string text = read_file(description);
  replace_first(text, application.endpoint().to_string(), elsewhere[0].endpoint().to_string());
  write_file(description, text);
  int status = 0;
  nodes[0]->api().dispatch({.method = "POST", .path = "/v1/reload", .may_write = true},
                           [&](const http::Response& response) { status = response.status; });
  ASSERT_TRUE(run_until(nodes, [&] { return status == 200; }));
  kill(shards().pid(1), SIGKILL);
  ASSERT_TRUE(run_until(nodes, [&] { return shards().deaths() == 1 && shards().ready_count() == 2; }));
  Peer newcomer = connect(0, 0, 1);
  EXPECT_EQ(ask_on(open, kGet), "answered");
  EXPECT_EQ(ask_on(newcomer, kGet), "answered");
  EXPECT_EQ(elsewhere[0].receipts().size(), 2);
}

TEST_F(Shards, AnIdleOneSeldomWakes) {
  start_alone(1000, 2);
  {
    Peer client = connect(0, 0, 0);
    ASSERT_EQ(ask_on(client, charge("once")), "answered");
  }
  const auto wakeups = [&] { return std::stoi(process_status(shards().pid(0), "voluntary_ctxt_switches:")); };
  EXPECT_TRUE(run_until(nodes, [&] {
    const int before = wakeups();
    run_until(nodes, [] { return false; }, 2s);
    return wakeups() - before <= 6;
  }));
}

TEST(ShardsNeeded, AreEnoughForTheWorkersAndTheConnections) {
  const size_t each = proxy::DescriptorBudget::of_this_process().connections;
  config::GatewaySettings settings;
  settings.workers = 5;
  settings.max_connections = each;
  EXPECT_EQ(gateway::shards_needed(settings), 5);
  settings.max_connections = 10 * each;
  EXPECT_EQ(gateway::shards_needed(settings, 32), 11);
}

TEST(ShardsNeeded, LeaveCoresForTheSupervisorButStillHoldTheConnections) {
  const auto budget = proxy::DescriptorBudget::of_this_process();
  config::GatewaySettings settings;
  settings.max_connections = 10 * budget.connections;
  EXPECT_EQ(gateway::shards_needed(settings, 12), 9);
  EXPECT_EQ(gateway::shards_needed(settings, 8), 6);
  EXPECT_GT(gateway::shards_needed(settings, 1) * budget.max_connections(), settings.max_connections);
  settings.workers = 8;
  EXPECT_EQ(gateway::shards_needed(settings, 8), 8);
}

}  // namespace
}  // namespace seawall::test
