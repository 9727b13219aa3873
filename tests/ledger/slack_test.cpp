#include "ledger/claim/slack.hpp"

#include <gmock/gmock.h>

#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

using testing::ElementsAre;

class Slacks : public testing::Test {
 protected:
  /// The longest that each voter's batch is held, when there is one every millisecond.
  std::vector<int> longest_holds_ms(const std::vector<std::optional<Duration>>& round_trips) {
    slack.survey(layout, [&](NodeId voter) { return round_trips.at(voter.value); });
    std::vector<int> longest(3);
    for (const Instant end = now + 2s; now < end; now += 1ms) {
      for (std::uint32_t voter = 0; voter < 3; ++voter) {
        if (const auto later = slack.take_turn({voter}, now))
          longest[voter] = std::max<int>(longest[voter], (*later - now) / 1ms + 1);
      }
    }
    return longest;
  }

  Layout layout{roster_with(History{{2}, {term_of(2, {0, 1, 2})}})};
  Slack slack;
  Instant now{1h};
};

TEST_F(Slacks, NeverHoldTheVoterThatCompletesTheQuorum) {
  EXPECT_THAT(longest_holds_ms({0ms, 90ms, 150ms}), ElementsAre(30, 0, 40));
  EXPECT_THAT(longest_holds_ms({0ms, 90ms, 110ms}), ElementsAre(30, 0, 20));
  EXPECT_THAT(longest_holds_ms({0ms, 600ms, 300ms}), ElementsAre(40, 40, 0));
  EXPECT_THAT(longest_holds_ms({0ms, std::nullopt, 90ms}), ElementsAre(30, 0, 0));
}

TEST_F(Slacks, AreNoneInOneRegionOrWithoutAQuorum) {
  EXPECT_THAT(longest_holds_ms({0ms, 3ms, 8ms}), ElementsAre(0, 0, 0));
  EXPECT_THAT(longest_holds_ms({0ms, std::nullopt, std::nullopt}), ElementsAre(0, 0, 0));
}

TEST_F(Slacks, HoldNoLoneBatch) {
  longest_holds_ms({0ms, 90ms, 150ms});
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(slack.take_turn({0}, now += 100ms));
}

}  // namespace
}  // namespace seawall::ledger
