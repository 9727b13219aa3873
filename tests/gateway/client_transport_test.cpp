#include "gateway/shard/client_transport.hpp"

#include <gtest/gtest.h>

#include "flows/tcp/hybrid_tcp.hpp"

namespace seawall::gateway {
namespace {

proxy::Task<> give_way(proxy::Transport& transport, proxy::Fiber& fiber, bool& is_back) {
  while (!transport.must_give_way()) {
  }
  co_await fiber.wait(proxy::Fiber::kNever);
  is_back = true;
}

// A shard that is seconds behind takes back a socket whose turn has yet to come.
TEST(ClientTransport, KeepsAWakeUpThatItsRetiredSocketOwed) {
  const Instant now = Clock::now();
  flows::HybridTcp tcp(1, [](const packet::TcpPacket&, ByteView, Instant) {});
  auto connection =
      tcp.open({.flow = {0xc6336407, 0xc0000201, 40'000, 443}, .client_window = 1000, .mss = 1340}, now);
  flows::TcpConnection& opened = *connection;
  proxy::Poller poller;
  proxy::Fiber fiber;
  ClientTransport transport(poller, std::move(connection), {});
  transport.attach(&fiber);
  opened.hand_over(now);
  ASSERT_EQ(tcp.sockets(), 1);

  bool is_back = false;
  proxy::Task<> task = give_way(transport, fiber, is_back);
  task.start();
  tcp.tick(now + 3s);
  ASSERT_EQ(tcp.sockets(), 0);
  poller.poll({});
  EXPECT_TRUE(is_back);
}

}  // namespace
}  // namespace seawall::gateway
