// What becomes of a real proxy's connections to the application, and what it reports about their requests.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <future>
#include <latch>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using proxy::Io;
using testing::ElementsAre;

std::string request(std::string_view method, std::string_view body = "", std::string_view fields = "") {
  return fmt::format("{} / HTTP/1.1\r\nHost: a\r\n{}Content-Length: {}\r\n\r\n{}", method, fields,
                     body.size(), body);
}

class Pools : public testing::Test {
 protected:
  void reconfigure(const std::function<void(proxy::wire::Setup&)>& change) {
    auto setup = plain_setup({application.endpoint()});
    change(setup);
    rig.set_up(setup);
  }

  void ask_to_confirm() {
    reconfigure([](auto& setup) { setup.mutable_services(0)->set_expect_continue(true); });
  }

  int status_of(std::string_view method) {
    return rig.connect().ask(request(method, "pay")).value().head.status;
  }

  void tell_of_trial(Instant at = Clock::now()) {
    proxy::wire::BodyTrial trial;
    trial.set_service("pay");
    trial.set_application(application.endpoint().to_string());
    if (passes_trials) trial.set_passed_at_ns(at.time_since_epoch().count());
    rig.with_server([&](proxy::Server& server) { server.on_trial(trial); });
  }

  /// Whether a payment gets the connection on which `asked` got `answer`.
  bool is_reused_after(const std::string& asked, const std::string& answer) {
    const auto answered_on = std::make_shared<std::atomic<Peer*>>();
    application.handle([=](Peer& peer, const Answer& received) {
      if (received.body == "pay")
        return peer.send(answer_text(200, &peer == *answered_on ? "same" : "other"));
      *answered_on = &peer;
      return peer.send(answer);
    });
    tell_of_trial();
    EXPECT_TRUE(rig.connect().ask(request("POST", "pay")));
    std::this_thread::sleep_for(250ms);  // which shows that the application keeps connections open
    tell_of_trial();
    EXPECT_TRUE(rig.connect().ask(asked));
    tell_of_trial();
    return rig.connect().ask(request("POST", "pay")).value().body == "same";
  }

  std::vector<Report::Outcome> outcomes(size_t count) {
    EXPECT_TRUE(eventually([&] { return rig.all_reports().size() >= count; }));
    std::vector<Report::Outcome> all;
    for (const Report& report : rig.all_reports()) all.push_back(report.outcome);
    return all;
  }

  bool passes_trials = true;
  Application application;
  Rig rig{plain_setup({application.endpoint()})};
};

TEST_F(Pools, AConnectionIsReusedAfterAPlainExchange) {
  EXPECT_TRUE(is_reused_after(request("GET"), answer_text(404, "no")));
  EXPECT_TRUE(is_reused_after(request("DELETE"), answer_text(204, "")));
}

TEST_F(Pools, NoneIsReusedOnWhichAStrayBodyMayFollow) {
  EXPECT_FALSE(is_reused_after(request("HEAD"), "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"));
  EXPECT_FALSE(is_reused_after(request("HEAD"), "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"));
  EXPECT_FALSE(is_reused_after(request("DELETE"), "HTTP/1.1 204 No Content\r\n\r\n"));
  EXPECT_FALSE(is_reused_after(request("GET"), "HTTP/1.1 304 Not Modified\r\nContent-Length: 9\r\n\r\n"));
}

TEST_F(Pools, NoneIsReusedThatMayHaveLoggedIn) {
  EXPECT_FALSE(
      is_reused_after(request("GET", "", "Authorization: NTLM TlRMTVNTUAAD\r\n"), answer_text(200, "")));
}

TEST_F(Pools, NoneIsReusedAfterARefusedUpgrade) {
  EXPECT_FALSE(is_reused_after(request("GET", "", "Upgrade: websocket\r\nConnection: Upgrade\r\n"),
                               answer_text(403, "")));
}

TEST_F(Pools, NoneIsReusedAfterAServersFailure) {
  EXPECT_FALSE(is_reused_after(request("GET"), answer_text(500, "")));
}

TEST_F(Pools, AServerThatClosesSoonAfterEachAnswerStrandsNoRequest) {
  application.handle([](Peer& peer, const Answer&) {
    peer.send(answer_text(200, "paid"));
    std::this_thread::sleep_for(5ms);
    return false;
  });
  Peer client = rig.connect();
  for (int i = 0; i < 50; ++i) {
    tell_of_trial();
    ASSERT_EQ(client.ask(request("POST", "pay")).value().head.status, 200);
  }
}

TEST_F(Pools, AReloadPutsNoServerOnTrialAgain) {
  ASSERT_TRUE(is_reused_after(request("GET"), answer_text(200, "")));
  reconfigure([](auto&) {});
  EXPECT_TRUE(rig.connect().ask(request("GET")));
  EXPECT_EQ(rig.connect().ask(request("POST", "pay")).value().body, "same");
}

