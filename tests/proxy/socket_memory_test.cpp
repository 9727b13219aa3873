#include "proxy/worker/socket_memory.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>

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
  Stream& fill(const IpAddress& source, std::uint64_t route = 0) { return fill(memory, source, route); }
  Stream& fill(SocketMemory& at, const IpAddress& source, std::uint64_t route) {
    Stream& stream = connect();
    const int room = 100'000;
    setsockopt(stream.socket(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
    const std::string part(10'000, 'x');
    for (std::string_view rest = part; stream.try_send(rest) == Io::done;) rest = part;
    at.watch(stream, SocketMemory::Peer::client, source, route);
    at.rest(stream);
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
  Usage usage;
  SocketMemory memory{usage, 4'000'000, 1'000'000};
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

TEST_F(UnreadAnswers, CountOnceHoweverOftenTheyAreWatchedAndEndWithTheirStream) {
  Stream& stream = fill(hog);
  for (int i = 0; i < 3; ++i) memory.watch(stream, SocketMemory::Peer::client, hog);
  memory.measure();
  EXPECT_GT(usage.total(Usage::kSocketBytes), 0);
  EXPECT_LT(usage.total(Usage::kSocketBytes), 400'000) << "its buffer has half of this";
  sockets.clear();
  memory.measure();
  EXPECT_EQ(usage.total(Usage::kSocketBytes), 0);
}

TEST_F(UnreadAnswers, AreFoundAtTheLastOfMoreIdleSocketsThanOneMeasurementLooksAt) {
  for (int i = 0; i < 300; ++i) {
    Stream& socket = connect();
    memory.watch(socket, SocketMemory::Peer::client, hog);
    memory.rest(socket);
  }
  memory.measure();
  clients.back().send(boost::asio::buffer(std::string(1000, 'x')));
  pollfd arrival{.fd = sockets.back().socket(), .events = POLLIN};
  ASSERT_EQ(poll(&arrival, 1, 60'000), 1);
  for (int i = 0; i < 3; ++i) memory.measure();
  EXPECT_GT(usage.total(Usage::kSocketBytes), 0);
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

class UnreadAnswersAtShards : public UnreadAnswers {
 protected:
  struct Shard {
    Usage usage;
    SocketMemory memory{usage, 4'000'000, 1'000'000};
  };

  UnreadAnswersAtShards() {
    for (size_t i = 0; i < shards.size(); ++i) shards[i].usage.join(UniqueFd(dup(shared.fd())), i);
  }

  void hold(size_t shard, std::uint64_t route, int answers) {
    for (int i = 0; i < answers; ++i) fill(shards[shard].memory, hog, route);
    shards[shard].memory.measure();
  }

  size_t shards_admitting(const IpAddress& source, std::uint64_t route) {
    return std::ranges::count_if(shards,
                                 [&](Shard& it) { return it.memory.admit(connect(), source, route); });
  }

  const ipc::SharedMemory shared = Usage::make_memory();
  std::array<Shard, 8> shards;
};

TEST_F(UnreadAnswersAtShards, MayAllLieAtOne) {
  hold(0, 1, 6);
  ASSERT_GT(shards[0].usage.total(Usage::kSocketBytes), 1'000'000);
  EXPECT_EQ(shards_admitting(hog, 1), 8);
}

TEST_F(UnreadAnswersAtShards, AreAddedUpUntilTheirShardsAreReplaced) {
  for (size_t shard = 1; shard < 8; ++shard) hold(shard, 1, 3);
  hold(0, 2, 2);
  EXPECT_EQ(shards_admitting(hog, 1), 0);
  EXPECT_EQ(shards_admitting(hog, 2), 8);
  EXPECT_EQ(shards_admitting(other, 1), 8);
  for (size_t shard = 1; shard < 8; ++shard) Usage().join(UniqueFd(dup(shared.fd())), shard);
  EXPECT_FALSE(shards[0].memory.has_too_much(hog));
}

TEST_F(UnreadAnswersAtShards, CostAllRoutesWhenTheyAreSpreadOverMany) {
  for (std::uint64_t route = 0; route < 24; ++route) hold(route % 8, route, 1);
  EXPECT_EQ(shards_admitting(hog, 99), 0);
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
  EXPECT_TRUE(memory.has_too_much(hog));
  for (int sweep = 0; sweep < 50; ++sweep) memory.measure();
  EXPECT_FALSE(memory.has_too_much(hog));
}

}  // namespace
}  // namespace seawall::proxy
