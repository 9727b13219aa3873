// Passthrough and shared addresses, under the real cap.
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using proxy::Io;

class Services : public Origins {
 protected:
  /// Adds the service "more" at the address of "api". `applications` are its own at each origin.
  void start_with(const std::string& keys, const std::string& settings,
                  const std::array<std::string, 3>& applications) {
    start_apart(1000, settings, [&](std::string& text) {
      replace_first(text, "port = 80 }",
                    "port = 80 }, { name = 'more', address = '203.0.113.1', " + keys + " }");
      for (const std::string& one : applications)
        replace_first(text, "{ api =", "{ more = '" + one + "', api =");
    });
  }

  void start_passthrough(const std::string& settings) {
    second.handle_raw([](Peer& peer) {
      peer.send("!");
      while (peer.receive() == Io::done) peer.send(std::exchange(peer.input, {}).view());
    });
    const std::string named = fmt::format("localhost:{}", second.endpoint().port);
    start_with("port = 22, protocol = 'tcp'", settings, {named, named, named});
    ASSERT_TRUE(run_until(nodes, [&] { return gateways[0]->room.closed_services.empty(); }));
  }

  /// Nothing if it was reset instead of greeted.
  std::optional<Peer> pass(std::uint32_t source) {
    auto [client, socket] = connected_pair();
    gateways[0]->hand_over(std::exchange(socket, {}), source, 1, 0);
    Peer& peer = client;
    return meanwhile([&] { return peer.receive(); }) == Io::done ? std::optional(std::move(peer))
                                                                 : std::nullopt;
  }

  Application second;
};

TEST_F(Services, OneSourceCannotTakeAllOfAPassthroughsConnections) {
  start_passthrough("[gateway.service.more]\nmax_connections = 20\n");
  std::vector<Peer> open;
  while (auto peer = open.size() <= 20 ? pass(1) : std::nullopt) open.push_back(std::move(*peer));
  EXPECT_THAT(open.size(), testing::AllOf(testing::Ge(10), testing::Lt(20)));
  for (std::uint32_t source = 10; auto peer = open.size() <= 20 ? pass(source) : std::nullopt; ++source)
    open.push_back(std::move(*peer));
  EXPECT_EQ(open.size(), 20);
  EXPECT_EQ(ask(0, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"), "answered");
  open.back().close();
  EXPECT_TRUE(eventually([&] { return pass(99).has_value(); }));
}

TEST_F(Services, APlaceStaysWithItsServiceWhenAReloadReordersThem) {
  start_passthrough(
      "[gateway.service.more]\nmax_connections = 1\n[gateway.service.api]\nmax_in_flight = 1\n");
  const Peer held = pass(1).value();
  const Path description = mesh->directories("gateway-0").config / "mesh.toml";
  std::string text = read_file(description);
  const std::string api = "{ name = 'api', address = '203.0.113.1', port = 80 }";
  replace_first(text, api + ", ", "");
  replace_first(text, "protocol = 'tcp' }", "protocol = 'tcp' }, " + api);
  write_file(description, text);
  nodes[0]->api().dispatch({.method = "POST", .path = "/v1/reload", .may_write = true},
                           [](const http::Response& response) { EXPECT_EQ(response.status, 200); });
  EXPECT_TRUE(eventually([&] {
    auto [client, socket] = connected_pair();
    gateways[0]->hand_over(std::exchange(socket, {}), 2, 1, 0);
    return outcome(meanwhile(
               [&client = client] { return client.ask("GET / HTTP/1.1\r\nHost: a\r\n\r\n"); })) == "answered";
  }));
}

TEST_F(Services, ADrainWaitsForAPassthroughThatIsInUse) {
  start_passthrough("[gateway]\ndrain_s = 2\napplication_timeout_s = 1\n");
  Peer client = pass(1).value();
  bool drained = false;
  gateways[0]->supervisor.drain([&] { drained = true; });
  for (const Instant end = Clock::now() + 6s; Clock::now() < end;)
    ASSERT_TRUE(meanwhile([&] { return client.send("?") && client.receive() == Io::done; }));
  EXPECT_FALSE(drained);
  EXPECT_TRUE(run_until(nodes, [&] { return drained; }));
}

TEST_F(Services, ANameWhoseApplicationIsDownTakesDetoursAndLeavesItsAddressOpen) {
  Application local;
  const std::string alive = second.endpoint().to_string();
  start_with("port = 80, hosts = 'more.example'", "", {local.endpoint().to_string(), alive, alive});
  local.stop();
  ASSERT_TRUE(
      run_until(nodes, [&] { return gateways[0]->node.status()["proxy"]["healthy_applications"] == 1; }));
  EXPECT_EQ(ask(0, "GET / HTTP/1.1\r\nHost: more.example\r\n\r\n"), "answered");
  EXPECT_EQ(second.receipts().size(), 1);
  EXPECT_THAT(application.receipts(), testing::IsEmpty());
  EXPECT_THAT(gateways[0]->room.closed_services, testing::IsEmpty());
}

TEST_F(Services, EachNameHasItsOwnKeys) {
  const std::string alive = second.endpoint().to_string();
  start_with("port = 80, hosts = 'more.example'", "", {alive, alive, alive});
  for (const char* expected : {"answered", "replayed"}) {
    for (const char* host : {"a", "more.example"})
      EXPECT_EQ(ask(0, fmt::format("POST / HTTP/1.1\r\nHost: {}\r\nIdempotency-Key: k\r\n\r\n", host)),
                expected);
  }
  EXPECT_EQ(second.receipts().size(), 1);
}

}  // namespace
}  // namespace seawall::test
