// The desk's deadline on a claim. No vote comes while the test does not run the nodes.
#include "gateway/setup.hpp"
#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

class SlowClaim : public Origins {
 protected:
  SlowClaim() {
    start();
    Gateway& gateway = *gateways[0];
    crew.emplace(gateway.node.loop(), std::vector<std::string>{program_path("test-worker")},
                 proxy::Crew::Size{1, 1}, gateway::make_setup(gateway.node),
                 proxy::Crew::Handlers{[](auto, const auto&) {}, [](auto) {}, [](auto) {}});
    limbo.emplace(gateway.node.loop(), crew->setup(), 1s);
    detours.emplace(controller->node, *crew);
    desk.emplace(gateway.node.loop(), gateway.admission, gateway.ledger, *limbo, *detours,
                 [this](auto) { return &outbox; });
  }

  void ask_with_weight(admission::Weight weight) {
    proxy::wire::Question question;
    question.set_ticket(++tickets);
    question.set_service(crew->setup().services(0).name());
    question.set_behind_since_ns(Clock::now().time_since_epoch().count());
    question.mutable_keyed()->set_key("one");
    desk->on_question({}, question, {.guest = weight});
  }

  bool proceeds() {
    return run_until(nodes, [&] { return !outbox.rulings().empty(); }) && outbox.rulings(0).proceed();
  }

  std::uint64_t tickets = 0;
  proxy::wire::ToWorker outbox;
  std::optional<proxy::Crew> crew;
  std::optional<proxy::Limbo> limbo;
  std::optional<gateway::Detours> detours;
  std::optional<gateway::Desk> desk;
};

TEST_F(SlowClaim, DoesNotDelayTheRefusalOfExcessNorUseUpItsKey) {
  ask_with_weight(admission::kFlooder);
  desk->tick(Clock::now() + admission::kLongWait, true);
  ASSERT_EQ(outbox.rulings_size(), 1);
  EXPECT_EQ(outbox.rulings(0).refusal(), static_cast<std::uint32_t>(proxy::Refusal::over_cap));

  const Instant retry = Clock::now() + 1s;  // as Retry-After says
  run_until(nodes, [&] { return Clock::now() > retry; });
  EXPECT_EQ(outbox.rulings_size(), 1);
  outbox.Clear();
  ask_with_weight(0);
  EXPECT_TRUE(proceeds());
}

TEST_F(SlowClaim, IsAwaitedForARequestThatFits) {
  ask_with_weight(0);
  desk->tick(Clock::now() + admission::kLongWait, true);
  EXPECT_TRUE(proceeds());
}

TEST_F(SlowClaim, IsAwaitedByAGatewayThatCouldNotFreeTheKey) {
  ask_with_weight(admission::kFlooder);
  desk->tick(Clock::now() + admission::kLongWait, false);
  EXPECT_TRUE(proceeds());
}

}  // namespace
}  // namespace seawall::test
