// Detours between real gateways and workers. Origin 0 is the clients' home. tests/detour has the transport on
// virtual time.
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pointee;
using testing::SizeIs;

constexpr std::string_view kGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";

std::string charge(std::string_view key, std::string_view body = "5 EUR", std::string_view fields = "") {
  return fmt::format(
      "POST /charge HTTP/1.1\r\nHost: a\r\nIdempotency-Key: {}\r\n{}Content-Length: {}\r\n\r\n{}", key,
      fields, body.size(), body);
}

std::string noise(size_t bytes) {
  Random random(bytes);
  std::string text(bytes, 0);
  for (char& letter : text) letter = static_cast<char>('g' + random.below(20));
  return text;
}

class Detours : public Origins {
 protected:
  void pause() {
    const Instant end = Clock::now() + 50ms;
    run_until(nodes, [&] { return Clock::now() > end; });
  }

  void start_without_application(const std::string& extra_toml = "") {
    start_apart(1000, extra_toml);
    application.stop();
  }

  void handle_elsewhere(const Application::Handler& handler) {
    for (Application& one : elsewhere) one.handle(handler);
  }

  std::vector<Answer> guests() {
    std::vector<Answer> all = elsewhere[0].receipts();
    std::ranges::move(elsewhere[1].receipts(), std::back_inserter(all));
    // A shard that has passed on 20 bodies has the application tried for reuse.
    std::erase_if(all, [](const Answer& request) { return request.head.method == "OPTIONS"; });
    return all;
  }

  /// Sends a charge, and a second behind it, that the host's application takes and never answers. Returns
  /// the host.
  int strand(Peer& client) {
    handle_elsewhere([](Peer&, const Answer&) { return true; });
    client.send(charge("first") + charge("behind"));
    EXPECT_TRUE(run_until(nodes, [&] { return !guests().empty(); }));
    handle_elsewhere([](Peer& peer, const Answer&) { return peer.send(answer_text(200, "paid")); });
    return elsewhere[0].receipts().empty() ? 2 : 1;
  }

  void expect_doubt_and_an_end(Peer& client) {
    EXPECT_EQ(outcome(meanwhile([&] { return client.read_answer("POST"); })), "outcome_unknown");
    EXPECT_EQ(meanwhile([&] { return client.read_to_end(); }), proxy::Io::closed);
    EXPECT_THAT(guests(), SizeIs(1));
  }

  std::uint64_t count(int gateway, const char* what) {
    return gateways[gateway]->node.status()["detours"][what];
  }
};

TEST_F(Detours, OneServiceLeavesAndAnotherStays) {
  Application shop;
  start_apart(1000, "", [&](std::string& text) {
    replace_first(text, "port = 80 }", "port = 80 }, { name = 'shop', address = '203.0.113.2', port = 80 }");
    for (int origin = 0; origin < 3; ++origin)
      replace_first(text, "{ api = [", fmt::format("{{ shop = ['{}'], api = [", shop.endpoint().to_string()));
  });
  Peer payer = connect(0);
  auto [shopper, socket] = connected_pair();
  gateways[0]->hand_over(socket, 0, 1);
  ASSERT_EQ(outcome(meanwhile([&] { return payer.ask(charge("before")); })), "answered");

  // From before the health check has noticed until after.
  application.stop();
  size_t rounds = 0;
  for (int after = 0; after < 5; after += gateways[0]->room.closed_services.empty() ? 0 : 1) {
    ASSERT_EQ(outcome(meanwhile([&] { return payer.ask(charge(std::to_string(++rounds))); })), "answered");
    ASSERT_EQ(outcome(meanwhile([&] { return shopper.ask(kGet); })), "answered");
    pause();
  }
  EXPECT_THAT(guests(), SizeIs(rounds));
  EXPECT_THAT(shop.receipts(), SizeIs(rounds));
  EXPECT_TRUE(run_until(nodes, [&] { return count(0, "sent") == rounds; }));
  EXPECT_TRUE(run_until(nodes, [&] { return count(1, "guests") + count(2, "guests") == rounds; }));
}

TEST_F(Detours, AnOriginThatAsksForClientsAgainServesThemItself) {
  start_apart(1000, "[gateway.service.api]\nhealth_path = '/up'\n");
  for (const int status : {500, 200}) {
    application.handle(
        [status](Peer& peer, const Answer&) { return peer.send(answer_text(status, "home")); });
    ASSERT_TRUE(run_until(nodes, [&] { return (gateways[0]->room.wanted > 0) == (status == 200); }));
  }
  EXPECT_EQ(fetch(0, kGet).value().body, "home");
}

