#include "announce/farewells.hpp"

#include <gtest/gtest.h>

namespace seawall::announce {
namespace {

constexpr Instant kNow = Instant(1h);
const Announcements kWithdrawn = {{"polite", {.announced = false}}, {"plain", {.announced = false}}};

config::Machine site() {
  config::Machine made;
  made.neighbours = {{.name = "polite", .bgp = {.graceful_shutdown_s = 10}}, {.name = "plain"}};
  return made;
}

TEST(Farewells, KeepThePathButAddTheCommunityForTheirSpell) {
  Farewells farewells;
  farewells.soften(site(), {{"polite", {.prepends = 2}}}, true, kNow);
  const Announcements leaving = {{"polite", {.prepends = 2, .leaving = true}},
                                 {"plain", {.announced = false}}};
  EXPECT_EQ(farewells.soften(site(), kWithdrawn, true, kNow), leaving);
  EXPECT_EQ(farewells.soften(site(), kWithdrawn, true, kNow + 9s), leaving);
  EXPECT_EQ(farewells.next_end(), kNow + 10s);
  EXPECT_EQ(farewells.soften(site(), kWithdrawn, true, kNow + 10s), kWithdrawn);
  EXPECT_EQ(farewells.next_end(), std::nullopt);
}

TEST(Farewells, AnnounceNothingThatTheNeighbourDidNotHave) {
  Farewells farewells;
  farewells.soften(site(), {}, false, kNow);
  EXPECT_EQ(farewells.soften(site(), kWithdrawn, true, kNow), kWithdrawn);
}

}  // namespace
}  // namespace seawall::announce
