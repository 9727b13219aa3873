// The flaws of broken_gateway_test.cpp before clients of HTTP/2, and those that only streams allow.
#include "bench.hpp"

namespace seawall::lab::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Two connections, each with a request and then three at once.
report::Report judge_gateway(Flaw flaw, const scenario::Overrides& settings = {}) {
  Bench bench(flaw, settings, true);
  for (const int requests : {1, 3}) {
    bench.send(0, requests);
    bench.send(1, requests);
    bench.settle();
  }
  return bench.judge();
}

TEST(Http2Clients, AnswersInAnotherOrderBreakNothing) {
  const report::Report report = judge_gateway(Flaw::none, {"origins.look_alike_share=0.5"});
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.answered, 1);
}

TEST(Http2Clients, EachFlawIsNamedAsOverHttp1) {
  const std::map<Flaw, std::string> names{{Flaw::sends_twice, "exactly_once: duplicate"},
                                          {Flaw::reorders_pipelined, "exactly_once: reordering"},
                                          {Flaw::skips_pipelined, "exactly_once: hole"},
                                          {Flaw::swaps_answers, "exactly_once: wrong answer"},
                                          {Flaw::invents_answers, "exactly_once: lost request"},
                                          {Flaw::changes_requests, "exactly_once: changed request"},
                                          {Flaw::cuts_answers, "survival: cut answer"},
                                          {Flaw::damages_answers, "survival: damaged answer"},
                                          {Flaw::refuses, "cap: needless refusal"}};
  for (const auto& [flaw, name] : names) EXPECT_THAT(violations(judge_gateway(flaw)), ElementsAre(name));
}

TEST(Http2Clients, AMaskedFieldIsSeenThoughNamesAreInLowerCase) {
  Bench bench(Flaw::masks_fields, {"origins.look_alike_share=1"}, true);
  bench.send(0, 40);
  EXPECT_THAT(violations(bench.judge()), ElementsAre("hidden_origin: innocent answer changed"));
}

TEST(Http2Clients, ARefusedStreamMustNotHaveRun) {
  EXPECT_THAT(violations(judge_gateway(Flaw::refuses_streams_after_sending)),
              Contains("cap: refused but received"));
}

TEST(Http2Clients, OneStreamThatHangsIsSeenBesideAnsweredOnes) {
  EXPECT_THAT(violations(judge_gateway(Flaw::stops_answering, {"clients.timeout_s=8"})),
              ElementsAre("survival: hang"));
}

TEST(Http2Clients, AResetStreamCountsAsAResetConnection) {
  const report::Report report = judge_gateway(Flaw::resets_streams);
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.answered, 0.75);
  EXPECT_EQ(report.connections->reset, 2);
}

TEST(Http2Clients, StreamsBehindAGoawayAreTriedAgainOnNewConnections) {
  const report::Report report = judge_gateway(Flaw::goes_away, {"clients.retries=1"});
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.answered, 1);
}

}  // namespace
}  // namespace seawall::lab::test