TEST_F(Detours, ARequestThatItsHostRefusesHasASecondTry) {
  start_without_application();
  elsewhere[0].stop();  // its gateway goes on offering room until two health checks have failed
  Peer client = connect(0);
  constexpr size_t kRequests = 20;
  for (size_t number = 0; number < kRequests; ++number)
    ASSERT_EQ(outcome(meanwhile([&] { return client.ask(charge(std::to_string(number))); })), "answered");
  EXPECT_THAT(guests(), SizeIs(kRequests));
}

TEST_F(Detours, TheHostsApplicationGetsWhatTheHomesWouldHave) {
  const Identity server("a");
  const Identity merchant("merchant");
  const TempDirectory folder;
  write_file(folder.path() / "server.pem", server.certificate);
  write_file(folder.path() / "server.key", server.key);
  write_file(folder.path() / "ca.pem", merchant.certificate);
  start_apart(1000, "", [&](std::string& text) {
    replace_first(text, "port = 80",
                  fmt::format("port = 443, certificate = '{0}/server.pem', key = '{0}/server.key', "
                              "client_ca = '{0}/ca.pem'",
                              folder.path().string()));
  });
  const std::string fields = "X-Forwarded-For: 192.0.2.66\r\nClient-Cert-Subject: CN=forged\r\n";
  Peer client = connect(0, 77);
  ASSERT_TRUE(meanwhile([&] { return client.connect_tls(&merchant); }));
  const auto pay = [&](std::string_view key) {
    return outcome(meanwhile([&] { return client.ask(charge(key, "5 EUR", fields)); }));
  };
  ASSERT_EQ(pay("k1"), "answered");
  application.stop();
  ASSERT_EQ(pay("k2"), "answered");
  EXPECT_EQ(pay("k1"), "replayed");
  EXPECT_EQ(pay("k2"), "replayed");

  const auto text_of = [](Answer request) {
    request.head.remove("Idempotency-Key");
    request.head.remove("Via");
    request.head.remove("Seawall-Request-Id");
    std::string text;
    write_head(text, request.head, {});
    return text + request.body;
  };
  ASSERT_THAT(guests(), SizeIs(1));
  EXPECT_EQ(guests()[0].head.count("Via"), 2);
  EXPECT_EQ(text_of(guests()[0]), text_of(application.receipts().at(0)));
  EXPECT_THAT(text_of(guests()[0]), HasSubstr("X-Forwarded-For: 198.51.100.77\r\n"));
  EXPECT_THAT(text_of(guests()[0]), HasSubstr("Client-Cert-Subject: CN=merchant\r\n"));
}

TEST_F(Detours, TheGatewaysOwnFieldsDoNotCountAgainstTheLimit) {
  std::string fields;
  for (size_t i = 1; i < proxy::kMaxFields; ++i) fields += fmt::format("F{}: x\r\n", i);
  for (Application& one : elsewhere) {
    one.handle_raw([fields](Peer& peer) {
      while (peer.receive() == proxy::Io::done) peer.send(answer_text(200, "", fields));
    });
  }
  start_without_application();
  Peer client = connect(0);
  client.send("GET / HTTP/1.1\r\nHost: a\r\n" + fields + "\r\n");
  meanwhile([&] { return client.receive(); });
  EXPECT_THAT(std::string(client.input.view()), testing::StartsWith("HTTP/1.1 200"));
}

TEST_F(Detours, APipelineKeepsItsOrderAcrossOrigins) {
  // The home has room for only some of it.
  start_apart(1000, "", [](std::string& text) { replace_first(text, "cap_rps = 1000", "cap_rps = 10"); });
  std::mutex mutex;
  std::vector<std::string> order;
  const Application::Handler note = [&](Peer& peer, const Answer& request) {
    const std::scoped_lock lock(mutex);
    order.push_back(request.body);
    return peer.send(answer_text(200, request.body));
  };
  handle_elsewhere(note);
  application.handle(note);
  std::vector<std::string> sent;
  std::string pipeline;
  for (int i = 0; i < 40; ++i) pipeline += charge(sent.emplace_back(std::to_string(i)), std::to_string(i));
  Peer client = connect(0);
  client.send(pipeline);
  for (const std::string& body : sent) {
    const auto answer = meanwhile([&] { return client.read_answer("POST"); });
    ASSERT_EQ(outcome(answer), "answered") << body;
    EXPECT_EQ(answer->body, body);
  }
  EXPECT_EQ(order, sent);
  EXPECT_THAT(application.receipts(), testing::Not(IsEmpty()));
  EXPECT_THAT(guests(), testing::Not(IsEmpty()));
}

