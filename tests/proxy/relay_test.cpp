// What a real worker hides, carries and leaves alone. Each test runs without TLS and with it.
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <future>
#include <semaphore>

#include "base/process.hpp"
#include "base/random.hpp"
#include "tests/proxy/worker_fixture.hpp"
#include "tests/proxy_support/coder.hpp"

namespace seawall::test {
namespace {

using namespace std::string_literals;
using proxy::Answer;
using proxy::Io;
using proxy::Parser;

constexpr std::string_view kJson = "Content-Type: application/json\r\n";
constexpr std::string_view kChunked = "Transfer-Encoding: chunked\r\n";
constexpr std::string_view kMark = "Seawall-Replaced";

std::string request(std::string_view start, std::string_view fields = "") {
  return fmt::format("{} HTTP/1.1\r\nHost: pay.example\r\n{}\r\n", start, fields);
}

std::string chunk(std::string_view bytes) {
  return bytes.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes);
}

std::string field(const std::vector<proxy::Field>& fields, std::string_view name) {
  const auto found = std::ranges::find_if(fields, [&](const proxy::Field& one) { return one.is(name); });
  return found != fields.end() ? found->value : "(none)";
}

std::string field(const Answer& answer, std::string_view name) {
  return field(answer.head.fields, name);
}

std::string text_of(const Answer& answer) {
  const Decoded body = decoded(field(answer, "Content-Encoding"), answer.body);
  EXPECT_TRUE(body.is_whole);
  return body.text;
}

std::string rows(size_t bytes) {
  Random random(bytes);
  std::string text;
  while (text.size() < bytes) text += fmt::format("{:x},{}.50\n", random(), random.below(1000));
  return text;
}

/// Reads until `condition` holds. False if nothing more comes.
bool read_until(Peer& peer, Parser& parser, const std::function<bool()>& condition) {
  while (true) {
    peer.input.consume(parser.feed(peer.input.view()));
    if (condition()) return true;
    if (peer.receive() != Io::done) return false;
  }
}

class Relays : public WorkerFixture {
 protected:
  /// What the client gets when the application sends these bytes.
  Answer relayed(std::string bytes, const std::string& asked = request("GET /")) {
    application.handle([bytes = std::move(bytes)](Peer& peer, const Answer&) { return peer.send(bytes); });
    return connect().ask(asked).value();
  }

  void reconfigure(const proxy::wire::Setup& changed) { rig.set_up(changed); }

  /// Has the application send the next event only once the client has read the last.
  Answer streamed(std::string_view coding, const std::vector<std::string>& events, const std::string& asked) {
    const auto turn = std::make_shared<std::counting_semaphore<>>(0);
    application.handle([=](Peer& peer, const Answer&) {
      peer.send(
          fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nContent-Encoding: {}\r\n{}\r\n",
                      coding, kChunked));
      const Coder coder = make_coder(coding);
      for (const std::string& event : events) {
        if (!turn->try_acquire_for(10s)) return false;
        for (const char& byte : event) peer.send(chunk(coder({&byte, 1}, Flush::yes)));
      }
      return peer.send(chunk(coder("", Flush::finish)) + "0\r\n\r\n");
    });
    Peer client = connect();
    client.send(asked);
    Parser parser = Parser::for_answer("GET");
    EXPECT_TRUE(read_until(client, parser, [&] { return parser.state() != Parser::State::in_head; }));
    for (size_t count = 1; count <= events.size(); ++count) {
      turn->release();
      EXPECT_TRUE(read_until(client, parser,
                             [&] {
                               return std::cmp_equal(
                                   std::ranges::count(decoded(coding, parser.body()).text, '\n'), count);
                             }))
          << coding << " event " << count;
    }
    EXPECT_TRUE(read_until(client, parser, [&] { return parser.done(); }));
    return parser.take_message();
  }

  [[nodiscard]] static std::string service_url() {
    return GetParam() ? "https://pay.example" : "http://pay.example";
  }
};

