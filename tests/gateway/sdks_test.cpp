// Unmodified payment SDKs retry through faults: first straight at a mock that removes no duplicates, and then
// through the gateways. tests/sdks has their script, and `scripts/setup --with-tests` installs them.
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using http::Json;
using proxy::Answer;

/// A payment's key names the fault that it meets. Only one has its outcome lost.
const std::vector<std::string> kPayments = {"plain",   "429",         "503",       "token",
                                            "timeout", "origin-dies", "afterwards"};
const std::string kLost = "origin-dies";
const std::string kNotRun = "Seawall-Not-Run: true\r\n";

class PaymentsApi {
 public:
  bool answer(Peer& peer, const Answer& request) {
    if (request.head.target == "/v1/oauth2/token") {
      return send(peer, 200, {{"access_token", std::to_string(++tokens_)}, {"token_type", "Bearer"}});
    }
    const std::string* key = request.head.find("Idempotency-Key");
    const std::string name = *(key != nullptr ? key : request.head.find("PayPal-Request-Id"));
    const std::string token = *request.head.find("Authorization");
    const Json error{{"error", {{"message", "not now"}}}};
    std::unique_lock lock(mutex_);
    const bool is_first = ++tries_[name] == 1;
    if (is_first && name == "token") expired_token_ = token;
    if (name == "token" && token == expired_token_) return send(peer, 401, error);
    if (is_first && name == "429") return send(peer, 429, error, kNotRun + "Stripe-Should-Retry: true\r\n");
    if (is_first && name == "503") return send(peer, 503, error, kNotRun + "Retry-After: 1\r\n");
    const std::string id = fmt::format("{}-{}", name, ++charges_[name]);
    lock.unlock();
    if (is_first && name == "timeout") await_retry();
    if (is_first && name == kLost) {
      lose_origin();
      return false;
    }
    return send(peer, 200, {{"id", id}});
  }

  int charges(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return charges_[name];
  }

  std::function<void()> await_retry;
  std::function<void()> lose_origin = [] {};

 private:
  static bool send(Peer& peer, int status, const Json& body, const std::string& fields = "") {
    return peer.send(answer_text(status, body.dump(), "Content-Type: application/json\r\n" + fields));
  }

  std::mutex mutex_;
  std::atomic<int> tokens_ = 0;
  std::string expired_token_;
  std::map<std::string, int> tries_;
  std::map<std::string, int> charges_;
};

class Sdks : public Origins, public testing::WithParamInterface<std::string> {
 protected:
  Sdks() { application.handle(std::bind_front(&PaymentsApi::answer, &api)); }
  ~Sdks() override { application.stop(); }

  static Command script(const Endpoint& server) {
    Command command{{"node", "--no-warnings", source_path("tests/sdks/pay.mjs"), GetParam(),
                     std::to_string(server.port)}};
    command.arguments.insert(command.arguments.end(), kPayments.begin(), kPayments.end());
    return command;
  }

  PaymentsApi api;
};

TEST_P(Sdks, WithoutSeawallEveryPaymentSucceedsAndSomeAreChargedTwice) {
  api.await_retry = [&] { eventually([&] { return api.charges("timeout") > 1; }); };
  const Json results = Json::parse(run_checked(script(application.endpoint())));
  for (const std::string& name : kPayments) EXPECT_TRUE(results.at(name).contains("id")) << results[name];
  EXPECT_GT(api.charges("timeout"), 1);
  EXPECT_GT(api.charges(kLost), 1);
}

TEST_P(Sdks, ThroughSeawallEachIsChargedOnceAndSucceedsUnlessItsOutcomeWasLost) {
  start();
  client_roams = true;
  std::atomic<int> arrivals = 0;
  std::atomic<bool> is_doomed = false;
  std::atomic<bool> is_dead = false;
  api.await_retry = [&] { eventually([&, before = arrivals.load()] { return arrivals > before; }); };
  api.lose_origin = [&] {
    is_doomed = true;
    eventually([&] { return is_dead.load(); });
  };
  // Once origin 0 has died, the next connection still goes there.
  bool is_rerouted = false;
  const auto route = [&]() -> std::optional<int> {
    ++arrivals;
    if (!is_dead) return 0;
    return std::exchange(is_rerouted, true) ? std::optional(1 + arrivals % 2) : std::nullopt;
  };
  const Finished finished = run_client(script(front_door.endpoint()), route, [&] {
    if (!is_doomed || is_dead) return;
    nodes.erase(nodes.begin());
    gateways[0].reset();
    is_dead = true;
  });
  ASSERT_EQ(finished.exit_code, 0) << finished.output;

  const Json results = Json::parse(finished.output);
  for (const std::string& name : kPayments) {
    EXPECT_EQ(api.charges(name), 1) << name;
    if (name != kLost) EXPECT_EQ(results.at(name), Json({{"id", name + "-1"}}));
  }
  const Json& lost = results.at(kLost);
  EXPECT_EQ(lost.value("code", ""), "key_outcome_lost") << lost;
  EXPECT_THAT(lost.value("message", ""), testing::HasSubstr("may have been carried out"));
  EXPECT_THAT(lost.value("kind", ""), testing::Not(testing::HasSubstr("OAuth")));
}

INSTANTIATE_TEST_SUITE_P(Makers, Sdks, testing::Values("stripe", "paypal"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace seawall::test
