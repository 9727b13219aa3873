#include "gateway/shard/client_transport.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <thread>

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
  Loop loop;
  Intake intake(loop, poller, [] { return IntakePeriod(); }, [] {});
  ClientTransport transport(intake, std::move(connection), {});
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

class Client : public testing::Test {
 protected:
  static constexpr packet::Flow kFlow{0xc6336407, 0xc0000201, 40'000, 443};

  /// Returns whether the shard's intake was given the connection.
  bool gathers(std::string_view bytes, Duration later = {}) {
    const packet::TcpPacket segment{.ip = {.source = kFlow.client, .destination = kFlow.service},
                                    .source_port = kFlow.client_port,
                                    .destination_port = kFlow.service_port,
                                    .sequence = std::exchange(sent_, sent_ + bytes.size()),
                                    .acknowledgement = received_,
                                    .flags = packet::kAck,
                                    .window = 1000,
                                    .payload = as_bytes(bytes)};
    const int before = gathered_;
    tcp_.receive(segment, packet::build_tcp(segment), Clock::now() + later);
    poller_.poll({});
    std::array<char, 100> buffer{};
    size_t count = 0;
    transport_.read(buffer, count);
    EXPECT_EQ(std::string_view(buffer.data(), count), bytes);
    return gathered_ > before;
  }
  void answer(std::string_view bytes) {
    received_ += bytes.size();
    ASSERT_EQ(transport_.write_all(bytes), proxy::Io::done);
  }

  Loop loop_;
  proxy::Poller poller_;
  int gathered_ = 0;
  Intake intake_{loop_, poller_,
                 [this] {
                   ++gathered_;
                   return IntakePeriod();
                 },
                 [] {}};
  flows::HybridTcp tcp_{1, [](const packet::TcpPacket&, ByteView, Instant) {}};
  ClientTransport transport_{
      intake_, tcp_.open({.flow = kFlow, .client_window = 1000, .mss = 1340}, Clock::now()), {}};
  std::uint32_t sent_ = 0;
  std::uint32_t received_ = 0;
};

TEST_F(Client, WaitsForTheIntakeWithItsFirstRequestButNotWhileItKeepsTalking) {
  transport_.rank(proxy::Poller::Rank::handshake);
  EXPECT_FALSE(gathers("hello"));
  answer("hello");
  EXPECT_TRUE(gathers("head", 1min));  // with such a round trip, no stall of the test is a pause
  EXPECT_FALSE(gathers("body", 1min));
  answer("answer");
  EXPECT_FALSE(gathers("next request", 1min));
}

TEST_F(Client, WaitsForTheIntakeAgainAfterAPause) {
  EXPECT_TRUE(gathers("request"));
  std::this_thread::sleep_for(60ms);  // with no round trip measured
  EXPECT_TRUE(gathers("request"));
}

}  // namespace
}  // namespace seawall::gateway