INSTANTIATE_TEST_SUITE_P(, Relays, testing::Bool(),
                         [](const auto& test) { return test.param ? "tls" : "plain"; });

TEST_P(Relays, OtherPeoplesAddressesAndLookAlikesPassUnchanged) {
  for (const std::string body : {R"({"ip_address":"81.2.69.160","user_agent":"Chrome/120.0.0.0"})",
                                 R"("The limit is Rp 1.000.000.000")",
                                 R"({"id":169083159,"hash":"0a140117"})", R"("Rp 10.020.001.023")"}) {
    const Answer answer = relayed(answer_text(402, body, kJson));
    EXPECT_EQ(answer.body, body);
    EXPECT_EQ(field(answer, kMark), "(none)");
  }
  EXPECT_EQ(field(relayed(answer_text(200, "", "X-Api-Version: 2.1.0.4\r\n")), "X-Api-Version"), "2.1.0.4");
  EXPECT_EQ(field(relayed(answer_text(302, "", "Location: https://81.2.69.160/3ds\r\n")), "Location"),
            "https://81.2.69.160/3ds");
}

TEST_P(Relays, AHostsBareNameIsHiddenInAFieldAndAnOrdersNumberStaysInTheBody) {
  const Answer answer = relayed(answer_text(200, "order-10-20-1-23", "X-Served-By: web-2-10-20-1-23\r\n"));
  EXPECT_EQ(field(answer, "X-Served-By"), "web-2-0-0-0-0");
  EXPECT_EQ(answer.body, "order-10-20-1-23");
}

