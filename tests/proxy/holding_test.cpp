#include <gtest/gtest.h>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Server;
using Kind = proxy::Work::Kind;

class Holding : public testing::Test {
 protected:
  bool comes_to(Kind kind) {
    return eventually([&] {
      return rig.with_server([](Server& proxy) { return proxy.unsettled_work(can_park).kind; }) == kind;
    });
  }
  Kind noted() {
    return rig.with_server([](Server& proxy) { return proxy.noted_work(can_park).kind; });
  }
  static bool can_park(std::uint64_t /*number*/) { return true; }

  static constexpr std::string_view kHead =
      "POST /pay HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\nContent-Length: 1\r\n\r\n";
  Listener server;
  Rig rig{plain_setup({server.endpoint()})};
  Peer client = rig.connect();
};

TEST_F(Holding, AKeyedEventStreamIsAnOutcomeUntilItEnds) {
  client.send(std::string(kHead) + "1");
  Peer application(server.accept());
  application.receive();
  application.send(
      "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n\n\r\n");
  client.receive();
  rig.with_server([](Server& proxy) { proxy.note_present_work(); });
  EXPECT_EQ(noted(), Kind::outcome);
  application.send("0\r\n\r\n");
  EXPECT_TRUE(comes_to(Kind::none));
}

TEST_F(Holding, ALaterRequestIsNotNoted) {
  rig.with_server([](Server& proxy) { proxy.note_present_work(); });
  client.send(std::string(kHead) + "1");
  ASSERT_TRUE(comes_to(Kind::outcome));
  EXPECT_EQ(noted(), Kind::none);
}

TEST_F(Holding, ARequestThatWasStillArrivingClaimsNothingOnceRequestsAreRefused) {
  client.send(kHead);
  ASSERT_TRUE(comes_to(Kind::transfer));
  rig.with_server([](Server& proxy) {
    proxy.set_holding(true);
    proxy.set_refusing(true);
  });
  EXPECT_EQ(client.ask("1").value().head.status, 503);
  EXPECT_TRUE(rig.queries().empty());
}

}  // namespace
}  // namespace seawall::test
