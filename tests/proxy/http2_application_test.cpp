// A real proxy before an application that sends exactly the HTTP/2 frames that a test gives it.
// tests/faults/test_http2_applications.py has the real servers.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <nghttp2/nghttp2.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/bytes.hpp"
#include "proxy/upstream/http2_transport.hpp"
#include "tests/proxy_support/h2_peer.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Field;
using proxy::Io;
using testing::ElementsAre;
using Outcome = Report::Outcome;

constexpr std::string_view kPayment = "POST /pay HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\n\r\npay";

std::string number(std::uint32_t value, int bytes = 4) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> (8 * bytes));
  return text;
}

std::string frame(int type, int flags, std::uint32_t stream, std::string_view payload = "") {
  return number(payload.size(), 3) + number(type, 1) + number(flags, 1) + number(stream) +
         std::string(payload);
}

/// One connection, at the application.
class Script {
 public:
  explicit Script(Peer& peer, std::string_view settings = "") : peer_(peer) {
    peer_.send(frame(NGHTTP2_SETTINGS, 0, 0, settings));
    if (await(NGHTTP2_CLIENT_MAGIC_LEN)) peer_.input.consume(NGHTTP2_CLIENT_MAGIC_LEN);
  }

  /// Reads until `enough` holds, or else up to the PING behind a request. False if the connection ended
  /// first.
  bool read(const std::function<bool()>& enough = [] { return false; }) {
    constexpr size_t kHeaderBytes = 9;
    while (!enough()) {
      if (!await(kHeaderBytes)) return false;
      const std::string header(peer_.input.view().substr(0, kHeaderBytes));
      const size_t size = as_bytes(header)[1] << 8 | as_bytes(header)[2];
      if (!await(kHeaderBytes + size)) return false;
      const std::string payload(peer_.input.view().substr(kHeaderBytes, size));
      peer_.input.consume(kHeaderBytes + size);
      if (header[3] == NGHTTP2_HEADERS) stream = as_bytes(header)[7] << 8 | as_bytes(header)[8];
      if (header[3] == NGHTTP2_DATA) body += payload;
      if (header[3] != NGHTTP2_PING) continue;
      ack = frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, payload);
      break;
    }
    return true;
  }

  [[nodiscard]] std::string fields(const std::vector<Field>& all, bool ends = false) const {
    std::string block;
    for (const auto& [name, value] : all)
      block.append(number(name.size(), 2)).append(name).append(number(value.size(), 1)).append(value);
    return frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | (ends ? 1 : 0), stream, block);
  }
  [[nodiscard]] std::string head() const { return fields({{":status", "200"}}); }
  [[nodiscard]] std::string data(std::string_view part, bool ends = false) const {
    return frame(NGHTTP2_DATA, ends ? 1 : 0, stream, part);
  }
  [[nodiscard]] std::string paid() const { return head() + data("paid", true); }
  [[nodiscard]] std::string reset(std::uint32_t code) const {
    return frame(NGHTTP2_RST_STREAM, 0, stream, number(code));
  }
  static std::string goaway(std::uint32_t last) {
    return frame(NGHTTP2_GOAWAY, 0, 0, number(last) + number(0));
  }

  void send(std::string_view bytes) { peer_.send(bytes); }
  void wait_for_end() { peer_.read_to_end(); }
  void close() { peer_.finish_sending(); }
  bool stays_quiet() {
    pollfd state{.fd = peer_.fd(), .events = POLLIN};
    return peer_.input.empty() && poll(&state, 1, 200) == 0;
  }

  std::uint32_t stream = 0;
  std::string body;
  std::string ack;

 private:
  bool await(size_t bytes) {
    while (peer_.input.view().size() < bytes) {
      if (peer_.receive() != Io::done) return false;
    }
    return true;
  }

  Peer& peer_;
};

class Http2Applications : public testing::Test {
 protected:
  static proxy::wire::Setup setup_for(const Application& application, double timeout_s = 60) {
    auto setup = plain_setup({application.endpoint()});
    setup.mutable_services(0)->set_application_http2(true);
    setup.set_application_timeout_s(timeout_s);
    return setup;
  }

  /// `respond` is called for each request, once its PING has come.
  void serve(const std::function<void(Script&)>& respond) {
    application.handle_raw([this, respond](Peer& peer) {
      for (Script script(peer); script.read();) {
        ++requests;
        respond(script);
      }
    });
  }

