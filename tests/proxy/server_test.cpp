// The proxy as a whole: reloads, drains, bans, TLS on both sides, pools and the access log.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <latch>
#include <nlohmann/json.hpp>

#include "proxy/checks/health.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using proxy::Io;
using proxy::Server;
namespace wire = proxy::wire;

constexpr std::string_view kGet = "GET /x HTTP/1.1\r\nHost: pay.example\r\n\r\n";

int status_of(const std::optional<Answer>& answer) {
  return answer ? answer->head.status : 0;
}

TEST(Server, ANewCertificateDropsNobody) {
  Application application;
  wire::Setup setup = plain_setup({application.endpoint()});
  use_tls(setup, Identity("old.example"));
  Rig rig(setup);
  Peer before = rig.connect();
  ASSERT_TRUE(before.connect_tls());

  use_tls(setup, Identity("new.example"));
  rig.set_up(setup);
  Peer after = rig.connect();
  ASSERT_TRUE(after.connect_tls());
  EXPECT_EQ(after.peer_subject(), "CN=new.example");
  EXPECT_EQ(status_of(after.ask(kGet)), 200);
  EXPECT_EQ(status_of(before.ask(kGet)), 200);
}

TEST(Server, NothingFollowsAHandshakeBeforeTheFirstAnswer) {
  Application application;
  wire::Setup setup = plain_setup({application.endpoint()});
  use_tls(setup, Identity("pay.example"));
  Rig rig(setup);
  Peer client = rig.connect();
  ASSERT_TRUE(client.connect_tls());
  ASSERT_TRUE(eventually([&, before = rig.sweeps()] { return rig.sweeps() > before + 1; }));
  pollfd ticket{client.fd(), POLLIN};
  EXPECT_EQ(poll(&ticket, 1, 0), 0);
  EXPECT_EQ(status_of(client.ask(kGet)), 200);
}

TEST(Server, OnlyAClientWithATrustedCertificateIsServedAndItsSubjectIsItsAccount) {
  Application application;
  const Identity merchant("merchant");
  const Identity impostor("merchant");
  wire::Setup setup = plain_setup({application.endpoint()});
  use_tls(setup, Identity("pay.example"));
  setup.mutable_services(0)->set_client_ca(merchant.certificate);
  Rig rig(setup);
  const auto status_as = [&](const Identity* identity) {
    Peer client = rig.connect();
    client.connect_tls(identity);
    return status_of(client.ask("POST / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: 1\r\n\r\n"));
  };
  EXPECT_EQ(status_as(nullptr), 0);
  EXPECT_EQ(status_as(&impostor), 0);
  EXPECT_EQ(status_as(&merchant), 200);
  ASSERT_EQ(application.receipts().size(), 1);
  EXPECT_EQ(*application.receipts()[0].head.find("Client-Cert-Subject"), "CN=merchant");
  EXPECT_EQ(rig.queries().at(0).keyed->account, "CN=merchant");
}

TEST(Server, AnApplicationOverTlsMustProveItsName) {
  const Identity identity("app.internal");
  Application application(&identity);
  for (const auto& [name, status] : {std::pair("app.internal", 200), std::pair("other.internal", 503)}) {
    wire::Setup setup = plain_setup({application.endpoint()});
    setup.mutable_services(0)->set_application_name(name);
    setup.mutable_services(0)->set_application_ca(identity.certificate);
    Rig rig(setup);
    EXPECT_EQ(status_of(rig.connect().ask(kGet)), status);
    EXPECT_EQ(status_of(rig.connect().ask(kGet)), status);
  }
  EXPECT_EQ(application.receipts().size(), 2);
}

TEST(Server, RequestsAvoidDeadAndSickApplications) {
  Application dead;
  Application sick;
  Application well;
  dead.stop();
  Rig rig(plain_setup({dead.endpoint(), sick.endpoint(), well.endpoint()}));
  wire::Conditions conditions;
  conditions.add_sick_applications()->set_service("pay");
  conditions.mutable_sick_applications(0)->set_endpoint(sick.endpoint().to_string());
  rig.with_server([&](Server& server) { server.set_conditions(conditions); });
  Peer client = rig.connect();
  for (int i = 0; i < 9; ++i) EXPECT_EQ(status_of(client.ask(kGet)), 200);
  EXPECT_EQ(well.receipts().size(), 9);
}

