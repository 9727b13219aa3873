// HTTP/2 from clients: messages, order, idle connections and leave-taking. http2_flood_test.cpp has abuse.
#include <fmt/format.h>

#include "tests/proxy/http2_fixture.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using proxy::Query;
using proxy::Refusal;
using proxy::Server;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class Http2 : public Http2Fixture {
 protected:
  void refuse(std::string target, Refusal why) {
    rig.judge_with([target = std::move(target), why](const Query& query) {
      return query.head->target == target ? refusal(why) : proxy::Verdict();
    });
  }
};

TEST_F(Http2, IsOfferedOnlyByAServiceThatHasIt) {
  Peer old = rig.connect();
  ASSERT_TRUE(old.connect_tls(nullptr, "", "\x08http/1.1"));
  EXPECT_EQ(old.ask("GET /x HTTP/1.1\r\nHost: a\r\n\r\n").value().body, "/x");
  proxy::wire::Setup without = setup();
  without.mutable_services(0)->set_http2(false);
  rig.set_up(without);
  Peer both = rig.connect();
  ASSERT_TRUE(both.connect_tls(nullptr, "", "\x02h2\x08http/1.1"));
  EXPECT_EQ(both.ask("GET /x HTTP/1.1\r\nHost: a\r\n\r\n").value().body, "/x");
}

TEST_F(Http2, ARequestArrivesAsHttp1WouldHaveSentIt) {
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/pay?a=1", false,
                      {{"cookie", "a=1"},
                       {"x-note", " spaced "},
                       {"cookie", "b=2"},
                       {"host", "PAY.example"},
                       {"x-forwarded-for", "1.2.3.4"},
                       {"content-length", "6"}}) +
              h2_data(1, "amo", false) + h2_data(1, "unt", false) +
              h2_fields(1, {{"x-sum", "7"}, {"content-type", "other"}}, true));
  const auto& response = client.await_response(1);
  EXPECT_EQ(response.body, "/pay?a=1amount");
  EXPECT_EQ(response["content-length"], "14");
  EXPECT_NE(response["seawall-request-id"], "");
  const Answer got = application.receipts().at(0);
  EXPECT_THAT(got.head.items("Host"), ElementsAre("pay.example"));
  EXPECT_THAT(got.head.items("Cookie"), ElementsAre("a=1; b=2"));
  EXPECT_THAT(got.head.items("X-Forwarded-For"), ElementsAre(Rig::kClientAddress));
  EXPECT_EQ(*got.head.find("X-Note"), "spaced");
  ASSERT_EQ(got.trailers.size(), 1);
  EXPECT_EQ(got.trailers[0].value, "7");
}

TEST_F(Http2, AnEmptyBodyReachesAServerOfHttp1WithALength) {
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/capture", false) + h2_data(1, "", true));
  EXPECT_EQ(client.await_response(1).body, "/capture");
  EXPECT_TRUE(application.receipts().at(0).head.has_item("Content-Length", "0"));
}