TEST_F(Pools, APassSurvivesWhenItsNameGainsAnAddress) {
  ASSERT_TRUE(is_reused_after(request("POST", "body"), answer_text(200, "")));
  tell_of_trial(Clock::now() + 1min);  // so that no pause of this test's outdates it
  Application added;
  proxy::wire::Conditions conditions;
  auto& unchecked = *conditions.add_sick_applications();
  unchecked.set_service("pay");
  unchecked.set_endpoint(added.endpoint().to_string());
  rig.with_server([&](proxy::Server& server) { server.set_conditions(conditions); });
  rig.set_up(plain_setup({added.endpoint(), application.endpoint()}));
  EXPECT_TRUE(rig.connect().ask(request("POST", "body")));
  EXPECT_EQ(rig.connect().ask(request("POST", "pay")).value().body, "same");
}

TEST_F(Pools, ACutUploadEndsInAResetWhichNoServerTakesForItsEnd) {
  for (const bool begins_answer : {false, true}) {
    std::latch received(1);
    std::promise<Io> ended;
    application.handle_raw([&](Peer& peer) {
      if (begins_answer) peer.send("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
      while (peer.input.view().size() < 399'000 && peer.receive() == Io::done) continue;
      received.count_down();
      ended.set_value(peer.read_to_end());
    });
    Peer client = rig.connect();
    client.send(request("PUT", std::string(600'000, 'x')).substr(0, 400'000));
    received.wait();
    client.finish_sending();
    EXPECT_EQ(ended.get_future().get(), Io::failed);
  }
}

TEST_F(Pools, NoneIsReusedWhoseHandlerLikelyLeftTheBodyUnread) {
  EXPECT_FALSE(is_reused_after(request("POST", "body"), answer_text(401, "")));
  EXPECT_FALSE(is_reused_after(request("POST", "body"), answer_text(307, "")));
  EXPECT_FALSE(is_reused_after(request("DELETE", "body"), answer_text(200, "")));
  EXPECT_FALSE(is_reused_after(request("POST", "body"), answer_text(200, "", "Server: BaseHTTP/0.6\r\n")));
}

TEST_F(Pools, OneIsReusedAfterABodyOnlyWhileItsServerPassesTheTrial) {
  for (const int status : {200, 402, 422}) {
    for (const bool passes : {true, false}) {
      passes_trials = passes;
      EXPECT_EQ(is_reused_after(request("POST", "body"), answer_text(status, "")), passes) << status;
    }
  }
  EXPECT_TRUE(is_reused_after(request("GET"), answer_text(200, "")));
}

TEST_F(Pools, NoneIsReusedAfterABodyOfWhichTheTrialShowsNothing) {
  const std::string only_trailers =
      "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX-Sum: 0\r\n\r\n";
  for (const std::string& asked : {request("GET", "body"), request("POST", "GET /other HTTP/1.1\r\nX: "),
                                   request("POST", std::string(70'000, 'x')), only_trailers})
    EXPECT_FALSE(is_reused_after(asked, answer_text(200, ""))) << asked.substr(0, 80);
}

TEST(UnreadBodies, OnlyThoseWithARequestLineMayPassForRequests) {
  for (const char* body :
       {"POST /pay HTTP/1.1\r\n\r\n", "{}\nPUT /pay HTTP/01.1 \xa0\n", "\r\nGET\x85/pay\n\n", "A / HTTP/1.0"})
    EXPECT_TRUE(proxy::may_pass_for_request(body)) << body;
  for (const char* body : {"", "GET", "GETTING", R"({"dump": "POST / HTTP/1.1\r\n"})",
                           "- \"GET / HTTP/1.1\" 200 7\n", "HTTP/1.1 200 OK\n"})
    EXPECT_FALSE(proxy::may_pass_for_request(body)) << body;
}

TEST_F(Pools, AServerIsToldToCloseOnlyBehindABodyThatItMayRunAsRequests) {
  const auto closes = [this](const std::string& asked) {
    EXPECT_EQ(rig.connect().ask(asked).value().head.status, 200);
    return application.receipts().back().head.has_item("Connection", "close");
  };
  const std::string inner = request("POST", "pay");
  const std::string upload = request("POST", std::string(300'000, 'x'));
  EXPECT_TRUE(closes(request("POST", inner)));
  EXPECT_FALSE(closes(request("POST", "pay")));
  EXPECT_FALSE(closes(upload));
  tell_of_trial();
  EXPECT_FALSE(closes(request("POST", inner)));
  EXPECT_TRUE(closes(request("GET", inner)));
  application.handle(
      [](Peer& peer, const Answer&) { return peer.send(answer_text(200, "", "Server: BaseHTTP/0.6\r\n")); });
  EXPECT_FALSE(closes(request("POST", "pay")));
  EXPECT_TRUE(closes(request("POST", inner)));
  EXPECT_TRUE(closes(upload));
}

TEST_F(Pools, AServerThatWouldNotCloseGetsNoBodyThatItMayRunAsRequests) {
  application.handle([](Peer& peer, const Answer&) {
    return peer.send(answer_text(200, "", "Server: BaseHTTP/0.6\r\nConnection: keep-alive\r\n"));
  });
  EXPECT_EQ(status_of("POST"), 200);
  EXPECT_EQ(rig.connect().ask(request("POST", request("POST", "pay"))).value().head.status, 400);
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST_F(Pools, NoneIsReusedWhoseServerMayNotExpectTheBody) {
  ask_to_confirm();
  EXPECT_FALSE(is_reused_after(request("POST", "body"), answer_text(401, "")));
  EXPECT_FALSE(is_reused_after(request("POST", "body"), answer_text(200, "")));
  application.say_continue();
  EXPECT_TRUE(is_reused_after(request("POST", "body"), answer_text(401, "")));
}

TEST_F(Pools, AnAcceptedUploadArrivesWholeAtASlowReader) {
  for (const size_t size : {200'000, 1'000'000}) {
    std::promise<Io> ended;
    application.handle_raw([&](Peer& peer) {
      peer.receive();
      std::this_thread::sleep_for(300ms);
      peer.send(answer_text(202, "accepted"));
      std::this_thread::sleep_for(2s);
      EXPECT_EQ(peer.read_request().value_or(Answer()).body.size(), size);
      ended.set_value(peer.read_to_end());
    });
    EXPECT_EQ(rig.connect().ask(request("PUT", std::string(size, 'x'))).value().body, "accepted");
    EXPECT_EQ(ended.get_future().get(), Io::closed);
  }
}

TEST(PoolOfAProcess, AWorkersDeathResetsARequestThatIsOnItsWay) {
  auto [client, socket] = connected_pair();
  auto [orders, to_worker] = connected_pair();
  const pid_t worker = fork();  // while there is no other thread
  ASSERT_GE(worker, 0);
  if (worker == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    orders.receive();
    Rig rig(plain_setup({Endpoint::parse(orders.input.view()).value()}));
    rig.adopt(std::move(socket));
    while (true) pause();
  }
  Application application;
  std::latch received(1);
  std::promise<Io> ended;
  application.handle_raw([&](Peer& peer) {
    peer.receive();
    received.count_down();
    ended.set_value(peer.read_to_end());
  });
  Peer(std::move(to_worker)).send(application.endpoint().to_string());
  client.send(request("PUT", std::string(600'000, 'x')).substr(0, 400'000));
  received.wait();
  kill(worker, SIGKILL);
  EXPECT_EQ(ended.get_future().get(), Io::failed);
  int status = 0;
  EXPECT_EQ(waitpid(worker, &status, 0), worker);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

TEST_F(Pools, A100IsReportedLongBeforeTheAnswer) {
  ask_to_confirm();
  std::latch reported(1);
  application.say_continue();
  application.handle([&](Peer& peer, const Answer&) {
    reported.wait();
    return peer.send(answer_text(200, "paid"));
  });
  Peer client = rig.connect();
  client.send(request("POST", "pay"));
  EXPECT_THAT(outcomes(1), ElementsAre(Report::Outcome::continued));
  reported.count_down();
  EXPECT_EQ(client.read_answer().value().body, "paid");
}

TEST_F(Pools, AServerWithNaglesAlgorithmIsNotHeldUpAfterIts100) {
  ask_to_confirm();
  application.say_continue();
  application.handle([](Peer& peer, const Answer&) {
    const int off = 0;
    setsockopt(peer.fd(), IPPROTO_TCP, TCP_NODELAY, &off, sizeof off);
    return peer.send(answer_text(200, "paid"));
  });
  tell_of_trial();
  Peer client = rig.connect();
  ASSERT_TRUE(client.ask(request("POST", "pay")));
  std::this_thread::sleep_for(250ms);
  Duration fastest = Duration::max();
  for (int i = 0; i < 60; ++i) {
    tell_of_trial();
    const Instant began = Clock::now();
    ASSERT_TRUE(client.ask(request("POST", "pay")));
    if (i >= 30) fastest = std::min(fastest, Clock::now() - began);  // a new connection acknowledges at once
  }
  EXPECT_LT(fastest, 35ms);
}

TEST_F(Pools, ARequestThatTimedOutIsWatchedUntilItsApplicationWakes) {
  reconfigure([](auto& setup) { setup.set_application_timeout_s(0.1); });
  application.freeze();
  EXPECT_EQ(rig.connect().ask(request("POST", "pay")).value().head.status, 504);
  std::this_thread::sleep_for(1s);
  EXPECT_THAT(outcomes(1), ElementsAre(Report::Outcome::watched));
  application.thaw();
  EXPECT_THAT(outcomes(2), ElementsAre(Report::Outcome::watched, Report::Outcome::received));
}

TEST_F(Pools, NoRequestHasTheExpectationUnlessItsServiceAsksForIt) {
  EXPECT_EQ(status_of("POST"), 200);
  EXPECT_EQ(application.receipts().at(0).head.find("Expect"), nullptr);
}

TEST_F(Pools, A417IsPassedOnAndItsRequestIsNotSentAgain) {
  ask_to_confirm();
  application.handle([](Peer& peer, const Answer&) { return peer.send(answer_text(417, "")); });
  EXPECT_EQ(status_of("POST"), 417);
  EXPECT_EQ(application.receipts().size(), 1);
}

}  // namespace
}  // namespace seawall::test
