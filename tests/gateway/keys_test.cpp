// What clients get when they repeat a key, through real workers and a real ledger.
#include "identity/provision.hpp"
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using testing::HasSubstr;

const std::string kKey = "Idempotency-Key: order-1001\r\n";
const std::string kToken = "Authorization: Bearer t1\r\n";
const std::string kKeyAndToken = kKey + kToken;
const std::string kNotRun = "Seawall-Not-Run: true\r\n";

std::string post(std::string_view fields, std::string_view body = "5 EUR", std::string_view host = "a") {
  return fmt::format("POST /charge HTTP/1.1\r\nHost: {}\r\n{}Content-Length: {}\r\n\r\n{}", host, fields,
                     body.size(), body);
}

std::string chunked_post(std::string_view fields, std::string_view body) {
  return fmt::format(
      "POST /charge HTTP/1.1\r\nHost: a\r\n{}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n",
      fields, body.size(), body);
}

std::string key(std::string_view name) {
  return fmt::format("Idempotency-Key: {}\r\n", name);
}

class Keys : public Origins {
 protected:
  ~Keys() override { application.stop(); }

  void start_with(const std::string& settings) { start(1000, "[gateway.service.api]\n" + settings); }

  /// The application gives this answer once, and then 200.
  void answer_once(const std::string& text) {
    application.handle([text, used = std::make_shared<std::atomic<bool>>()](Peer& peer, const Answer&) {
      return peer.send(used->exchange(true) ? answer_text(200, "charged") : text);
    });
  }

  /// Each of its connections goes to the next origin.
  std::string curl(const std::vector<std::string>& options) {
    Command command{{"curl", "-q", "--silent", "--noproxy", "*", "--max-time", "30", "--data", "5 EUR",
                     "--header", "Idempotency-Key: k",
                     fmt::format("http://{}/charge", front_door.endpoint().to_string())}};
    command.arguments.insert(command.arguments.end(), options.begin(), options.end());
    return run_client(command, [this] { return static_cast<int>(connections % 3); }).output;
  }

  http::Response resolve(http::Json body) {
    body.emplace("key", "order-1001");
    std::optional<http::Response> result;
    http::Request request{.method = "POST", .path = "/v1/ledger/resolve", .body = body.dump()};
    request.may_write = true;
    gateways.back()->node.api().dispatch(request,
                                         [&](http::Response response) { result = std::move(response); });
    EXPECT_TRUE(run_until(nodes, [&] { return result.has_value(); }));
    return result.value();
  }

  std::string ask_until_settled(const std::string& request) {
    const Instant deadline = Clock::now() + 60s;
    std::string result;
    do result = ask(1, request);
    while (result == "key_running" && Clock::now() < deadline);
    return result;
  }

  [[nodiscard]] size_t runs() const { return application.receipts().size(); }
};

TEST_F(Keys, AnAnswerGoesOnlyToARepeatWithTheSameFields) {
  start();
  for (const std::string name : {"Stripe-Account", "Signature", "Authorization", "Cookie", "X-Tenant"}) {
    const std::string first = post(key(name) + name + ": A\r\n");
    ASSERT_EQ(ask(0, first), "answered");
    EXPECT_EQ(ask(1, post(key(name) + name + ": B\r\n")), "key_in_use") << name;
    EXPECT_EQ(ask(1, post(key(name))), "key_in_use") << name;
    EXPECT_EQ(ask(2, first), "replayed") << name;
  }
  EXPECT_EQ(runs(), 5);
}

TEST_F(Keys, AStrangerIsNotToldThatItsRequestWasCarriedOut) {
  start();
  ASSERT_EQ(ask(0, post(kKeyAndToken)), "answered");
  const Answer refusal = fetch(1, post(kKey + "Authorization: Bearer t2\r\n")).value();
  EXPECT_EQ(refusal.head.status, 409);
  EXPECT_THAT(refusal.body, testing::AllOf(HasSubstr("was not carried out"), HasSubstr("account_header")));
}