TEST_F(Http2, WhatCouldSmuggleARequestEndsOnlyItsStream) {
  H2Peer client(rig.connect());
  client.send(h2_head(1, "GET", "/", true, {{"x", "a\r\nEvil: 1"}}) + h2_head(3, "GET", "/ HTTP/1.1", true) +
              h2_head(5, "POST", "/", false, {{"transfer-encoding", "chunked"}}) +
              h2_head(7, "POST", "/", false, {{"content-length", "1"}}) + h2_data(7, "abc", true) +
              h2_head(9, "POST", "/", false, {{"content-length", "9"}}) + h2_data(9, "abc", true) +
              h2_head(11, "GET /x", "/", true) + h2_head(13, "GET", "/", true, {{"a:b", "c"}}) +
              h2_head(15, "GET", "/", true, {{"host", "other.example"}}) +
              h2_head(17, "GET", "/", true, {{"big", std::string(40'000, 'x')}}) +
              h2_fields(19, {{":method", "CONNECT"}, {":authority", "a:1"}}, false) + get(21, "/good"));
  for (int stream = 1; stream <= 13; stream += 2)
    EXPECT_EQ(client.await_response(stream).reset, NGHTTP2_PROTOCOL_ERROR) << stream;
  EXPECT_EQ(client.await_response(15).head.status, 400);
  EXPECT_EQ(client.await_response(17).head.status, 431);
  EXPECT_EQ(client.await_response(19).head.status, 501);
  EXPECT_EQ(client.await_response(21).body, "/good");
  EXPECT_THAT(targets(), ElementsAre("/good"));
}

TEST_F(Http2, AnswersOfEveryShapePassWithTheirAddressesHidden) {
  H2Peer client(rig.connect());
  answer_with(
      "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"
      "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nX-From: 10.20.1.23\r\nTransfer-Encoding: chunked\r\n\r\n"
      "d\r\nat 10.20.1.23\r\n0\r\nX-By: 10.20.1.23\r\n\r\n");
  client.send(get(1));
  const auto& response = client.await_response(1);
  EXPECT_THAT(response.interim_statuses, ElementsAre(103));
  for (const std::string& text : {response.body, response["x-from"], response["x-by"]})
    EXPECT_THAT(text, testing::AllOf(Not(""), Not(HasSubstr("10.20.1.23"))));
  EXPECT_EQ(response["connection"] + response["transfer-encoding"], "");

  answer_with("HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n");
  client.send(h2_head(3, "HEAD", "/", true));
  EXPECT_EQ(client.await_response(3)["content-length"], "7");
  answer_with("HTTP/1.1 204 No Content\r\n\r\n");
  client.send(h2_head(5, "POST", "/", false, {{"expect", "100-continue"}}));
  ASSERT_TRUE(client.await([&] { return !client.responses[5].interim_statuses.empty(); }));
  client.send(h2_data(5, "x", true));
  EXPECT_EQ(client.await_response(5).head.status, 204);
}

TEST_F(Http2, LongBodiesPassBothWays) {
  H2Peer client(rig.connect());
  std::string body;
  while (body.size() < 3'000'000) body += fmt::format("line {}\n", body.size());
  for (const int stream : {1, 3, 5}) {
    client.send(h2_head(stream, "POST", "/", false));
    ASSERT_TRUE(client.upload(stream, body, true));
    EXPECT_TRUE(client.await_response(stream).body == "/" + body);
  }
  EXPECT_FALSE(client.saw_violation);
}

TEST_F(Http2, ACutAnswerResetsItsStreamAlone) {
  application.handle([](Peer& peer, const Answer& request) {
    if (request.head.target != "/cut") return peer.send(answer_text(200, "whole"));
    peer.send(
        "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: "
        "chunked\r\n\r\n1\r\n\n\r\n");
    return false;
  });
  H2Peer client(rig.connect());
  client.send(get(1, "/cut"));
  EXPECT_EQ(client.await_response(1).reset, NGHTTP2_INTERNAL_ERROR);
  client.send(get(3));
  EXPECT_EQ(client.await_response(3).body, "whole");
}

TEST_F(Http2, ALongRequestThatItsClientNeverEndsIsNotWholeAtTheApplication) {
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/", false, {{"content-length", "400000"}}));
  ASSERT_TRUE(client.upload(1, std::string(400'000, 'x'), false));
  ASSERT_TRUE(eventually([&] { return application.connections() == 1; }) && await_sweeps(2));
  client.send(h2_reset(1));
  rig.await_reports(1);
  EXPECT_TRUE(application.receipts().empty());
}

TEST_F(Http2, RequestsAreReadInTheOrderOfTheirIdsAndAnsweredSideBySide) {
  hold_slow_answers();
  H2Peer client(rig.connect());
  std::vector<std::string> sent{"/slow"};
  std::string frames = h2_head(1, "POST", "/slow", false);
  for (int stream = 3; stream < 100; stream += 2)
    frames += get(stream, sent.emplace_back(fmt::format("/{}", stream)));
  client.send(frames);
  ASSERT_TRUE(client.sync());
  EXPECT_TRUE(rig.queries().empty());
  client.send(h2_data(1, "late", true));
  for (int stream = 3; stream < 100; stream += 2)
    EXPECT_EQ(client.await_response(stream).body, sent[stream / 2]);
  EXPECT_EQ(targets(), sent);
  EXPECT_FALSE(client.responses[1].is_whole);
  release();
  EXPECT_EQ(client.await_response(1).body, "/slow");
}

TEST_F(Http2, ARequestBehindOneThatIsNotConfirmedIsRefusedAndNeverSent) {
  application.freeze();
  H2Peer client(rig.connect());
  client.send(get(1, "/first") + get(3, "/second"));
  EXPECT_EQ(client.await_response(3)["seawall-status"], "out_of_turn");
  EXPECT_EQ(client.responses[3].head.status, 503);
  application.thaw();
  EXPECT_EQ(client.await_response(1).body, "/first");
  client.send(get(5, "/third"));
  EXPECT_EQ(client.await_response(5).body, "/third");
  EXPECT_THAT(targets(), ElementsAre("/first", "/third"));
}

TEST_F(Http2, ARequestBehindAnUploadWhoseHeadIsNotConfirmedIsRefusedAndNeverSent) {
  application.freeze();
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/upload", false));
  ASSERT_TRUE(client.upload(1, std::string(300'000, 'x'), true));
  client.send(get(3, "/second"));
  EXPECT_EQ(client.await_response(3)["seawall-status"], "out_of_turn");
  application.thaw();
  EXPECT_EQ(client.await_response(1).head.status, 200);
  EXPECT_THAT(targets(), ElementsAre("/upload"));
}

TEST_F(Http2, ARequestWaitsBehindABodyForAsLongAsThatKeepsComing) {
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/first", false) + get(3, "/second"));
  for (int part = 0; part < 25; ++part) {
    client.send(h2_data(1, std::string(500, 'x'), false));
    std::this_thread::sleep_for(100ms);
  }
  client.send(h2_data(1, "", true));
  EXPECT_EQ(client.await_response(3).body, "/second");
  EXPECT_THAT(targets(), ElementsAre("/first", "/second"));
}

TEST_F(Http2, ALineThatMovesGivesNoMoreTimeOnceRoomIsShort) {
  rig.judge_with([](const Query&) { return proxy::Verdict{.lacks_room = true}; });
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/first", false) + h2_head(3, "POST", "/second", false) + get(5, "/third"));
  ASSERT_TRUE(client.sync());
  client.send(h2_data(1, "x", true));
  ASSERT_EQ(client.await_response(1).head.status, 200);
  for (int part = 0; part < 16; ++part) {
    client.send(h2_data(3, std::string(500, 'x'), false));
    std::this_thread::sleep_for(100ms);
  }
  client.send(h2_data(3, "", true));
  EXPECT_EQ(client.await_response(5).head.status, 503);
  EXPECT_EQ(client.await_response(3).head.status, 200);
  EXPECT_THAT(targets(), ElementsAre("/first", "/second"));
  EXPECT_EQ(rig.queries().at(0).backlog.behind, 2);
  EXPECT_EQ(rig.queries().at(1).peak_streams, 3);
}

TEST_F(Http2, ARequestBehindABodyThatStallsIsRefused) {
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/first", false) + h2_data(1, "x", false) + get(3, "/second"));
  EXPECT_EQ(client.await_response(3)["seawall-status"], "out_of_turn");
}

TEST_F(Http2, ARequestThatIsResetAfterItWasSentStillHoldsThoseBehindIt) {
  application.freeze();
  H2Peer client(rig.connect());
  client.send(get(1, "/first"));
  ASSERT_TRUE(eventually([&] { return application.connections() == 1; }) && await_sweeps(1));
  client.send(h2_reset(1) + get(3, "/second"));
  EXPECT_EQ(client.await_response(3)["seawall-status"], "out_of_turn");
  application.thaw();
}

TEST_F(Http2, NothingRunsBehindARequestThatMayStillArrive) {
  refuse("/again", Refusal::key_running);
  H2Peer client(rig.connect());
  client.send(get(1, "/again") + get(3, "/next"));
  EXPECT_EQ(client.await_response(1).head.status, 409);
  EXPECT_EQ(client.await_response(3)["seawall-status"], "out_of_turn");
  EXPECT_FALSE(client.await([] { return false; }));
  EXPECT_EQ(client.goaways.back().last_stream, 3);
  EXPECT_TRUE(targets().empty());
}

TEST_F(Http2, ARefusalIsA503AndTheConnectionGoesOn) {
  refuse("/full", Refusal::over_cap);
  H2Peer client(rig.connect());
  client.send(get(1, "/full") + get(3, "/next"));
  EXPECT_EQ(client.await_response(1).head.status, 503);
  EXPECT_EQ(client.responses[1]["retry-after"], "1");
  EXPECT_EQ(client.await_response(3).body, "/next");
  EXPECT_TRUE(rig.queries().at(1).follows_refusal);
  EXPECT_TRUE(client.goaways.empty());
}

TEST_F(Http2, AGrpcCallIsRefusedWithAStatusOfItsOwn) {
  for (const auto& [why, code] : {std::pair(Refusal::over_cap, "14"),
                                  {Refusal::rate_limited, "8"},
                                  {Refusal::blocked, "7"},
                                  {Refusal::key_running, "10"},
                                  {Refusal::key_outcome_lost, "2"},
                                  {Refusal::key_mismatch, "3"}}) {
    refuse("/Pay", why);
    H2Peer client(rig.connect());
    client.send(h2_head(1, "POST", "/Pay", true, {{"content-type", "application/grpc+proto"}}));
    const auto& response = client.await_response(1);
    EXPECT_EQ(response.head.status, 200);
    EXPECT_EQ(response["grpc-status"], code);
    EXPECT_EQ(response["seawall-status"], to_string(why));
    EXPECT_EQ(response.body, "");
  }
}

TEST_F(Http2, AnIdleConnectionKeepsItsWindows) {
  answer_with(answer_text(200, std::string(30'000, 'x')));
  H2Peer client(rig.connect(), 40'000);
  client.opens_windows = false;
  for (const int stream : {1, 3}) {
    client.send(get(stream));
    ASSERT_TRUE(client.await_response(stream).is_whole && client.sync());
  }
  client.send(get(5));
  ASSERT_TRUE(client.await([&] { return client.responses[5].body.size() >= 5535; }) && client.sync());
  EXPECT_EQ(client.responses[5].body.size(), 5535);
  client.open_window(0, 1'000'000);
  ASSERT_TRUE(client.await_response(5).is_whole && client.sync());

  answer_with(answer_text(200, std::string(50'000, 'x')));
  client.send(get(7));
  ASSERT_TRUE(client.await([&] { return client.responses[7].body.size() >= 40'000; }) && client.sync());
  EXPECT_EQ(client.responses[7].body.size(), 40'000);
  EXPECT_FALSE(client.saw_violation);
}

TEST_F(Http2, ManySmallUploadsBetweenRestsNeverCloseTheWindow) {
  answer_with(answer_text(200, "ok"));
  H2Peer client(rig.connect());
  for (int stream = 1; stream < 800; stream += 2) {
    client.send(h2_head(stream, "POST", "/", false));
    ASSERT_TRUE(client.upload(stream, std::string(30'000, 'x'), true));
    ASSERT_EQ(client.await_response(stream).body, "ok");
  }
}

TEST_F(Http2, AnIdleConnectionBearsLateFramesAndRunsNoOldStreamAgain) {
  H2Peer client(rig.connect());
  client.send(get(1, "/one") + get(3, "/two"));
  ASSERT_TRUE(client.await_response(1).is_whole && client.await_response(3).is_whole && client.sync());
  for (const std::string& late : {h2_reset(3), h2_frame(NGHTTP2_WINDOW_UPDATE, 0, 1, h2_number(9)),
                                  h2_data(3, "x", true), get(3, "/two")}) {
    client.send(late);
    ASSERT_TRUE(client.sync());
  }
  client.send(get(5, "/three"));
  EXPECT_EQ(client.await_response(5).body, "/three");
  EXPECT_THAT(targets(), ElementsAre("/one", "/two", "/three"));
}

TEST_F(Http2, ADownloadThatIsNotReadHoldsUpNoOtherStream) {
  application.handle([](Peer& peer, const Answer& request) {
    return peer.send(answer_text(200, std::string(request.head.target == "/big" ? 1'000'000 : 5, 'x')));
  });
  H2Peer client(rig.connect());
  client.opens_windows = false;
  client.open_window(0, 10'000'000);
  client.send(get(1, "/big"));
  ASSERT_TRUE(client.await([&] { return client.responses[1].body.size() == 65535; }));
  client.send(get(3));
  EXPECT_EQ(client.await_response(3).body, "xxxxx");
  client.open_window(1, 1'000'000);
  EXPECT_EQ(client.await_response(1).body.size(), 1'000'000);
}

TEST_F(Http2, ADrainServesTheRequestThatCrossesItsGoaway) {
  H2Peer client(rig.connect());
  client.answers_pings = false;
  client.send(get(1));
  ASSERT_TRUE(client.await_response(1).is_whole);
  proxy::wire::Conditions conditions;
  conditions.set_draining(true);
  conditions.set_closing(true);
  rig.with_server([&](Server& server) { server.set_conditions(conditions); });
  ASSERT_TRUE(client.await([&] { return !client.unanswered_pings.empty(); }));
  ASSERT_EQ(client.goaways.size(), 1);
  EXPECT_EQ(client.goaways[0].last_stream, 0x7fff'ffff);
  client.send(get(3, "/crossing") + client.unanswered_pings[0]);
  EXPECT_EQ(client.await_response(3).body, "/crossing");
  EXPECT_FALSE(client.await([] { return false; }));
  EXPECT_EQ(client.goaways.back().last_stream, 3);
  EXPECT_EQ(client.goaways.back().error, NGHTTP2_NO_ERROR);
}

TEST_F(Http2, NoStreamRunsBeyondAGoawayThatHasYetToLeave) {
  application.handle([](Peer& peer, const Answer& request) {
    return peer.send(answer_text(200, std::string(request.head.target == "/big" ? 30'000'000 : 1, 'x')));
  });
  H2Peer client(rig.connect(), 1 << 30);
  client.opens_windows = client.answers_pings = false;
  client.open_window(0, 1 << 30);
  client.send(h2_head(1, "POST", "/big", false));
  ASSERT_TRUE(client.sync());
  rig.with_server([](Server& server) { server.evict(1); });
  ASSERT_TRUE(client.await([&] { return !client.unanswered_pings.empty(); }));
  client.send(h2_data(1, "", true));
  ASSERT_TRUE(eventually([&] { return targets().size() == 1; }) && await_sweeps(8));  // the socket is full
  client.send(client.unanswered_pings[0]);
  ASSERT_TRUE(await_sweeps(2));
  client.send(get(3, "/late"));
  ASSERT_TRUE(await_sweeps(2));
  EXPECT_EQ(client.await_response(1).body.size(), 30'000'000);
  EXPECT_EQ(client.goaways.back().last_stream, 1);
  EXPECT_THAT(targets(), ElementsAre("/big"));
}

TEST_F(Http2, AReloadThatTurnsItOffSendsItsClientsAway) {
  H2Peer client(rig.connect());
  proxy::wire::Setup without = setup();
  without.mutable_services(0)->set_http2(false);
  rig.set_up(without);
  EXPECT_FALSE(client.await([] { return false; }));
  EXPECT_EQ(client.goaways.size(), 2);
}

TEST_F(Http2, AnEndlessStreamHoldsNoHandOverThoughItsConnectionHasSaidGoaway) {
  application.handle([](Peer& peer, const Answer&) {
    return peer.send(
        "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: "
        "chunked\r\n\r\n1\r\n\n\r\n");
  });
  H2Peer client(rig.connect());
  client.send(get(1));
  ASSERT_TRUE(client.await([&] { return !client.responses[1].body.empty(); }));
  rig.with_server([](Server& server) { server.evict(1); });
  ASSERT_TRUE(client.await([&] { return client.goaways.size() == 2; }));
  EXPECT_TRUE(eventually([&] {
    return rig.with_server([](Server& server) { return server.is_settled([](auto) { return true; }); });
  }));
  EXPECT_FALSE(client.responses[1].reset);
}

TEST_F(Http2, AHoldLetsOpenStreamsFinishAndNewOnesWait) {
  const auto is_settled = [&] {
    return rig.with_server([](Server& server) { return server.is_settled([](auto) { return true; }); });
  };
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/open", false));
  ASSERT_TRUE(client.sync());
  rig.with_server([](Server& server) { server.set_holding(true); });
  EXPECT_FALSE(is_settled());
  client.send(h2_head(3, "POST", "/new", false) + h2_data(3, "3", true) + h2_data(1, "1", true));
  EXPECT_EQ(client.await_response(1).body, "/open1");
  EXPECT_TRUE(eventually(is_settled));
  EXPECT_THAT(targets(), ElementsAre("/open"));
  rig.with_server([](Server& server) { server.set_holding(false); });
  EXPECT_EQ(client.await_response(3).body, "/new3");
}

TEST_F(Http2, AKeyedAnswerIsStoredThoughItsClientHasGone) {
  hold_slow_answers();
  H2Peer client(rig.connect());
  client.send(h2_head(1, "POST", "/slow", true, {{"idempotency-key", "k"}}));
  ASSERT_TRUE(eventually([&] { return targets().size() == 1; }));
  client.peer.reset();
  ASSERT_TRUE(await_sweeps(1));
  release();
  EXPECT_TRUE(eventually([&] {
    return std::ranges::any_of(rig.all_reports(),
                               [](const Report& report) { return report.answer.has_value(); });
  }));
  EXPECT_TRUE(
      eventually([&] { return rig.with_server([](Server& server) { return server.connections(); }) == 0; }));
}

}  // namespace
}  // namespace seawall::test
