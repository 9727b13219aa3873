// HTTP through a real proxy. Each test runs without TLS and with it.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <latch>

#include "base/random.hpp"
#include "proxy/request/incoming_request.hpp"
#include "tests/proxy/worker_fixture.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using proxy::Io;
using proxy::Query;
using proxy::Refusal;
using proxy::Verdict;

std::string get(std::string_view target, std::string_view fields = "") {
  return fmt::format("GET {} HTTP/1.1\r\nHost: pay.example\r\n{}\r\n", target, fields);
}

std::string post(std::string_view body, std::string_view fields = "") {
  return fmt::format("POST / HTTP/1.1\r\nHost: pay.example\r\n{}Content-Length: {}\r\n\r\n{}", fields,
                     body.size(), body);
}

std::string chunked(std::string_view body, size_t chunk_bytes) {
  std::string bytes;
  for (size_t at = 0; at < body.size(); at += chunk_bytes) {
    proxy::write_body(bytes, body.substr(at, chunk_bytes), {proxy::Framing::Kind::chunked}, false);
  }
  return bytes + "0\r\n\r\n";
}

std::string noise(size_t size) {
  Random random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::string field(const std::optional<Answer>& answer, std::string_view name) {
  const std::string* value = answer.value().head.find(name);
  return value != nullptr ? *value : "(none)";
}

constexpr std::string_view kKey = "Idempotency-Key: \"k1\"\r\n";

class Exchanges : public WorkerFixture {
 protected:
  void replay_from_now_on(const Report& report) {
    rig.judge_with([=](const Query&) {
      return Verdict{.kind = Verdict::Kind::replay, .stored_answer = report.answer.value()};
    });
  }
};

INSTANTIATE_TEST_SUITE_P(, Exchanges, testing::Bool(),
                         [](const auto& test) { return test.param ? "tls" : "plain"; });

TEST_P(Exchanges, OneConnectionCarriesManyRequests) {
  Peer client = connect();
  for (const char* target : {"/a", "/b", "/c"}) EXPECT_EQ(client.ask(get(target)).value().body, target);
  const auto queries = rig.queries();
  EXPECT_TRUE(queries.at(0).is_first);
  EXPECT_FALSE(queries.at(1).is_first);
}

TEST_P(Exchanges, TheApplicationLearnsTheTrueClientAndNothingForged) {
  const auto answer =
      connect().ask(get("/",
                        "Seawall_Request_Id: 1\r\nSeawall-Request-Id: 2\r\n"
                        "X-Forwarded-For: 1.1.1.1\r\nX_Forwarded_For: 1.1.1.1\r\nClient-Cert: :AAAA:\r\n"
                        "Connection: X-Forwarded-For, X-Hop\r\nX-Hop: 1\r\n"));
  std::string received;
  write_head(received, application.receipts().at(0).head, {});
  EXPECT_EQ(
      received,
      get("/", fmt::format("Via: 1.1 seawall\r\nX-Forwarded-For: 198.51.100.7\r\nX-Forwarded-Proto: {}\r\n"
                           "Seawall-Request-Id: {}\r\n",
                           GetParam() ? "https" : "http", *answer.value().head.find("Seawall-Request-Id"))));
}

TEST_P(Exchanges, PipelinedRequestsGoInOrderOneAtATimeAndSurviveAHalfClose) {
  std::atomic<int> running = 0;
  application.handle([&](Peer& peer, const Answer& request) {
    EXPECT_EQ(++running, 1);
    std::this_thread::sleep_for(1ms);
    --running;
    return peer.send(answer_text(200, request.body));
  });
  Peer client = connect();
  std::string requests;
  for (int i = 0; i < 50; ++i) requests += post(std::to_string(i));
  client.send(requests);
  client.finish_sending();
  for (int i = 0; i < 50; ++i) EXPECT_EQ(client.read_answer().value().body, std::to_string(i));
  EXPECT_EQ(client.read_to_end(), Io::closed);
}

TEST_P(Exchanges, ARequestMayArriveByteByByte) {
  Peer client = connect();
  const std::string request =
      "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n" + chunked("hello", 2);
  for (const char& byte : request) client.send({&byte, 1});
  EXPECT_EQ(client.read_answer().value().body, "/hello");
  EXPECT_EQ(field(application.receipts().at(0), "Content-Length"), "5");
}

TEST_P(Exchanges, BodiesOfEverySizeAndFramingPassUnchanged) {
  application.handle([](Peer& peer, const Answer& request) {
    return peer.send(request.head.find("Transfer-Encoding") == nullptr
                         ? answer_text(200, request.body)
                         : "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" +
                               chunked(request.body, 7777));
  });
  Peer client = connect();
  constexpr size_t kHeld = proxy::kHeldBodyBytes;
  for (const size_t size : {size_t{0}, size_t{1}, kHeld - 1, kHeld, kHeld + 1, size_t{12} << 20}) {
    const std::string body = noise(size);
    EXPECT_TRUE(client.ask(post(body)).value().body == body) << size;
    const std::string head = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
    EXPECT_TRUE(client.ask(head + chunked(body, 5000)).value().body == body) << size;
  }
}

TEST_P(Exchanges, AClientThatExpectsContinueGetsIt) {
  application.handle([](Peer& peer, const Answer& request) {
    return peer.send("HTTP/1.1 100 Continue\r\n\r\n" + answer_text(200, request.body));
  });
  Peer client = connect();
  EXPECT_EQ(client.ask("PUT / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")
                .value()
                .head.status,
            100);
  EXPECT_EQ(client.ask("ok").value().body, "ok");
}

TEST_P(Exchanges, AnswersWithoutABodyKeepTheirLength) {
  application.handle([](Peer& peer, const Answer& request) {
    const int status = request.head.method == "HEAD" ? 200 : 304;
    return peer.send(fmt::format("HTTP/1.1 {} X\r\nContent-Length: 99\r\n\r\n", status));
  });
  Peer client = connect();
  EXPECT_EQ(field(client.ask("HEAD / HTTP/1.1\r\nHost: a\r\n\r\n"), "Content-Length"), "99");
  EXPECT_EQ(client.ask(get("/")).value().head.status, 304);
  EXPECT_TRUE(client.input.empty());
}

TEST_P(Exchanges, AnOldClientWithoutAHostIsServedUnderThePublicAddress) {
  Peer client = connect();
  EXPECT_EQ(field(client.ask("GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"), "Connection"),
            "keep-alive");
  EXPECT_EQ(field(client.ask("GET / HTTP/1.0\r\n\r\n"), "Connection"), "close");
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_EQ(field(application.receipts().at(0), "Host"), "192.0.2.1:443");
}

TEST_P(Exchanges, NothingBehindAnAmbiguousRequestReachesTheApplication) {
  Peer client = connect();
  const auto answer = client.ask(post("0\r\n\r\n", "Transfer-Encoding: chunked\r\n") + get("/smuggled"));
  EXPECT_EQ(field(answer, "Seawall-Status"), "malformed");
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_EQ(application.connections(), 0);
}

TEST_P(Exchanges, ARefusalLeavesNoReceiptAndTheConnectionGoesOn) {
  rig.judge_with([](const Query& query) { return query.is_first ? refusal(Refusal::slow_down) : Verdict(); });
  Peer client = connect();
  const auto refused = client.ask(post("first") + post("second"));
  EXPECT_EQ(refused.value().head.status, 503);
  EXPECT_EQ(field(refused, "Retry-After"), "1");
  EXPECT_EQ(client.read_answer().value().body, "/second");
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST_P(Exchanges, RequestsBehindOneThatWaitedInVainDoNotWaitAgain) {
  rig.judge_with([](const Query& query) {
    if (!query.is_first) return Verdict();
    std::this_thread::sleep_for(1100ms);
    return refusal(Refusal::over_cap);
  });
  Peer client = connect();
  client.send(post("1") + post("2") + post("3"));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(field(client.read_answer(), "Seawall-Status"), "over_cap");
  EXPECT_EQ(rig.queries().size(), 1);
  EXPECT_TRUE(eventually([&] { return client.ask(post("4")).value().head.status == 200; }));
}

TEST_P(Exchanges, ARefusalThatMovesItsClientClosesAfterTheLastRequestBehindIt) {
  rig.judge_with([](const Query& query) { return refusal(Refusal::over_cap, query.is_first); });
  Peer client = connect();
  client.send(post("1") + post("2"));
  EXPECT_EQ(client.read_answer().value().head.find("Connection"), nullptr);
  EXPECT_EQ(field(client.read_answer(), "Connection"), "close");
  EXPECT_EQ(client.read_to_end(), Io::closed);
}

TEST_P(Exchanges, NothingIsCarriedOutBehindARefusalThatTheClientMayNotRead) {
  std::latch closed(1);
  rig.judge_with([&](const Query& query) {
    closed.wait();
    return query.is_first ? refusal(Refusal::slow_down) : Verdict();
  });
  Peer client = connect();
  client.send(post("refused") + post("behind"));
  client.finish_sending();
  closed.count_down();
  EXPECT_EQ(field(client.read_answer(), "Connection"), "close");
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_EQ(application.connections(), 0);
}

TEST_P(Exchanges, NothingIsCarriedOutBehindARefusalThatWasLostOnTheWay) {
  rig.judge_with([](const Query& query) { return query.is_first ? refusal(Refusal::over_cap) : Verdict(); });
  Peer client = connect();
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog deafness{1, &drop_all};
  ASSERT_EQ(setsockopt(client.fd(), SOL_SOCKET, SO_ATTACH_FILTER, &deafness, sizeof deafness), 0);
  client.send(post("refused") + post("behind"));
  ASSERT_TRUE(eventually([&] { return !rig.queries().empty(); }));
  const size_t sweeps = rig.sweeps();
  ASSERT_TRUE(eventually([&] { return rig.sweeps() >= sweeps + 3; }));
  EXPECT_EQ(application.connections(), 0);

  ASSERT_EQ(setsockopt(client.fd(), SOL_SOCKET, SO_DETACH_FILTER, &deafness, sizeof deafness), 0);
  EXPECT_EQ(client.read_answer().value().head.status, 503);
  EXPECT_EQ(client.read_answer().value().body, "/behind");
}

TEST_P(Exchanges, AfterAnUnknownOutcomeNothingIsResentAndNothingOvertakes) {
  application.handle([](Peer& peer, const Answer& request) {
    return request.body == "warm" && peer.send(answer_text(200, ""));
  });
  Peer client = connect();
  client.ask(post("warm"));
  EXPECT_EQ(field(client.ask(get("/lost") + post("behind")), "Seawall-Status"), "outcome_unknown");
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_EQ(rig.await_reports(2)[1].outcome, Report::Outcome::lost);
  EXPECT_EQ(application.receipts().size(), 2);
}

TEST_P(Exchanges, AConnectionThatTheApplicationClosedIsNotUsedAgain) {
  std::atomic<int> closed = 0;
  application.handle([&](Peer& peer, const Answer&) {
    peer.send(answer_text(200, "ok"));
    peer.finish_sending();
    ++closed;
    return false;
  });
  Peer client = connect();
  for (int i = 1; i <= 3; ++i) {
    EXPECT_EQ(client.ask(post("x")).value().body, "ok");
    ASSERT_TRUE(eventually([&] { return closed == i; }));
  }
}

TEST_P(Exchanges, WithNoApplicationTheKeyIsNotUsedUp) {
  application.stop();
  EXPECT_EQ(field(connect().ask(post("x", kKey)), "Seawall-Status"), "no_application");
  EXPECT_EQ(rig.await_reports(1)[0].outcome, Report::Outcome::unsent);
}

TEST_P(Exchanges, ASilentApplicationTimesOut) {
  auto hurried = setup();
  hurried.set_application_timeout_s(0.1);
  rig.set_up(hurried);
  application.handle([](Peer&, const Answer&) { return true; });
  EXPECT_EQ(connect().ask(get("/")).value().head.status, 504);
  EXPECT_EQ(rig.await_reports(1)[0].outcome, Report::Outcome::watched);
}

TEST_P(Exchanges, ACutAnswerNeverPassesAsWhole) {
  for (const std::string_view version : {"1.1", "1.0"}) {
    for (const std::string_view start :
         {"Content-Length: 9\r\n\r\npart", "Transfer-Encoding: chunked\r\n\r\n4\r\npart\r\n", "\r\npart"}) {
      application.handle([=](Peer& peer, const Answer&) {
        peer.send(fmt::format("HTTP/1.1 200 OK\r\n{}", start));
        if (start == "\r\npart") peer.reset();
        return false;
      });
      const auto answer = connect().ask(fmt::format("GET / HTTP/{}\r\nHost: a\r\n\r\n", version));
      EXPECT_TRUE(!answer || answer->head.status == 502) << version << start;
    }
  }
}

TEST_P(Exchanges, AnAnswerThatEndsByClosingIsReframed) {
  application.handle(
      [](Peer& peer, const Answer&) { return !peer.send("HTTP/1.0 200 OK\r\n\r\nall of it"); });
  Peer client = connect();
  EXPECT_EQ(client.ask(get("/")).value().body, "all of it");
  EXPECT_EQ(client.ask("GET / HTTP/1.0\r\n\r\n").value().body, "all of it");
}

TEST_P(Exchanges, AnEarlyAnswerEndsALongUpload) {
  application.handle_raw([](Peer& peer) {
    peer.receive();
    peer.send(answer_text(413, "too long"));
    peer.read_to_end();
  });
  Peer client = connect();
  const auto answer = client.ask(post(noise(4 << 20)).substr(0, 1 << 20));
  EXPECT_EQ(answer.value().head.status, 413);
  EXPECT_EQ(field(answer, "Connection"), "close");
}

TEST_P(Exchanges, AnAnswerIsStoredEvenIfItsClientHasLeftAndIsReplayed) {
  std::latch left(1);
  application.handle([&](Peer& peer, const Answer&) {
    left.wait();
    return peer.send(answer_text(201, "charged", "Charge: 7\r\n"));
  });
  Peer first = connect();
  first.send(post("pay", kKey));
  ASSERT_TRUE(eventually([&] { return !application.receipts().empty(); }));
  first.reset();
  left.count_down();
  replay_from_now_on(rig.await_reports(1)[0]);

  const auto copy = connect().ask(post("pay", kKey));
  EXPECT_EQ(copy.value().body, "charged");
  EXPECT_EQ(field(copy, "Charge"), "7");
  EXPECT_EQ(field(copy, "Idempotent-Replayed"), "true");
  EXPECT_EQ(application.receipts().size(), 1);
  EXPECT_EQ(rig.queries().at(0).keyed->key, "k1");
}

TEST_P(Exchanges, ARepeatOfALongBodyIsComparedToItsLastByte) {
  application.handle([](Peer& peer, const Answer&) { return peer.send(answer_text(200, "kept")); });
  std::string body = noise(1 << 20);
  Peer client = connect();
  client.ask(post(body, kKey));
  replay_from_now_on(rig.await_reports(1)[0]);
  const std::string head =
      fmt::format("POST / HTTP/1.1\r\nHost: a\r\n{}Transfer-Encoding: chunked\r\n\r\n", kKey);
  EXPECT_EQ(client.ask(head + chunked(body, 999)).value().body, "kept");
  body.back() ^= 1;
  EXPECT_EQ(client.ask(post(body, kKey)).value().head.status, 422);
  const auto queries = rig.queries();
  EXPECT_EQ(queries.at(0).keyed->body_digest, queries.at(1).keyed->body_digest);
}

TEST_P(Exchanges, AnAnswerTooLongToStoreStillReachesItsClient) {
  const std::string body = noise(3 << 20);
  application.handle([&](Peer& peer, const Answer&) { return peer.send(answer_text(200, body)); });
  EXPECT_TRUE(connect().ask(post("x", kKey)).value().body == body);
  const Report report = rig.await_reports(1)[0];
  EXPECT_EQ(report.outcome, Report::Outcome::answered);
  EXPECT_FALSE(report.answer);
}

TEST_P(Exchanges, ALongPageIsMaskedThroughout) {
  std::string page;
  std::string masked;
  for (int line = 0; line < 80'000; ++line) {
    page += fmt::format("line {} at 10.20.1.23\n", line);
    masked += fmt::format("line {} at 0000.0.0.0\n", line);
  }
  application.handle([&](Peer& peer, const Answer&) { return peer.send(answer_text(404, page)); });
  EXPECT_TRUE(connect().ask(get("/")).value().body == masked);
}

TEST_P(Exchanges, AnErrorPageCannotLeakAnAddressAcrossChunks) {
  application.handle([](Peer& peer, const Answer&) {
    return peer.send("HTTP/1.1 500 Oops\r\nX-Backend: 10.20.1.23\r\nTransfer-Encoding: chunked\r\n\r\n" +
                     chunked("failed at 10.20.1.23", 3));
  });
  const auto answer = connect().ask(get("/"));
  EXPECT_EQ(answer.value().body, "failed at 0000.0.0.0");
  EXPECT_EQ(field(answer, "X-Backend"), "0.0.0.0");
}

}  // namespace
}  // namespace seawall::test
