// The trial of whether a server skips unread bodies, and for how long a worker trusts a pass.
#include <gtest/gtest.h>

#include "proxy/checks/health.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Io;
using proxy::TrialResult;

class BodyTrials : public testing::Test {
 protected:
  BodyTrials() {
    wanted.set_service("pay");
    wanted.set_application(application.endpoint().to_string());
    EXPECT_TRUE(soon([&] { return !unconfirmed_requests.bars(application.endpoint()); }));
  }

  bool soon(const std::function<bool()>& condition) {
    return eventually([&] {
      loop.poll();
      return condition();
    });
  }

  std::optional<TrialResult> result() {
    checks.request_trial(wanted);
    soon([&] { return checks.findings().at(0).trial.has_value(); });
    return checks.findings().at(0).trial;
  }

  /// Reads each request whole, and says `rejection` to a malformed one.
  static void serve(Peer& peer, const std::string& answer,
                    const std::string& rejection = answer_text(400, "")) {
    while (peer.read_request()) peer.send(answer);
    peer.send(rejection);
  }

  Application application;
  proxy::wire::Setup setup = plain_setup({application.endpoint()});
  proxy::wire::BodyTrial wanted;
  size_t cap = 100;
  std::vector<std::weak_ptr<void>> permits;
  std::vector<bool> told;
  Loop loop;
  proxy::UnconfirmedRequests unconfirmed_requests{loop, setup, 0s};
  proxy::HealthChecks checks{loop, setup, unconfirmed_requests,
                             [this](auto, const auto& decide) {
                               const auto permit = permits.size() < cap ? std::make_shared<int>() : nullptr;
                               permits.emplace_back(permit);
                               decide(permit);
                             },
                             [this](const auto& trial) { told.push_back(trial.has_passed_at_ns()); }};
};

TEST_F(BodyTrials, PassWithThreePermits) {
  application.handle_raw([](Peer& peer) { serve(peer, answer_text(404, "no")); });
  EXPECT_EQ(result(), TrialResult::passed);
  EXPECT_EQ(permits.size(), 3);
  EXPECT_EQ(told, std::vector{true});
}

TEST_F(BodyTrials, SendNothingWithoutAPermit) {
  cap = 1;
  EXPECT_EQ(result(), TrialResult::unanswered);
  ASSERT_EQ(application.receipts().size(), 1);
  EXPECT_EQ(application.receipts()[0].head.method, "OPTIONS");
}

TEST_F(BodyTrials, KeepTheirPermitUntilAFrozenServerReads) {
  application.freeze();
  EXPECT_EQ(result(), TrialResult::unanswered);
  EXPECT_TRUE(told.empty());
  ASSERT_EQ(permits.size(), 1);
  EXPECT_FALSE(permits[0].expired());
  application.thaw();
  EXPECT_TRUE(soon([&] { return permits[0].expired(); }));
}

TEST_F(BodyTrials, AreNotPassedByAHandlerThatSays400ToEverything) {
  application.handle_raw([](Peer& peer) { serve(peer, answer_text(400, "")); });
  EXPECT_EQ(result(), TrialResult::ignores_length);
  EXPECT_EQ(told, std::vector{false});
}

TEST_F(BodyTrials, ArePassedByAServerThatRejectsLengthsBeforeSuchAHandler) {
  application.handle_raw(
      [](Peer& peer) { serve(peer, answer_text(400, ""), answer_text(400, "", "Connection: close\r\n")); });
  EXPECT_EQ(result(), TrialResult::passed);
}

TEST_F(BodyTrials, ArePassedByAServerThatSaysItClosesRatherThanWaitForABody) {
  application.handle_raw([is_first = std::make_shared<std::atomic<bool>>(true)](Peer& peer) {
    if (peer.receive() != Io::done) return;
    if (!is_first->exchange(false) && peer.input.view().ends_with('}'))
      return serve(peer, answer_text(404, ""));
    peer.send(answer_text(404, "", "Connection: close\r\n"));
  });
  EXPECT_EQ(result(), TrialResult::passed);
}

TEST_F(BodyTrials, AreFailedByAServerThatClosesWithoutSayingSo) {
  application.handle_raw([](Peer& peer) {
    if (peer.receive() == Io::done) peer.send(answer_text(404, ""));
  });
  EXPECT_EQ(result(), TrialResult::closes);
}

class BodyReuse : public testing::Test {
 protected:
  BodyReuse() {
    reuse.on_alive(start, start);
    reuse.on_trial(start + 1ms);
  }

  int trials_for_100_bodies(Duration after) {
    int trials = 0;
    for (int i = 0; i < 100; ++i) trials += reuse.count_body(start + after);
    return trials;
  }

  Instant start = Clock::now();
  proxy::BodyReuse reuse;
};

TEST_F(BodyReuse, LastsOnlyWhileConnectionsOverlap) {
  reuse.on_alive(start, start + 2s);
  reuse.on_alive(start + 1s, start + 3s);
  EXPECT_TRUE(reuse.is_allowed(start + 3s));
  reuse.on_alive(start + 3050ms, start + 4s);
  EXPECT_FALSE(reuse.is_allowed(start + 4s));
  reuse.on_trial(start + 3s);  // late news of the former server
  EXPECT_FALSE(reuse.is_allowed(start + 4s));
  reuse.on_trial(start + 4s);
  EXPECT_TRUE(reuse.is_allowed(start + 4s));
}

TEST_F(BodyReuse, LastsOverANewConnectionWheneverItWantedNoSignOfLife) {
  Instant now = start;
  while (!reuse.wants_sign_of_life(now) && now < start + 1s) now += 100us;
  reuse.on_alive(now + 5ms, now + 6ms);
  EXPECT_TRUE(reuse.is_allowed(now + 6ms));
}

TEST_F(BodyReuse, AsksForAnotherTrialLongBeforeAPassExpires) {
  EXPECT_EQ(trials_for_100_bodies(9s), 0);
  EXPECT_EQ(trials_for_100_bodies(11s), 5);
  EXPECT_TRUE(reuse.is_allowed(start + 59s));
  EXPECT_FALSE(reuse.is_allowed(start + 61s));
}

}  // namespace
}  // namespace seawall::test