TEST_F(Detours, GuestsCountUnderTheHostsCapAndTheRestAreRefused) {
  constexpr size_t kCap = 10;
  start_apart(kCap);
  application.stop();
  std::mutex mutex;
  std::array<std::vector<Instant>, 2> times;
  for (size_t i = 0; i < 2; ++i) {
    elsewhere[i].handle([&, i](Peer& peer, const Answer&) {
      const std::scoped_lock lock(mutex);
      times[i].push_back(Clock::now());
      return peer.send(answer_text(200, ""));
    });
  }
  std::vector<Peer> clients;
  for (std::uint32_t i = 0; i < 10 * kCap; ++i) clients.emplace_back(connect(0, i << 8)).send(kGet);
  size_t answered = 0;
  for (Peer& client : clients) {
    const auto answer = meanwhile([&] { return client.read_answer(); });
    ASSERT_TRUE(answer);
    if (answer->head.status == 200) ++answered;
    if (answer->head.status != 200) EXPECT_THAT(answer->head.find("Retry-After"), Pointee(std::string("1")));
  }
  EXPECT_THAT(guests(), SizeIs(answered));
  EXPECT_GT(answered, kCap);
  EXPECT_LT(answered, clients.size());
  for (const auto& one : times) {
    for (size_t i = kCap; i < one.size(); ++i) EXPECT_GT(one[i] - one[i - kCap], 1s);
  }
}

TEST_F(Detours, AHostsShardThatDiesLeavesTheOutcomeUnknown) {
  start_without_application();
  Peer client = connect(0);
  gateways[strand(client)]->signal_shards(SIGKILL);
  expect_doubt_and_an_end(client);
  EXPECT_TRUE(run_until(nodes, [&] { return count(0, "lost") == 1; }));
  EXPECT_EQ(ask(elsewhere[0].receipts().empty() ? 1 : 2, charge("first")), "key_outcome_lost");
  EXPECT_THAT(guests(), SizeIs(1));
}

TEST_F(Detours, AnAnswerThatIsLostOnTheWayHomeIsReplayed) {
  start_without_application();
  std::atomic<bool> may_answer = false;
  handle_elsewhere([&](Peer& peer, const Answer&) {
    return eventually([&] { return may_answer.load(); }) && peer.send(answer_text(200, "paid"));
  });
  Peer client = connect(0);
  client.send(charge("first") + charge("behind"));
  ASSERT_TRUE(run_until(nodes, [&] { return !guests().empty(); }));
  const int host = elsewhere[0].receipts().empty() ? 2 : 1;
  const std::vector<node::Node*> all = nodes;
  std::erase(nodes, &gateways[host]->node);  // which freezes its supervisor
  gateways[host]->signal_shards(SIGSTOP);
  may_answer = true;
  expect_doubt_and_an_end(client);

  nodes = all;
  gateways[host]->signal_shards(SIGCONT);
  std::optional<Answer> again;
  for (const Instant end = Clock::now() + 30s; outcome(again) != "replayed" && Clock::now() < end;)
    again = fetch(0, charge("first"));
  ASSERT_EQ(outcome(again), "replayed");
  EXPECT_EQ(again->body, "paid");
  EXPECT_THAT(guests(), SizeIs(1));
}

TEST_F(Detours, AFrozenOriginGetsNoMoreGuests) {
  start_without_application();
  std::erase(nodes, &gateways[1]->node);
  ASSERT_TRUE(
      run_until(nodes, [&] { return !nodes[0]->mesh().find_peer(gateways[1]->node.self().id)->reachable; }));
  for (int i = 0; i < 20; ++i) EXPECT_EQ(ask(0, charge(std::to_string(i))), "answered");
  EXPECT_THAT(elsewhere[1].receipts(), SizeIs(20));
}

