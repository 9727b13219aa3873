// The score, what makes a run invalid, and histories on disk.
#include "lab/history/described.hpp"
#include "story.hpp"

namespace seawall::lab::test {
namespace {

using history::History;
using testing::ElementsAre;
using testing::HasSubstr;

/// Ten requests a second, of which those in a stretch are late.
void late_between(Story& story, double from_s, double until_s) {
  story.open(0);
  for (int tenth = 0; tenth < 1200; ++tenth)
    story.answered(tenth / 10.0, 0, 0, tenth >= 10 * from_s && tenth < 10 * until_s ? 1.01 : 0.99);
  story.close(125);
}

TEST(Score, CountsTheWholeOfAQuietRun) {
  Story story;
  late_between(story, 0, 12);
  const report::Report report = story.judge();
  EXPECT_DOUBLE_EQ(*report.on_time, 0.9);
  EXPECT_EQ(report.answered, 1);
  EXPECT_EQ(report::exit_code(report), 0);
}

TEST(Score, CountsFromTheFirstTroubleUntil30SecondsAfterTheLast) {
  Story story;
  story.add(history::SiteLoad{.at = at(21), .span = 1s, .flood_offered = 5});
  story.fault(history::Action::pause, {history::NodeKind::site, 1}, 30, 40);
  late_between(story, 30, 34);
  const report::Report report = story.judge();
  EXPECT_EQ(report.scored_from_s, 20);
  EXPECT_EQ(report.scored_until_s, 70);
  EXPECT_DOUBLE_EQ(*report.on_time, 0.92);
  EXPECT_DOUBLE_EQ(*report.on_time_worst_5s, 0.2);
  EXPECT_EQ(report.recovery_s, 14);
}

TEST(Steering, ReversalsAreCountedOnEachLink) {
  Story story;
  double at_s = 10;
  for (const int prepend : {1, 3, 0, 2})
    story.add(history::Announcement{at(at_s += 10), 1, 0, true, prepend});
  const report::Steering steering = story.judge().steering;
  EXPECT_EQ(steering.changes, 4);
  EXPECT_EQ(steering.max_reversals, 2);
}

TEST(Validity, NeedsAlmostAllOfTheFloodThatTheLinksLetThrough) {
  for (const double delivered : {981, 979}) {
    Story story;
    story.add(history::SiteLoad{
        .at = at(21), .span = 1s, .flood_offered = 5000, .flood_due = 1000, .flood_delivered = delivered});
    EXPECT_EQ(report::exit_code(story.judge()), delivered > 980 ? 0 : 3);
  }
}

TEST(Validity, NeedsPunctualClientsAndEveryOutcome) {
  Story story;
  story.add(history::Request{.at = at(5), .late = 300ms, .id = 1});
  EXPECT_THAT(story.judge().invalid_because,
              ElementsAre(HasSubstr("no recorded outcome"), HasSubstr("300 ms late")));
}

TEST(Report, HasTheKeysThatScriptsRelyOn) {
  Story story;
  late_between(story, 0, 1);
  const TempDirectory directory;
  report::write_report(story.judge(), directory.path());
  const auto json = history::Json::parse(read_file(directory.path() / "report.json"));
  for (const char* key : {"/valid",
                          "/scale",
                          "/seed",
                          "/policy",
                          "/on_time",
                          "/on_time_worst_5s",
                          "/on_time_last_60s",
                          "/answered",
                          "/recovery_s",
                          "/wait_ms/p999",
                          "/promises/exactly_once/cases",
                          "/promises/rules/violations",
                          "/promises/cap/cases",
                          "/promises/hidden_origin/cases",
                          "/promises/survival/cases",
                          "/connections/moved_survived",
                          "/connections/hung",
                          "/connections/hung_strict",
                          "/clients/banned",
                          "/steering/networks_without_route",
                          "/steering/max_dark_sites",
                          "/steering/damped_networks",
                          "/rules/acked_per_s",
                          "/rules/enforced_everywhere_ms_max",
                          "/flood/filtered_pps",
                          "/flood/reached_gateway_packets",
                          "/flood/bot_share_of_origin"}) {
    EXPECT_TRUE(json.contains(history::Json::json_pointer(key))) << key;
  }
}

TEST(Report, TextFromTheRunCannotBecomeMarkup) {
  const TempDirectory directory;
  report::write_report({.scenario = "</script><img src=x>\xff"}, directory.path());
  EXPECT_THAT(read_file(directory.path() / "report.html"), testing::Not(HasSubstr("<img src=x")));
}

class HistoryOnDisk : public testing::Test {
 protected:
  Path record(const std::string& machine, int machines, const std::vector<history::Record>& records) {
    history::Setup setup = small_setup(1);
    setup.machines = machines;
    history::Recorder recorder(directory_.path() / machine, "lab");
    recorder.add(setup);
    for (const history::Record& record : records) recorder.add(record);
    return directory_.path() / machine;
  }

 private:
  TempDirectory directory_;
};

TEST_F(HistoryOnDisk, ALostLineOrAnUnsealedFileIsAGap) {
  const std::vector<Path> run{record("only", 1, {history::Knock{at(1)}, history::Knock{at(2)}})};
  EXPECT_THAT(History::load(run).gaps, testing::IsEmpty());

  const Path file = run[0] / "history/lab.jsonl";
  const std::string whole = read_file(file);
  const size_t knock = whole.find("{\"knock");
  write_file(file, whole.substr(0, knock) + whole.substr(whole.find('\n', knock) + 1));
  EXPECT_THAT(History::load(run).gaps, ElementsAre(HasSubstr("holds 2 records")));
  write_file(file, whole.substr(0, knock));
  EXPECT_THAT(History::load(run).gaps, ElementsAre(HasSubstr("cut short")));
  write_file(file, whole.substr(0, knock + 9));
  EXPECT_THAT(checks::judge(History::load(run)).invalid_because,
              testing::Contains(HasSubstr("damaged at line 3")));
  write_file(file, "{\"format\":2}\n");
  EXPECT_THROW(History::load(run), InputError);
}

TEST_F(HistoryOnDisk, MachinesAreMergedOntoOneClockWithABoundOnTheError) {
  const std::vector<Path> run{
      record("first", 2, {history::Knock{at(10), 0}}),
      record("second", 2,
             {history::ClockReading{at(500), -500s, 1ms}, history::ClockReading{at(600), -500s + 2ms, 1ms},
              history::Knock{at(509), 1}, history::Connection{.at = at(511)}})};
  const History merged = History::load(run);
  EXPECT_THAT(merged.gaps, testing::IsEmpty());
  EXPECT_EQ(merged.all<history::Knock>().front().at, at(9) + 1ms);
  EXPECT_EQ(merged.all<history::Connection>().front().established, Instant());
  EXPECT_EQ(merged.clock_error, 4ms);
  EXPECT_THAT(History::load(std::span(run).first(1)).gaps, ElementsAre(HasSubstr("1 of 2 machines")));
}

TEST_F(HistoryOnDisk, DifferentRunsAreNotMerged) {
  EXPECT_THROW(History::load(std::vector{record("one", 1, {}), record("another", 1, {})}), InputError);
  EXPECT_THROW(History::load(std::vector<Path>{"/nonexistent"}), InputError);
}

}  // namespace
}  // namespace seawall::lab::test
