// The score, what makes a run invalid, and histories on disk.
#include "lab/history/described.hpp"
#include "lab/history/packed.hpp"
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

TEST(Score, EachFaultBearsWhatWasMissedUntilTheNext) {
  Story story;
  late_between(story, 29, 34);
  story.fault(history::Action::pause, {history::NodeKind::site, 1}, 30, 31);
  story.fault(history::Action::kill, {history::NodeKind::gateway, 1}, 30.2, 31);
  story.fault(history::Action::kill, {history::NodeKind::gateway, 2}, 60, 61);
  story.open(4);
  for (const double at_s : {5.0, 70.0, 70.5}) story.refused(at_s);
  story.add(history::Request{.at = at(80), .id = 5000});
  story.add(history::Attempt{.at = at(80.1),
                             .sent = at(80),
                             .request = 5000,
                             .connection = 2,
                             .position = 3,
                             .status = 409,
                             .reason = "key_outcome_lost"});
  story.close(90);
  EXPECT_THAT(story.judge().fault_costs,
              ElementsAre(testing::FieldsAre(30, "pause site1; kill gateway 1", 5, 50, 0, 0),
                          testing::FieldsAre(60, "kill gateway 2", 2, 3, 3, 1)));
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
              ElementsAre(HasSubstr("no recorded outcome"), testing::ContainsRegex("30[01] ms late")));
}

/// Two machines of 8 cores, and 10 requests a second.
report::Cpu cpu_with(double gateway_cores, double clients_cores, double wire_thread) {
  using history::Role;
  Story story;
  late_between(story, 0, 0);
  for (int second = 5; second <= 120; second += 5) {
    story.add(history::CpuUsage{
        at(second),
        5s,
        0,
        8,
        5 * (8 - clients_cores - wire_thread),
        {{Role::clients, 5 * clients_cores, 1}, {Role::wire, 5 * wire_thread, 5 * wire_thread}}});
    story.add(history::CpuUsage{at(second),
                                5s,
                                1,
                                8,
                                5 * (7 - gateway_cores),
                                {{Role::gateway, 5 * gateway_cores, 1}, {Role::flood, 5, 1}}});
  }
  return *story.judge().cpu;
}

TEST(Cpu, IsGivenForSeawallAndTheLabApartWithWhicheverRanOut) {
  const report::Cpu easy = cpu_with(2, 1, 0.5);
  EXPECT_NEAR(easy.seawall_us_per_request, 200'000, 1);
  EXPECT_NEAR(easy.lab_us_per_request, 150'000, 1);
  EXPECT_EQ(easy.limit, "neither");
  EXPECT_EQ(cpu_with(6.5, 1, 0.5).limit, "seawall");
  EXPECT_EQ(cpu_with(2, 7, 0.5).limit, "lab");
  EXPECT_EQ(cpu_with(2, 1, 0.95).limits.at(0).role, "wire");
  EXPECT_EQ(cpu_with(6.5, 1, 0.95).limit, "both");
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
    setup.machine = machine == "second" ? 1 : 0;
    history::Recorder recorder(directory_.path() / machine, "lab");
    recorder.add(setup);
    for (const history::Record& record : records) recorder.add(record);
    return directory_.path() / machine;
  }

 private:
  TempDirectory directory_;
};

/// Three knocks, each in a batch of its own.
Path add_knocks(const Path& directory) {
  history::Recorder recorder(directory, "knocks", history::Writing::resumable);
  for (int knock = 0; knock < 3; ++knock) recorder.add(history::Knock{at(1)});
  return directory / "history/knocks.records";
}

TEST_F(HistoryOnDisk, ALostBatchADamagedOneOrAnUnsealedFileIsAGap) {
  const std::vector<Path> run{record("only", 1, {})};
  const Path file = add_knocks(run[0]);
  EXPECT_THAT(History::load(run).gaps, testing::IsEmpty());

  const std::string whole = read_file(file);
  const size_t first = whole.find('\n') + 1;
  const size_t batch = (whole.size() - first - 12) / 3;
  write_file(file, std::string(whole).erase(first, batch));
  EXPECT_THAT(History::load(run).gaps, ElementsAre(HasSubstr("holds 2 records")));
  for (size_t size = 0; size < whole.size(); ++size) {
    std::ofstream(file) << whole.substr(0, size);
    EXPECT_THAT(History::load(run).gaps, ElementsAre(HasSubstr("cut short")));
  }
  write_file(file, std::string(whole).replace(first + batch - 6, 1, "?"));
  EXPECT_THAT(checks::judge(History::load(run)).invalid_because, testing::Contains(HasSubstr("is damaged")));
  write_file(file, "{\"format\":1}\n");
  EXPECT_THROW(History::load(run), InputError);
}

TEST_F(HistoryOnDisk, ARestartedProcessGoesOnAfterItsLastWholeRecord) {
  const std::vector<Path> run{record("only", 1, {})};
  const Path file = add_knocks(run[0]);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 15);
  add_knocks(run[0]);
  const History resumed = History::load(run);
  EXPECT_THAT(resumed.gaps, testing::IsEmpty());
  EXPECT_EQ(resumed.all<history::Knock>().size(), 5);
}

TEST(Packed, ValuesComeBackAsTheyWere) {
  const auto expect_same = []<class Kind>(const Kind& value) {
    std::string bytes;
    history::pack(bytes, value);
    EXPECT_EQ(history::to_line(history::Unpacker(bytes).take<Kind>()), history::to_line(value));
    bytes.pop_back();
    EXPECT_THROW(history::Unpacker(bytes).take<Kind>(), InputError);
  };
  expect_same(small_setup(0.1));
  expect_same(
      history::Attempt{.at = Instant::max(), .sent = Instant::min(), .nonce = ~0ULL, .reason = "over_cap"});
  expect_same(
      history::Connection{.client = {address("2001:db8::1"), 65535}, .ending = history::Ending::unreachable});
  expect_same(history::Bans{at(1), {*Prefix::parse("240.0.0.0/24")}});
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
  EXPECT_THAT(checks::judge(History::load(std::span(run).first(1))).invalid_because,
              testing::Contains(HasSubstr("1 of 2 machines")));
}

TEST_F(HistoryOnDisk, DifferentRunsAreNotMerged) {
  EXPECT_THROW(History::load(std::vector{record("one", 1, {}), record("another", 1, {})}), InputError);
  EXPECT_THROW(History::load(std::vector<Path>{"/nonexistent"}), InputError);
}

}  // namespace
}  // namespace seawall::lab::test