  /// Its status, and the body or the refusal's name.
  std::string pay() {
    const auto answer = rig.connect().ask(kPayment);
    if (!answer) return "cut";
    const std::string* refusal = answer->head.find("Seawall-Status");
    return fmt::format("{} {}", answer->head.status, refusal != nullptr ? *refusal : answer->body);
  }

  std::vector<Outcome> outcomes(size_t count) {
    EXPECT_TRUE(eventually([&] { return rig.all_reports().size() >= count; }));
    std::vector<Outcome> all;
    for (const Report& report : rig.all_reports()) all.push_back(report.outcome);
    return all;
  }

  std::atomic<int> requests = 0;
  std::atomic<bool> may_close = false;
  Application application;
  Rig rig{setup_for(application)};
};

TEST_F(Http2Applications, ThePingsAcknowledgementConfirmsARequestBeforeItsAnswer) {
  serve([this](Script& script) {
    EXPECT_THAT(rig.all_reports(), testing::IsEmpty());
    script.send(script.ack);
    EXPECT_THAT(outcomes(1), ElementsAre(Outcome::continued));
    script.send(script.paid());
  });
  EXPECT_EQ(pay(), "200 paid");
}

TEST_F(Http2Applications, AnEarlierRequestsAcknowledgementConfirmsNothing) {
  serve([this](Script& script) {
    if (script.stream == 1) return script.send(script.paid());
    const size_t before = rig.all_reports().size();
    script.send(frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, std::string("\1\0\0\0\0\0\0\0", 8)));
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(rig.all_reports().size(), before);
    script.send(script.head() + script.data("again", true));
  });
  EXPECT_TRUE(eventually([&] { return pay() == "200 again"; }));
}