TEST_F(Keys, ARepeatMayDifferInTracingFramingOrderAndAddress) {
  start_with("varying_headers = ['X-Try']\n");
  ASSERT_EQ(ask(0, post(kKeyAndToken + "Accept: */*\r\ntraceparent: 1\r\nDate: Mon\r\nX-Try: 1\r\n")),
            "answered");
  const std::string repeat = chunked_post(
      "accept: */*\r\nX-B3-SpanId: 2\r\nX-Try: 2\r\nIdempotency-Key: \"order-1001\"\r\n" + kToken, "5 EUR");
  ASSERT_EQ(ask(1, repeat), "replayed");
  Peer elsewhere = connect(2, 99);
  EXPECT_EQ(outcome(meanwhile([&] { return elsewhere.ask(repeat); })), "replayed");
}

TEST_F(Keys, TheHostIsPartOfTheRequest) {
  start();
  ASSERT_EQ(ask(0, post(kKey, "5 EUR", "shop-a.example")), "answered");
  EXPECT_EQ(ask(1, post(kKey, "5 EUR", "shop-b.example")), "key_mismatch");
  EXPECT_EQ(ask(1, post(kKey, "5 EUR", "Shop-A.example:80")), "replayed");
}

TEST_F(Keys, EachAccountHasItsOwn) {
  start_with("account_header = ['Platform', 'Shop']\n");
  for (const std::string account : {"Platform: A\r\n", "Shop: A\r\n", "Shop: B\r\nPlatform: A\r\n"}) {
    EXPECT_EQ(ask(0, post(kKeyAndToken + account)), "answered") << account;
    EXPECT_EQ(ask(1, post(kKeyAndToken + account)), "replayed") << account;
    EXPECT_EQ(ask(1, post(kKey + account)), "key_answer_withheld") << account;
  }
  ASSERT_EQ(ask(0, post(kKeyAndToken)), "answered");
  EXPECT_EQ(ask(0, post(kKey)), "key_in_use");
}

TEST_F(Keys, ARetryIsKnownAtEveryStepOfAChangeOfAccountHeader) {
  start();
  const std::string original = read_file(mesh->description());
  const auto reload = [&](int gateway, const std::string& settings) {
    write_file(mesh->description(), original + "[gateway.service.api]\naccount_header = 'Shop'\n" + settings);
    identity::provision(mesh->description(), mesh->profiles());
    const std::string name = fmt::format("gateway-{}", gateway);
    return meanwhile([&] { return run({mesh->command(name, {"reload"})}); }).exit_code;
  };
  const auto charge = [](std::string_view name, const std::string& shop = "A") {
    return post(key(name) + "Shop: " + shop + "\r\n");
  };
  ASSERT_EQ(ask(0, charge("before")), "answered");
  for (const int gateway : {1, 2}) ASSERT_EQ(reload(gateway, "former_account_header = []\n"), 0);
  EXPECT_EQ(ask(1, charge("before")), "replayed");
  answer_once(answer_text(429, "no", kNotRun));
  ASSERT_EQ(fetch(1, charge("during")).value().head.status, 429);
  ASSERT_EQ(ask(1, charge("during")), "answered");
  EXPECT_EQ(ask(0, charge("during")), "replayed");

  // The key "before" is stored without its account, so it is too early to stop looking there.
  ASSERT_EQ(reload(0, "former_account_header = []\n"), 0);
  EXPECT_NE(reload(2, ""), 0);
  EXPECT_EQ(ask(2, charge("before")), "replayed");
  const http::Request force{.method = "POST", .path = "/v1/ledger/force-keys", .may_write = true};
  ASSERT_TRUE(run_until(nodes, [&, is_forced = std::make_shared<bool>()] {
    controller->node.api().dispatch(
        force, [is_forced](const http::Response& response) { *is_forced |= response.status == 200; });
    return *is_forced;
  }));
  ASSERT_EQ(ask(2, charge("before")), "replayed");  // by now it has the new roster
  ASSERT_EQ(reload(2, ""), 0);
  EXPECT_EQ(ask(2, charge("during")), "replayed");
  EXPECT_EQ(ask(2, charge("during", "B")), "answered");
  EXPECT_EQ(ask(1, charge("during", "B")), "replayed");
  EXPECT_EQ(runs(), 4);
}