TEST(Server, ADrainFinishesWhatIsInFlightAndThenClosesIdleConnections) {
  Application application;
  std::latch draining(1);
  application.handle([&](Peer& peer, const Answer&) {
    draining.wait();
    return peer.send(answer_text(200, "done"));
  });
  Rig rig(plain_setup({application.endpoint()}));
  Peer idle = rig.connect();
  Peer busy = rig.connect();
  busy.send(kGet);
  busy.send(kGet);
  ASSERT_TRUE(eventually([&] { return !application.receipts().empty(); }));
  wire::Conditions conditions;
  conditions.set_draining(true);
  conditions.set_closing(true);
  rig.with_server([&](Server& server) { server.set_conditions(conditions); });
  EXPECT_EQ(idle.read_to_end(), Io::closed);
  draining.count_down();
  EXPECT_EQ(busy.read_answer().value().head.find("Connection"), nullptr);
  const Answer answer = busy.read_answer().value();
  EXPECT_EQ(answer.body, "done");
  EXPECT_EQ(*answer.head.find("Connection"), "close");
  busy.close();
  EXPECT_TRUE(
      eventually([&] { return rig.with_server([](Server& server) { return server.connections() == 0; }); }));
}

TEST(Server, TheLastStageClosesMoreIdleConnectionsThanOneTurnWakes) {
  Application application;
  Rig rig(plain_setup({application.endpoint()}));
  std::deque<Peer> idle;
  for (int i = 0; i < 600; ++i) ASSERT_EQ(status_of(idle.emplace_back(rig.connect()).ask(kGet)), 200);
  wire::Conditions conditions;
  conditions.set_closing(true);
  rig.with_server([&](Server& server) { server.set_conditions(conditions); });
  for (Peer& client : idle) ASSERT_EQ(client.read_to_end(), Io::closed);
}

TEST(Server, ABannedSourceIsReset) {
  Application application;
  Rig rig(plain_setup({application.endpoint()}));
  Peer client = rig.connect();
  ASSERT_EQ(status_of(client.ask(kGet)), 200);
  rig.with_server([](Server& server) { server.ban(*Prefix::parse(Rig::kClientAddress)); });
  EXPECT_EQ(client.read_to_end(), Io::failed);
}

TEST(Server, AClientThatKeepsIgnoringRefusalsIsSeenToAndThenClosed) {
  Application application;
  Rig rig(plain_setup({application.endpoint()}));
  rig.judge_with([](const proxy::Query&) { return refusal(proxy::Refusal::slow_down); });
  Peer client = rig.connect();
  ASSERT_TRUE(eventually([&] {
    while (const auto answer = client.ask(kGet)) {
      if (answer->head.find("Connection") != nullptr) return true;
    }
    return false;
  }));
  EXPECT_EQ(client.read_to_end(), Io::closed);
  EXPECT_GE(
      std::ranges::count_if(rig.queries(), [](const auto& one) { return one.eager && one.follows_refusal; }),
      60);
}

TEST(Server, AnEvictedConnectionLosesNoRequest) {
  Application application;
  Rig rig(plain_setup({application.endpoint()}));
  Peer idle = rig.connect();
  Peer unused = rig.connect();
  Peer spared = rig.connect();
  ASSERT_EQ(status_of(idle.ask(kGet)), 200);
  rig.with_server([](Server& server) {
    server.evict(2);
    server.evict(1);
  });
  EXPECT_EQ(idle.read_to_end(), Io::closed);
  EXPECT_EQ(status_of(unused.ask(kGet)), 200);
  EXPECT_EQ(unused.read_to_end(), Io::closed);
  EXPECT_EQ(status_of(spared.ask(kGet)), 200);
}

TEST(Server, AnIdleConnectionIsClosedInGoodOrderAndOneNeverUsedIsReset) {
  Application application;
  wire::Setup setup = plain_setup({application.endpoint()});
  Rig rig(setup);
  Peer used = rig.connect();
  Peer unused = rig.connect();
  ASSERT_EQ(status_of(used.ask(kGet)), 200);
  setup.set_idle_timeout_s(0.1);
  rig.set_up(setup);
  EXPECT_EQ(used.read_to_end(), Io::closed);
  EXPECT_EQ(unused.read_to_end(), Io::failed);
}

