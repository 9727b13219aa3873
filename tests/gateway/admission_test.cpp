// Admission with real shards, probes and applications. tests/admission has its logic, on virtual time.
#include "base/random.hpp"
#include "tests/gateway/origins.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;

constexpr std::string_view kGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
constexpr std::string_view kPoll = "GET /poll HTTP/1.1\r\nHost: a\r\n\r\n";
constexpr std::string_view kPost = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n";

class Admission : public Origins {
 protected:
  void start_alone(int cap_rps, const std::string& extra_toml = "") {
    mesh.emplace(MeshShape{
        .cap_rps = cap_rps, .application = application.endpoint().to_string(), .extra_toml = extra_toml});
    start_gateways(1);
  }

  void ignore_polls() {
    application.handle([](Peer& peer, const Answer& request) {
      return request.head.target == "/poll" || peer.send(answer_text(200, ""));
    });
  }

  std::string ask_from(std::uint32_t source, std::string_view request) {
    Peer client = connect(0, source);
    return outcome(meanwhile([&] { return client.ask(request); }));
  }
};

class FrozenApplication : public Admission {
 protected:
  ~FrozenApplication() override { application.stop(); }

  /// Has gateway 0 send all that it may to an application that reads none of it.
  void pile_up(const std::string& extra_toml = "") {
    start_apart(cap, extra_toml);
    application.handle([this](Peer& peer, const Answer&) {
      const std::scoped_lock lock(mutex);
      receipt_times.push_back(Clock::now());
      return peer.send(answer_text(200, ""));
    });
    application.freeze();
    press_until([&] { return nodes[0]->status()["cap"]["granted"] >= cap; });
  }

  /// Each request is a new client's, from a new address, and has a route of its own.
  void press_until(const std::function<bool()>& condition) {
    Instant next;
    ASSERT_TRUE(run_until(nodes, [&] {
      if (Clock::now() > next) {
        next = Clock::now() + 500ms / cap;
        const std::string path(clients.size(), 'a');
        clients.emplace_back(connect(0, clients.size() << 8))
            .send(fmt::format("POST /{} HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n", path));
      }
      return condition();
    }));
  }

  size_t receipts() {
    const std::scoped_lock lock(mutex);
    return receipt_times.size();
  }

  virtual void thaw() { application.thaw(); }

  void expect_cap_kept_on_waking(Duration frozen_for = 3500ms) {
    const Instant waking = Clock::now() + frozen_for;
    press_until([&] { return Clock::now() > waking; });
    const size_t before = receipts();
    thaw();
    press_until([&] { return receipts() > before + 3 * cap; });
    const std::scoped_lock lock(mutex);
    for (size_t i = cap; i < receipt_times.size(); ++i)
      EXPECT_GT(receipt_times[i] - receipt_times[i - cap], 1s) << i;
  }

  size_t cap = 10;
  std::vector<Peer> clients;
  std::mutex mutex;
  std::vector<Instant> receipt_times;
};

TEST_F(FrozenApplication, CostsItsClientsADetourAndNoRefusal) {
  pile_up();
  Peer client = connect(0);
  EXPECT_EQ(outcome(meanwhile([&] { return client.ask(kPost); })), "answered");
  EXPECT_THAT(application.receipts(), testing::IsEmpty());
}

TEST_F(FrozenApplication, GetsNoMoreThanTheCapAfterRequestsHaveTimedOut) {
  pile_up("[gateway]\napplication_timeout_s = 1\n");
  expect_cap_kept_on_waking();
}

TEST_F(FrozenApplication, GetsNoMoreThanTheCapAfterAShardHasDied) {
  pile_up();
  gateways[0]->signal_shards(SIGKILL);
  const ipc::ShardPool& shards = gateways[0]->supervisor.shards();
  ASSERT_TRUE(run_until(
      nodes, [&] { return shards.deaths() == shards.size() && shards.ready_count() == shards.size(); }));
  expect_cap_kept_on_waking();
}

TEST_F(FrozenApplication, GetsNoMoreThanTheCapAfterItsGatewayHasRestarted) {
  pile_up();
  gateways[0].reset();
  gateways[0] = std::make_unique<Gateway>(mesh->directories("gateway-0"));
  nodes[0] = &gateways[0]->node;
  expect_cap_kept_on_waking();
}

/// A server of several processes, of which the first freezes while the cap is in full use.
class FrozenProcess : public FrozenApplication {
 protected:
  ~FrozenProcess() override {
    FrozenProcess::thaw();
    application.stop();
  }