TEST_F(Keys, ADeclinedRequestLeavesItsKeyUnused) {
  start();
  for (const int status : {401, 407, 421, 425}) {
    answer_once(answer_text(status, "no"));
    const std::string own_key = key(std::to_string(status));
    ASSERT_EQ(fetch(0, post(own_key + kToken)).value().head.status, status);
    const std::string refreshed = post(own_key + "Authorization: Bearer t2\r\n");
    EXPECT_EQ(ask(1, refreshed), "answered") << status;
    EXPECT_EQ(ask(2, refreshed), "replayed") << status;
  }
}

TEST_F(Keys, AnAnswerThatMayHideAChargeIsStored) {
  start();
  for (const int status : {303, 307, 308, 402, 408, 409, 429, 500, 502, 503, 504}) {
    answer_once(answer_text(status, "no", "Retry-After: 1\r\n"));
    ASSERT_EQ(ask(0, post(key(std::to_string(status)))), "answered");
    EXPECT_EQ(ask(1, post(key(std::to_string(status)))), "replayed") << status;
  }
}

TEST_F(Keys, AHeaderLeavesTheKeyUnusedWithAnyStatus) {
  start_with("declining_statuses = []\n");
  for (const int status : {200, 303, 307, 400, 429, 500, 503}) {
    answer_once(answer_text(status, "no", kNotRun));
    const std::string request = post(key(std::to_string(status)));
    EXPECT_NE(fetch(0, request).value().head.find("Seawall-Not-Run"), nullptr);
    EXPECT_EQ(fetch(1, request).value().body, "charged") << status;
    EXPECT_EQ(ask(2, request), "replayed") << status;
  }
}

TEST_F(Keys, OnlyAPlainYesInThatHeaderLeavesTheKeyUnused) {
  start();
  for (const auto& [value, repeat] :
       std::vector<std::pair<std::string, std::string>>{{"1", "answered"},
                                                        {"True", "answered"},
                                                        {"true\r\nSeawall-Not-Run: yes", "answered"},
                                                        {"false", "replayed"},
                                                        {"0", "replayed"},
                                                        {"", "replayed"},
                                                        {"undefined", "replayed"},
                                                        {"true\r\nSeawall-Not-Run: false", "replayed"}}) {
    answer_once(answer_text(429, "", "seawall-not-run: " + value + "\r\n"));
    const std::string request = post(key(std::to_string(runs())));
    ASSERT_EQ(ask(0, request), "answered");
    EXPECT_EQ(ask(1, request), repeat) << value;
  }
}

TEST_F(Keys, AServiceMayNameItsDecliningStatuses) {
  start_with("declining_statuses = [409, '502 with Retry-After']\n");
  for (const auto& [answer, repeat] : std::vector<std::pair<std::string, std::string>>{
           {answer_text(409, ""), "answered"},
           {answer_text(502, "", "Retry-After: 1\r\n"), "answered"},
           {answer_text(502, ""), "replayed"},
           {answer_text(429, ""), "replayed"}}) {
    answer_once(answer);
    const std::string request = post(key(std::to_string(runs())));
    ASSERT_EQ(ask(0, request), "answered");
    EXPECT_EQ(ask(1, request), repeat) << answer;
  }
}

TEST_F(Keys, CurlRetriesAfterA429) {
  start();
  ASSERT_EQ(ask(0, post(kKey)), "answered");
  answer_once(answer_text(429, "", kNotRun));
  EXPECT_EQ(curl({"--retry", "3"}), "charged");
}

TEST_F(Keys, CurlFollowsA307) {
  start();
  ASSERT_EQ(ask(0, post(kKey)), "answered");
  answer_once(answer_text(307, "", "Location: /v2/charge\r\nConnection: close\r\n"));
  for (int round = 0; round < 2; ++round) EXPECT_EQ(curl({"--location"}), "charged");
  EXPECT_EQ(runs(), 3);
}

