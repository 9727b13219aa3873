// What HTTP/2 lets a client ask for cheaply is charged to it, and then to its source.
#include "tests/proxy/http2_fixture.hpp"

namespace seawall::test {
namespace {

using proxy::Ending;
using proxy::Server;

class Http2Flood : public Http2Fixture {
 protected:
  bool await_floods(std::uint64_t count) {
    return eventually([&] {
      floods_ +=
          rig.with_server([](Server& server) { return server.take_counters().endings(Ending::flooding); });
      return floods_ >= count;
    });
  }

  /// At the flooder's address.
  void expect_a_client_to_be_served() {
    H2Peer client(rig.connect());
    for (int stream = 1; stream < 200; stream += 2) {
      client.send(h2_head(stream, "POST", "/clean", false) + h2_data(stream, "", true));
      ASSERT_EQ(client.await_response(stream).head.status, 200);
    }
  }

 private:
  std::uint64_t floods_ = 0;
};

struct Flood {
  const char* name;
  std::string (*frames)(int stream);
};

class Http2Floods : public Http2Flood, public testing::WithParamInterface<Flood> {};

TEST_P(Http2Floods, EndTheirConnectionAndNoOtherAtTheirAddress) {
  H2Peer flooder(rig.connect());
  // In batches, so that it breaks no limit of the protocol's own.
  for (int stream = 1; stream < 40'000 && flooder.goaways.empty();) {
    std::string frames;
    for (int i = 0; i < 50; ++i, stream += 2) frames += GetParam().frames(stream);
    if (!flooder.send(frames) || !flooder.sync()) break;
  }
  EXPECT_TRUE(await_floods(1));
  EXPECT_EQ(application.receipts().size(), 0);
  expect_a_client_to_be_served();
}

INSTANTIATE_TEST_SUITE_P(
    , Http2Floods,
    testing::Values(
        Flood{"Resets", [](int id) { return h2_head(id, "POST", "/", false) + h2_reset(id); }},
        Flood{"ProvokedResets", [](int id) { return h2_head(id, "GET", "/", true, {{"A", "b"}}); }},
        Flood{"Pings", [](int) { return h2_frame(NGHTTP2_PING, 0, 0, "12345678"); }},
        Flood{"Settings", [](int id) { return h2_setting(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, id); }},
        Flood{"WindowUpdates", [](int) { return h2_frame(NGHTTP2_WINDOW_UPDATE, 0, 0, h2_number(1)); }},
        Flood{"Priorities", [](int id) { return h2_frame(NGHTTP2_PRIORITY, 0, id, h2_number(0) + "x"); }},
        Flood{"UnknownFrames", [](int) { return h2_frame(0x77, 0, 0); }},
        Flood{"EmptyData",
              [](int id) { return id == 1 ? h2_head(1, "POST", "/", false) : h2_data(1, "", false); }},
        Flood{"Continuations",
              [](int id) { return h2_frame(id == 1 ? NGHTTP2_HEADERS : NGHTTP2_CONTINUATION, 0, 1); }}),
    [](const auto& flood) { return flood.param.name; });

TEST_F(Http2Flood, AHeadThatUnpacksToMegabytesEndsItsConnection) {
  Peer flooder = rig.connect();
  ASSERT_TRUE(flooder.connect_tls(nullptr, "", "\x02h2"));
  // It goes into the table, which a client may use until it has acknowledged the settings.
  std::string entry = h2_block({{"x", std::string(3000, 'x')}}).substr(1);
  entry[0] = 0x40;
  flooder.send(NGHTTP2_CLIENT_MAGIC + h2_frame(NGHTTP2_SETTINGS, 0, 0) +
               h2_frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, 1, entry + std::string(12'000, '\xbe')));
  EXPECT_TRUE(await_floods(1));
}

TEST_F(Http2Flood, AStreamThatWasResetCountsUntilItsExchangeEnds) {
  hold_slow_answers();
  H2Peer client(rig.connect());
  int stream = 1;
  for (size_t sent = 1; sent <= 125; ++sent, stream += 2) {
    client.send(get(stream, "/slow"));
    ASSERT_TRUE(eventually([&] { return application.receipts().size() == sent; }));
    client.send(h2_reset(stream));
  }
  client.send(get(stream));
  EXPECT_EQ(client.await_response(stream).reset, NGHTTP2_REFUSED_STREAM);
  release();
  EXPECT_TRUE(eventually([&] {
    client.send(get(stream += 2));
    return client.await_response(stream).is_whole;
  }));
}

TEST_F(Http2Flood, StreamsWhoseWindowsStayShutUseUpTheirSourcesBudget) {
  std::vector<H2Peer> flooders;
  for (int i = 0; i < 8; ++i) {
    H2Peer& flooder = flooders.emplace_back(rig.connect(), 0);
    for (int stream = 1; stream < 200; stream += 2) flooder.send(get(stream));
  }
  EXPECT_TRUE(await_floods(1));
  expect_a_client_to_be_served();
}

TEST_F(Http2Flood, ARequestThatRunsKeepsItsAnswerWhenItsConnectionOverspends) {
  hold_slow_answers();
  H2Peer client(rig.connect());
  client.send(get(1, "/slow"));
  ASSERT_TRUE(eventually([&] { return application.receipts().size() == 1; }));
  std::string frames;
  for (int i = 0; i < 5000; ++i) frames += h2_frame(0x77, 0, 0);
  client.send(frames + get(3, "/after"));
  ASSERT_TRUE(client.await([&] { return !client.goaways.empty(); }));
  EXPECT_EQ(client.goaways[0].last_stream, 1);
  EXPECT_EQ(client.goaways[0].error, NGHTTP2_ENHANCE_YOUR_CALM);
  release();
  EXPECT_EQ(client.await_response(1).body, "/slow");
  EXPECT_EQ(application.receipts().size(), 1);
}

TEST(Http2Budget, ASourceHasABurstAndARateAndOthersHaveTheirOwn) {
  proxy::SourceBudgets budgets;
  const Instant now = Clock::now();
  const IpAddress source = IpAddress::from_v4(1);
  EXPECT_TRUE(budgets.take(source, 2000, now));
  EXPECT_FALSE(budgets.take(source, 1, now));
  EXPECT_TRUE(budgets.take(IpAddress::from_v4(2), 1, now));
  budgets.sweep(now + 1s);
  EXPECT_TRUE(budgets.take(source, 200, now + 1s));
  EXPECT_FALSE(budgets.take(source, 1, now + 1s));
}

}  // namespace
}  // namespace seawall::test