TEST_F(Http2Applications, ThePingDoesNotOvertakeABodyThatWaitsForItsWindow) {
  const std::string body(200'000, 'b');
  application.handle_raw([&](Peer& peer) {
    Script script(peer);
    script.read([&] { return script.body.size() == NGHTTP2_INITIAL_WINDOW_SIZE; });
    EXPECT_TRUE(script.stays_quiet());
    script.send(frame(NGHTTP2_WINDOW_UPDATE, 0, 0, number(body.size())) +
                frame(NGHTTP2_WINDOW_UPDATE, 0, script.stream, number(body.size())));
    script.read();
    EXPECT_EQ(script.body.size(), body.size());
    script.send(script.ack + script.paid());
    script.wait_for_end();
  });
  const std::string request =
      fmt::format("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
  EXPECT_EQ(rig.connect().ask(request).value().body, "paid");
}

TEST_F(Http2Applications, ANewConnectionThatIsGoingAwayAlreadyIsReplaced) {
  application.handle_raw([this](Peer& peer) {
    if (requests++ == 0) {
      peer.send(frame(NGHTTP2_SETTINGS, 0, 0) + Script::goaway(0));
      peer.read_to_end();
    }
    for (Script script(peer); script.read();) script.send(script.paid());
  });
  EXPECT_EQ(pay(), "200 paid");
}

TEST_F(Http2Applications, OneThatNoConnectionTakesIsRefusedAsNotRun) {
  application.handle_raw([this](Peer& peer) {
    ++requests;
    peer.send(frame(NGHTTP2_SETTINGS, 0, 0) + Script::goaway(0));
    peer.read_to_end();
  });
  EXPECT_EQ(pay(), "503 no_application");
  EXPECT_LE(requests, 4);
}

/// Lets a test act between any two steps of a transport.
class Http2Steps : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    server = UniqueFd(ends[1]);
    stream.emplace(std::make_unique<proxy::Http2Transport>(poller, UniqueFd(ends[0]), nullptr), nullptr);
    say(frame(NGHTTP2_SETTINGS, 0, 0));
    ASSERT_TRUE(stream->is_quiet());
    ASSERT_THAT(heard(), testing::StartsWith(NGHTTP2_CLIENT_MAGIC));
  }

  void say(const std::string& frames) const { ::send(server.get(), frames.data(), frames.size(), 0); }

  [[nodiscard]] std::string heard() const {
    std::string bytes(100'000, 0);
    bytes.resize(std::max<ssize_t>(recv(server.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  void write(std::string_view bytes) { ASSERT_EQ(stream->try_send(bytes), Io::done); }

  /// Once the server has said that, and the answer has been read.
  bool takes_another_after(const std::string& frames) {
    say(frames);
    stream->receive_all();
    return stream->is_quiet();
  }

  const std::string ok =
      frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, 1, "\x88");
  const std::string ack = frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, std::string("\1\0\0\0\0\0\0\0", 8));
  proxy::Poller poller;
  UniqueFd server;
  std::optional<proxy::Stream> stream;
};

constexpr std::string_view kCall =
    "POST / HTTP/1.1\r\nHost: a\r\nContent-Type: application/grpc\r\nContent-Length: 1\r\n\r\n1";
constexpr std::string_view kChunks = "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";

TEST_F(Http2Steps, ACallThatWasAnsweredBehindItsPingLeavesItsConnectionUsable) {
  write(kCall);
  EXPECT_TRUE(takes_another_after(ack + ok));
}

TEST_F(Http2Steps, NoRequestFollowsACallWhosePingMayCountAgainstTheConnection) {
  write(kCall);
  EXPECT_FALSE(takes_another_after(ok + ack));
}

TEST_F(Http2Steps, OnlyServersOfGrpcCountPings) {
  write(kPayment);
  EXPECT_TRUE(takes_another_after(ok + ack));
}

TEST_F(Http2Steps, NoRequestFollowsABodyThatLeftTheWindowClosed) {
  write("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 65535\r\n\r\n" + std::string(65'535, 'b'));
  EXPECT_FALSE(takes_another_after(ack + ok));
}

TEST_F(Http2Steps, ShortChunksAreGatheredUntilTheyFillAFrameOrEnd) {
  const std::string row(100, 'r');
  write(kChunks);
  std::ignore = heard();
  write("64\r\n" + row + "\r\n");
  EXPECT_EQ(heard(), "");
  write("64\r\n" + row + "\r\n");
  EXPECT_EQ(heard(), frame(NGHTTP2_DATA, 0, 1, row + row));
  write("1\r\na\r\n");
  write("0\r\n\r\n");
  EXPECT_THAT(heard(), testing::StartsWith(frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, "a")));
}

TEST_F(Http2Steps, ATrickleIsNotGatheredUntilItsServerGivesUp) {
  write(std::string(kChunks) + "1\r\na\r\n");
  std::ignore = heard();
  std::this_thread::sleep_for(5s);
  write("1\r\nb\r\n");
  EXPECT_EQ(heard(), frame(NGHTTP2_DATA, 0, 1, "ab"));
}

TEST_F(Http2Steps, NothingIsGatheredOnceTheAnswerHasBegun) {
  write(std::string(kChunks) + "1\r\na\r\n");
  std::ignore = heard();
  say(frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, 1, "\x88"));
  stream->receive_all();
  EXPECT_EQ(heard(), frame(NGHTTP2_DATA, 0, 1, "a"));
  write("1\r\nb\r\n");
  EXPECT_EQ(heard(), frame(NGHTTP2_DATA, 0, 1, "b"));
}

class HeldRequests : public Http2Steps {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(Http2Steps::SetUp());
    stream->hold_request();
    ASSERT_EQ(stream->try_send(unsent), Io::blocked);
    const std::string header = heard();
    ASSERT_EQ(header.size(), 9);
    ASSERT_EQ(header[3], NGHTTP2_HEADERS);
  }

  void expect_refusal() {
    stream->release_request();
    EXPECT_TRUE(stream->refused_request());
    EXPECT_EQ(stream->try_send(unsent), Io::failed);
    stream->try_receive();
    stream->withdraw_request();
    EXPECT_EQ(heard(), "");
  }

  std::string_view unsent = kPayment;
};

TEST_F(HeldRequests, OneThatAGoawayExcludesNeverLeaves) {
  say(Script::goaway(0));
  expect_refusal();
}

TEST_F(HeldRequests, OneWhoseServerClosesNeverLeaves) {
  shutdown(server.get(), SHUT_WR);
  expect_refusal();
}

TEST_F(HeldRequests, OneThatAGoawayIncludesGoesOnAndCanNoLongerBeRefused) {
  say(Script::goaway(1));
  stream->release_request();
  EXPECT_EQ(stream->try_send(unsent), Io::done);
  EXPECT_THAT(heard(), testing::HasSubstr("pay"));
  say(Script::goaway(0));
  EXPECT_FALSE(stream->is_quiet());
  EXPECT_FALSE(stream->refused_request());
}

TEST_F(Http2Applications, ASuccessNeedsItsBodyUnlessItsServerSaysThatItWantsNoMore) {
  for (const auto& [status, code, size, expected] : {std::tuple("200", NGHTTP2_NO_ERROR, 300'000, 200),
                                                     {"202", NGHTTP2_NO_ERROR, 200'000, 502},
                                                     {"200", NGHTTP2_CANCEL, 200'000, 200},
                                                     {"200", NGHTTP2_CANCEL, 300'000, 502},
                                                     {"200", NGHTTP2_INTERNAL_ERROR, 200'000, 502},
                                                     {"200", NGHTTP2_INTERNAL_ERROR, 300'000, 502}}) {
    const std::string upload = fmt::format("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{}", size,
                                           std::string(size, 'b'));
    application.handle_raw([status, code](Peer& peer) {
      Script script(peer);
      script.read([&] { return script.body.size() == NGHTTP2_INITIAL_WINDOW_SIZE; });
      script.send(script.fields({{":status", status}}, true) + script.reset(code));
      script.wait_for_end();
    });
    EXPECT_EQ(rig.connect().ask(upload).value().head.status, expected) << status << " " << code;
  }
}

TEST_F(Http2Applications, ASuccessIsNotStoredIfItsServerFailsBeforeItHasReadTheRequest) {
  serve(
      [](Script& script) { script.send(script.paid() + script.reset(NGHTTP2_INTERNAL_ERROR) + script.ack); });
  const std::string keyed =
      "POST / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\nContent-Length: 3\r\n\r\npay";
  EXPECT_EQ(rig.connect().ask(keyed).value().head.status, 502);
  EXPECT_EQ(rig.await_reports(1).at(0).outcome, Outcome::lost);
}

TEST_F(Http2Applications, AnAnswerToAHeadWhoseBodyFoundNoWindowIsStored) {
  application.handle_raw([](Peer& peer) {
    Script script(peer, number(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 2) + number(0));
    script.read([&] { return script.stream != 0; });
    script.send(script.fields({{":status", "402"}}, true));
    script.wait_for_end();
  });
  const std::string keyed =
      "POST / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\nContent-Length: 3\r\n\r\npay";
  EXPECT_EQ(rig.connect().ask(keyed).value().head.status, 402);
  EXPECT_TRUE(rig.await_reports(1).at(0).answer);
}

TEST_F(Http2Applications, NoEndingLetsARequestThatHasLeftBeSentAgain) {
  const std::vector<std::function<std::string(Script&)>> endings{
      [](Script&) { return ""; },
      [](Script& script) { return Script::goaway(0) + script.ack; },
      [](Script& script) { return script.reset(NGHTTP2_REFUSED_STREAM) + script.ack; },
      [](Script& script) { return script.ack; },
      [](Script& script) { return script.ack + script.reset(NGHTTP2_REFUSED_STREAM); },
      [](Script& script) { return script.ack + Script::goaway(0); },
      [](Script& script) { return Script::goaway(script.stream); },
      [](Script& script) { return script.reset(NGHTTP2_NO_ERROR); },
      [](Script& script) { return script.reset(NGHTTP2_PROTOCOL_ERROR); },
      [](Script& script) { return script.reset(NGHTTP2_CANCEL) + Script::goaway(0); },
      [](Script& script) {
        return script.fields({{":status", "100"}}) + script.reset(NGHTTP2_REFUSED_STREAM);
      },
      [](Script& script) { return script.head() + Script::goaway(0); },
      [](Script& script) { return script.head() + script.data("pa") + script.reset(NGHTTP2_NO_ERROR); },
      [](Script& script) {
        return script.fields({{":status", "200"}, {"content-length", "4"}}) + script.data("paid");
      },
      [](Script& script) {
        return script.fields({{":status", "200"}, {"content-length", "9"}}) + script.data("paid", true);
      },
      [](Script& script) { return script.fields({{":status", "200"}, {"a", "b\r\nset-cookie: c"}}, true); },
      [](Script& script) { return script.fields({{":status", "101"}}); },
      [](Script&) { return "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"; },
  };
  for (const auto& ending : endings) {
    SCOPED_TRACE(&ending - endings.data());
    requests = 0;
    serve([&](Script& script) {
      script.send(ending(script));
      script.close();
    });
    EXPECT_THAT(pay(), testing::AnyOf("502 outcome_unknown", "cut"));
    EXPECT_EQ(requests, 1);
  }
}

TEST_F(Http2Applications, AStreamThatGoawayIncludesIsStillAnswered) {
  serve([](Script& script) {
    script.send(Script::goaway(script.stream));
    script.send(script.paid());
  });
  for (int turn = 0; turn < 3; ++turn) {
    EXPECT_EQ(pay(), "200 paid");
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_EQ(requests, 3);
  EXPECT_EQ(application.connections(), 3);
}

TEST_F(Http2Applications, TrailersSurviveAStatedLength) {
  serve([](Script& script) {
    script.send(
        script.fields({{":status", "200"}, {"content-type", "application/grpc"}, {"content-length", "5"}}) +
        script.data(std::string(5, '\0')) + script.fields({{"grpc-status", "7"}}, true));
  });
  const proxy::Answer answer = rig.connect().ask(kPayment).value();
  ASSERT_EQ(answer.trailers.size(), 1);
  EXPECT_EQ(answer.trailers[0].value, "7");
}

TEST_F(Http2Applications, ARestartMayCutACallWithoutAKeyThatHasLongHadNoMetadata) {
  rig.set_up(setup_for(application, 600));
  serve([](Script& script) { script.send(script.ack); });
  const auto work = [this] {
    return rig.with_server(
        [](proxy::Server& proxy) { return proxy.unsettled_work([](auto) { return true; }).kind; });
  };
  Peer subscriber = rig.connect();
  subscriber.send(kCall);
  ASSERT_TRUE(eventually([this] { return requests == 1; }));
  EXPECT_TRUE(eventually([&] { return work() == proxy::Work::Kind::transfer; }));
}

TEST_F(Http2Applications, CallsThatTheirClientAwaitsAndThenCancelsAreNoFlood) {
  const Identity identity("pay.example");
  auto setup = setup_for(application);
  use_tls(setup, identity);
  setup.mutable_services(0)->set_http2(true);
  rig.set_up(setup);
  serve([](Script& script) { script.send(script.ack); });
  const auto is_idle = [](proxy::Server& proxy) { return !proxy.unsettled_work([](auto) { return true; }); };
  constexpr size_t kBatch = 50;
  H2Peer client(rig.connect());
  for (int stream = 1; stream < 2000;) {
    std::string calls;
    std::string cancellations;
    for (size_t i = 0; i < kBatch; ++i, stream += 2) {
      calls += h2_head(stream, "POST", "/", false, {{"content-type", "application/grpc"}}) +
               h2_data(stream, std::string(5, '\0'), true);
      cancellations += h2_reset(stream);
    }
    const size_t admitted = rig.queries().size() + kBatch;
    ASSERT_TRUE(client.send(calls) && client.sync() && client.goaways.empty()) << stream;
    ASSERT_TRUE(eventually([&] { return rig.queries().size() >= admitted; })) << stream;
    std::this_thread::sleep_for(100ms);
    ASSERT_TRUE(client.send(cancellations) && client.sync() && client.goaways.empty()) << stream;
    ASSERT_TRUE(eventually([&] { return rig.with_server(is_idle); })) << stream;
  }
}

TEST_F(Http2Applications, AServerOfHttp1GetsNoRequest) {
  EXPECT_EQ(pay(), "503 no_application");
  for (const proxy::Answer& receipt : application.receipts()) EXPECT_NE(receipt.head.target, "/pay");
}

TEST_F(Http2Applications, ARequestThatIsGivenUpKeepsItsPermitUntilItsOwnPingIsAcknowledged) {
  rig.set_up(setup_for(application, 0.3));
  serve([this](Script& script) {
    EXPECT_THAT(outcomes(1), ElementsAre(Outcome::watched));
    script.send(frame(NGHTTP2_SETTINGS, 0, 0) + frame(NGHTTP2_PING, 0, 0, "12345678"));
    const size_t sweeps = rig.sweeps();
    EXPECT_TRUE(eventually([&] { return rig.sweeps() > sweeps + 2; }));
    EXPECT_THAT(outcomes(1), ElementsAre(Outcome::watched));
    script.send(script.ack);
    eventually([this] { return may_close.load(); });
  });
  EXPECT_EQ(pay(), "504 application_timeout");
  EXPECT_THAT(outcomes(2), ElementsAre(Outcome::watched, Outcome::received));
  may_close = true;
}

}  // namespace
}  // namespace seawall::test
