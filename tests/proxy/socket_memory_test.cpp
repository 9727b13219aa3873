#include "proxy/worker/socket_memory.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include "tests/support/open_bug.hpp"

namespace seawall::proxy {
namespace {

using Tcp = boost::asio::ip::tcp;

class UnreadAnswers : public testing::Test {
 protected:
  /// Returns the gateway's end of a new connection.
  Stream& connect() {
    clients.emplace_back(loop).connect(listener.local_endpoint());
    UniqueFd socket(accept4(listener.native_handle(), nullptr, nullptr, SOCK_NONBLOCK));
    return sockets.emplace_back(poller, std::move(socket), nullptr);
  }

  /// The same, for a client that reads nothing.
  Stream& fill(const IpAddress& source, std::uint64_t route = 0) {
    Stream& stream = connect();
    const int room = 100'000;
    setsockopt(stream.socket(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
    const std::string part(10'000, 'x');
    for (std::string_view rest = part; stream.try_send(rest) == Io::done;) rest = part;
    memory.watch(stream, SocketMemory::Peer::client, source, route);
    memory.rest(stream);
    return stream;
  }

  static int room_of(const Stream& stream) {
    int room = 0;
    socklen_t size = sizeof room;
    getsockopt(stream.socket(), SOL_SOCKET, SO_SNDBUF, &room, &size);
    return room;
  }

  boost::asio::io_context loop;
  Tcp::acceptor listener{loop, {boost::asio::ip::address_v4::loopback(), 0}};
  std::deque<Tcp::socket> clients;
  Poller poller;
  std::deque<Stream> sockets;
  SocketMemory memory{4'000'000, 1'000'000};
  const IpAddress hog = IpAddress::from_v4(1);
  const IpAddress other = IpAddress::from_v4(2);
};

TEST_F(UnreadAnswers, CountAgainstTheirSourceAloneUntilTheyAreGone) {
  const Stream& innocent = fill(other);
  fill(hog);
  memory.measure();
  EXPECT_FALSE(memory.has_too_much(hog));

  for (int i = 0; i < 50; ++i) fill(hog);
  memory.measure();
  EXPECT_TRUE(memory.has_too_much(hog));
  EXPECT_FALSE(memory.has_too_much(other));
  EXPECT_LT(room_of(sockets.back()), room_of(innocent));

  for (Stream& socket : sockets) memory.forget(socket);
  memory.measure();
  EXPECT_FALSE(memory.has_too_much(hog));
}

TEST_F(UnreadAnswers, CostTheirSourceOnlyTheirRouteUntilItsOthersHoldMuchToo) {
  for (int i = 0; i < 50; ++i) fill(hog, 1);
  fill(hog, 2);
  memory.measure();
  EXPECT_FALSE(memory.admit(connect(), hog, 1));
  EXPECT_TRUE(memory.admit(connect(), hog, 2));
  EXPECT_TRUE(memory.admit(connect(), other, 1));

  for (int route = 3; route < 25; ++route) fill(hog, route);
  memory.measure();
  EXPECT_FALSE(memory.admit(connect(), hog, 99));
}

// Segments behind a gap wake no worker, and so lie in an idle socket as these bytes do.
TEST_F(UnreadAnswers, WhatArrivesAtAnIdleSocketCountsAgainstItsSource) {
  for (int i = 0; i < 100; ++i) {
    Stream& socket = connect();
    memory.watch(socket, SocketMemory::Peer::client, hog);
    memory.rest(socket);
  }
  memory.measure();
  for (Tcp::socket& client : clients) client.send(boost::asio::buffer(std::string(30'000, 'x')));
  memory.measure();
  size_t woken = 0;
  for (; woken < sockets.size() && !memory.has_too_much(hog); ++woken) {
    memory.watch(sockets[woken], SocketMemory::Peer::client, hog);
    memory.measure();
  }
  test::OpenBug bug("an idle socket is not measured once it is empty");
  bug.expect_at_most("sockets that must wake first", woken, 0, 67);  // which hold half of the budget
}

}  // namespace
}  // namespace seawall::proxy
