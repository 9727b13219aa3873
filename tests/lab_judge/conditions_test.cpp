// Each promise has conditions and limits. These histories lie just on either side of them.
#include "story.hpp"

namespace seawall::lab::test {
namespace {

using history::Action;
using history::Ending;
using history::NodeKind;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(Order, AnUnreadAnswerLeavesAHoleUnlessARetryCameFirst) {
  for (const double retry_s : {19.0, 21.0}) {
    Story story;
    story.add(history::Connection{.at = at(15), .id = 1, .ending = Ending::timeout});
    for (const int position : {0, 1}) {
      story.add(history::Request{.at = at(10), .id = 1U + position});
      story.add(history::Attempt{at(15), at(10), 1U + position, 0, 1, position, false, Ending::timeout});
    }
    story.add(history::Attempt{at(30), at(retry_s), 1, 1, 2, 0, true, Ending::reset});
    story.add(history::Receipt{at(retry_s + 0.1), 0, history::Sender::client, 1, 1});
    story.add(history::Receipt{at(20), 0, history::Sender::client, 2});
    EXPECT_EQ(story.judge().promises->exactly_once.violations, retry_s < 20 ? 0 : 1);
  }
}

/// Of 2,100 connections, some move in a shift and the rest stay where they are.
report::Report shift_that_loses(int lost, int moved = 100) {
  Story story;
  story.add(history::Fault{at(50), Action::shift});
  for (int index = 0; index < 2100; ++index) {
    story.open(index / 50.0);
    story.answered(index / 50.0, 0);
    if (index < lost) {
      story.failed(60, 1, Ending::reset, 60.2);
      continue;
    }
    story.answered(60 + index / 50.0, index < moved ? 1 : 0);
    story.close(120);
  }
  return story.judge();
}

TEST(Survival, IsTheShareOfTheConnectionsThatMoved) {
  EXPECT_THAT(violations(shift_that_loses(5)), IsEmpty());
  const report::Report report = shift_that_loses(6);
  EXPECT_THAT(violations(report), ElementsAre("survival: too few survived"));
  EXPECT_EQ(report.connections->moved, 100);
  EXPECT_EQ(report.connections->moved_survived, 94);
}

TEST(Survival, IsAShareAlsoOfFewConnections) {
  EXPECT_THAT(violations(shift_that_loses(1, 20)), IsEmpty());
  EXPECT_THAT(violations(shift_that_loses(1, 19)), ElementsAre("survival: too few survived"));
}

TEST(Survival, AlternatingClientsAndLaterConnectionsDoNotDiluteTheShare) {
  Story story;
  story.add(history::Fault{at(50), Action::shift});
  for (int index = 0; index < 220; ++index) {
    const double time_s = index / 20.0;
    story.open(index < 120 ? time_s : 45 + time_s);
    story.answered(index < 120 ? time_s : 45 + time_s, 0);
    for (int turn = 1; index >= 20 && index < 120 && turn < 3; ++turn)
      story.packet(time_s + 0.1 * turn, turn % 2);
    if (index < 2) {
      story.failed(60, 1, Ending::reset, 60.2);
      continue;
    }
    story.answered(60 + time_s, 1);
    story.close(120);
  }
  const report::Report report = story.judge();
  EXPECT_THAT(violations(report), ElementsAre("survival: too few survived"));
  EXPECT_EQ(report.connections->moved, 120);
}

TEST(Survival, BytesThatCameAheadOfAGapWereNotIgnored) {
  for (const double first_bytes_s : {10.9, 12.0}) {
    Story story;
    const Endpoint client{address("240.0.0.1"), 5000};
    story.add(history::Request{.at = at(10), .id = 1});
    story.add(history::ClientPacket{at(10), client, 0, history::Fate::delivered, true, 999});
    story.add(history::ClientPacket{at(first_bytes_s), client, 0, history::Fate::delivered, false, 1000, 80});
    story.add(history::ClientPacket{at(11), client, 0, history::Fate::delivered, false, 1080, 20});
    story.add(history::ClientPacket{at(13), client, 0, history::Fate::lost, false, 1080, 20});
    story.add(history::Attempt{at(30), at(10.5), 1, 0, 1, 0, true, Ending::reset});
    story.add(history::Connection{at(30), at(10), at(10.1), 1, client, Ending::reset, 80});
    EXPECT_EQ(story.judge().promises->survival.violations, first_bytes_s < 11 ? 1 : 0);
  }
}

TEST(Survival, TheWaitBeginsWhenLostBytesArrive) {
  for (const double timeout_s : {17.9, 18.1}) {
    Story story;
    const Endpoint client{address("240.0.0.1"), 5000};
    story.add(history::Request{.at = at(10), .id = 1});
    story.add(history::ClientPacket{at(10), client, 0, history::Fate::delivered, true, 999});
    story.add(history::ClientPacket{at(11), client, 0, history::Fate::lost, false, 1000, 80});
    story.add(history::ClientPacket{at(12), client, 0, history::Fate::delivered, false, 1080, 20});
    story.add(history::ClientPacket{at(13), client, 0, history::Fate::delivered, false, 1000, 80});
    story.add(history::Attempt{at(timeout_s), at(11), 1, 0, 1, 0, true, Ending::timeout});
    story.add(history::Connection{at(timeout_s), at(10), at(10.1), 1, client, Ending::timeout, 100});
    const report::Report report = story.judge();
    EXPECT_EQ(report.promises->survival.violations, 1);
    EXPECT_THAT(violations(report),
                testing::Contains(timeout_s < 18 ? "survival: strict hang" : "survival: hang"));
  }
}

TEST(Survival, AClientThatReachedOnlyADeadSiteIsLostButNoViolation) {
  for (const bool rerouted : {false, true}) {
    Story story;
    story.fault(Action::power_off, {NodeKind::site, 0}, 50);
    for (int index = 0; index < 30; ++index) {
      story.open(index);
      story.answered(index, 0);
      if (!rerouted) story.next_bytes(60, 0);
      story.packet(62, rerouted ? 1 : 0);
      story.failed(60, 0, Ending::timeout, 70);
    }
    const report::Report report = story.judge();
    EXPECT_EQ(report.connections->moved, 30);
    EXPECT_EQ(report.connections->moved_survived, 0);
    EXPECT_EQ(violations(report),
              (rerouted ? std::vector<std::string>{"survival: hang", "survival: too few survived"}
                        : std::vector<std::string>{}));
  }
}

TEST(Survival, ClientsThatReachedOnlyADeadSiteDoNotDiluteTheShare) {
  Story story;
  story.fault(Action::power_off, {NodeKind::site, 0}, 50);
  for (int index = 0; index < 100; ++index) {
    story.open(index / 4.0);
    story.answered(index / 4.0, 0);
    story.next_bytes(60, index < 2 ? 1 : 0);
    story.failed(60, index < 2 ? 1 : 0, index < 2 ? Ending::reset : Ending::timeout, 62);
  }
  EXPECT_THAT(violations(story.judge()), ElementsAre("survival: too few survived"));
}

/// Their site fails, and their packets to the next are lost.
report::Report with_clients_behind_a_full_link(Story& story) {
  story.fault(Action::power_off, {NodeKind::site, 0}, 50);
  for (int index = 0; index < 30; ++index) {
    story.open(index);
    story.answered(index, 0);
    story.next_bytes(60, 0);
    story.packet(62, 1, history::Fate::lost);
    story.failed(60, 0, Ending::timeout, 70);
  }
  return story.judge();
}

TEST(Survival, AFullLinkIsNoDeadSite) {
  Story story;
  EXPECT_THAT(violations(with_clients_behind_a_full_link(story)), ElementsAre("survival: too few survived"));
}

TEST(Survival, ADrainExcusesNoTimeout) {
  Story story;
  story.fault(Action::drain, {NodeKind::gateway, 0}, 45);
  EXPECT_THAT(violations(with_clients_behind_a_full_link(story)), ElementsAre("survival: too few survived"));
}

TEST(Survival, AConnectionThatItsOwnScheduleClosedIsNoCase) {
  Story story;
  story.fault(Action::kill, {NodeKind::site, 0}, 50);
  story.open(1);
  story.answered(1, 0);
  story.close(80);
  EXPECT_EQ(story.judge().promises->survival.verdict, "not exercised");
}

TEST(Survival, ADeadGatewaysConnectionIsResetWithin5Seconds) {
  for (const double reset_s : {64.9, 65.1}) {
    Story story;
    story.fault(Action::kill, {NodeKind::gateway, 0}, 50);
    story.open(1);
    story.answered(1, 0);
    story.failed(60, 0, Ending::reset, reset_s);
    EXPECT_EQ(violations(story.judge()),
              reset_s < 65 ? std::vector<std::string>{} : std::vector<std::string>{"survival: late reset"});
  }
}

TEST(Survival, OnlyItsOwnGatewaysFailureRestartsTheTimeForAReset) {
  for (const int gateway : {0, 1}) {
    Story story;
    story.fault(Action::kill, {NodeKind::gateway, 2}, 50);
    story.fault(Action::kill, {NodeKind::gateway, gateway}, 62);
    story.open(1);
    story.answered(1, 0);
    story.packet(63, 0);
    story.failed(60, 0, Ending::reset, 66);
    EXPECT_EQ(story.judge().promises->survival.violations, gateway);
  }
}

TEST(Survival, LostBytesExcuseNeitherAHangNorALateResetOnceAPacketHasArrived) {
  for (const auto& [acked, ending] : std::initializer_list<std::pair<std::uint64_t, Ending>>{
           {80, Ending::timeout}, {1, Ending::timeout}, {80, Ending::reset}, {1, Ending::reset}}) {
    Story story;
    const Endpoint client{address("240.0.0.1"), 5000};
    story.add(history::Request{.at = at(10), .id = 1});
    story.add(history::ClientPacket{at(10), client, 0, history::Fate::delivered, true, 999});
    story.add(history::ClientPacket{at(11), client, 0, history::Fate::lost, false, 1000, 80});
    story.add(history::ClientPacket{at(11.1), client, 0, history::Fate::lost, false, 1080, 420});
    story.add(history::ClientPacket{at(12), client, 0, history::Fate::delivered, false, 1000, 80});
    story.add(history::Attempt{at(30), at(11), 1, 0, 1, 0, true, ending});
    story.add(history::Connection{at(30), at(10), at(10.1), 1, client, ending, acked});
    EXPECT_EQ(story.judge().promises->survival.violations, 1);
  }
}

TEST(Survival, ASiblingGatewaysFailureExcusesNothing) {
  Story story(2);
  story.fault(Action::kill, {NodeKind::gateway, 1}, 62);
  story.open(1);
  story.answered(1, 0);
  story.packet(63, 0);
  story.failed(60, 0, Ending::reset, 66);
  EXPECT_THAT(violations(story.judge()), ElementsAre("survival: late reset"));
}

TEST(Survival, TheTimeForAResetRunsFromTheFaultThatTheConnectionCouldNotOutlive) {
  for (const Action first : {Action::pause, Action::kill}) {
    Story story;
    story.fault(first, {NodeKind::gateway, 0}, 59, 61);
    story.fault(Action::partition, {NodeKind::gateway, 0}, 63);
    story.open(1);
    story.answered(1, 0);
    story.failed(60, 0, Ending::reset, 66);
    EXPECT_EQ(story.judge().promises->survival.violations, first == Action::kill ? 1 : 0);
  }
}

TEST(Survival, AFaultExcusesNoWaitThatWasAlreadyTooLong) {
  for (const double fault_s : {64.9, 65.1}) {
    Story story;
    story.fault(Action::kill, {NodeKind::gateway, 0}, fault_s);
    story.open(1);
    story.answered(1, 0);
    story.failed(60, 0, Ending::timeout, 68);
    EXPECT_THAT(violations(story.judge()),
                ElementsAre(fault_s < 65 ? "survival: strict hang" : "survival: hang"));
  }
}

TEST(Survival, LaterLossesDoNotExcuseADeadGatewaysConnection) {
  for (const Ending ending : {Ending::timeout, Ending::reset}) {
    Story story;
    story.fault(Action::kill, {NodeKind::gateway, 0}, 50, 52);
    story.open(1);
    story.answered(1, 0);
    story.packet(64, 0, history::Fate::lost);
    story.failed(60, 0, ending, 66);
    EXPECT_EQ(story.judge().promises->survival.violations, 1);
  }
}

/// 80 bytes arrive at 11 s, and a packet from byte `lost_from` on is lost at 12 s. The client waits until 30
/// s.
std::uint64_t violations_after_loss(std::uint64_t acked, std::uint32_t lost_from, Ending ending) {
  Story story;
  const Endpoint client{address("240.0.0.1"), 5000};
  story.add(history::Request{.at = at(10), .id = 1});
  story.add(history::ClientPacket{at(10), client, 0, history::Fate::delivered, true, 999});
  story.add(history::ClientPacket{at(11), client, 0, history::Fate::delivered, false, 1000, 80});
  story.add(history::ClientPacket{at(12), client, 0, history::Fate::lost, false, 1000 + lost_from, 80});
  story.add(history::Attempt{at(30), at(11), 1, 0, 1, 0, true, ending});
  story.add(history::Connection{at(30), at(10), at(10.1), 1, client, ending, acked});
  return story.judge().promises->survival.violations;
}

TEST(Survival, ALossExcusesOnlyAConnectionThatWasWaitingForThoseBytes) {
  for (const Ending ending : {Ending::timeout, Ending::reset}) {
    EXPECT_EQ(violations_after_loss(80, 80, ending), 0);
    EXPECT_EQ(violations_after_loss(0, 80, ending), 1) << "what did arrive was ignored";
    EXPECT_EQ(violations_after_loss(80, 0, ending), 1) << "only a repeat was lost";
  }
}

/// A segment, with its sequence number counted from the first byte.
struct Sent {
  double at_s;
  bool arrives;
  std::uint32_t offset;
  std::uint32_t bytes = 0;
  int site = 0;
  std::uint32_t acknowledgement = 1;
};

/// A connection opens at 10 s and times out, with one more packet lost just before.
report::Report timeout_after(std::vector<Sent> packets, std::uint32_t acked, double timeout_s) {
  Story story;
  const Endpoint client{address("240.0.0.1"), 5000};
  story.add(history::Request{.at = at(10), .id = 1});
  story.add(history::ClientPacket{at(10), client, 0, history::Fate::delivered, true, 999});
  packets.push_back({timeout_s - 1, false, acked, 0, 0, packets.back().acknowledgement});
  for (const Sent& sent : packets) {
    story.add(history::ClientPacket{at(sent.at_s), client, sent.site,
                                    sent.arrives ? history::Fate::delivered : history::Fate::lost, false,
                                    1000 + sent.offset, sent.bytes, sent.acknowledgement});
  }
  story.add(history::Attempt{at(timeout_s), at(11), 1, 0, 1, 0, true, Ending::timeout});
  story.add(history::Connection{at(timeout_s), at(10), at(10.1), 1, client, Ending::timeout, acked});
  return story.judge();
}

void expect_hang_from(double deadline_s, const std::vector<Sent>& packets, std::uint32_t acked) {
  const report::Report before = timeout_after(packets, acked, deadline_s - 0.1);
  EXPECT_THAT(violations(before), ElementsAre("survival: strict hang"));
  EXPECT_EQ(before.connections->timed_out_heard, 1);
  EXPECT_EQ(before.connections->hung_strict, 1);
  EXPECT_EQ(timeout_after(packets, acked, deadline_s + 0.1).connections->hung, 1);
}

TEST(Survival, ATimeoutIsAHang5SecondsAfterABareAckShowedThatBytesWereLost) {
  expect_hang_from(25, {{11, true, 0, 80}, {12, false, 80, 20}, {20, true, 100}, {22, true, 100}}, 80);
}

TEST(Survival, AStallThatShowsLateGets5Seconds) {
  expect_hang_from(75, {{11, true, 0, 80}, {12, false, 80, 20}, {70, true, 100}, {72, true, 100}}, 80);
}

TEST(Survival, ProgressGivesAStalledConnectionAnother5Seconds) {
  expect_hang_from(
      75, {{10.5, true, 0}, {11, false, 0, 80}, {11, false, 80, 20}, {20, true, 100}, {70, true, 0, 80}}, 80);
}

TEST(Survival, AHandshakeWhoseAckArrivedMayNotTimeOut) {
  expect_hang_from(15.5, {{10.5, true, 0}, {11, false, 0, 80}, {12, true, 80, 0, 1}}, 0);
  expect_hang_from(15.5, {{10.5, true, 0}, {11, false, 0, 80}, {12, true, 80}}, 0);
}

TEST(Survival, ASegmentThatCameBeforeAnyCookieShowedNothing) {
  expect_hang_from(95, {{11, false, 0, 80}, {12, true, 80, 20}, {30, true, 0, 80}, {90, true, 100}}, 80);
}

TEST(Survival, AnAnswerThatStandsStillIsAHangWhateverIsLostLater) {
  expect_hang_from(25, {{11, true, 0, 80}, {20, true, 80, 0, 0, 500}, {22, true, 80, 0, 0, 500}}, 80);
}

TEST(Survival, ATimeoutIsExcusedOnlyIfNothingArrived) {
  const report::Report unheard = timeout_after({{11, true, 0, 80}, {12, false, 80, 20}}, 80, 90);
  EXPECT_THAT(violations(unheard), IsEmpty());
  EXPECT_EQ(unheard.connections->timed_out_unheard, 1);
  EXPECT_EQ(unheard.connections->hung_strict, 0);

  const report::Report no_cookie = timeout_after({{11, false, 0, 80}, {12, true, 80}}, 0, 90);
  EXPECT_THAT(violations(no_cookie), ElementsAre("survival: strict hang"));
  EXPECT_EQ(no_cookie.connections->timed_out_heard, 1);
  EXPECT_EQ(no_cookie.connections->hung_strict, 1);
}

TEST(Resources, ShowTheLargestNodeInEachTenthAndTheMeanRates) {
  Story story;
  for (int second = 0; second < 120; second += 4) {
    for (const int site : {0, 1}) {
      const double since_restart = site == 0 ? second : second % 60;
      story.add(history::NodeUsage{at(second),
                                   {NodeKind::site, site},
                                   1e6 * site * std::min(second, 30),
                                   28,
                                   0,
                                   since_restart / 4,
                                   since_restart * 1000});
    }
  }
  const report::Resources sites = story.judge().resources.at(0);
  EXPECT_THAT(sites.memory_mb, ElementsAre(8, 20, 30, 30, 30, 30, 30, 30, 30, 30));
  EXPECT_DOUBLE_EQ(sites.cores, 0.25);
  EXPECT_DOUBLE_EQ(sites.received_bytes_per_s, 1000);
}

TEST(HiddenOrigin, AnAddressInACleanClientsCookieIsALeak) {
  for (const std::uint16_t port : {5000, 5001}) {
    Story story;
    story.open(1);
    story.close(2);
    story.add(history::Leak{
        .at = at(1), .site = 0, .position = history::Position::cookie, .peer = {address("240.0.0.1"), port}});
    EXPECT_EQ(story.judge().promises->hidden_origin.violations, port == 5000 ? 1 : 0);
  }
}

TEST(Survival, AFullLinkDoesNotExcuseARequestThatGotThrough) {
  for (const double timeout_s : {65.0, 65.1}) {
    Story story;
    story.open(1);
    story.answered(1, 0);
    story.packet(61, 0, history::Fate::lost);
    story.failed(60, 0, Ending::timeout, timeout_s);
    EXPECT_EQ(story.judge().connections->hung, timeout_s > 65 ? 1 : 0);
  }
}

/// A marker is blocked at 10 s, and a probe from it passes at site 0 at `probe_s`.
void pass_blocked_marker(Story& story, double probe_s) {
  const IpAddress marker = address("198.18.1.1");
  story.add(history::RuleWrite{at(10), at(9.5), true, 7, 1, {{marker, history::Edit::add, true}}});
  const history::Probe control{address("198.18.1.0"), false, at(probe_s)};
  story.add(
      history::ProbeRound{at(probe_s), at(probe_s), 0, {control, {marker, false, at(probe_s)}, control}});
}

TEST(Rules, AreOwedFrom2SecondsAfterTheirAcknowledgement) {
  for (const double probe_s : {11.999, 12.001}) {
    Story story;
    pass_blocked_marker(story, probe_s);
    EXPECT_EQ(story.judge().promises->rules.violations, probe_s < 12 ? 0 : 1);
  }
}

TEST(Rules, AreOwedByACutOffSiteUntilItHasWithdrawn) {
  for (const double withdrawal_s : {12.4, 12.6}) {
    Story story;
    story.fault(Action::partition, {NodeKind::site, 0}, 9);
    story.add(history::Announcement{.at = at(withdrawal_s), .announced = false});
    pass_blocked_marker(story, 12.5);
    EXPECT_EQ(story.judge().promises->rules.violations, withdrawal_s < 12.5 ? 0 : 1);
  }
}

TEST(Rules, AreNotOwedByAPausedSite) {
  Story story;
  story.fault(Action::pause, {NodeKind::site, 0}, 9, 13);
  pass_blocked_marker(story, 12.5);
  EXPECT_THAT(violations(story.judge()), IsEmpty());
}

TEST(Rules, NotAcknowledgingIsNoWayOutWhileThereIsAQuorum) {
  for (const int controllers_down : {1, 2}) {
    Story story;
    for (int index = 0; index < controllers_down; ++index)
      story.fault(Action::kill, {NodeKind::controller, index}, 5);
    story.add(history::RuleWrite{at(120), at(30), false});
    EXPECT_EQ(story.judge().promises->rules.violations, controllers_down == 1 ? 1 : 0);
  }
}

TEST(Rules, WaitForAnOperatorOnlyOnceMostControllersHaveLostTheirDisks) {
  for (const double second_s : {6.0, 25.0}) {
    Story story;
    for (const auto& [index, from_s] : {std::pair{0, 5.0}, {1, second_s}}) {
      const history::Node controller{NodeKind::controller, index};
      story.add(history::Fault{.at = at(from_s), .target = controller, .loses_disk = true});
      story.add(history::Fault{.at = at(from_s + 3), .undone = true, .target = controller});
    }
    story.add(history::RuleWrite{at(120), at(50), false});
    EXPECT_EQ(story.judge().promises->rules.violations, second_s < 10 ? 0 : 1);
  }
}

TEST(Rules, WithdrawingEverythingIsNoWayOut) {
  Story story;
  for (const int site : {0, 1})
    story.add(history::Announcement{.at = at(40), .site = site, .announced = false});
  const report::Report report = story.judge();
  EXPECT_THAT(violations(report), ElementsAre("rules: every site withdrawn"));
  EXPECT_EQ(report.steering.max_dark_sites, 2);
}

TEST(Rules, AnAcknowledgedVersionIsNeverGivenOutAgain) {
  Story story;
  story.add(history::RuleWrite{at(10), at(9), true, 7});
  story.add(history::RuleWrite{at(20), at(19), true, 7});
  EXPECT_THAT(violations(story.judge()), ElementsAre("rules: acknowledged version lost"));
}

}  // namespace
}  // namespace seawall::lab::test