TEST(Server, AnIdleTlsConnectionTakesUnder16Kb) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "the sanitizer pads every allocation";
#endif
  Application application;
  wire::Setup setup = plain_setup({application.endpoint()});
  use_tls(setup, Identity("pay.example"));
  Rig rig(setup);
  std::vector<UniqueFd> sockets;  // the clients' own TLS is let go, and takes no memory
  const auto bytes_with = [&](size_t count) {
    while (sockets.size() < count) {
      Peer client = rig.connect();
      EXPECT_TRUE(client.connect_tls());
      if (sockets.size() % 2 == 0) EXPECT_EQ(status_of(client.ask(kGet)), 200);
      sockets.emplace_back(dup(client.fd()));
    }
    EXPECT_EQ(rig.with_server([](Server& server) { return server.connections(); }), count);
    return resident_bytes(getpid());
  };
  const double before = bytes_with(100);
  EXPECT_LT((bytes_with(600) - before) / 500, 3000);
}

TEST(Server, TheAccessLogHoldsNoSecrets) {
  Application application;
  const TempDirectory folder;
  wire::Setup setup = plain_setup({application.endpoint()});
  setup.set_access_log(folder.path() / "access.log");
  Rig rig(setup);
  rig.connect().ask(
      "POST /pay\"\xff?token=SECRET HTTP/1.1\r\nHost: a\r\nAuthorization: SECRET\r\nContent-Length: "
      "6\r\n\r\nSECRET");
  std::string log;
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(setup.access_log()); }));
  ASSERT_TRUE(eventually([&] { return (log = read_file(setup.access_log())).ends_with('\n'); }));
  EXPECT_THAT(log, testing::Not(testing::HasSubstr("SECRET")));
  const auto line = nlohmann::json::parse(log);
  EXPECT_EQ(line["path"], "/pay\"\uFFFD");
  EXPECT_EQ(line["client"], Rig::kClientAddress);
  EXPECT_EQ(line["status"], 200);
}

TEST(HealthChecks, FollowTheApplicationAndTakeAPermitForEachRequest) {
  Application application;
  std::atomic<int> status = 200;
  application.handle([&](Peer& peer, const Answer&) { return peer.send(answer_text(status, "")); });
  wire::Setup setup = plain_setup({application.endpoint()});
  setup.mutable_services(0)->set_health_path("/ready");
  Loop loop;
  size_t asked = 0;
  size_t granted = 0;
  proxy::UnconfirmedRequests unconfirmed_requests(loop, setup, 0s);
  const proxy::HealthChecks checks(loop, setup, unconfirmed_requests, [&](auto, const auto& decide) {
    decide(++asked == 1 ? nullptr : std::make_shared<size_t>(++granted));
  });
  const auto becomes = [&](bool healthy) {
    return eventually([&] {
      loop.poll();
      return checks.findings().at(0).healthy == healthy;
    });
  };
  ASSERT_TRUE(becomes(true));
  EXPECT_FALSE(application.receipts().empty());
  status = 500;
  ASSERT_TRUE(becomes(false));
  status = 204;
  ASSERT_TRUE(becomes(true));
  EXPECT_EQ(application.receipts().size(), granted);
  EXPECT_EQ(application.receipts()[0].head.target, "/ready");
}

TEST(HealthChecks, StopAtAFrozenApplicationAndKeepTheirPermitsUntilItReads) {
  Application application;
  wire::Setup setup = plain_setup({application.endpoint()});
  setup.mutable_services(0)->set_health_path("/ready");
  Loop loop;
  std::vector<std::weak_ptr<void>> permits;
  proxy::UnconfirmedRequests unconfirmed_requests(loop, setup, 0s);
  const proxy::HealthChecks checks(loop, setup, unconfirmed_requests, [&](auto, const auto& decide) {
    if (permits.empty()) application.freeze();
    const auto permit = std::make_shared<bool>();
    permits.emplace_back(permit);
    decide(permit);
  });
  const auto soon = [&](const auto& condition) {
    return eventually([&] {
      loop.poll();
      return condition();
    });
  };
  ASSERT_TRUE(soon([&] { return !permits.empty() && checks.findings().at(0).barred; }));
  const size_t sent = permits.size();
  loop.run_for(4s);
  EXPECT_EQ(permits.size(), sent);
  EXPECT_FALSE(permits[0].expired());
  application.thaw();
  EXPECT_TRUE(soon([&] { return permits[0].expired() && checks.findings().at(0).healthy; }));
}

}  // namespace
}  // namespace seawall::test