TEST_F(Keys, MayBeInAnyUsualField) {
  start();
  for (const std::string name : {"PayPal-Request-Id", "X-Idempotency-Key"}) {
    const std::string request = post(fmt::format("{0}: {0}\r\n", name));
    ASSERT_EQ(ask(0, request), "answered");
    EXPECT_EQ(ask(1, request), "replayed") << name;
    EXPECT_EQ(ask(1, post(fmt::format("{0}: k\r\nConnection: {0}\r\n", name))), "bad_key") << name;
  }
}

TEST_F(Keys, MustBeSingleAndOfASensibleLength) {
  start();
  EXPECT_EQ(ask(0, post(key(std::string(255, 'k')))), "answered");
  for (const std::string& fields : {key(std::string(256, 'k')), key("\"\""), key("a") + key("b"),
                                    key("a") + "Connection: idempotency-key\r\n"})
    EXPECT_EQ(ask(0, post(fields)), "bad_key") << fields;
}

TEST_F(Keys, AServiceMayNameItsKeyFields) {
  start_with("key_headers = 'X-Request-Id'\n");
  for (const std::string expected : {"answered", "replayed"}) {
    EXPECT_EQ(ask(0, post("X-Request-Id: 1\r\n")), expected);
    EXPECT_EQ(ask(0, post(kKey)), "answered");
  }
}

TEST_F(Keys, AServiceMayDoWithoutTheLedger) {
  start_with("ledger = false\n");
  for (const std::string& fields : {kKey, kKey, key("")}) EXPECT_EQ(ask(0, post(fields)), "answered");
  EXPECT_EQ(nodes[0]->status()["ledger"]["claims"], 0);
}

TEST_F(Keys, SafeMethodsNeverTouchTheLedger) {
  start();
  application.handle([](Peer& peer, const Answer&) { return peer.send(answer_text(200, "")); });
  for (const std::string method : {"GET", "HEAD", "OPTIONS"}) {
    for (const std::string& fields : {kKey, kKey, key("")})
      EXPECT_EQ(ask(0, fmt::format("{} / HTTP/1.1\r\nHost: a\r\n{}\r\n", method, fields)), "answered")
          << method;
  }
  EXPECT_EQ(nodes[0]->status()["ledger"]["claims"], 0);
}

