// Promise 3's conditions and limits. These histories lie just on either side of them.
#include "story.hpp"

namespace seawall::lab::test {
namespace {

using history::Action;
using history::Ending;
using history::NodeKind;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Value;

/// For 20 s from `from_s`, evenly over the origins from `first_origin` on.
void demand(Story& story, double from_s, int served_rps, int refused_rps, int first_origin = 0) {
  story.open(from_s);
  for (int index = 0; index < 20 * served_rps; ++index) {
    story.answered(from_s + static_cast<double>(index) / served_rps, 0,
                   first_origin + index % (3 - first_origin));
  }
  story.close(120);
  story.open(from_s);
  for (int index = 5 * refused_rps; index < 20 * refused_rps; ++index)
    story.refused(from_s + static_cast<double>(index) / refused_rps);
  story.close(120);
}

TEST(Cap, IsJudgedInSlidingWindows) {
  for (const double second_burst_s : {11.51, 11.49}) {
    Story story;
    for (int index = 0; index <= 100; ++index)
      story.add(history::Receipt{.at = at(index < 60 ? 10.5 : second_burst_s)});
    EXPECT_EQ(story.judge().promises->cap.violations, second_burst_s > 11.5 ? 0 : 1);
  }
}

TEST(Cap, NobodyIsRefusedBelow90PercentOfTheLiveCaps) {
  Story below;
  demand(below, 10, 260, 1);
  EXPECT_THAT(violations(below.judge()), ElementsAre("cap: needless refusal"));

  Story above;
  demand(above, 10, 275, 1);
  EXPECT_THAT(violations(above.judge()), IsEmpty());

  Story origin_down;
  origin_down.fault(Action::power_off, {NodeKind::origin, 0}, 5);
  demand(origin_down, 10, 185, 1, 1);
  EXPECT_THAT(violations(origin_down.judge()), IsEmpty());
}

TEST(Cap, ADrainingOriginHasALiveCapUntilItLeaves) {
  for (const bool has_left : {false, true}) {
    Story story;
    story.fault(Action::drain, {NodeKind::origin, 0}, 5);
    if (has_left) story.fault(Action::exit, {NodeKind::origin, 0}, 6);
    demand(story, 10, 185, 1, 1);
    EXPECT_EQ(story.judge().promises->cap.violations == 0, has_left);
  }
}

TEST(Cap, AnUnreachableOriginHasNoLiveCap) {
  for (const int sites : {1, 2}) {
    Story cut;
    for (int site = 0; site < sites; ++site)
      cut.add(
          history::Fault{at(5), Action::partition, false, {NodeKind::site, site}, {{NodeKind::origin, 0}}});
    demand(cut, 10, 185, 1, 1);
    EXPECT_EQ(cut.judge().promises->cap.violations > 0, sites == 1);
  }
}

TEST(Cap, WhatAReturningOriginServesIsNoDemandOnTheOthers) {
  for (const int refused_rps : {0, 30}) {
    Story story;
    story.fault(Action::kill, {NodeKind::origin, 0}, 5, 20);
    demand(story, 10, 270, refused_rps);
    EXPECT_EQ(testing::Value(violations(story.judge()), testing::Contains("cap: cap left unused")),
              refused_rps > 0);
  }
}

TEST(Cap, AnUnusedKeyMayBeHeldOnlyWhileAGatewayIsInTrouble) {
  const auto judge = [](int first_status, double retry_s, double cut_s = 10,
                        const char* reason = "key_held") {
    Story story;
    story.fault(Action::partition, {NodeKind::origin, 0}, cut_s, 20);
    story.add(history::Request{.at = at(11), .id = 1});
    for (const int number : {0, 1}) {
      const double sent_s = number == 0 ? 11 : retry_s;
      const int status = number == 0 ? first_status : 409;
      story.add(history::Attempt{.at = at(sent_s + 1),
                                 .sent = at(sent_s),
                                 .request = 1,
                                 .number = number,
                                 .position = 0,
                                 .status = status,
                                 .retry_after = true,
                                 .reason = status == 409 ? reason : ""});
    }
    return violations(story.judge());
  };
  EXPECT_THAT(judge(409, 15), IsEmpty());
  EXPECT_THAT(judge(409, 15, 10, "key_outcome_lost"), ElementsAre("cap: conflict on an unused key"));
  EXPECT_THAT(judge(409, 31), ElementsAre("cap: conflict on an unused key"));
  EXPECT_THAT(judge(503, 15, 10, "key_running"), ElementsAre("cap: refusal used up the key"));
  EXPECT_THAT(judge(503, 15, 14), IsEmpty()) << "the retry's own claim was cut off";
}

TEST(Cap, ADrainNeitherExcusesAHalfAcceptedConnectionNorHidesAPartition) {
  for (const bool cut_off : {false, true}) {
    Story story;
    story.fault(Action::drain, {NodeKind::gateway, 0}, 10, 12);
    if (cut_off) story.fault(Action::partition, {NodeKind::gateway, 0}, 21);
    story.fault(Action::exit, {NodeKind::gateway, 0}, 23, 24);
    story.open(20);
    story.failed(20.5, 0, Ending::reset, 23.5);
    EXPECT_EQ(story.judge().promises->cap.violations, cut_off ? 0 : 1);
  }
}

TEST(Cap, WithoutALedgerMajorityRefusalsAreInOrder) {
  Story story;
  story.fault(Action::power_off, {NodeKind::origin, 0}, 5);
  story.fault(Action::kill, {NodeKind::origin, 1}, 6, 7);
  demand(story, 60, 0, 1);
  EXPECT_THAT(violations(story.judge()), IsEmpty());
}

TEST(Cap, ExcessDemandMustGet95PercentOfIt) {
  Story timid;
  demand(timid, 10, 280, 100);
  EXPECT_THAT(violations(timid.judge()), ElementsAre("cap: cap left unused"));

  Story full;
  demand(full, 10, 291, 100);
  const report::Report report = full.judge();
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_NEAR(*report.refusals->cap_use, 0.97, 0.005);
}

TEST(Cap, MustBeUsedWithAnswersOfUpTo2Seconds) {
  for (const Duration service : {Duration(2s), Duration(2001ms)}) {
    Story story;
    story.service = service;
    demand(story, 10, 280, 100);
    EXPECT_EQ(Value(violations(story.judge()), Contains("cap: cap left unused")), service == 2s);
  }
}

TEST(Cap, AClientIsNotRefusedBecauseItsOwnOriginIsFull) {
  Story story;
  story.open(10);
  for (int index = 0; index < 2000; ++index) story.answered(10 + index / 99.0, 0, 0);
  story.refused(30.3);
  story.close(120);
  EXPECT_THAT(violations(story.judge()), ElementsAre("cap: needless refusal"));
}

TEST(Cap, ASlowApplicationExcusesNoRefusal) {
  for (const int served_rps : {170, 185}) {
    Story story;
    story.fault(Action::slow, {NodeKind::origin, 0}, 5);
    story.add(history::Receipt{.at = at(6), .service = 60s});
    demand(story, 10, served_rps, 1, 1);
    EXPECT_THAT(violations(story.judge()), Contains("cap: needless refusal"));
  }
}

TEST(Cap, AnOriginThatIsSlowButAnswersKeepsItsLiveCap) {
  Story story;
  story.fault(Action::slow, {NodeKind::origin, 0}, 5);
  story.add(history::Receipt{.at = at(6), .service = 2s});
  demand(story, 10, 185, 1, 1);
  EXPECT_THAT(violations(story.judge()), ElementsAre("cap: needless refusal"));
}

/// The origins are full, and one more connection is open.
Story full_origins() {
  Story story;
  demand(story, 10, 297, 0);
  story.open(15);
  return story;
}

TEST(Cap, ARefusalComesWithin2SecondsOfTheRequestReachingTheMesh) {
  // The request and its refusal each take 10 ms on the way.
  for (const double wait_s : {2.015, 2.025}) {
    Story story = full_origins();
    story.refused(20, wait_s);
    story.close(120);
    EXPECT_EQ(violations(story.judge()),
              wait_s < 2.02 ? std::vector<std::string>{} : std::vector<std::string>{"cap: late refusal"});
  }
}

TEST(Cap, TheTimeForARefusalRunsFromTheEndOfALoss) {
  for (const double wait_s : {4.0, 4.1}) {
    Story story = full_origins();
    story.segment(21, history::Fate::lost, 80);
    story.segment(22, history::Fate::delivered, 80);
    story.refused(20, wait_s);
    story.close(120);
    EXPECT_EQ(story.judge().promises->cap.violations, wait_s > 4 ? 1 : 0);
  }
}

TEST(Cap, TwoSegmentsSentAgainAsOneGiveMoreTimeOnlyIfTheFirstWasLost) {
  using enum history::Fate;
  for (const auto& [first_at_s, first_fate, wait_s, late] : {std::tuple{20.1, lost, 4.0, 0},
                                                             {20.1, lost, 4.1, 1},
                                                             {20.1, delivered, 4.0, 1},
                                                             {19.0, delivered, 4.0, 1}}) {
    Story story = full_origins();
    story.segment(first_at_s, first_fate, 80);
    story.segment(20.2, delivered, 300, 80);
    story.segment(22, delivered, 380);
    story.refused(20, wait_s);
    story.close(120);
    EXPECT_EQ(story.judge().promises->cap.violations, late) << first_at_s << " " << wait_s;
  }
}

TEST(Cap, AnEarlierStreamGivesARefusalNoMoreTime) {
  for (const bool is_http2 : {false, true}) {
    Story story;
    demand(story, 10, 297, 0);
    is_http2 ? story.open_http2(15) : story.open(15);
    story.answered(20, 0, 0, 2.5, 1.5);
    story.refused(20, 3);
    story.close(120);
    EXPECT_EQ(testing::Value(violations(story.judge()), Contains("cap: late refusal")), is_http2);
  }
}

TEST(Cap, ALaterStreamGivesARefusalNoMoreTime) {
  for (const bool is_later : {false, true}) {
    Story story = full_origins();
    story.next_bytes(21.5, 0);
    story.end_byte = is_later ? 500 : 580;
    story.refused(20, 3);
    story.close(120);
    EXPECT_EQ(story.judge().promises->cap.violations, is_later ? 1 : 0);
  }
}

TEST(Cap, ARefusedStreamIsARefusalUnlessItsConnectionIsGoingAway) {
  for (const history::Ending ending : {history::Ending::closed, history::Ending::hung_up}) {
    Story story;
    story.open_http2(15);
    story.answered(15, 0);
    story.refused_stream(20);
    story.close(21, ending);
    EXPECT_EQ(testing::Value(violations(story.judge()), ElementsAre("cap: needless refusal")),
              ending == history::Ending::closed);
  }
}

TEST(Cap, ALostAckGivesARefusalNoMoreTime) {
  Story story = full_origins();
  story.packet(21, 0, history::Fate::lost);
  story.packet(22, 0);
  story.refused(20, 3);
  story.close(120);
  EXPECT_THAT(violations(story.judge()), ElementsAre("cap: late refusal"));
}

TEST(Cap, ARefusalIsTimedWithoutALedgerMajorityToo) {
  Story story;
  for (const int origin : {1, 2}) story.fault(Action::power_off, {NodeKind::origin, origin}, 5);
  story.open(1);
  story.answered(1, 0);
  story.refused(20, 3);
  story.close(120);
  EXPECT_THAT(violations(story.judge()), ElementsAre("cap: late refusal"));
}

TEST(Cap, ABareAckDoesNotEndTheLossOfARequestsBytes) {
  for (const bool sent_again : {false, true}) {
    Story story = full_origins();
    story.segment(20.5, history::Fate::lost, 80);
    story.segment(21, history::Fate::delivered, sent_again ? 80 : 0);
    story.refused(20, 4);
    story.close(120);
    EXPECT_EQ(story.judge().promises->cap.violations, sent_again ? 1 : 0);
  }
}

TEST(Cap, APipelinedRequestWaitsForAnAnswerAheadOfItButNotForARefusal) {
  for (const bool first_refused : {false, true}) {
    Story story = full_origins();
    first_refused ? story.refused(20, 1.9) : story.answered(20, 0, 0, 1.9);
    story.refused(20, 3.8);
    story.close(120);
    EXPECT_EQ(story.judge().promises->cap.violations, first_refused ? 1 : 0);
  }
}

TEST(Cap, ServingExcessInTheEndDoesNotExcuseItsWait) {
  for (const double queued_s : {2.0, 2.1}) {
    Story story = full_origins();
    story.answered(20, 0, 0, 3, queued_s);
    story.close(120);
    EXPECT_EQ(violations(story.judge()), queued_s > 2 ? std::vector<std::string>{"cap: excess kept waiting"}
                                                      : std::vector<std::string>{});
  }
}

TEST(Cap, AWaitIsNotShortenedByALaterConnectionFromTheSamePort) {
  Story story = full_origins();
  story.failed(16, 0, history::Ending::timeout, 17);
  const Endpoint client = story.history.all<history::ClientPacket>().back().client;
  story.segment(18, history::Fate::delivered, 100);
  story.add(history::ClientPacket{at(19.4), client, 0, history::Fate::delivered, true, 4999});
  story.add(history::ClientPacket{at(19.5), client, 0, history::Fate::delivered, false, 5000, 100});
  const std::uint64_t request = story.history.all<history::Request>().back().id;
  story.add(history::Receipt{.at = at(20.5), .request = request, .hash = request});
  EXPECT_THAT(violations(story.judge()), testing::Contains("cap: excess kept waiting"));
}

TEST(Cap, NoRuleOfTheMeshsOwnCoversACleanClient) {
  for (const auto& [source, banned] :
       {std::pair{"240.0.0.3/32", 0}, {"240.0.0.2/32", 1}, {"240.0.0.0/24", 2}}) {
    Story story;
    for (int client = 0; client < 2; ++client) {
      story.open(1);
      story.answered(1, 0);
      story.close(2);
    }
    for (const double at_s : {5, 50}) story.add(history::Bans{at(at_s), {*Prefix::parse(source)}});
    const report::Report report = story.judge();
    EXPECT_EQ(report.clients->banned, banned);
    EXPECT_EQ(Value(violations(report), ElementsAre("cap: clean client banned")), banned > 0);
  }
}

}  // namespace
}  // namespace seawall::lab::test
