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
  /// Returns the gateway's end of a connection whose client reads nothing.
  Tcp::socket& fill(const IpAddress& source, std::uint64_t route = 0) {
    clients.emplace_back(loop).connect(listener.local_endpoint());
    Tcp::socket& socket = sockets.emplace_back(listener.accept());
    socket.non_blocking(true);
    socket.set_option(Tcp::socket::send_buffer_size(100'000));
    const std::string part(10'000, 'x');
    for (boost::system::error_code full; !full;) socket.send(boost::asio::buffer(part), 0, full);
    memory.watch(socket.native_handle(), SocketMemory::Peer::client, source, route);
    memory.rest(socket.native_handle());
    return socket;
  }

  static int room_of(const Tcp::socket& socket) {
    Tcp::socket::send_buffer_size size;
    socket.get_option(size);
    return size.value();
  }

  boost::asio::io_context loop;
  Tcp::acceptor listener{loop, {boost::asio::ip::address_v4::loopback(), 0}};
  std::deque<Tcp::socket> clients;
  std::deque<Tcp::socket> sockets;
  SocketMemory memory{4'000'000, 1'000'000};
  const IpAddress hog = IpAddress::from_v4(1);
  const IpAddress other = IpAddress::from_v4(2);
};

TEST_F(UnreadAnswers, CountAgainstTheirSourceAloneUntilTheyAreGone) {
  const Tcp::socket& innocent = fill(other);
  fill(hog);
  memory.measure();
  EXPECT_FALSE(memory.has_too_much(hog));

  for (int i = 0; i < 50; ++i) fill(hog);
  memory.measure();
  EXPECT_TRUE(memory.has_too_much(hog));
  EXPECT_FALSE(memory.has_too_much(other));
  EXPECT_LT(room_of(sockets.back()), room_of(innocent));

  for (Tcp::socket& socket : sockets) memory.forget(socket.native_handle());
  memory.measure();
  EXPECT_FALSE(memory.has_too_much(hog));
}

TEST_F(UnreadAnswers, CostTheirSourceOnlyTheirRouteUntilItsOthersHoldMuchToo) {
  for (int i = 0; i < 50; ++i) fill(hog, 1);
  fill(hog, 2);
  memory.measure();
  EXPECT_FALSE(memory.admit(-1, hog, 1));
  EXPECT_TRUE(memory.admit(-1, hog, 2));
  EXPECT_TRUE(memory.admit(-1, other, 1));

  for (int route = 3; route < 25; ++route) fill(hog, route);
  memory.measure();
  EXPECT_FALSE(memory.admit(-1, hog, 99));
}

// Segments behind a gap wake no worker, and so lie in an idle socket as these bytes do.
TEST_F(UnreadAnswers, WhatArrivesAtAnIdleSocketCountsAgainstItsSource) {
  for (int i = 0; i < 100; ++i) {
    clients.emplace_back(loop).connect(listener.local_endpoint());
    const int socket = sockets.emplace_back(listener.accept()).native_handle();
    memory.watch(socket, SocketMemory::Peer::client, hog);
    memory.rest(socket);
  }
  memory.measure();
  for (Tcp::socket& client : clients) client.send(boost::asio::buffer(std::string(30'000, 'x')));
  memory.measure();
  size_t woken = 0;
  for (; woken < sockets.size() && !memory.has_too_much(hog); ++woken) {
    memory.watch(sockets[woken].native_handle(), SocketMemory::Peer::client, hog);
    memory.measure();
  }
  test::OpenBug bug("an idle socket is not measured once it is empty");
  bug.expect_at_most("sockets that must wake first", woken, 0, 67);  // which hold half of the budget
}

}  // namespace
}  // namespace seawall::proxy