TEST_F(Keys, AnUploadThatWasCutDoesNotRunAgain) {
  start();
  ASSERT_EQ(ask(0, post(key("first"))), "answered");
  std::atomic<size_t> received = 0;
  const std::string body(600'000, 'x');
  for (const std::string& upload : {post(key("a"), body), chunked_post(key("b"), body)}) {
    application.handle_raw([&](Peer& peer) {
      while (peer.receive() == proxy::Io::done) received = peer.input.view().size();
    });
    received = 0;
    Peer client = connect(2);
    meanwhile([&] { return client.send(upload.substr(0, 400'000)); });
    ASSERT_TRUE(run_until(nodes, [&] { return received > 390'000; }));
    client.reset();
    application.handle_raw({});
    EXPECT_EQ(ask_until_settled(upload), "key_outcome_lost");
  }
  EXPECT_EQ(runs(), 1);
}

TEST_F(Keys, WhatTheApplicationSaysToACutUploadIsNotStored) {
  start();
  ASSERT_EQ(ask(0, post(key("first"))), "answered");
  application.handle_raw([](Peer& peer) {
    peer.send("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
    peer.read_to_end();
    peer.send("9\r\ntruncated\r\n0\r\n\r\n");
  });
  const std::string upload = post(kKey, std::string(600'000, 'x'));
  Peer client = connect(2);
  meanwhile([&] {
    client.send(upload.substr(0, 400'000));
    client.receive();
    client.finish_sending();
    return client.read_to_end();
  });
  application.handle_raw({});
  EXPECT_EQ(ask_until_settled(upload), "key_outcome_lost");
}

TEST_F(Keys, TrailersArePartOfTheRequest) {
  start();
  for (const size_t size : {5, 300'000}) {
    std::string request = chunked_post(key(std::to_string(size)), std::string(size, 'x'));
    request.resize(request.size() - 2);
    ASSERT_EQ(ask(0, request + "Signature: A\r\n\r\n"), "answered");
    EXPECT_EQ(ask(1, request + "Signature: B\r\n\r\n"), "key_mismatch");
    EXPECT_EQ(ask(1, request + "Signature: A\r\n\r\n"), "replayed");
  }
}

TEST_F(Keys, AWholeUploadWithoutAnAnswerStaysInDoubt) {
  start();
  application.handle([](Peer&, const Answer&) { return false; });
  const std::string upload = post(kKey, std::string(600'000, 'x'));
  ASSERT_EQ(ask(0, upload), "outcome_unknown");
  Peer client = connect(1);
  meanwhile([&] { return client.send(upload.substr(0, 300'000)); });
  EXPECT_THAT(outcome(meanwhile([&] { return client.read_answer("POST"); })),
              testing::AnyOf("key_outcome_lost", "key_running"));
  EXPECT_EQ(runs(), 1);
}

TEST_F(Keys, ALongerBodyIsAnotherRequestEvenIfTheAnswerWasNotKept) {
  start();
  const std::string body(1'200'000, 'x');  // the application echoes it
  ASSERT_EQ(ask(0, chunked_post(kKey, body)), "answered");
  EXPECT_EQ(ask(1, chunked_post(kKey, body + "x")), "key_mismatch");
  EXPECT_EQ(ask(1, chunked_post(kKey, body.substr(1))), "key_mismatch");
  EXPECT_EQ(ask(2, post(kKey, body)), "key_answer_withheld");
}

class EarlyAnswers : public Keys {
 protected:
  /// The application answers when it has 390 KB, and reads on. The client sends `bytes`, and closes
  /// once it has the answer or, with `breaks_off`, at once. Returns what it got.
  std::string answer_early(int status, size_t bytes, bool breaks_off = false) {
    start();
    EXPECT_EQ(ask(0, post(key("first"))), "answered");
    application.handle_raw([this, status](Peer& peer) {
      while (peer.input.view().size() < 390'000 && peer.receive() == proxy::Io::done) continue;
      peer.send(answer_text(status, "early"));
      has_answered = true;
      peer.read_to_end();
    });
    Peer client = connect(2);
    meanwhile([&] { return client.send(upload.substr(0, bytes)); });
    EXPECT_TRUE(run_until(nodes, [&] { return has_answered.load(); }));
    if (breaks_off) client.finish_sending();
    std::string result = outcome(meanwhile([&] { return client.read_answer("POST"); }));
    application.handle_raw({});
    return result;
  }

  std::string retry() { return ask_until_settled(upload); }

  std::atomic<bool> has_answered = false;
  const std::string body = std::string(600'000, 'x');
  const std::string upload = post(kKey, body);
};

TEST_F(EarlyAnswers, AnAcceptanceOfAWholeUploadIsReplayed) {
  EXPECT_EQ(answer_early(202, upload.size()), "answered");
  EXPECT_EQ(retry(), "replayed");
  EXPECT_EQ(ask(1, chunked_post(kKey, body + "x")), "key_mismatch");
  EXPECT_EQ(ask(1, post(kKey, std::string(body).replace(500'000, 1, "y"))), "key_mismatch");
}

TEST_F(EarlyAnswers, AnAcceptanceOfACutUploadIsNeitherReplayedNorRunAgain) {
  EXPECT_NE(answer_early(202, 500'000, true), "answered");
  EXPECT_EQ(retry(), "key_outcome_lost");
}

// The application may have acted on what it read before it objected.
TEST_F(EarlyAnswers, ARejectionInMidUploadKeepsItsKey) {
  EXPECT_EQ(answer_early(400, 400'000), "answered");
  EXPECT_THAT(retry(), testing::AnyOf("replayed", "key_outcome_lost"));  // the latter after a stall
  EXPECT_EQ(runs(), 1);
}

TEST_F(EarlyAnswers, ARejectionKeepsItsKeyEvenIfTheClientWentOn) {
  EXPECT_EQ(answer_early(400, upload.size()), "answered");
  EXPECT_THAT(retry(), testing::AnyOf("replayed", "key_outcome_lost"));
  EXPECT_EQ(runs(), 1);
}

TEST_F(EarlyAnswers, ADeclineInMidUploadLeavesItsRetryToRun) {
  EXPECT_EQ(answer_early(401, 400'000), "answered");
  EXPECT_EQ(retry(), "answered");
  EXPECT_EQ(application.receipts().back().body, body);
}

TEST_F(EarlyAnswers, AFailureInMidUploadLeavesTheOutcomeInDoubt) {
  EXPECT_EQ(answer_early(500, 400'000), "answered");
  EXPECT_EQ(retry(), "key_outcome_lost");
}

TEST_F(EarlyAnswers, AnApplicationsDeathInMidUploadLeavesTheOutcomeInDoubt) {
  start();
  ASSERT_EQ(ask(0, post(key("first"))), "answered");
  application.handle_raw([](Peer& peer) { peer.receive(); });
  Peer client = connect(2);
  ASSERT_EQ(outcome(meanwhile([&] { return client.ask(upload.substr(0, 300'000)); })), "outcome_unknown");
  application.handle_raw({});
  EXPECT_EQ(retry(), "key_outcome_lost");
}

TEST_F(EarlyAnswers, AnApplicationThatGivesUpOnAStalledUploadLeavesTheOutcomeInDoubt) {
  start();
  ASSERT_EQ(ask(0, post(key("first"))), "answered");
  application.handle_raw([](Peer& peer) {
    while (peer.input.view().size() < 299'000 && peer.receive() == proxy::Io::done) continue;
    std::this_thread::sleep_for(2s);
  });
  Peer client = connect(2);
  ASSERT_EQ(outcome(meanwhile([&] { return client.ask(upload.substr(0, 300'000)); })), "outcome_unknown");
  application.handle_raw({});
  EXPECT_EQ(retry(), "key_outcome_lost");
}

TEST_F(Keys, ARequestRunsOnceAtAServerThatRefusesExpectations) {
  start();
  std::atomic<int> charges = 0;
  application.handle([&](Peer& peer, const Answer& request) {
    if (request.head.find("Expect") != nullptr) return peer.send(answer_text(417, ""));
    return peer.send(answer_text(200, std::to_string(++charges)));
  });
  EXPECT_EQ(ask(0, post(kKey)), "answered");
  EXPECT_EQ(ask(1, post(kKey)), "replayed");
  EXPECT_EQ(charges, 1);
}

TEST_F(Keys, AnEventStreamFlowsAndIsReplayed) {
  start();
  ASSERT_EQ(ask(0, post(key("first"))), "answered");
  std::atomic<bool> first_was_read = false;
  application.handle([&](Peer& peer, const Answer&) {
    peer.send(
        "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
        "9\r\ndata: a\n\n\r\n");
    const bool was_read = eventually([&] { return first_was_read.load(); });
    return peer.send(was_read ? "9\r\ndata: b\n\n\r\n0\r\n\r\n" : "0\r\n\r\n");
  });
  Peer client = connect(0);
  client.send(post(kKey));
  meanwhile([&] {
    while (client.input.view().find("data: a") == std::string::npos && client.receive() == proxy::Io::done)
      continue;
    client.reset();  // its retry will want the rest
    return first_was_read = true;
  });
  EXPECT_EQ(fetch(1, post(kKey)).value().body, "data: a\n\ndata: b\n\n");
  EXPECT_EQ(runs(), 2);
}

TEST_F(Keys, AReplayComesInACodingThatTheClientReads) {
  using namespace std::string_literals;
  start();
  const std::string zipped =
      "\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\x2b\x48\xcc\x4c\x01\x00\x38\xab\x8e\xfd\x04\x00\x00\x00"s;
  answer_once(answer_text(200, zipped, "Content-Encoding: gzip\r\n"));
  ASSERT_EQ(fetch(0, post(kKey + "Accept-Encoding: gzip\r\n")).value().body, zipped);
  EXPECT_EQ(fetch(1, post(kKey + "Accept-Encoding: gzip\r\n")).value().body, zipped);
  const Answer plain = fetch(1, post(kKey + "Accept-Encoding: identity\r\n")).value();
  EXPECT_EQ(plain.body, "paid");
  EXPECT_EQ(plain.head.find("Content-Encoding"), nullptr);
}

TEST_F(Keys, TheOperatorCanFreeAStored502ButNoCharge) {
  start();
  answer_once(answer_text(502, "no upstream"));
  ASSERT_EQ(ask(0, post(kKey)), "answered");
  ASSERT_EQ(ask(2, post(kKey)), "replayed");
  EXPECT_THAT(resolve({{"outcome", "not-run"}}).body, HasSubstr("unused"));
  EXPECT_EQ(fetch(1, post(kKey)).value().body, "charged");
  for (const int gateway : {0, 1, 2}) EXPECT_EQ(fetch(gateway, post(kKey)).value().body, "charged");
  EXPECT_EQ(resolve({{"outcome", "not-run"}}).status, 409);
  EXPECT_EQ(runs(), 2);
}

TEST_F(Keys, TheOperatorCanPutTheTrueAnswerInPlaceOfAStored504) {
  start();
  answer_once(answer_text(504, "upstream timed out"));
  ASSERT_EQ(ask(0, post(kKey)), "answered");
  ASSERT_EQ(ask(2, post(kKey)), "replayed");
  EXPECT_EQ(resolve({{"outcome", "done"}, {"answer", {{"status", 201}, {"body", "paid"}}}}).status, 200);
  for (const int gateway : {0, 1, 2}) EXPECT_EQ(fetch(gateway, post(kKey)).value().body, "paid");
  EXPECT_EQ(runs(), 1);
}

// The first release wrote this store, after the first request of each kind below.
TEST_F(Keys, ThoseOfTheFirstReleaseStopARepeatAndReplayNothing) {
  mesh.emplace(MeshShape{.application = application.endpoint().to_string(),
                         .extra_toml = "[gateway]\naccount_header = 'Merchant'\n"});
  const node::Directories folders = mesh->directories("gateway-0");
  std::filesystem::create_directories(folders.state);
  run_checked({{"tar", "--extract", "--no-same-owner", "--file",
                source_path("tests/gateway/first-release-ledger.tar.gz"), "--directory", folders.state}});
  std::filesystem::rename(folders.state / "ledger.key", folders.config / "ledger.key");
  start_gateways(1);

  EXPECT_EQ(ask(0, post(kKeyAndToken + "Stripe-Account: A\r\n")), "key_in_use");
  EXPECT_EQ(ask(0, post(kKeyAndToken + "Stripe-Account: B\r\n")), "key_in_use");
  EXPECT_EQ(ask(0, post(kKeyAndToken)), "key_in_use");
  EXPECT_EQ(ask(0, post(kKeyAndToken + "Stripe-Account: A\r\n", "6 EUR")), "key_mismatch");
  EXPECT_EQ(ask(0, post(kKeyAndToken + "Merchant: m1\r\n")), "key_answer_withheld");
  EXPECT_EQ(ask(0, post(key("lost") + kToken)), "key_outcome_lost");
  EXPECT_EQ(ask(0, post(key("declined") + kToken)), "key_in_use");  // it got 429
  EXPECT_EQ(runs(), 0);

  for (const char* outcome : {"done", "not-run"}) EXPECT_EQ(resolve({{"outcome", outcome}}).status, 409);
  std::optional<std::string> shown;
  gateways[0]->node.api().dispatch(
      {.method = "GET", .path = "/v1/ledger/key", .query = {{"key", "order-1001"}}},
      [&](const http::Response& response) { shown = response.body; });
  ASSERT_TRUE(run_until(nodes, [&] { return shown.has_value(); }));
  EXPECT_EQ(http::Json::parse(shown.value_or("")), http::Json({{"state", "done"}, {"status", 200}}));
  for (const std::string name : {"declined", "lost"}) {
    EXPECT_THAT(resolve({{"key", name}, {"outcome", "not-run"}}).body, HasSubstr("unused"));
    EXPECT_EQ(ask(0, post(key(name) + kToken)), "answered");
  }
}

}  // namespace
}  // namespace seawall::test