TEST_F(Detours, TheRepeatOfALostRequestGoesToTheOriginThatHadIt) {
  start_apart(1000, "[gateway.service.api]\nrepeat_lost = true\n");
  elsewhere[0].handle([](Peer&, const Answer&) { return false; });
  for (const char* key : {"direct", "by two hops"}) ASSERT_EQ(ask(1, charge(key)), "outcome_unknown");
  elsewhere[0].handle([](Peer& peer, const Answer&) { return peer.send(answer_text(200, "paid")); });
  EXPECT_EQ(ask(0, charge("direct")), "answered");
  EXPECT_EQ(ask(2, charge("direct")), "replayed");
  application.stop();
  EXPECT_EQ(ask(0, charge("by two hops")), "answered");
  EXPECT_THAT(elsewhere[0].receipts(), SizeIs(4));
  EXPECT_THAT(elsewhere[1].receipts(), IsEmpty());
  EXPECT_THAT(application.receipts(), IsEmpty());
}

TEST_F(Detours, LongBodiesPassBothWaysAndAddressesAreHidden) {
  start_without_application("[gateway]\nhidden_addresses = ['10.20.0.9']\n");
  const std::string body = noise(10 << 20);
  handle_elsewhere([](Peer& peer, const Answer& request) {
    return peer.send(answer_text(200, request.body, "Location: http://10.20.0.9/\r\n"));
  });
  Peer client = connect(0);
  const auto answer = meanwhile([&] { return client.ask(charge("k", body)); });
  ASSERT_EQ(outcome(answer), "answered");
  EXPECT_TRUE(answer->body == body);
  EXPECT_THAT(answer->head.find("Location"), Pointee(testing::Not(HasSubstr("10.20.0.9"))));
  EXPECT_THAT(answer->head.find("Seawall-Replaced"), Pointee(std::string("true")));
  EXPECT_EQ(outcome(meanwhile([&] { return client.ask(kGet); })), "answered");
}

TEST_F(Detours, ASuccessIsWithheldIfItsBodyIsNeverDelivered) {
  start_without_application();
  for (Application& one : elsewhere) {
    one.handle_raw([](Peer& peer) {
      peer.receive();
      peer.send(answer_text(202, "accepted"));
      peer.reset();
    });
  }
  EXPECT_EQ(outcome(fetch(0, charge("batch", noise(900'000)).substr(0, 400'000))), "outcome_unknown");
}

TEST_F(Detours, AStreamFlowsAndACutOneDoesNotLookWhole) {
  start_without_application();
  std::atomic<bool> was_seen = false;
  handle_elsewhere([&](Peer& peer, const Answer&) {
    peer.send(
        "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n"
        "Transfer-Encoding: chunked\r\n\r\nb\r\ndata: one\n\n\r\n");
    eventually([&] { return was_seen.load(); });
    return false;
  });
  Peer client = connect(0);
  client.send(kGet);
  meanwhile([&] {
    while (client.input.view().find("data: one") == std::string::npos &&
           client.receive() == proxy::Io::done) {
    }
    was_seen = true;
    return client.read_to_end();
  });
  EXPECT_THAT(std::string(client.input.view()),
              testing::AllOf(testing::StartsWith("HTTP/1.1 103"), testing::EndsWith("data: one\n\n\r\n")));
}

TEST_F(Detours, AWebSocketIsCarried) {
  start_without_application();
  constexpr std::string_view kFrame = "\x82\x02hi";
  handle_elsewhere([&](Peer& peer, const Answer&) {
    peer.send("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n");
    while (peer.input.view().size() < kFrame.size() && peer.receive() == proxy::Io::done) continue;
    peer.send(peer.input.view());
    return false;
  });
  Peer client = connect(0);
  meanwhile([&] {
    client.send("GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n");
    while (!client.input.view().ends_with("\r\n\r\n") && client.receive() == proxy::Io::done) continue;
    client.send(kFrame);
    return client.read_to_end();
  });
  EXPECT_THAT(std::string(client.input.view()),
              testing::AllOf(testing::StartsWith("HTTP/1.1 101"), HasSubstr("Upgrade: websocket"),
                             testing::EndsWith(std::string(kFrame))));
}

TEST_F(Detours, ADrainWaitsForItsGuests) {
  start_without_application();
  Peer client = connect(0);
  const int host = strand(client);
  bool drained = false;
  gateways[host]->supervisor.drain([&] { drained = true; });
  EXPECT_FALSE(run_until(nodes, [&] { return drained; }, 3s));
  elsewhere[host - 1].stop();
  EXPECT_TRUE(run_until(nodes, [&] { return drained; }));
}

}  // namespace
}  // namespace seawall::test