  /// `goes_to_first` is asked about each new connection.
  void freeze_first(const std::function<bool()>& goes_to_first, bool keeps_alive) {
    cap = 60;
    application.handle_raw([=, this](Peer& peer) {
      const bool is_first = goes_to_first();
      do {
        const bool is_request = peer.read_request().has_value();
        if (is_first) frozen.wait(true);
        if (!is_request) return;
        const std::scoped_lock lock(mutex);
        receipt_times.push_back(Clock::now());
        peer.send(answer_text(200, "", keeps_alive ? "" : "Connection: close\r\n"));
      } while (keeps_alive);
    });
    start_alone(cap, "[gateway]\nmax_connections = 4000\n");  // its clients never hang up
    press_until([&] { return receipts() > 2 * cap; });
    frozen = true;
  }

  void thaw() override {
    frozen = false;
    frozen.notify_all();
  }

  std::atomic<bool> frozen = false;
  std::atomic<std::uint64_t> accepted = 0;
};

TEST_F(FrozenProcess, WithAnAcceptQueueOfItsOwnGetsNoMoreThanTheCap) {
  freeze_first([this] { return Random(++accepted).chance(0.25); }, false);
  expect_cap_kept_on_waking(6s);  // well past the patience for a probe
}

TEST_F(FrozenProcess, ThatLeavesNewConnectionsToOthersGetsNoMoreThanTheCap) {
  freeze_first(
      [this] {
        if (frozen) return false;
        const auto number = ++accepted;
        return number < 4 || number % 4 == 0;
      },
      true);
  expect_cap_kept_on_waking();
}

TEST_F(Admission, FloodersThatIgnoreRefusalsAreBannedButForTheProtectedOne) {
  start_alone(10);
  struct Bot {
    std::optional<Peer> client;
    std::future<void> flooding;
  };
  std::atomic<bool> stop = false;
  std::array<Bot, 16> bots;
  const auto& banned = gateways[0]->banned;
  // Five sources have three connections each, and the protected one has one. Each reconnects when it is
  // closed.
  EXPECT_TRUE(run_until(nodes, [&] {
    for (std::uint32_t index = 0; index < bots.size(); ++index) {
      Bot& bot = bots[index];
      const std::uint32_t source = 1 + index / 3;
      if (bot.flooding.valid() && bot.flooding.wait_for(0s) != std::future_status::ready) continue;
      bot.client = try_connect(0, source);
      if (!bot.client) continue;
      bot.flooding = std::async(std::launch::async, [&] {
        while (!stop && bot.client->ask(kGet)) continue;
      });
    }
    return banned.size() >= 3;
  }));
  stop = true;
  meanwhile([&] {
    for (Bot& bot : bots) bot.flooding.wait();
  });
  EXPECT_THAT(banned, testing::Not(testing::Contains(kPartner)));
  EXPECT_FALSE(try_connect(0, banned.at(0).v4() - kSources));
  EXPECT_EQ(ask_from(0, kGet), "answered");
}

