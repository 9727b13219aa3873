// Sites of several machines. Site 0 has machines 0 to 2, and site 1 has 3 to 5.
#include <gtest/gtest.h>

#include "story.hpp"

namespace seawall::lab::test {
namespace {

using history::Announcement;

TEST(JudgingMachines, OnlyWhatTheRouterPassesOnIsAChangeOfRoute) {
  Story story(1, 3);
  story.add(Announcement{.at = at(20), .site = 0, .announced = false});
  EXPECT_EQ(Story(story).judge().steering.changes, 0);
  EXPECT_EQ(Story(story).judge().steering.max_dark_sites, 0);
  for (const int machine : {3, 4, 5}) story.add(Announcement{at(30 + 0.01 * machine), machine, 0, true, 2});
  for (const int machine : {1, 2}) story.add(Announcement{.at = at(40), .site = machine, .announced = false});
  const report::Report report = story.judge();
  EXPECT_EQ(report.steering.changes, 2);
  EXPECT_EQ(report.steering.max_dark_sites, 1);
}

// The connections never touched the machine that failed, and their own had an event before they opened.
TEST(JudgingMachines, ConnectionsThatASiblingsFailureDealsAnewMustSurvive) {
  Story story(1, 3);
  story.add(Announcement{at(5), 0, 0, true, 1});
  story.fault(history::Action::power_off, {history::NodeKind::site, 2}, 50);
  for (int count = 0; count < 30; ++count) {
    story.open(10);
    story.answered(11, 0);
    story.failed(52, 1, history::Ending::reset, 52.5);
  }
  const report::Report report = story.judge();
  EXPECT_EQ(report.connections->moved, 30);
  EXPECT_EQ(std::ranges::count(report.promises->survival.violations_by_kind, "too few survived",
                               &report::Tally::name),
            1);
}

}  // namespace
}  // namespace seawall::lab::test