TEST_P(Relays, TheOriginsAddressIsHiddenInEveryStatusAndCoding) {
  for (const std::string_view coding : {"identity", "gzip", "deflate", "br", "zstd"}) {
    for (const int status : {200, 402, 500}) {
      const Answer answer = relayed(answer_text(
          status, coded(coding, R"({"next":"http://10.20.1.23:8080/v1?page=2"})"),
          fmt::format("{}Content-Encoding: {}\r\nETag: \"1\"\r\nContent-Digest: x\r\n", kJson, coding)));
      EXPECT_EQ(text_of(answer), R"({"next":")" + service_url() + R"(/v1?page=2"})") << coding;
      EXPECT_EQ(field(answer, kMark), "true");
      EXPECT_EQ(field(answer, "ETag"), "W/\"1\"");
      EXPECT_EQ(field(answer, "Content-Digest"), "(none)");
    }
  }
}

TEST_P(Relays, ACleanAnswerKeepsItsCodedBytesAtAnySize) {
  for (const std::string& text : {"{}"s, rows(20 << 20)}) {
    for (const std::string_view coding : {"gzip", "br", "zstd"}) {
      if (GetParam() && text.size() > 2 && coding != "zstd") continue;
      const std::string bytes = coded(coding, text);
      const Instant start = Clock::now();
      const Answer answer =
          relayed(answer_text(404, bytes, fmt::format("Content-Encoding: {}\r\nETag: \"1\"\r\n", coding)));
      EXPECT_TRUE(answer.body == bytes) << coding;
      // A coded answer is held for 5 s at most, and under sanitizers its search can take longer.
      if (Clock::now() - start < 5s) EXPECT_EQ(field(answer, "Content-Length"), std::to_string(bytes.size()));
      EXPECT_EQ(field(answer, "ETag"), "\"1\"");
    }
  }
}

TEST_P(Relays, AnAddressBehindAStatedLengthIsMaskedToItsOwnLength) {
  const std::string start = rows(9 << 20);
  EXPECT_TRUE(relayed(answer_text(200, start + "at 10.20.1.23.")).body == start + "at 0000.0.0.0.");
}

TEST_P(Relays, AnEventStreamIsMaskedEventByEventInEveryCoding) {
  for (const std::string_view coding : {"identity", "gzip", "deflate", "br", "zstd"}) {
    const Answer answer =
        streamed(coding, {"data: 1\n", "data: http://10.20.1.23:80/a\n", "data: 3\n"}, request("GET /"));
    EXPECT_EQ(text_of(answer), "data: 1\ndata: " + service_url() + "/a\ndata: 3\n");
    EXPECT_EQ(field(answer.trailers, kMark), "true");
  }
}

TEST_P(Relays, CurlReadsAStreamThatWasChangedOnTheWay) {
  for (const std::string_view coding : kCodings) {
    application.handle([=](Peer& peer, const Answer& asked) {
      EXPECT_TRUE(asked.head.has_item("Accept-Encoding", coding));
      const Coder coder = make_coder(coding);
      return peer.send(fmt::format(
                 "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nContent-Encoding: {}\r\n{}\r\n{}",
                 coding, kChunked, chunk(coder("data: 1\n", Flush::yes)))) &&
             eventually([&] { return std::filesystem::exists(asked.head.target); }) &&
             peer.send(chunk(coder("data: 10.20.1.23\n", Flush::finish)) + "0\r\n\r\n");
    });
    const TempDirectory folder;
    const Path body = folder.path() / "body";  // curl makes it for the first event
    Listener door;
    Process curl(
        {{"curl", "--silent", "--insecure", "--compressed", "--no-buffer", "--noproxy", "*", "--output", body,
          "--header", fmt::format("Accept-Encoding: {}", coding),
          fmt::format("http{}://{}{}", GetParam() ? "s" : "", door.endpoint().to_string(), body.string())}});
    rig.adopt(door.accept());
    EXPECT_EQ(curl.wait(), 0) << coding;
    EXPECT_EQ(read_file(body), "data: 1\ndata: 0.0.0.0\n");
  }
}

TEST_P(Relays, AKeyedEventStreamStreamsAndIsStored) {
  const std::string asked = request("POST /", "Idempotency-Key: k\r\nContent-Length: 0\r\n");
  EXPECT_EQ(streamed("identity", {"data: 1\n", "data: 10.20.1.23\n"}, asked).body,
            "data: 1\ndata: 0.0.0.0\n");
  EXPECT_THAT(rig.await_reports(1)[0].answer.value(), testing::HasSubstr("data: 1\ndata: 0.0.0.0\n"));
}

TEST_P(Relays, AKeyedStreamIsReadToItsEndAfterItsClientHasLeft) {
  std::promise<void> left;
  application.handle([&](Peer& peer, const Answer&) {
    peer.send(fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n{}\r\n{}", kChunked,
                          chunk("begun\n")));
    left.get_future().wait_for(10s);
    return peer.send(chunk(rows(200'000)) + chunk("charged\n") + "0\r\n\r\n");
  });
  Peer client = connect();
  client.send(request("POST /", "Idempotency-Key: k\r\nContent-Length: 0\r\n"));
  client.receive();
  client.reset();
  left.set_value();
  EXPECT_TRUE(rig.await_reports(1)[0].answer.value().find("charged\n") != std::string::npos);
}

TEST_P(Relays, AnAnswerThatCannotBeSearchedIsWithheld) {
  const Coder coder = make_coder("zstd");
  std::string bomb;
  for (int i = 0; i < 400; ++i) bomb += coder(std::string(1 << 20, ' '), i < 399 ? Flush::no : Flush::finish);
  const std::string bytes = answer_text(200, bomb, "Content-Encoding: zstd\r\n");
  application.handle([bytes](Peer& peer, const Answer&) { return peer.send(bytes); });
  Peer client = connect();
  const timeval patience{.tv_sec = 100};  // Under sanitizers, the search takes half a minute.
  setsockopt(client.fd(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  EXPECT_EQ(client.ask(request("GET /")).value().head.status, 502);
  const std::string opaque = answer_text(200, "opaque", "Content-Encoding: lz4\r\n");
  EXPECT_EQ(relayed(opaque, request("GET /", "Accept-Encoding: lz4\r\n")).head.status, 502);
}

TEST_P(Relays, ABodyThatIsNotInItsStatedCodingIsSearchedAsItIs) {
  for (const char* fields : {"Content-Encoding: UTF-8\r\n", "Content-Encoding: gzip\r\n"}) {
    EXPECT_EQ(relayed(answer_text(500, "plain", fields)).body, "plain");
    EXPECT_EQ(relayed(answer_text(200, "at 10.20.1.23", fields)).body, "at 0000.0.0.0");
  }
}

TEST_P(Relays, ARangeAndABinaryBodyKeepTheirOffsets) {
  for (const std::string& bytes :
       {answer_text(206, "<http://10.20.1.23/>", "Content-Range: bytes 0-19/99\r\n"),
        answer_text(200, "<http://10.20.1.23/>", "Content-Type: application/x-protobuf\r\n")})
    EXPECT_EQ(relayed(bytes).body, "<http://0000.0.0.0/>");
}

TEST_P(Relays, AServiceCanHideMoreOrNothing) {
  const std::string bytes = answer_text(500, "10.20.1.23 10.9.9.9");
  auto changed = setup();
  changed.mutable_services(0)->add_hidden_addresses("10.9.9.9");
  changed.mutable_services(0)->add_shown_prefixes("10.20.0.0/16");
  reconfigure(changed);
  EXPECT_EQ(relayed(bytes).body, "10.20.1.23 00.0.0.0");
  changed.mutable_services(0)->set_hiding_off(true);
  reconfigure(changed);
  EXPECT_EQ(relayed(bytes).body, "10.20.1.23 10.9.9.9");
}

TEST_P(Relays, OpenStreamsAreSearchedForTheAddressesOfAReload) {
  const std::string upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\n";
  std::promise<void> reloaded;
  application.handle([&, go = reloaded.get_future().share()](Peer& peer, const Answer& asked) {
    if (asked.head.target == "/") return peer.send(answer_text(200, "10.9.9.9"));
    const bool is_socket = asked.head.target == "/socket";
    peer.send(is_socket
                  ? "HTTP/1.1 101 Switching Protocols\r\n" + upgrade + "\r\n"
                  : fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n{}\r\n", kChunked));
    go.wait_for(10s);
    peer.send(is_socket ? "\201\013at 10.9.9.9"s : chunk("at 10.9.9.9") + "0\r\n\r\n");
    return false;
  });
  Peer socket = connect();
  ASSERT_EQ(socket.ask(request("GET /socket", upgrade)).value().head.status, 101);
  Peer events = connect();
  events.send(request("GET /events"));
  ASSERT_EQ(events.receive(), Io::done);
  auto changed = setup();
  changed.add_hidden_addresses("10.9.9.9");
  reconfigure(changed);
  ASSERT_EQ(connect().ask(request("GET /")).value().body, "00.0.0.0");
  reloaded.set_value();
  EXPECT_EQ(events.read_answer().value().body, "at 0.0.0.0");
  socket.read_to_end();
  EXPECT_THAT(std::string(socket.input.view()), testing::EndsWith("at 00.0.0.0"));
}

TEST_P(Relays, BothDirectionsFlowAfterAnEarlyHead) {
  const std::string body = rows(16 << 20);
  for (const bool echoes : {false, true}) {
    application.handle_raw([=](Peer& peer) {
      Parser parser = Parser::for_request();
      read_until(peer, parser, [&] { return parser.state() != Parser::State::in_head; });
      peer.send(fmt::format("HTTP/1.1 200 OK\r\nConnection: close\r\n{}\r\n", kChunked));
      const bool is_whole = read_until(peer, parser, [&] {
        if (echoes) peer.send(chunk(std::exchange(parser.body(), {})));
        return parser.done();
      });
      if (is_whole) peer.send(chunk(parser.body()) + "0\r\n\r\n");
    });
    // Without TLS one thread can write while another reads, which an echo needs.
    if (echoes && GetParam()) continue;
    Peer client = connect();
    const std::string upload = request("PUT /", fmt::format("Content-Length: {}\r\n", body.size())) + body;
    auto sent = std::async(std::launch::async, [&] { return client.send(upload); });
    if (!echoes) sent.wait();
    EXPECT_TRUE(client.read_answer().value().body == body) << echoes;
  }
}

TEST_P(Relays, AnUploadGoesOnAfterAnEarlyAcceptance) {
  const std::string body = rows(8 << 20);
  const std::string upload = request("PUT /", fmt::format("Content-Length: {}\r\n", body.size())) + body;
  for (const int status : {200, 202, 302, 303}) {
    const auto arrived = std::make_shared<std::promise<bool>>();
    const auto accepted = std::make_shared<std::binary_semaphore>(0);
    application.handle_raw([=](Peer& peer) {
      peer.receive();
      peer.send(answer_text(status, "accepted"));
      accepted->release();
      arrived->set_value(peer.read_request().value_or(Answer()).body == body);
    });
    Peer client = connect();
    client.send(upload.substr(0, 300'000));
    accepted->acquire();
    EXPECT_EQ(client.ask(upload.substr(300'000)).value().body, "accepted") << status;
    EXPECT_TRUE(arrived->get_future().get()) << status;
  }
}

TEST_P(Relays, ASuccessIsWithheldIfItsBodyIsNeverDelivered) {
  for (const int status : {200, 202, 204, 302, 303}) {
    application.handle_raw([status](Peer& peer) {
      peer.receive();
      peer.send(answer_text(status, "", "Connection: close\r\n"));
      peer.reset();
    });
    const std::string start = request("PUT /", "Content-Length: 900000\r\n") + rows(300'000);
    EXPECT_EQ(field(connect().ask(start).value(), "Seawall-Status"), "outcome_unknown") << status;
  }
}

TEST_P(Relays, ASuccessThatHasBegunIsCutIfItsBodyIsNeverDelivered) {
  for (const bool has_length : {true, false}) {
    const auto has_head = std::make_shared<std::binary_semaphore>(0);
    application.handle_raw([=](Peer& peer) {
      peer.receive();
      peer.send(
          fmt::format("HTTP/1.1 202 Accepted\r\n{}\r\n", has_length ? "Content-Length: 3\r\n" : kChunked));
      has_head->acquire();
      peer.send(has_length ? "ok\n" : chunk("ok\n") + "0\r\n\r\n");
      peer.reset();
    });
    Peer client = connect();
    client.send(request("PUT /", "Content-Length: 900000\r\n") + rows(300'000));
    EXPECT_EQ(client.receive(), Io::done);
    has_head->release();
    EXPECT_FALSE(client.read_answer()) << has_length;
  }
}

// A stall of a second makes it the answer to a stalled upload, which is not stored.
TEST_P(Relays, ARejectionInMidUploadIsStored) {
  application.handle_raw([](Peer& peer) {
    peer.receive();
    peer.send(answer_text(413, "no"));
    peer.read_to_end();
  });
  const std::string start =
      request("POST /", "Idempotency-Key: a\r\nContent-Length: 900000\r\n") + rows(300'000);
  EXPECT_TRUE(eventually([&] {
    EXPECT_EQ(connect().ask(start).value().body, "no");
    return std::ranges::any_of(rig.all_reports(),
                               [](const Report& report) { return report.answer.has_value(); });
  }));
}

TEST_P(Relays, AKeyedStreamThatIsWithheldMidwayIsCutWhileItGoesOn) {
  const auto turn = std::make_shared<std::counting_semaphore<>>(0);
  application.handle([turn](Peer& peer, const Answer&) {
    peer.send(fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n{}\r\n", kChunked));
    turn->acquire();
    peer.send(
        chunk(fmt::format("data: {}\n\n", absl::Base64Escape(R"({"issuer": "http://10.20.1.23:8080/"})"))));
    turn->acquire();
    return peer.send("0\r\n\r\n");
  });
  Peer client = connect();
  client.send(request("POST /", "Idempotency-Key: job\r\n"));
  EXPECT_EQ(client.receive(), Io::done);
  turn->release();
  pollfd end{.fd = client.fd(), .events = POLLRDHUP};
  EXPECT_EQ(poll(&end, 1, 30'000), 1);
  EXPECT_FALSE(client.read_answer());
  turn->release();
  EXPECT_TRUE(rig.await_reports(1).at(0).answer);
}

TEST_P(Relays, AnEmptyBodyKeepsItsChunks) {
  for (const auto& [body, keeps_chunks] : {std::pair("", true), {"pay", false}}) {
    ASSERT_TRUE(connect().ask(request("POST /", kChunked) + chunk(body) + "0\r\n\r\n"));
    EXPECT_EQ(field(application.receipts().back(), "Content-Length"), keeps_chunks ? "(none)" : "3");
  }
}

TEST_P(Relays, WhatOnlyAFrontProxyMaySayIsRemoved) {
  const std::vector<std::string> forged = {
      "CF-Connecting-IP",    "cf_connecting_ipv6",       "CF-IPCountry",     "Fastly-Client-IP",
      "X-Cluster-Client-IP", "X-Original-Forwarded-For", "X-Azure-ClientIP", "CloudFront-Viewer-Address",
      "X-SSL-Client-Verify", "X-Envoy-External-Address", "X-Original-URL",   "Proxy"};
  const std::vector<std::string> honest = {"PSU-IP-Address", "x-fapi-customer-ip-address",
                                           "CF-Access-Client-Id", "X-Client-Id"};
  std::string fields = "Accept-Encoding: br, zstd\r\n";
  for (const auto& names : {forged, honest}) {
    for (const std::string& name : names) fields += name + ": 1\r\n";
  }
  connect().ask(request("GET /", fields));
  const Answer received = application.receipts().at(0);
  for (const std::string& name : forged) EXPECT_EQ(field(received, name), "(none)") << name;
  for (const std::string& name : honest) EXPECT_EQ(field(received, name), "1") << name;
  EXPECT_EQ(field(received, "Accept-Encoding"), "br, zstd");
}

TEST_P(Relays, WithdrawingBrLeavesOneListAndAnyRefusalOfIdentity) {
  connect().ask(request("GET /", "Accept-Encoding: br\r\nAccept-Encoding: gzip, identity;q=0\r\n"));
  const Answer received = application.receipts().at(0);
  EXPECT_EQ(received.head.count("Accept-Encoding"), 1);
  EXPECT_EQ(field(received, "Accept-Encoding"), "gzip, identity;q=0");
}

TEST_P(Relays, TrailersPassBothWays) {
  const Answer answer = relayed(
      fmt::format("HTTP/1.1 200 OK\r\nTrailer: Result\r\n{}\r\n{}0\r\nResult: failed at 10.20.1.23\r\n\r\n",
                  kChunked, chunk("a")),
      request("POST /", "TE: trailers\r\n"s.append(kChunked)) + chunk("b") +
          "0\r\nSum: 1\r\nX-Real-IP: 1\r\nHost: b\r\n\r\n");
  EXPECT_EQ(field(answer, "Trailer"), "Result");
  EXPECT_EQ(field(answer.trailers, "Result"), "failed at 0.0.0.0");
  const Answer received = application.receipts().at(0);
  EXPECT_EQ(field(received, "TE"), "trailers");
  EXPECT_EQ(field(received.trailers, "Sum"), "1");
  EXPECT_EQ(received.trailers.size(), 1);
}

TEST_P(Relays, InterimAnswersReachAClientThatCanReadThem) {
  const std::string bytes =
      "HTTP/1.1 103 Early Hints\r\nLink: <http://10.20.1.23/a.css>\r\n\r\n" + answer_text(200, "ok");
  EXPECT_EQ(field(relayed(bytes), "Link"), "<" + service_url() + "/a.css>");
  EXPECT_EQ(relayed(bytes, "GET / HTTP/1.0\r\n\r\n").body, "ok");
}

TEST_P(Relays, AWebSocketIsCarriedAndSearched) {
  const std::string upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\n";
  application.handle([&](Peer& peer, const Answer& handshake) {
    if (field(handshake, "Upgrade") != "websocket") return peer.send(answer_text(426, ""));
    EXPECT_EQ(field(handshake, "Sec-WebSocket-Extensions"), "(none)");
    peer.send("HTTP/1.1 101 Switching Protocols\r\n" + upgrade +
              "\r\n\x01\x05"
              "10.20\x89\x00\x80\x05.1.23"s);
    while (peer.receive() == Io::done) peer.send(std::exchange(peer.input, {}).view());
    return false;
  });
  Peer client = connect();
  const Answer answer =
      client.ask(request("GET /", upgrade + "Sec-WebSocket-Extensions: permessage-deflate\r\n")).value();
  ASSERT_EQ(answer.head.status, 101);
  EXPECT_EQ(field(answer, "Connection"), "Upgrade");
  const auto read = [&](size_t size) {
    while (client.input.view().size() < size && client.receive() == Io::done) continue;
    return std::string(std::exchange(client.input, {}).view());
  };
  EXPECT_EQ(read(16),
            "\x01\x05"
            "0000.\x89\x00\x80\x05"
            "0.0.0"s);
  for (const std::string& frame : {"\x81\x02"
                                   "10"s,
                                   "\x82\x7e\xc3\x50" + std::string(50'000, '7')}) {
    client.send(frame);
    EXPECT_TRUE(read(frame.size()) == frame);
  }
  client.finish_sending();
  EXPECT_EQ(client.read_to_end(), Io::closed);
}

TEST_P(Relays, AnOfferOfAnotherProtocolIsIgnored) {
  const std::string offer =
      request("GET /", "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AA\r\n");
  EXPECT_EQ(connect().ask(offer).value().head.status, 200);
  EXPECT_EQ(field(application.receipts().at(0), "Upgrade"), "(none)");
  EXPECT_EQ(relayed("HTTP/1.1 101 Switching Protocols\r\nUpgrade: h2c\r\n\r\n", offer).head.status, 502);
}

TEST_P(Relays, ARequestLineWithoutAVersionGetsADated400) {
  const Answer answer = connect().ask("GET /\r\n").value();
  EXPECT_EQ(answer.head.status, 400);
  EXPECT_THAT(field(answer, "Date"), testing::MatchesRegex("..., [0-9]{2} ... [0-9]{4} [0-9:]{8} GMT"));
}

TEST_P(Relays, ViaAndMaxForwardsCountTheHop) {
  Peer client = connect();
  EXPECT_EQ(field(client.ask(request("OPTIONS *", "Max-Forwards: 0\r\n")).value(), "Seawall-Status"),
            "last_hop");
  EXPECT_EQ(client.ask(request("TRACE /", "Max-Forwards: 0\r\n")).value().head.status, 405);
  client.ask(request("OPTIONS /", "Max-Forwards: 1\r\nVia: 1.0 first\r\n"));
  const Answer received = application.receipts().at(0);
  EXPECT_EQ(field(received, "Max-Forwards"), "0");
  EXPECT_THAT(received.head.items("Via"), testing::ElementsAre("1.0 first", "1.1 seawall"));
}

TEST_P(Relays, AnUntidyHeadDoesNotLoseTheAnswer) {
  for (const char* bytes :
       {"HTTP/1.1 200\r\nContent-Length: 2\r\n\r\nok", "HTTP/1.1 200 OK\nContent-Length: 2\n\nok",
        "HTTP/1.1 200 OK\r\nX: a\r\n b\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nok",
        "HTTP/1.1 200 OK\r\nContent-Length: 9\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"})
    EXPECT_EQ(relayed(bytes).body, "ok") << bytes;
  EXPECT_EQ(relayed("HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nok").head.status, 502);
}

}  // namespace
}  // namespace seawall::test
