// A run on several machines is judged in parts, and the verdict is the one that a single judge would give.
#include <future>

#include "lab/checks/parts.hpp"
#include "lab/history/described.hpp"
#include "story.hpp"
#include "synthetic_run.hpp"

namespace seawall::lab::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Parts : public testing::Test {
 protected:
  SyntheticRun record(int clients, std::uint64_t seed) {
    const SyntheticRun run({clients, 6, 2, 600, 500, 20}, seed);
    directories.clear();
    for (int machine = 0; machine < run.machines(); ++machine) {
      history::Recorder recorder(
          directories.emplace_back(scratch.path() / fmt::format("{}-{}-{}", clients, seed, machine)), "lab");
      run.record(machine, [&](const history::Record& record) { recorder.add(record); });
    }
    return run;
  }

  report::Report check() { return checks::judge_directories(directories, scratch.path()); }

  /// As `seawall-lab node` does it, on loopback. Only the summaries are left.
  void judge_on_machines(int parts) {
    const std::vector<Endpoint> machines = free_endpoints(directories.size());
    std::vector<std::future<void>> running;
    running.reserve(machines.size());
    for (int own = 0; own < std::ssize(machines); ++own) {
      running.push_back(std::async(std::launch::async, [&, own] {
        const TempDirectory folder(scratch.path());
        const auto deal = [&] { checks::deal(history::MachineHistory(directories[own]), folder.path()); };
        EXPECT_THAT(history::exchange_parts({machines, own, parts, 7, folder.path()}, deal), IsEmpty());
        if (own < parts)
          checks::write_summary(checks::summarise(folder.path(), own),
                                directories[own] / checks::kSummaryFile);
        std::filesystem::remove_all(directories[own] / "history");
      }));
    }
    for (std::future<void>& machine : running) machine.get();
    directories.resize(parts);
  }

  /// On an address of this process's own, so that no other test takes the ports meanwhile.
  static std::vector<Endpoint> free_endpoints(size_t count) {
    std::vector<Endpoint> endpoints;
    for (std::uint16_t port = 7000; endpoints.size() < count; ++port)
      endpoints.push_back({IpAddress::from_v4(0x7f400000 + ::getpid()), port});
    return endpoints;
  }

  TempDirectory scratch;
  std::vector<Path> directories;
};

/// Without the examples, which name the machines.
history::Json figures(report::Report report) {
  history::for_each_field(*report.promises,
                          [](const char*, report::Promise& promise) { promise.examples.clear(); });
  return history::encode(report);
}

TEST_F(Parts, FindEveryPlantedFaultAndNameItsRequest) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    const SyntheticRun run = record(4, seed);
    const report::Report report = check();
    EXPECT_THAT(report.invalid_because, IsEmpty());
    EXPECT_EQ(report.promises->exactly_once.violations + report.promises->cap.violations,
              run.planted().size());
    for (const report::Promise& promise : {report.promises->exactly_once, report.promises->cap}) {
      for (const report::Violation& example : promise.examples)
        EXPECT_THAT(example.summary, HasSubstr(fmt::format("request {}", run.planted().at(example.kind))));
    }
  }
}

TEST_F(Parts, GiveTheSameFiguresHoweverManyTheyAre) {
  record(1, 1);
  const report::Report whole = check();
  EXPECT_EQ(whole.connections->moved, 100);
  record(5, 1);
  EXPECT_EQ(figures(check()).dump(1), figures(whole).dump(1));
}

TEST_F(Parts, JudgedOnTheirMachinesGiveTheSameReportFromSummariesAlone) {
  record(3, 1);
  const std::string whole = history::encode(check()).dump(1);
  judge_on_machines(3);
  EXPECT_EQ(history::encode(check()).dump(1), whole);

  directories.pop_back();
  EXPECT_THAT(check().invalid_because, ElementsAre(HasSubstr("only 2 of the 3 machines with clients")));
  directories.push_back(directories.front());
  EXPECT_THROW(check(), InputError);
  directories = {directories[1]};
  EXPECT_THROW(check(), InputError);
  write_file(directories[0] / checks::kSummaryFile,
             read_file(directories[0] / checks::kSummaryFile).substr(0, 100));
  EXPECT_THROW(check(), InputError);
}

TEST_F(Parts, AMachineThatNeverSendsItsRecordsMakesTheRunInvalid) {
  record(1, 1);
  directories.pop_back();
  EXPECT_THAT(check().invalid_because, ElementsAre(HasSubstr("only 8 of 9 machines")));

  EXPECT_THAT(history::exchange_parts({free_endpoints(2), 0, 1, 7, scratch.path(), 10ms}, [] {}),
              ElementsAre(1));
}

TEST_F(Parts, AMachineThatIsSlowToDealIsWaitedFor) {
  const std::vector<Endpoint> machines = free_endpoints(2);
  std::promise<void> listening;
  std::future<void> slow = std::async(std::launch::async, [&] {
    history::exchange_parts({machines, 1, 1, 7, scratch.path() / "slow"}, [&] {
      listening.set_value();
      std::this_thread::sleep_for(3s);
      history::FileWriter(history::part_file(scratch.path() / "slow", 0, 1)).seal();
    });
  });
  listening.get_future().wait();
  std::filesystem::create_directory(history::part_folder(scratch.path(), 0));
  EXPECT_THAT(history::exchange_parts({machines, 0, 1, 7, scratch.path(), 2s}, [] {}), IsEmpty());
  slow.get();
  EXPECT_EQ(history::read_records(history::part_file(scratch.path(), 0, 1), {}), std::nullopt);
}

TEST(Survivors, AreCountedOverAllParts) {
  for (const std::uint64_t lost : {5, 6}) {
    Story story;
    story.history.sort();
    std::vector<checks::Summary> parts{checks::summarise(story.history, 0),
                                       checks::summarise(story.history, 1)};
    parts[0].displaced = {{50, "a shift", 60}};
    parts[1].displaced = {{50, "a shift", 40, lost, "connection 9"}};
    EXPECT_EQ(checks::merge(parts).promises->survival.violations, lost - 5);
  }
}

TEST(Histogram, IsRightToHalfAPercentOnBothSidesOfZero) {
  checks::Histogram times;
  for (int ms = -999; ms <= 9000; ++ms) times.add(ms);
  EXPECT_NEAR(times.percentile(0.05), -500, 2.6);
  EXPECT_NEAR(times.percentile(0.1), 0, 0.01);
  EXPECT_NEAR(times.percentile(0.99), 8900, 45);
}

}  // namespace
}  // namespace seawall::lab::test
