#include "proxy/upstream/round_trip.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace seawall::proxy {
namespace {

using Tcp = boost::asio::ip::tcp;

TEST(RoundTrips, AreLoweredOnlyByWhatAConnectionHasSeen) {
  boost::asio::io_context loop;
  const Tcp::acceptor listener(loop, {boost::asio::ip::address_v4::loopback(), 0});
  Tcp::socket socket(loop, Tcp::v4());
  RoundTrip stalled(1h);
  stalled.review(-1);
  stalled.review(socket.native_handle());
  EXPECT_EQ(stalled.time(), 1h);
  socket.connect(listener.local_endpoint());
  stalled.review(socket.native_handle());
  EXPECT_LT(stalled.time(), 10min);
  EXPECT_GT(stalled.time_to_hear_close(), stalled.time());
}

}  // namespace
}  // namespace seawall::proxy
