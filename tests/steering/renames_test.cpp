#include "steering/renames.hpp"

#include <gtest/gtest.h>

namespace seawall::steering {
namespace {

using nlohmann::json;

/// The site is drained, and its neighbour pinned.
json saved_with(const std::string& site, const std::string& neighbour) {
  json saved{{"plan", json::object()}, {"posture", json::object()}, {"drained", json::array({site})}};
  saved["pins"][site + "/" + neighbour] = "withdraw";
  saved["stamps"][site][neighbour] = 7;
  return saved;
}

json after_edit(const Addresses& after) {
  const Addresses before{{"ams", {"m1"}}, {"ams/a", {"x"}}, {"ams/b", {"y"}}, {"lon", {"m2"}}};
  return follow_renames(saved_with("ams", "a"), before, after);
}

TEST(Renames, CommandsFollowASiteAndItsNeighbourAtOnce) {
  EXPECT_EQ(after_edit({{"nl", {"m1"}}, {"nl/c", {"x"}}, {"nl/b", {"y"}}}), saved_with("nl", "c"));
}

TEST(Renames, NamesMayBeSwapped) {
  EXPECT_EQ(after_edit({{"ams", {"m1"}}, {"ams/b", {"x"}}, {"ams/a", {"y"}}}), saved_with("ams", "b"));
}

TEST(Renames, NewAddressesAndMovedMachinesAreNone) {
  EXPECT_EQ(after_edit({{"ams", {"m9"}}, {"ams/a", {"z"}}}), saved_with("ams", "a"));
  EXPECT_EQ(after_edit({{"lon", {"m1", "m2", "m3"}}, {"lon/c", {"x"}}}), saved_with("ams", "a"));
}

}  // namespace
}  // namespace seawall::steering
