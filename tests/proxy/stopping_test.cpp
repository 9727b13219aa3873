// What a shard does in the stages of its gateway's stop.
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Server;

class Stopping : public testing::Test {
 protected:
  void enter_stage(bool is_last) {
    proxy::wire::Conditions conditions;
    conditions.set_draining(true);
    conditions.set_closing(is_last);
    rig.with_server([&](Server& proxy) { proxy.set_conditions(conditions); });
  }
  bool comes_to(bool (Server::*state)() const) {
    return eventually([&] { return rig.with_server([&](Server& proxy) { return (proxy.*state)(); }); });
  }

  Peer open_websocket(Peer& client) {
    const int buffer_bytes = 32 << 10;
    setsockopt(server.fd(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
    client.send("GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n");
    Peer application(server.accept());
    application.read_request();
    application.send("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n");
    client.receive();
    return application;
  }

  /// More than the application's socket takes.
  const std::string messages = std::string(300'000, 'm');
  Listener server;
  Rig rig{plain_setup({server.endpoint()})};
};

TEST_F(Stopping, TheFirstStageWaitsForAKeyedUploadThatBeginsInIt) {
  enter_stage(false);
  Peer client = rig.connect();
  client.send("POST / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\nContent-Length: 900000\r\n\r\n" +
              std::string(300'000, 'b'));
  EXPECT_TRUE(comes_to(&Server::is_transferring));
  EXPECT_FALSE(rig.with_server([](Server& proxy) { return proxy.awaits_outcome(); }));
}

TEST_F(Stopping, TheFirstStageWaitsForAWebSocketsApplicationThatIsBehind) {
  Peer client = rig.connect();
  const Peer application = open_websocket(client);
  enter_stage(false);
  ASSERT_TRUE(client.send(messages));
  EXPECT_TRUE(comes_to(&Server::is_transferring));
}

TEST_F(Stopping, AWebSocketsApplicationGetsAllThatItsClientSawAcknowledged) {
  Peer client = rig.connect();
  Peer application = open_websocket(client);
  enter_stage(false);
  ASSERT_TRUE(client.send(messages));
  int unacknowledged = 0;
  ASSERT_TRUE(
      eventually([&] { return ioctl(client.fd(), TIOCOUTQ, &unacknowledged) == 0 && unacknowledged == 0; }));
  enter_stage(true);
  client.read_to_end();
  EXPECT_TRUE(comes_to(&Server::awaits_outcome));
  // To a connection that had been closed, this would draw a reset.
  application.send("\x81\x02ok");
  application.read_to_end();
  EXPECT_EQ(application.input.view().size(), messages.size());
}

TEST_F(Stopping, TheLastStageGivesUpOnAWebSocketsApplicationThatReadsOnSlowly) {
  Peer client = rig.connect();
  const Peer application = open_websocket(client);
  enter_stage(false);
  ASSERT_TRUE(client.send(messages));
  ASSERT_TRUE(comes_to(&Server::is_transferring));
  enter_stage(true);
  // At 2 KB a second, it needs over two minutes.
  std::array<char, 200> part{};
  bool is_waiting = true;
  for (int step = 0; step < 700 && is_waiting; ++step) {
    std::this_thread::sleep_for(100ms);
    recv(application.fd(), part.data(), part.size(), MSG_DONTWAIT);
    is_waiting = rig.with_server([](Server& proxy) { return proxy.is_transferring(); });
  }
  EXPECT_FALSE(is_waiting);
}

TEST_F(Stopping, AWebSocketThatOwesNothingIsClosedInOrder) {
  Peer client = rig.connect();
  const Peer application = open_websocket(client);
  enter_stage(true);
  EXPECT_EQ(client.read_to_end(), proxy::Io::closed);
}

}  // namespace
}  // namespace seawall::test
