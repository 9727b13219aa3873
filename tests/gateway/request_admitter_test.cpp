// The deadline on a claim. The shard is in this process, and hears no vote while the test does not run its
// loop.
#include "gateway/shard/request_admitter.hpp"

#include <sys/syscall.h>

#include <boost/asio/io_context.hpp>

#include "tests/gateway/origins.hpp"

namespace seawall::test {
namespace {

using proxy::Verdict;

class SlowClaim : public Origins {
 protected:
  SlowClaim() {
    start(1000, "[gateway]\nworkers = 1\n");
    gateways[0].reset();
    gateways[0] =
        std::make_unique<Gateway>(mesh->directories("gateway-0"), std::vector<std::string>{"sleep", "600"});
    nodes[0] = &gateways[0]->node;
    const ipc::ShardPool& pool = gateways[0]->supervisor.shards();
    run_until(nodes, [&] { return pool.pid(0) > 0 && holds_channel(pool.pid(0)); });
    const UniqueFd process(static_cast<int>(syscall(SYS_pidfd_open, pool.pid(0), 0)));
    node.emplace(
        UniqueFd(check_errno(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), STDIN_FILENO, 0)),
                             "take the channel of the shard's stand-in")));
    admission.emplace(*node, [](auto, bool) {});
    ledger.emplace(*node);
    router.emplace(node->mesh(), 0, [](const auto&) {});
    admitter.emplace(*node, *admission, *ledger, *router, [](const auto&) { return false; }, report);
    EXPECT_TRUE(run_all([&] { return gateways[0]->room.wanted > 0; }));
  }

  static bool holds_channel(pid_t pid) { return read_file(fmt::format("/proc/{}/comm", pid)) == "sleep\n"; }

  bool run_all(const std::function<bool()>& done) {
    return run_until(nodes, [&] {
      node->loop().poll();
      for (auto& queue = admitter->decided.queue; !queue.empty(); queue.pop_front()) {
        if (queue.front() != nullptr) queue.front()->wake();
      }
      return done();
    });
  }

  void ask_with_weight(admission::Weight weight) {
    detour::wire::Passage passage;
    passage.set_weight(weight);
    ticket = admitter->new_ticket();
    ticket->ask(
        {.service = "api", .behind_since = Clock::now(), .passage = &passage, .keyed = proxy::Keyed{"one"}},
        fiber);
  }

  Verdict verdict() {
    EXPECT_TRUE(run_all([&] { return ticket->verdict() != nullptr; }));
    return *ticket->verdict();
  }

  std::optional<node::ShardNode> node;
  std::optional<admission::ShardEnd> admission;
  std::optional<ledger::ShardEnd> ledger;
  std::optional<detour::Router> router;
  gateway::ShardReport report;
  std::optional<gateway::RequestAdmitter> admitter;
  proxy::Fiber fiber;
  std::unique_ptr<proxy::Ticket> ticket;
};

TEST_F(SlowClaim, DoesNotDelayTheRefusalOfExcessNorUseUpItsKey) {
  ask_with_weight(admission::kFlooder);
  admitter->check_deadlines(Clock::now() + admission::kLongWait, true);
  ASSERT_EQ(admitter->decided.queue.size(), 1);
  EXPECT_EQ(verdict().kind, Verdict::Kind::refuse);
  EXPECT_EQ(verdict().refusal, proxy::Refusal::over_cap);

  const Instant retry = Clock::now() + 1s;  // as Retry-After says
  run_all([&] { return Clock::now() > retry; });
  EXPECT_EQ(verdict().kind, Verdict::Kind::refuse);
  ask_with_weight(0);
  EXPECT_EQ(verdict().kind, Verdict::Kind::forward);
}

TEST_F(SlowClaim, IsAwaitedForARequestThatFits) {
  ask_with_weight(0);
  admitter->check_deadlines(Clock::now() + admission::kLongWait, true);
  EXPECT_EQ(verdict().kind, Verdict::Kind::forward);
}

TEST_F(SlowClaim, IsAwaitedByAGatewayThatCouldNotFreeTheKey) {
  ask_with_weight(admission::kFlooder);
  admitter->check_deadlines(Clock::now() + admission::kLongWait, false);
  EXPECT_EQ(verdict().kind, Verdict::Kind::forward);
}

}  // namespace
}  // namespace seawall::test