TEST_F(Admission, UnfinishedUploadsCannotTakeAllThePermits) {
  start_alone(16);  // or the fifth would take a detour
  const std::string upload =
      "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 9000000\r\n\r\n" + std::string(300'000, 'x');
  std::vector<Peer> uploaders;
  for (size_t count = 1; count <= 4; ++count) {
    Peer& client = uploaders.emplace_back(connect(0));
    meanwhile([&] { client.send(upload); });
    ASSERT_TRUE(run_until(nodes, [&] { return nodes[0]->status()["proxy"]["requests_in_flight"] == count; }));
  }
  EXPECT_EQ(ask(0, upload), "gateway_busy");
  EXPECT_EQ(ask(0, kGet), "answered");
}

TEST_F(Admission, AtItsLimitItShutsTheDoorAndRefusesHandshakes) {
  start(1000, "[gateway]\nmax_connections = 1\n");
  const std::optional<Peer> client = try_connect(0);
  EXPECT_TRUE(client);
  EXPECT_FALSE(try_connect(0));
  EXPECT_TRUE(run_until(nodes, [&] { return gateways[0]->room == flows::Room(); }));
}

class LongPolls : public Admission {
 protected:
  /// Returns once each of 220 has been received or refused, at a cap of 200.
  void poll(std::string_view request = kPoll) {
    start_alone(200, "[gateway.service.api]\nexpect_continue = true\n");
    ignore_polls();
    for (std::uint32_t source = 1; source <= 220; ++source)
      pollers.emplace_back(connect(0, source)).send(request);
    ASSERT_TRUE(run_until(nodes, [&] {
      return application.receipts().size() + nodes[0]->status()["cap"]["refused"].get<size_t>() == 220;
    }));
  }

  std::vector<Peer> pollers;
};

TEST_F(LongPolls, ThatAreReadGiveTheirPermitsBack) {
  application.say_continue();
  poll();
  EXPECT_EQ(application.receipts().size(), 220);
  EXPECT_EQ(ask_from(0, kPost), "answered");
}

TEST_F(LongPolls, AtASilentApplicationGiveTheirPermitsBack) {
  poll();
  test::OpenBug bug("nothing tells these requests from those of a frozen application");
  // They may hold three quarters of the permits, less those of health checks.
  bug.expect_at_most("polls refused", 220 - application.receipts().size(), 0, 80);
  EXPECT_EQ(ask_from(0, kPost), "answered");
}

TEST_F(LongPolls, AtASilentApplicationLeaveAQuarterOfThePermitsToPayments) {
  poll();
  EXPECT_GE(application.receipts().size(), 140);
  for (std::uint32_t source = 301; source <= 350; ++source) EXPECT_EQ(ask_from(source, kPost), "answered");
  EXPECT_GE(nodes[0]->status()["cap"]["unread"], 140);
}

TEST_F(LongPolls, ByPostAtASilentApplicationLeaveAQuarterOfThePermitsToPayments) {
  poll("POST /poll HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n");
  EXPECT_GE(application.receipts().size(), 140);
  for (std::uint32_t source = 301; source <= 350; ++source) ASSERT_EQ(ask_from(source, kPost), "answered");
}

TEST_F(Admission, AClientThatGoesOnAtOnceAfterEachConflictIsNotBanned) {
  start_alone(1000);
  const auto payment = [](std::string_view token) {
    return fmt::format("POST / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\nAuthorization: {}\r\n\r\n",
                       token);
  };
  ASSERT_EQ(ask_from(1, payment("first")), "answered");
  for (int connection = 0; connection < 8; ++connection) {
    Peer client = connect(0, 1);
    meanwhile([&] {
      for (int i = 0; i < 50; ++i) EXPECT_EQ(outcome(client.ask(payment("renewed"))), "key_in_use");
    });
  }
  const Instant judged = Clock::now() + 500ms;
  run_until(nodes, [&] { return Clock::now() > judged; });
  EXPECT_THAT(gateways[0]->banned, testing::IsEmpty());
}

TEST_F(Admission, LongPollsLeavePlacesInFlightToPayments) {
  start_alone(1000, "[gateway.service.api]\nmax_in_flight = 8\n");
  ignore_polls();
  std::vector<Peer> pollers;
  for (std::uint32_t source = 1; source <= 6; ++source) pollers.emplace_back(connect(0, source)).send(kPoll);
  ASSERT_TRUE(run_until(nodes, [&] { return application.receipts().size() == 6; }));
  EXPECT_EQ(ask_from(7, kPoll), "gateway_busy");
  for (int i = 0; i < 10; ++i) EXPECT_EQ(ask_from(8, kPost), "answered");
}

TEST_F(Admission, ASourceThatHoardsConnectionsLosesThemAndOthersKeepTheirs) {
  start_alone(1000, "[gateway]\nmax_connections = 100\n");
  Peer regular = connect(0, 1);
  ASSERT_EQ(outcome(meanwhile([&] { return regular.ask(kGet); })), "answered");
  std::vector<Peer> hoard;
  while (hoard.size() < 150) {
    ASSERT_TRUE(run_until(nodes, [&] { return gateways[0]->supervisor.admission().connections() < 97; }));
    Peer& client = hoard.emplace_back(connect(0, 2));
    meanwhile([&] { return client.ask(kGet); });
  }
  EXPECT_EQ(ask_from(3, kPost), "answered");
  EXPECT_EQ(outcome(meanwhile([&] { return regular.ask(kGet); })), "answered");
}

TEST_F(Admission, TheRegularsOfTheFirstReleaseKeepTheirPlace) {
  mesh.emplace(MeshShape{.application = application.endpoint().to_string()});
  const Path state = mesh->directories("gateway-0").state;
  std::filesystem::create_directories(state);
  write_file(state / "regulars", "seawall regulars 1\n192.0.2.7\n");
  start_gateways(1);
  const auto regulars = gateways[0]->supervisor.admission().supervisor().sources().regulars(1, Clock::now());
  ASSERT_EQ(regulars.size(), 1);
  EXPECT_EQ(admission::address_of(regulars[0].first).to_string(), "192.0.2.7");
}

}  // namespace
}  // namespace seawall::test
